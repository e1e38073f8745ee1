package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// measureBusiestLink returns the bytes that the busiest link
// carries in a second, as a share of the log's growth.
func (s scenario) measureBusiestLink() float64 {
	observer := s.getLeader(0).process.replica
	before, logSize := slices.Clone(s.network.links), observer.GetStatus().LogBytes
	s.runFor(time.Second)
	busiest := 0
	for index := range before {
		busiest = max(busiest, s.network.links[index].byteCount-before[index].byteCount)
	}
	return float64(busiest) / float64(observer.GetStatus().LogBytes-logSize)
}

func TestDedicatedVotersShareTheRelayOfTheLog(t *testing.T) {
	configure := func(config *replica.Config) {
		useGates(config)
		// The log is not truncated, so that its size measures its growth.
		config.FlushInterval = time.Hour
	}
	runScenario(t, 1, 9, configure, func(s scenario) {
		lost := s.getSiteNodes(1)
		load := s.startWriteLoad(s.nodes, 300*time.Microsecond)
		s.runFor(500 * time.Millisecond)
		share := s.measureBusiestLink()
		s.require(share < 0.75, "a link carries %.2f of the log, expected about two thirds", share)
		load.nodes = s.getOtherNodes(lost)
		s.crashNodes(lost, untilRemoved)
		s.runFor(2500 * time.Millisecond)
		share = s.measureBusiestLink()
		s.require(share < 0.6, "with a site down a link carries %.2f of the log, expected about half", share)
		load.isStopped = true
	})
}

// submitBurst submits size bytes of writes at n, as its clients do after a stall.
func (s scenario) submitBurst(n *node, size int, load *writeLoad) {
	const valueSize = 64 << 10
	for range size / valueSize {
		t := s.newTransaction(n.process, []int{s.chooseLocalKey(n)}, nil)
		if mutation := &t.Mutations[0]; mutation.Kind == object.Put {
			mutation.Value = mutation.Value.Resize(valueSize)
			data, _ := mutation.Value.GetBytes()
			mutation.Value = object.NewInlineValue(data)
		}
		s.submitTransaction(n.process, t)
		load.transactions = append(load.transactions, t)
	}
}

// With a site and a node down every voter is needed, and all traffic classes of a link share its queue.
func TestBurstOfWritesOnSlowLinksDisturbsNoLease(t *testing.T) {
	runScenario(t, 8, 5, useGates, func(s scenario) {
		lost := append(s.getSiteNodes(1), s.getLeader(0))
		s.crashNodes(lost, untilRemoved)
		s.runFor(4 * time.Second)
		for index := range s.network.links {
			s.network.links[index].bytesPerSecond = 20 << 20
		}
		load, before := new(writeLoad), maps.Clone(s.counts)
		for _, n := range s.getOtherNodes(lost) {
			s.submitBurst(n, 3<<20, load)
		}
		for range 300 {
			s.runFor(10 * time.Millisecond)
			for _, n := range s.getOtherNodes(lost) {
				s.require(n.process.replica.IsServing(), "%s has lost its roster lease", n.Name)
			}
		}
		s.require(s.counts["log: elected leader"] == before["log: elected leader"], "the burst caused an election")
		s.stopWriteLoad(load)
	})
}
