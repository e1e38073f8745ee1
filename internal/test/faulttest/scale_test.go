package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/admin"
)

// findVoters returns the voter that leads the stream of site, and the site's other
// two voters. It waits until none of the three runs an executor.
func (s *scenario) findVoters(site int) (root string, siblings []string) {
	s.t.Helper()
	s.waitForStatus(rebuildTimeout, func(status *admin.ClusterStatus) error {
		root, siblings = "", nil
		for _, name := range s.getSiteNodes(site) {
			metadata, err := decodeReplicaStatus(*status.FindNode(name))
			if err != nil || !metadata.IsReady {
				return fmt.Errorf("%s is not ready: %w", name, err)
			}
			node, _ := s.cluster.GetNode(name)
			switch group := metadata.Groups[site]; {
			case !group.IsVoter:
			case len(metadata.Executors) > 0:
				return fmt.Errorf("voter %s runs %d executors, expected none", name, len(metadata.Executors))
			case group.Leader == uint16(node.ID):
				root = name
			default:
				siblings = append(siblings, name)
			}
		}
		if root == "" || len(siblings) != 2 {
			return fmt.Errorf("stream %d has the leader %q and the other voters %v in its site, expected one and two", site, root, siblings)
		}
		return nil
	})
	return root, siblings
}

// With nine metadata nodes in a site, its root sends each stream to one voter, which
// relays it to its sibling. The other nodes get filtered batches from those two. The
// trees make the batches compressible, and their transactions span partitions.
func TestDedicatedVotersRelayThroughFaults(t *testing.T) {
	s := startScenarioInSlots(t, 3, localcluster.Options{NodesPerSite: 9, MetadataNodesPerSite: 9})
	s.offerTrees(probeInterval / 2)
	waitForWrites := func() { s.waitForProgress(s.failover...) }
	root, siblings := s.findVoters(0)
	executorNode := s.findExecutorNode(0, formatKey(probedKey))
	// The pauses end before and after the lease of a gate, and then after that of the roster.
	for _, name := range slices.Concat(siblings, []string{executorNode, root}) {
		for _, milliseconds := range []time.Duration{20, 150, 800} {
			pauseProcess(s.getPID(name), milliseconds*time.Millisecond)
			time.Sleep(probeInterval / 2)
		}
		s.logEvent("paused %s", name)
	}
	// Each sibling still hears the root, but not the streams that the other relays.
	_, siblings = s.findVoters(1)
	link := s.injectFault(localcluster.ActionPartition, "link:"+siblings[0]+"-"+siblings[1])
	waitForWrites()
	s.healFault(link)

	root, siblings = s.findVoters(2)
	for _, name := range append(siblings, root) {
		fault := s.injectFault(localcluster.ActionKill, "node:"+name)
		s.waitForService(fault)
		s.healFault(fault)
	}
	s.waitUntilRedundant()
	_, siblings = s.findVoters(1)
	site, node := s.injectFault(localcluster.ActionWipe, "site:0"), s.injectFault(localcluster.ActionWipe, "node:"+siblings[0])
	s.waitForService(site, node)
	s.auditKeys(site, node)
}

// The backlog takes many paced appends, and the wiped node copies its partitions. The
// first attempt is interrupted. Then only those nodes and two others hold the data.
func TestInterruptedCatchUpLosesNothing(t *testing.T) {
	const writerCount, treeCount = 8, 16
	s := startScenario(t, localcluster.Options{})
	site, wiped := s.injectFault(localcluster.ActionKill, "site:1"), s.injectFault(localcluster.ActionWipe, "node:s1n0")
	s.waitForService(site)
	backlog := newLoad(t.Context(), s.recorder)
	for range writerCount {
		backlog.requests.Go(func() {
			for range treeCount {
				_ = s.writeTree(t.Context(), s.failover[0], kindTransaction, s.trees.allocateTree(largeTreeFileSize))
			}
		})
	}
	backlog.requests.Wait()
	s.offerTrees(probeInterval)
	s.healFault(wiped)
	s.healFault(site)
	for _, milliseconds := range []time.Duration{500, 1200} {
		time.Sleep(milliseconds * time.Millisecond)
		s.healFault(s.injectFault(localcluster.ActionKill, "site:1"))
	}
	s.waitForService()
	s.waitUntilRedundant()
	site, node := s.injectFault(localcluster.ActionWipe, "site:0"), s.injectFault(localcluster.ActionWipe, "node:s2n0")
	s.waitForService(site, node)
	s.auditKeys(site, node)
}
