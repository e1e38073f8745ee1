package service

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// deleteObjects deletes all but every keepEvery-th object, and notes that in contents.
func (c *testCluster) deleteObjects(contents map[string][]byte, keepEvery int) {
	for index, key := range slices.Sorted(maps.Keys(contents)) {
		if index%keepEvery != 0 {
			c.submit(object.Mutation{Kind: object.Delete, Key: key})
			contents[key] = nil
		}
	}
}

func TestDestageKeepsInlineBytesWithinTheBudget(t *testing.T) {
	c := startCluster(t, 3, nil)
	contents := c.putObjects("key", 3000, 2000)
	version := c.getRecord("key00000").Version
	c.budget.Store(1 << 20)
	c.waitUntil("the inline bytes are within the budget", func() bool { return c.getInlineBytes() <= 1<<20 })
	if record := c.getRecord("key00000"); record.Version != version || record.GetInlineSize() != 0 {
		t.Errorf("the oldest record has version %d and %d inline bytes, expected version %d and none", record.Version, record.GetInlineSize(), version)
	}
	if c.getRecord("key02999").GetInlineSize() == 0 {
		t.Error("the newest record was destaged")
	}
	if packCount := c.sumStatus(c.nodes, func(s Status) int64 { return s.WrittenPacks }); packCount > 20 {
		t.Errorf("6 MB were destaged in %d packs, expected at most 20", packCount)
	}
	c.checkObjects(c.nodes[5], contents)
}

func TestDestageByAgeSkipsRecentAndTinyValues(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.DestageAge = 200 * time.Millisecond })
	contents := c.putObjects("old", 10, 2000)
	c.putObjects("tiny", 1, 8)
	c.waitUntil("only the tiny value is inline", func() bool { return c.getInlineBytes() == 8 })
	c.checkObjects(c.nodes[5], contents)
}

func TestDestageByAgeContinuesAfterObjectWithLostBlock(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.DestageAge = 200 * time.Millisecond })
	block := c.writeBlock(c.nodes[0], 2000)
	for _, holder := range c.findHolders(block.getID()) {
		c.flipByte(holder, findBlockFile(holder, block.getID()), 0)
	}
	value := append(slices.Clone(block.value), object.Extent{Length: 100, Data: make([]byte, 100)})
	c.submit(object.Mutation{Kind: object.Put, Key: "damaged", Value: value})
	contents := c.putObjects("intact", 50, 2000)
	c.waitUntil("only the damaged object is inline", func() bool { return c.getInlineBytes() == 100 })
	c.checkObjects(c.nodes[5], contents)
}

func TestAnotherReplicaTakesOverDestaging(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.crash(c.getSiteNodes(0)...)
	c.setState(cluster.NodeDown, c.getSiteNodes(0)...)
	contents := c.putObjects("key", 100, 2000)
	c.destageAll()
	c.checkObjects(c.nodes[5], contents)
}

// Two nodes destage at once, while writers overwrite, patch and delete the keys.
func TestRacingDestagersNeverUndoAWrite(t *testing.T) {
	c := startCluster(t, 3, nil)
	other := *c.sharedMap.Load()
	other.Partitions = [][]cluster.NodeID{{c.nodes[4].id}}
	c.nodes[4].frozenMap.Store(&other)
	contents, random := c.putObjects("key", 50, 2000), newRandom(4)
	var mutex sync.Mutex
	remainingCount := 10
	var writeDuringDestage aroundHook = func(run func()) error {
		mutex.Lock()
		for count := 0; count < 20 && remainingCount > 0; count++ {
			key := fmt.Sprintf("key%05d", random.IntN(50))
			switch data := c.generateBytes(2000); {
			case count%3 == 0:
				c.submit(object.Mutation{Kind: object.Delete, Key: key})
				contents[key] = nil
			case count%3 == 1 && contents[key] != nil:
				c.submit(object.Mutation{Kind: object.Patch, Key: key, Number: 100, Value: object.NewInlineValue(data[:4])})
				contents[key] = slices.Concat(contents[key][:100], data[:4], contents[key][104:])
			default:
				c.submit(object.Mutation{Kind: object.Put, Key: key, Value: object.NewInlineValue(data)})
				contents[key] = data
			}
		}
		remainingCount--
		mutex.Unlock()
		run()
		return nil
	}
	c.metadata.aroundSubmit.Store(&writeDuringDestage)
	c.destageAll()
	mutex.Lock()
	remainingCount = 0
	mutex.Unlock()
	c.collectAfterDeadlines()
	c.checkObjects(c.nodes[8], contents)
}

func TestAppendsAndPatchesStayBelowTheRecordLimits(t *testing.T) {
	c := startCluster(t, 3, nil)
	node, random := c.nodes[0], newRandom(5)
	write := func(mutation object.Mutation) {
		if c.trySubmit(object.Transaction{Mutations: []object.Mutation{mutation}}) == object.StatusBusy {
			if err := node.DestageKey(t.Context(), mutation.Key); err != nil {
				t.Fatalf("DestageKey(%q) = %v", mutation.Key, err)
			}
			c.submit(mutation)
		}
		node.NoteGrowth(mutation.Key, int(mutation.Value.GetSize()))
	}
	var log []byte
	for range 400 {
		data := c.generateBytes(30000)
		write(object.Mutation{Kind: object.Append, Key: "log", Value: object.NewInlineValue(data)})
		log = append(log, data...)
	}
	table := c.writeLargeObject(1)
	c.submit(object.Mutation{Kind: object.Put, Key: "table", Value: table.value})
	for range 2000 {
		offset, data := random.IntN(MaxBlockSize-16), c.generateBytes(16)
		write(object.Mutation{Kind: object.Patch, Key: "table", Number: int64(offset), Value: object.NewInlineValue(data)})
		copy(table.data[offset:], data)
	}
	c.waitUntil("the patched object is defragmented", func() bool {
		node.NoteGrowth("table", 1<<20)
		return len(c.getRecord("table").Value) <= 96
	})
	c.checkObjects(c.nodes[5], map[string][]byte{"log": log, "table": table.data})
}

func TestDiskUseReturnsToThreeTimesTheLiveBytes(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.CollectInterval = 20 * time.Millisecond })
	var contents map[string][]byte
	for range 4 {
		contents = c.putObjects("key", 1000, 2000)
		c.destageAll()
	}
	c.deleteObjects(contents, 4)
	const liveBytes = 250 * 2000
	c.metadata.AdvanceLogTime(2 * time.Minute)
	c.waitUntil("the nodes hold at most 3.4 times the live bytes", func() bool {
		var fileBytes int64
		for _, node := range c.nodes {
			fileBytes += sumFileSizes(node.fs, blockDirectory)
		}
		c.metadata.AdvanceLogTime(100 * time.Millisecond)
		return fileBytes <= liveBytes*34/10
	})
	c.checkObjects(c.nodes[5], contents)
}

func TestShardedCollectionAndCheckCoverEveryBlock(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.CollectShardMiB = 1 })
	contents := make(map[string][]byte)
	for index, block := range c.writeBlocks(c.nodes[0], 80, 500000) {
		if key := fmt.Sprint("key", index); index%2 == 0 {
			contents[key] = block.data
			c.submit(object.Mutation{Kind: object.Put, Key: key, Value: block.value})
		}
	}
	if result := c.collectAfterDeadlines(); result.Collection.DeletedBlocks != 40 || result.ReferencedBlocks != 40 || result.UnreferencedBlocks != 0 {
		t.Errorf("3 shards gave %+v and %+v, expected 40 deleted and 40 referenced blocks", result.Collection, result.CheckReport)
	}
	c.checkObjects(c.nodes[5], contents)
}

func TestH23CopiedExtentsCannotCommitAfterCompaction(t *testing.T) {
	c := startCluster(t, 3, nil)
	contents := c.putObjects("key", 100, 2000)
	c.destageAll()
	c.deleteObjects(contents, 10)
	source := c.getRecord("key00000")
	c.collectAfterDeadlines()
	c.collectAfterDeadlines()
	if _, _, err := c.nodes[0].Read(t.Context(), "", source.Value, 0, source.Size); !errors.Is(err, object.ErrExpired) {
		t.Fatalf("Read of the compacted block = %v, expected ErrExpired", err)
	}
	if version := c.getRecord("key00000").Version; version != source.Version {
		t.Errorf("compaction changed the version from %d to %d", source.Version, version)
	}
	rename := object.Transaction{
		Conditions: []object.Condition{{Kind: object.IfRevision, Key: "key00000", Version: source.Revision}},
		Mutations:  []object.Mutation{{Kind: object.Put, Key: "renamed", Value: source.Value, ReusesBlocks: true}},
	}
	if status := c.trySubmit(rename); status != object.StatusStale {
		t.Errorf("a rename of collected extents has status %d, expected StatusStale", status)
	}
	c.checkObjects(c.nodes[5], contents)
}

// The upload commits after the mark's timestamp, and its deadline passes before the
// sweep. Comparing deadlines with the current time would delete it.
func TestH24CollectionUsesTheTimestampOfItsScan(t *testing.T) {
	c := startCluster(t, 3, nil)
	moved, abandoned := c.writeBlock(c.nodes[0], 2000), c.writeBlock(c.nodes[0], 2000)
	c.submit(object.Mutation{Kind: object.Put, Key: "a", Value: moved.value})
	c.metadata.AdvanceLogTime(2 * time.Minute)
	uploaded := c.writeBlock(c.nodes[0], 2000)
	var commitAfterScan aroundHook = func(run func()) error {
		run()
		c.metadata.aroundScan.Store(nil)
		c.submit(object.Mutation{Kind: object.Put, Key: "upload", Value: uploaded.value})
		c.submit(object.Mutation{Kind: object.Delete, Key: "a"}, object.Mutation{Kind: object.Put, Key: "z", Value: moved.value, ReusesBlocks: true})
		c.metadata.AdvanceLogTime(2 * time.Minute)
		return nil
	}
	c.metadata.aroundScan.Store(&commitAfterScan)
	if result := c.check(CheckRequest{Collect: true}); result.Collection.DeletedBlocks != 1 || len(c.findHolders(abandoned.getID())) != 0 {
		t.Errorf("collection = %+v, expected it to delete only the abandoned upload", result.Collection)
	}
	c.checkObjects(c.nodes[5], map[string][]byte{"upload": uploaded.data, "z": moved.data})
	late := object.Transaction{Mutations: []object.Mutation{{Kind: object.Put, Key: "late", Value: abandoned.value}}}
	if status := c.trySubmit(late); status != object.StatusUploadExpired {
		t.Errorf("the commit of a collected upload has status %d, expected StatusUploadExpired", status)
	}
}

// Every object is renamed before each snapshot, mostly to another partition. Scans at
// different snapshots would each find some of the objects elsewhere.
func TestH24RenamesHideNoBlockFromScan(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.setPartitionCount(4)
	blocks, generation := c.writeBlocks(c.nodes[0], 30, 2000), 0
	getKey := func(index int) string { return fmt.Sprint(generation, "-", index) }
	for index, block := range blocks {
		c.submit(object.Mutation{Kind: object.Put, Key: getKey(index), Value: block.value})
	}
	var mutex sync.Mutex
	var renameFirst aroundHook = func(run func()) error {
		mutex.Lock()
		defer mutex.Unlock()
		var mutations []object.Mutation
		for index := range blocks {
			mutations = append(mutations, object.Mutation{Kind: object.Delete, Key: getKey(index)})
		}
		generation++
		for index, block := range blocks {
			mutations = append(mutations, object.Mutation{Kind: object.Put, Key: getKey(index), Value: block.value, ReusesBlocks: true})
		}
		c.submit(mutations...)
		run()
		return nil
	}
	c.metadata.aroundSnapshot.Store(&renameFirst)
	if result := c.collectAfterDeadlines(); result.Collection.DeletedBlocks != 0 || generation == 0 {
		t.Errorf("collection = %+v after %d renames of each object, expected no deletion and some renames", result.Collection, generation)
	}
}

func TestH24FileRestoredAfterScanKeepsItsBlocks(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.writeBlocks(c.nodes[0], 2, 2000)
	var restoreAfterScan aroundHook = func(run func()) error {
		run()
		c.submit(object.Mutation{Key: object.RemovedPrefix + "1", Value: blocks[0].value, ReusesBlocks: true})
		return nil
	}
	c.metadata.aroundScan.Store(&restoreAfterScan)
	if actual := c.collectAfterDeadlines().Collection.DeletedBlocks; actual != 1 {
		t.Errorf("deleted %d blocks, expected only the one that was not restored", actual)
	}
	c.checkRead(c.nodes[5], blocks[0])
	sweep, _, err := object.Lookup(t.Context(), c.metadata, object.SweepKey, 0)
	if sweep == nil {
		t.Errorf("a sweep within %v of its scan did not write %q: %v", object.RemovalRetention, object.SweepKey, err)
	}
}

// A late deletion of the first block must not take the second with it.
func TestH23EqualUploadsGetDifferentBlockIDs(t *testing.T) {
	c := startCluster(t, 3, nil)
	first := c.writeBlock(c.nodes[0], 2000)
	second, err := c.nodes[0].WriteBlock(t.Context(), first.data, first.getID().Deadline)
	if err != nil || second.Block == first.getID() {
		t.Errorf("WriteBlock with the same bytes and deadline = %v, %v, expected an ID other than %v", second.Block, err, first.getID())
	}
}

func TestHoldSuspendsCollectionUntilItExpires(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.writeBlock(c.nodes[0], 2000)
	c.submit(object.Mutation{Kind: object.Put, Key: maintenance.HoldPrefix + "backup"})
	for expected, logTime := range []time.Duration{2 * time.Minute, maintenance.HoldLifetime} {
		c.metadata.AdvanceLogTime(logTime)
		if actual := c.check(CheckRequest{Collect: true}).Collection.DeletedBlocks; actual != int64(expected) {
			t.Errorf("after another %v: deleted %d blocks, expected %d", logTime, actual, expected)
		}
	}
}

func TestFailedScanDeletesNothing(t *testing.T) {
	c := startCluster(t, 3, nil)
	contents := c.putObjects("key", 10, 2000)
	c.destageAll()
	c.metadata.AdvanceLogTime(2 * time.Minute)
	var failScan aroundHook = func(func()) error { return object.ErrUnavailable }
	c.metadata.aroundScan.Store(&failScan)
	if _, err := c.nodes[0].Check(t.Context(), CheckRequest{Collect: true}); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("Check with a failing scan = %v, expected ErrUnavailable", err)
	}
	c.checkObjects(c.nodes[5], contents)
}

func TestRunningReaderKeepsItsBlocksDuringTheGracePeriod(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) {
		config.Tuning.Maintenance.CollectInterval, config.Tuning.Maintenance.CollectGrace = 10*time.Millisecond, time.Hour
	})
	block := c.writeBlock(c.nodes[0], 2000)
	scanned := make(chan struct{}, 1)
	var signalScan aroundHook = func(run func()) error { run(); scanned <- struct{}{}; return nil }
	c.metadata.aroundScan.Store(&signalScan)
	c.metadata.AdvanceLogTime(2 * time.Minute)
	<-scanned
	time.Sleep(100 * time.Millisecond)
	c.checkRead(c.nodes[5], block)
}

func TestCheckFindsAndRepairsProblems(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	blocks := c.writeBlocks(c.nodes[0], 4, 5000)
	for index, key := range []string{"intact", "damaged", "lost"} {
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: blocks[index].value})
	}
	if result := c.check(CheckRequest{}); !result.IsHealthy() || result.ReferencedBlocks != 3 || result.UnreferencedBlocks != 1 || result.LiveBytes != 15000 {
		t.Errorf("check of a healthy cluster = %+v", result.CheckReport)
	}
	for _, holder := range c.findHolders(blocks[1].getID())[2:] {
		c.flipByte(holder, findBlockFile(holder, blocks[1].getID()), 0)
	}
	for _, holder := range c.findHolders(blocks[2].getID()) {
		_ = holder.fs.Remove(findBlockFile(holder, blocks[2].getID()))
	}
	request := CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true, Repair: true}}
	address := c.sharedMap.Load().Nodes[0].Address
	user := admin.NewClient(c.network.IssueIdentity(security.Credential{Name: "user"}), address)
	defer user.Close()
	if _, err := CheckProcedure.Call(t.Context(), user, request); !errors.Is(err, object.ErrPermission) {
		t.Errorf("Check without an admin credential = %v, expected ErrPermission", err)
	}
	administrator := admin.NewClient(c.network.IssueIdentity(security.Credential{Name: "admin", Admin: true}), address)
	defer administrator.Close()
	result, err := CheckProcedure.Call(t.Context(), administrator, request)
	if err != nil || result.MissingBlocks != 1 || result.UnderReplicatedBlocks != 1 || len(result.Problems) != 2 ||
		result.Problems[0].Key != "lost" || result.Problems[1].Key != "damaged" {
		t.Fatalf("Check = %+v, %v; expected keys lost and damaged", result.CheckReport, err)
	}
	c.submit(object.Mutation{Kind: object.Delete, Key: "lost"})
	c.waitUntil("the check passes", func() bool {
		result := c.check(request)
		return result.IsHealthy()
	})
}

func TestMetricsFollowTheStatus(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.writeBlock(c.nodes[0], 1234)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(statusCollector{c.nodes[0].Store})
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == "tierstore_storage_block_bytes" && family.GetMetric()[0].GetGauge().GetValue() == 1234 {
			return
		}
	}
	t.Errorf("Gather = %v, %v; expected tierstore_storage_block_bytes 1234", families, err)
}
