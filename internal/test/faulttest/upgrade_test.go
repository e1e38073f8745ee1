package faulttest

import (
	"context"
	"flag"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/bench/target"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/server/admin"
)

var maxCommitLatencyFlag = flag.Duration("max-commit-latency", 0,
	"on a quiet machine: fail the rolling upgrade if a booking commit takes longer")

const ruleProbePrefix = "nextversion/"

// releases is the two ends of an upgrade.
type releases struct {
	currentBinary, nextBinary string
	// current is the protocol versions of currentBinary.
	current     protocol.Range
	nextVersion protocol.Version
	// hasNextRule reports whether newProbe created the object under the rules of nextVersion.
	hasNextRule func(*clientcore.Info) bool
	// mixedLogPattern, unless it is empty, matches a line that a node of the next release must log.
	mixedLogPattern string
}

// getPreviousAndThisRelease returns the upgrade that users make. Its new rule records a WriteTime of over 10 bytes.
func getPreviousAndThisRelease(t *testing.T) releases {
	return releases{
		currentBinary: localclustertest.GetPreviousBinary(t), nextBinary: localclustertest.GetBinary(t),
		current: protocol.Range{Oldest: protocol.First, Newest: protocol.V5}, nextVersion: protocol.Newest,
		hasNextRule: func(info *clientcore.Info) bool {
			version, _ := info.GetIndependentWrite()
			return version != 0
		},
	}
}

// getThisAndNextRelease returns an upgrade to the build with the tag nextversion. It adds a field to four
// messages, and has a rule that sets the group of an object under ruleProbePrefix to its version.
func getThisAndNextRelease(t *testing.T) releases {
	return releases{
		currentBinary: localclustertest.GetBinary(t), nextBinary: localclustertest.GetNextVersionBinary(t),
		current: protocol.GetSupported(), nextVersion: protocol.Newest + 1,
		hasNextRule: func(info *clientcore.Info) bool { return info.GID == uint32(protocol.Newest+1) },
		// Two ends of the next release have not settled for the current protocol.
		mixedLogPattern: `decoded the nextversion field.*\.message`,
	}
}

// Both halves have nodes of every site.
var (
	firstHalf  = []string{"s0n0", "s1n0", "s2n1", "s0n2"}
	secondHalf = []string{"s0n1", "s2n0", "s2n2", "s1n1", "s1n2"}
)

// upgrade is a scenario with two releases. The test's own clients are of this
// release, and the Go clients of the booking workload of the other one.
type upgrade struct {
	*scenario
	releases
	stopBooking func() []*report.Report

	probeCount atomic.Int64
	probeMutex sync.Mutex
	// probeVersions holds the acknowledged writes under ruleProbePrefix.
	probeVersions map[string]clientcore.Version
}

func startUpgrade(t *testing.T, pair releases, expectedDuration time.Duration) *upgrade {
	u := &upgrade{releases: pair, probeVersions: map[string]clientcore.Version{}}
	options := localcluster.Options{NodesPerSite: 3, Mount: true, HasSupervisedMounts: true}
	u.scenario = startIdleScenario(t, options, func(c *localcluster.Cluster) { c.Binary = u.currentBinary })
	otherBinary := u.nextBinary
	if u.nextVersion == protocol.Newest {
		otherBinary = u.currentBinary
	}
	u.startClosedLoop()
	u.stopBooking = u.startBooking(otherBinary, expectedDuration)
	return u
}

// restartNodes replaces the binary of one node at a time.
func (u *upgrade) restartNodes(binary string, names []string) {
	u.cluster.Binary = binary
	for _, name := range names {
		u.healFault(u.injectFault(localcluster.ActionStop, "node:"+name))
		require.NoError(u.t, u.cluster.WaitUntilServing(u.t.Context(), name))
		u.writeProbe(u.failover[0])
	}
}

func (u *upgrade) handOverMounts(binary string, sites ...int) {
	u.t.Helper()
	for _, site := range sites {
		u.waitForOutput("after a pause of", binary, "upgrade-mount", u.cluster.GetMountPath(site))
	}
}

func (u *upgrade) runCommand(binary string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(u.t.Context(), recoveryTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput()
	return string(output), err
}

// waitForOutput repeats a command, since a node that is slow to answer counts as not upgraded.
func (u *upgrade) waitForOutput(expected, binary string, arguments ...string) {
	u.t.Helper()
	u.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		output, _ := u.runCommand(binary, arguments...)
		if !strings.Contains(output, expected) {
			u.logEvent("repeating %v, which printed %q", arguments, output)
			return fmt.Errorf("%s %v printed %q, expected %q", binary, arguments, output, expected)
		}
		return nil
	})
}

func (u *upgrade) runFinalize(expected string) {
	u.t.Helper()
	u.waitForOutput(expected, u.nextBinary, "cluster", "finalize", "--dir", u.cluster.Directory)
}

// checkProgress asks the status command of both releases, and every node.
func (u *upgrade) checkProgress(expected string) {
	u.t.Helper()
	u.waitUntilRedundant()
	configPath := u.cluster.GetAdminConfigPath()
	for _, binary := range []string{u.currentBinary, u.nextBinary} {
		for _, line := range []string{"Survives a site plus a node:  yes", "Cluster version: " + expected + ".\n"} {
			u.waitForOutput(line, binary, "status", "--config", configPath)
		}
	}
	identity, err := target.LoadIdentity(configPath)
	require.NoError(u.t, err)
	for _, node := range u.cluster.Nodes {
		connection := admin.NewClient(identity, node.Address)
		defer connection.Close()
		u.waitUntil(time.Now().Add(recoveryTimeout), func() error {
			status, err := admin.GetClusterStatus.Call(u.t.Context(), connection, admin.StatusRequest{})
			if err == nil && status.DescribeUpgrade() != expected {
				err = fmt.Errorf("%s has version %q, expected %q", node.Name, status.DescribeUpgrade(), expected)
			}
			return err
		})
	}
}

func (u *upgrade) checkMetrics(name string, expectedProtocol, expectedCluster protocol.Version) {
	u.t.Helper()
	samples, err := u.cluster.GetCounters(u.t.Context(), name)
	require.NoError(u.t, err)
	node, err := u.cluster.GetNode(name)
	require.NoError(u.t, err)
	labels := fmt.Sprintf(`{node=%q, site="%d"}`, name, node.Site)
	assert.EqualValues(u.t, expectedProtocol, samples["tierstore_node_protocol_version"+labels])
	assert.EqualValues(u.t, expectedCluster, samples["tierstore_node_cluster_version"+labels])
}

// newProbe returns a put with a WriteTime of 11 bytes. They are no varint, so the client cannot shorten them before the finalization.
func newProbe(key string) clientcore.Mutation {
	const tagUnconditional = 3
	put := clientcore.Put(key, clientcore.Bytes([]byte{0}))
	wire := put.GetWireMutation()
	wire.Fields = wire.Fields.With(tagUnconditional, strings.Repeat("\xff", 11))
	return put.WithWireMutation(wire)
}

// writeProbe returns the key of a new object. It is recorded if the write is acknowledged.
func (u *upgrade) writeProbe(writer *session) string {
	key := fmt.Sprint(ruleProbePrefix, u.probeCount.Add(1))
	result, err := writer.driver.(clientDriver).Apply(u.t.Context(), newProbe(key))
	if err == nil {
		u.probeMutex.Lock()
		defer u.probeMutex.Unlock()
		u.probeVersions[key] = result.Version
	}
	return key
}

// finalizeUnderProbes finalizes while each site writes about one probe into each batch of its stream.
func (u *upgrade) finalizeUnderProbes() {
	probes := newLoad(u.t.Context(), u.recorder)
	defer probes.stop()
	for _, writer := range u.failover {
		// The loop is closed, so that a slow machine gets fewer probes.
		for range 12 {
			probes.repeat(time.Millisecond, func() { u.writeProbe(writer) })
			time.Sleep(4 * time.Millisecond)
		}
	}
	u.runFinalize("The cluster version is ")
	u.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		info, err := u.failover[0].driver.(clientDriver).Stat(u.t.Context(), u.writeProbe(u.failover[0]))
		if err == nil && !u.hasNextRule(&info) {
			err = fmt.Errorf("probe %+v lacks the rule of version %d after finalization", info, u.nextVersion)
		}
		return err
	})
}

// checkRuleSwitch returns the first timestamp with the next rule. It fails the test unless every node, which
// reads from its own executors, has the same one, and the current rule at earlier timestamps only.
func (u *upgrade) checkRuleSwitch() clientcore.Version {
	u.t.Helper()
	var requests []clientcore.ReadRequest
	for key := range u.probeVersions {
		requests = append(requests, clientcore.ReadRequest{Key: key})
	}
	var switches []clientcore.Version
	for _, node := range u.cluster.Nodes {
		lastCurrent, firstNext := clientcore.Version(0), clientcore.Version(math.MaxUint64)
		for batch := range slices.Chunk(requests, 64) {
			var probes []clientcore.Object
			u.waitUntil(time.Now().Add(recoveryTimeout), func() (err error) {
				probes, err = u.getSessions(node.Name)[0].driver.(clientDriver).ReadMany(u.t.Context(), batch...)
				return err
			})
			for _, probe := range probes {
				require.Equal(u.t, u.probeVersions[probe.Key], probe.Version, "%s on %s", probe.Key, node.Name)
				if timestamp := probe.Version.GetPosition(0, 0); u.hasNextRule(&probe.Info) {
					firstNext = min(firstNext, timestamp)
				} else {
					lastCurrent = max(lastCurrent, timestamp)
				}
			}
		}
		require.IsIncreasing(u.t, []clientcore.Version{0, lastCurrent, firstNext, math.MaxUint64}, node.Name)
		switches = append(switches, firstNext)
	}
	require.Equal(u.t, slices.Min(switches), slices.Max(switches), "first timestamps of the next rule: %v", switches)
	u.logEvent("the rule switches at timestamp %d among %d probes", switches[0], len(requests))
	return switches[0]
}

// checkDowngradeIsRefused starts the current release on a node's data directory, and on an empty one.
func (u *upgrade) checkDowngradeIsRefused(name string) {
	u.waitForLogLine(name, fmt.Sprint("recorded the cluster version.*cluster_version=", u.nextVersion))
	u.checkMetrics(name, u.nextVersion, u.nextVersion)
	refusal := u.current.CheckClusterVersion(u.nextVersion).Error()
	for _, testCase := range []struct{ action, expected string }{
		{localcluster.ActionStop, u.cluster.GetDataDirectory(name) + ": " + refusal},
		{localcluster.ActionWipe, "node " + name + ": " + refusal},
	} {
		fault := u.injectFault(testCase.action, "node:"+name)
		output, err := u.runCommand(u.currentBinary, "node", "--config", u.cluster.GetNodeConfigPath(name))
		require.Error(u.t, err)
		require.Contains(u.t, output, testCase.expected)
		u.healFault(fault)
		require.NoError(u.t, u.cluster.WaitUntilServing(u.t.Context(), name))
	}
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	runRollingUpgrade(t, getThisAndNextRelease(t))
}

func TestRollingUpgradeFromPreviousReleaseFailsNoRequest(t *testing.T) {
	runRollingUpgrade(t, getPreviousAndThisRelease(t))
}

func runRollingUpgrade(t *testing.T, pair releases) {
	u := startUpgrade(t, pair, 35*time.Second)
	start := u.getTime()
	u.handOverMounts(u.nextBinary, 0)
	u.restartNodes(u.nextBinary, firstHalf)
	u.checkProgress(fmt.Sprintf("%d; 4 of 9 nodes support %d", u.current.Newest, u.nextVersion))
	u.checkMetrics(firstHalf[0], u.nextVersion, u.current.Newest)
	u.checkMetrics(secondHalf[0], u.current.Newest, u.current.Newest)
	u.runFinalize("nodes that run an older release")

	u.restartNodes(u.currentBinary, firstHalf)
	u.handOverMounts(u.currentBinary, 0)
	u.checkProgress(fmt.Sprint(u.current.Newest))

	u.restartNodes(u.nextBinary, slices.Concat(firstHalf, secondHalf))
	// The third mount stays on the current release, as a client may.
	u.handOverMounts(u.nextBinary, 0, 1)
	u.finalizeUnderProbes()
	u.checkProgress(fmt.Sprint(u.nextVersion))
	u.waitForProgress(u.failover...)
	u.checkRuleSwitch()
	for _, result := range u.stopBooking() {
		assert.Positive(t, result.Offered)
		assert.Equal(t, result.Offered, result.Succeeded, "booking through %s: %v", result.Interface, result.Errors)
		if *maxCommitLatencyFlag > 0 {
			assert.Positive(t, result.LatencyMs["commit"].Count)
			assert.LessOrEqual(t, result.LatencyMs["commit"].Max, report.ToMilliseconds(*maxCommitLatencyFlag))
		}
	}
	u.reportFailures(start, append(u.selectSessions((*session).isMount), u.failover...))
	if u.mixedLogPattern != "" {
		u.waitForLogLine(firstHalf[0], u.mixedLogPattern)
	}

	u.checkDowngradeIsRefused(firstHalf[0])
	u.auditSessions(u.failover)
}

func TestUpgradeAcrossSiteLossKeepsEveryPromise(t *testing.T) {
	runUpgradeAcrossSiteLoss(t, getThisAndNextRelease(t))
}

func TestUpgradeFromPreviousReleaseAcrossSiteLossKeepsEveryPromise(t *testing.T) {
	runUpgradeAcrossSiteLoss(t, getPreviousAndThisRelease(t))
}

func runUpgradeAcrossSiteLoss(t *testing.T, pair releases) {
	u := startUpgrade(t, pair, 20*time.Second)
	u.restartNodes(u.nextBinary, firstHalf)
	u.waitUntilRedundant()
	site := u.injectFault(localcluster.ActionKill, "site:1")
	u.waitForProgress(u.failover...)
	u.restartNodes(u.nextBinary, slices.DeleteFunc(slices.Clone(secondHalf), func(name string) bool {
		return slices.Contains(site.Nodes, name)
	}))
	u.waitForProgress(u.failover...)
	u.runFinalize("nodes that do not answer")
	u.healFault(site)
	u.waitUntilRedundant()
	for _, result := range u.stopBooking() {
		for _, survivor := range []report.Part{result.Sites[0], result.Sites[2]} {
			assert.Positive(t, survivor.Offered)
			assert.Equal(t, survivor.Offered, survivor.Succeeded, "%s: %v", result.Interface, result.Errors)
		}
	}

	// Executors write a checkpoint every 5 s, so this kill makes them replay the switch.
	u.finalizeUnderProbes()
	switchTimestamp := u.checkRuleSwitch()
	status, err := u.cluster.GetStatus(t.Context())
	u.healFault(u.injectFault(localcluster.ActionKill, "all"))
	if err == nil {
		u.logEvent("checkpoints before the kill: %v", checkFlushed(status, switchTimestamp))
	}
	u.waitUntilRedundant()
	require.Equal(t, switchTimestamp, u.checkRuleSwitch())
	u.waitForProgress(u.failover...)
	u.auditSessions(u.failover)
}
