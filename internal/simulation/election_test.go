package simulation

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/replica"
)

// An election takes several syncs in sequence. It must end even when they take
// longer than the initial campaign timeout.
func TestLostSiteIsReplacedOnSlowDisks(t *testing.T) {
	const timeout = 30 * time.Second
	var trace io.Writer
	if *traceFlag {
		trace = os.Stdout
	}
	for _, diskDelay := range []time.Duration{0, 600 * time.Millisecond, time.Second} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("disk_delay=%v,seed=%d", diskDelay, seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulator(seed, trace)
				s.createCluster(3)
				s.waitUntilHealed()
				for _, n := range s.nodes {
					n.diskDelay = diskDelay
				}
				s.crashNodes(s.getSiteNodes(0), time.Hour)
				survivor, start := s.getSiteNodes(1)[0], s.now
				s.runUntil(timeout, func() string {
					groups := survivor.process.replica.GetStatus().Groups
					if slices.ContainsFunc(groups, func(group replica.GroupStatus) bool {
						return group.Leader == 0 || s.getNode(cluster.NodeID(group.Leader)).Site == 0
					}) {
						return fmt.Sprintf("%s sees groups %+v, expected a live leader in each", survivor.Name, groups)
					}
					return ""
				})
				if s.err != nil {
					t.Fatal(s.err)
				}
				t.Logf("every group has a leader after %v", s.now-start)
			})
		}
	}
}
