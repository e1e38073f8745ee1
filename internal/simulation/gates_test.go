package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/replica"
)

func useGates(config *replica.Config) {
	config.UsesGates, config.BatchInterval, config.PartitionCount = true, 6*time.Millisecond, 12
}

// getGatedNodes returns the gated members in site.
func (s scenario) getGatedNodes(site int) []*node {
	return slices.DeleteFunc(s.getSiteNodes(site), func(n *node) bool { return !s.getNewestMap().GetMember(n.ID).IsGated })
}

func (s scenario) canRead(n *node) bool {
	_, err := n.process.replica.GetSnapshot()
	return err == nil
}

func TestPausedGatedMemberDelaysWritesByOneShortLease(t *testing.T) {
	runScenario(t, 4, 5, useGates, func(s scenario) {
		paused := s.getGatedNodes(1)[:1]
		load := s.startWriteLoad(s.getOtherNodes(paused), 2*time.Millisecond)
		s.runFor(time.Second)
		load.transactions = nil
		s.pauseNodes(paused, 200*time.Millisecond)
		// The woken process is asked before it has read a packet.
		s.runFor(200*time.Millisecond - time.Microsecond)
		s.require(!s.canRead(paused[0]), "%s can answer reads after its pause", paused[0].Name)
		s.runFor(50 * time.Millisecond)
		s.require(s.canRead(paused[0]), "%s has no lease 50ms after its pause", paused[0].Name)
		longest := s.stopWriteLoad(load)
		s.require(longest < 110*time.Millisecond, "a commit took %v, expected less than 110ms", longest)
	})
}

func TestGatedReadsOutliveEachVoter(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runScenario(t, 2, 5, useGates, func(s scenario) {
				gated, lost := s.getGatedNodes(1), s.getSiteNodes(1)[index:index+1]
				load := s.startWriteLoad(s.getOtherNodes(lost), 5*time.Millisecond)
				s.runFor(time.Second)
				s.crashNodes(lost, untilRemoved)
				var refusedDuration time.Duration
				for range 2000 {
					if s.runFor(time.Millisecond); !s.canRead(gated[0]) || !s.canRead(gated[1]) {
						refusedDuration += time.Millisecond
					}
				}
				load.isStopped = true
				s.require(refusedDuration <= 10*time.Millisecond, "gated members refused reads for %v, expected at most 10ms", refusedDuration)
			})
		})
	}
}

// measureTail returns percentiles of the commit latency while each node pauses
// twice a second for a Pareto time: minimum 1 ms, alpha 1.5, at most 500 ms.
func (s scenario) measureTail(duration time.Duration) (p50, p99 time.Duration) {
	load := s.startWriteLoad(s.nodes, 2*time.Millisecond)
	s.runFor(time.Second)
	load.transactions = nil
	for _, n := range s.nodes {
		s.repeatUntil(s.now+duration, func() time.Duration {
			s.pauseNodes([]*node{n}, time.Duration(min(math.Pow(1-s.random.Float64(), -1/1.5), 500)*float64(time.Millisecond)))
			return time.Duration(s.random.ExpFloat64() * float64(500*time.Millisecond))
		})
	}
	s.runFor(duration)
	load.isStopped = true
	s.runFor(time.Second)
	var latencies []time.Duration
	for _, t := range load.transactions {
		if latencies = append(latencies, time.Hour); t.outcome != nil {
			latencies[len(latencies)-1] = t.operation.Return - t.operation.Call
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100]
}

// With -seeds the test also runs without gates, for comparison.
func TestCommitTailWith45Nodes(t *testing.T) {
	for _, usesGates := range []bool{true, false} {
		duration := 60 * time.Second
		if *seedsFlag == "" {
			if duration = 10 * time.Second; !usesGates {
				continue
			}
		}
		t.Run(fmt.Sprint("gates=", usesGates), func(t *testing.T) {
			runScenario(t, 1, 15, func(config *replica.Config) {
				useGates(config)
				config.UsesGates = usesGates
			}, func(s scenario) {
				p50, p99 := s.measureTail(duration)
				s.t.Logf("commit p50 %v, p99 %v", p50.Round(time.Millisecond), p99.Round(time.Millisecond))
				s.require(!usesGates || p99 < 100*time.Millisecond, "commit p99 is %v, expected less than 100ms", p99)
			})
		})
	}
}
