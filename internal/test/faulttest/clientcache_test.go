package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

// findExecutorNode returns a node of site that runs the executor of key.
func (s *scenario) findExecutorNode(site int, key string) string {
	status, err := s.cluster.GetStatus(s.t.Context())
	require.NoError(s.t, err)
	for _, node := range status.Nodes {
		metadata, _ := decodeReplicaStatus(node)
		for _, executor := range metadata.Executors {
			if slices.Contains(s.getSiteNodes(site), node.Name) && executor.Partition == cluster.GetPartition(key, executor.PartitionCount) {
				return node.Name
			}
		}
	}
	s.t.Fatalf("no node of site %d runs an executor of %s", site, key)
	return ""
}

// runClientFaults starts a client of site 0 that knows only nodes, and that reads
// probedKey from its own memory when each fault begins. The key is overwritten
// during the fault, and read through the client as soon as that write returns.
func (s *scenario) runClientFaults(nodes ...string) {
	process := startClientProcess(s.t, s.getClientConfig(0, nodes))
	reader := &session{process, fmt.Sprint("process-", nodes), 0, nodes}
	reads := newLoad(s.t.Context(), s.recorder)
	defer reads.stop()
	reads.offerHotReads(reader)
	nodePID := s.getPID(nodes[0])
	startWrite := func() {
		s.waitForHit(reader)
		reads.startProbe(s.failover[0], []*session{reader})
	}
	for _, milliseconds := range []time.Duration{1, 2, 3, 4, 6, 10, 14, 60} {
		for _, injectFault := range []func(time.Duration){
			process.cutInput,
			func(duration time.Duration) { pauseProcess(process.Pid, duration) },
			func(duration time.Duration) { pauseProcess(nodePID, duration) },
		} {
			startWrite()
			injectFault(milliseconds * time.Millisecond)
		}
	}
	// Only a cut just before the invalidation leaves a lease that can outlast the commit.
	for end := time.Now().Add(time.Second); time.Now().Before(end); {
		startWrite()
		time.Sleep(time.Duration(s.cluster.Random.Int64N(int64(3 * time.Millisecond))))
		process.cutInput(13 * time.Millisecond)
	}
	// Writes pass without the node, which sends no invalidation and may forget the client.
	for _, action := range []string{localcluster.ActionKill, localcluster.ActionPartition} {
		startWrite()
		fault := s.injectFault(action, "node:"+nodes[0])
		s.waitForProgress(s.failover[0])
		s.healFault(fault)
	}
	startWrite()
	require.NoError(s.t, process.Kill())
	reads.stop()
	s.logEvent("killed %s after %d hits", reader.name, s.countHits(reader))
	s.waitForService()
}

// A client holds bindings from a node that runs the key's executor, and validities
// from any other. With several nodes it fails over while it holds them.
func TestBusyClientsNeverAnswerStale(t *testing.T) {
	for name, options := range cacheLeaseOptions {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, options)
			// A write that waits for another client's lease would hide one that does not wait for this client's.
			s.busyLoad.stop()
			executorNode := s.findExecutorNode(0, formatKey(probedKey))
			s.runClientFaults(executorNode)
			s.runClientFaults("s0n3")
			otherNodes := slices.DeleteFunc(s.getSiteNodes(0), func(name string) bool { return name == executorNode })
			s.runClientFaults(append([]string{executorNode}, otherNodes...)...)
			s.auditKeys()
		})
	}
}
