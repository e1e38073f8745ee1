package main

// allCPUs makes a job wait for the whole machine.
const allCPUs = 1 << 20

// suite says how the tests of one package run.
type suite struct {
	// directory is relative to the root of the repository.
	directory string
	cpuCount  int
	// shardCount is the number of processes among which the tests are divided.
	shardCount int
	hasRace    bool
	// racePattern, unless it is empty, selects the tests for the race detector, which then run in one process.
	racePattern string
	// isSlow leaves the suite out of a quick run.
	isSlow bool
}

// defaultSuite applies to each package that suites omits. Those start after the listed ones.
var defaultSuite = suite{cpuCount: 4, shardCount: 1}

// suites is in the order of starting, so the longest come first.
var suites = []suite{
	// The fault tests divide the machine among their clusters.
	{directory: "internal/test/faulttest", cpuCount: allCPUs, shardCount: 1, isSlow: true},
	{directory: "internal/clientcore", cpuCount: 8, shardCount: 1, hasRace: true},
	withRace("internal/rpc/cachelease"),
	{directory: "internal/test/compatibility", cpuCount: 4, shardCount: 1, isSlow: true},
	{directory: "internal/test/endtoend/storage", cpuCount: 8, shardCount: 2, isSlow: true},
	{directory: "internal/server/node", cpuCount: 8, shardCount: 2, isSlow: true},
	{directory: "internal/test/simulation", cpuCount: 8, shardCount: 1, isSlow: true},
	{directory: "internal/storage/service", cpuCount: 8, shardCount: 2, hasRace: true, isSlow: true},
	{directory: "internal/metadata/router", cpuCount: 8, shardCount: 1, hasRace: true},
	{directory: "internal/frontend/s3", cpuCount: 8, shardCount: 1, hasRace: true},
	{directory: "cmd/tierstore", cpuCount: 8, shardCount: 1},
	{directory: "internal/test/differential", cpuCount: 8, shardCount: 1, isSlow: true},
	{directory: "internal/dev/bench", cpuCount: 8, shardCount: 1, isSlow: true},
	{directory: "internal/metadata/service", cpuCount: 8, shardCount: 1, hasRace: true},
	{directory: "internal/test/endtoend/cachelease", cpuCount: 8, shardCount: 1, isSlow: true},
	{directory: "examples/booking/demo", cpuCount: 8, shardCount: 1},
	// A fork flushes the descriptors of every test of a process, so these tests are parallel only as shards.
	// With the race detector they take several times as long, and some exceed their limits on memory.
	{
		directory: "internal/frontend/mount", cpuCount: 4, shardCount: 16, isSlow: true, hasRace: true,
		racePattern: "^Test(WritePath|Flock|AppendsAre|ConcurrentAppends|UnlockOfOtherRecord|UnlockCommits|Fsync(Reports|Commits))",
	},
	{directory: "internal/dev/localcluster", cpuCount: 4, shardCount: 1},
	{directory: "internal/metadata/executor", cpuCount: 4, shardCount: 1},
	withRace("internal/base/hotspot"), withRace("internal/base/slowlog"),
	withRace("internal/base/admission"), withRace("internal/frontend/mount/filelock"), withRace("internal/frontend/sharedcache"),
	withRace("internal/metadata/expiry"), withRace("internal/metadata/packing"), withRace("internal/metadata/replica"), withRace("internal/metadata/wal"),
	withRace("internal/metadata/watermark"), withRace("internal/rpc/attempt"),
	withRace("internal/rpc/peerhealth"), withRace("internal/rpc/transport"), withRace("internal/server/objectserver"),
	withRace("internal/storage/blockstore"), withRace("internal/storage/cache"), withRace("internal/storage/maintenance"),
	withRace("internal/namespace"), withRace("internal/frontend/mount/kernelcache"), withRace("internal/frontend/mount/throttle"),
	withRace("internal/frontend/mount/writebehind"), withRace("internal/test/virtualtime"),
}

func withRace(directory string) suite {
	s := defaultSuite
	s.directory, s.hasRace = directory, true
	return s
}

// modules lists the directories that have a go.mod.
var modules = []string{".", "tools/etcdbench"}

// checks lists the scripts of the flag -checks.
var checks = []string{"scripts/lint.sh", "scripts/test-install.sh"}

const checkCPUCount = 8
