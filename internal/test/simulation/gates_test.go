package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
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

func TestPausedGatedMemberDelaysIdleWriteByOneShortLease(t *testing.T) {
	runScenario(t, 1, 5, useGates, func(s scenario) {
		writer := s.getExecutorNode(0)
		s.runFor(3 * time.Second)
		baseline := s.commitWrite(writer, s.chooseLocalKey(writer)).operation
		s.runFor(3 * time.Second)
		s.pauseNodes(s.getGatedNodes(1)[:1], time.Second)
		write := s.commitWrite(writer, s.chooseLocalKey(writer)).operation
		delay := write.Return - write.Call - (baseline.Return - baseline.Call)
		s.require(delay < 60*time.Millisecond, "the pause delayed the write by %v, expected under 60ms", delay)
	})
}

func TestSlowGatedMemberCannotLengthenItsLease(t *testing.T) {
	runScenario(t, 2, 7, useGates, func(s scenario) {
		slow := s.getGatedNodes(1)[:1]
		others := s.getOtherNodes(slow)
		load := s.startWriteLoad(others, 2*time.Millisecond)
		s.runFor(time.Second)
		load.transactions = nil
		setDelay := func(delay time.Duration) {
			for _, n := range others {
				s.getLink(n, slow[0]).extraDelay = delay
			}
		}
		setDelay(150 * time.Millisecond)
		s.runFor(2 * time.Second)
		setDelay(0)
		s.runFor(300 * time.Millisecond)
		s.require(s.canRead(slow[0]), "%s has no lease 300ms after its delay ended", slow[0].Name)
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
					s.runFor(time.Millisecond)
					if !s.canRead(gated[0]) || !s.canRead(gated[1]) {
						refusedDuration += time.Millisecond
					}
				}
				load.isStopped = true
				s.require(refusedDuration <= 10*time.Millisecond, "gated members refused reads for %v, expected at most 10ms", refusedDuration)
			})
		})
	}
}

// measureTail returns sorted commit latencies while each node pauses twice a second
// for a Pareto time: minimum 1 ms, alpha 1.5, at most 500 ms. unaffected omits the
// commits that met a voter's pause of over 10 ms, which gates do not hide.
func (s scenario) measureTail(duration time.Duration) (all, unaffected []time.Duration) {
	load := s.startWriteLoad(s.nodes, 2*time.Millisecond)
	s.runFor(time.Second)
	load.transactions = nil
	var voterPauses [][2]time.Duration
	// A node that is silent for 500 ms is evicted, and until it rejoins its clients use another.
	// Those writes have no outcome here, and count as the slowest.
	evictingPauses := make(map[*node][]time.Duration)
	for _, n := range s.nodes {
		// With a generator of their own, the pauses of a seed stay the same when the protocol changes.
		random := rand.New(rand.NewPCG(s.seed, uint64(n.ID)))
		s.repeatUntil(s.now+duration, func() time.Duration {
			pause := time.Duration(min(math.Pow(1-random.Float64(), -1/1.5), 500) * float64(time.Millisecond))
			if pause > 10*time.Millisecond && slices.Contains(s.getNewestMap().Voters, n.ID) {
				voterPauses = append(voterPauses, [2]time.Duration{s.now, s.now + pause})
			}
			if pause > 500*time.Millisecond-timeouts.Heartbeat {
				evictingPauses[n] = append(evictingPauses[n], s.now)
			}
			s.pauseNodes([]*node{n}, pause)
			return time.Duration(random.ExpFloat64() * float64(500*time.Millisecond))
		})
	}
	s.runFor(duration)
	load.isStopped = true
	s.runFor(time.Second)
	for _, t := range load.transactions {
		if t.outcome == nil {
			s.require(slices.ContainsFunc(evictingPauses[load.submitters[t]], func(start time.Duration) bool {
				return start <= t.operation.Call+100*time.Millisecond && t.operation.Call < start+3*time.Second
			}),
				"the write at %v has no outcome, error: %v", t.operation.Call, t.lastError)
			all, unaffected = append(all, time.Hour), append(unaffected, time.Hour)
			continue
		}
		all = append(all, t.operation.Return-t.operation.Call)
		if !slices.ContainsFunc(voterPauses, func(pause [2]time.Duration) bool { return pause[0] < t.operation.Return && t.operation.Call < pause[1] }) {
			unaffected = append(unaffected, all[len(all)-1])
		}
	}
	return slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(unaffected))
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[len(sorted)*percent/100].Round(time.Millisecond)
}

// With -seeds the test runs for a minute, and also without gates for comparison.
func TestCommitTailWith45Nodes(t *testing.T) {
	const maxLatency = 100 * time.Millisecond
	isLong, duration := *seedsFlag != "", 10*time.Second
	if isLong {
		duration = time.Minute
	}
	for _, usesGates := range []bool{true, false} {
		if !usesGates && !isLong {
			continue
		}
		t.Run(fmt.Sprint("gates=", usesGates), func(t *testing.T) {
			runScenario(t, 1, 15, func(config *replica.Config) {
				useGates(config)
				config.UsesGates = usesGates
			}, func(s scenario) {
				if !isLong {
					s.schedule(5*time.Second, func() { s.pauseNodes(s.getSiteNodes(1)[7:8], 400*time.Millisecond) })
				}
				all, unaffected := s.measureTail(duration)
				s.t.Logf("commit p50 %v, p99 %v; without voters' pauses p99 %v", getPercentile(all, 50), getPercentile(all, 99), getPercentile(unaffected, 99))
				if usesGates {
					s.require(10*len(unaffected) > 8*len(all), "only %d of %d commits met no voter's pause", len(unaffected), len(all))
					s.require(getPercentile(unaffected, 99) < maxLatency, "p99 without voters' pauses is %v, expected under %v", getPercentile(unaffected, 99), maxLatency)
					s.require(getPercentile(all, 99) < maxLatency, "p99 is %v, expected under %v", getPercentile(all, 99), maxLatency)
				}
			})
		})
	}
}

func TestReadWaitsForLapsedGateLease(t *testing.T) {
	runScenario(t, 2, 5, useGates, func(s scenario) {
		gated := s.getGatedNodes(1)[0]
		key := s.chooseLocalKey(gated)
		load := s.startWriteLoad(s.getOtherNodes([]*node{gated}), 5*time.Millisecond)
		s.runFor(time.Second)
		s.stallTrafficClasses(s.nodes, []*node{gated}, 80*time.Millisecond, replica.ClassControl, replica.ClassLog)
		s.runFor(79 * time.Millisecond)
		s.require(!s.canRead(gated), "%s has a lease after 79ms without a packet", gated.Name)
		var results []error
		err := gated.process.replica.StartLookup(&replica.Lookup{Key: formatKey(history.Key(key))}, func(_ *object.Record, _ cachelease.Reply, err error) {
			results = append(results, err)
		})
		s.require(err == nil && len(results) == 0, "StartLookup = %v with the results %v, expected it to wait", err, results)
		s.runFor(150 * time.Millisecond)
		s.require(slices.Equal(results, []error{nil}), "the lookup has the results %v, expected one success", results)
		load.isStopped = true
	})
}

func TestBusyProcessesForwardThroughTheTree(t *testing.T) {
	runScenario(t, 2, 5, useGates, func(s scenario) {
		// The last transactions are held for a round that must still come.
		load := s.startWriteLoad(s.getGatedNodes(2), 500*time.Microsecond)
		s.runFor(300 * time.Millisecond)
		load.transactions = nil
		s.runFor(200 * time.Millisecond)
		longest := s.stopWriteLoad(load)
		s.require(longest < 70*time.Millisecond, "a commit took %v, expected less than 70ms", longest)
	})
}
