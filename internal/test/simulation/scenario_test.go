package simulation

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// scenario is a simulator that a test drives step by step. Its times are
// simulated, so a bound on them checks the protocol and not the machine.
type scenario struct {
	*simulator
	t    *testing.T
	seed uint64
}

func getTrace() io.Writer {
	if *traceFlag {
		return os.Stdout
	}
	return nil
}

// runScenario runs script on seedCount healed clusters whose sites have round
// trips of 20, 30 and 40 ms, and then checks the history. configure may be nil.
func runScenario(t *testing.T, seedCount, nodesPerSite int, configure func(*replica.Config), script func(scenario)) {
	t.Helper()
	t.Parallel()
	seeds := getSeeds(t)
	if *seedsFlag == "" {
		seeds = seeds[:seedCount]
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := scenario{newSimulator(seed, getTrace()), t, seed}
			s.config.PartitionCount, s.config.BatchInterval = 3, 10*time.Millisecond
			s.config.ReplaceAfter, s.config.LogRetention = 30*time.Second, 64<<20
			if configure != nil {
				configure(&s.config)
			}
			s.createCluster(nodesPerSite)
			for index, sites := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
				latency := time.Duration(10+5*index) * time.Millisecond
				s.network.latencies[sites[0]][sites[1]], s.network.latencies[sites[1]][sites[0]] = latency, latency
			}
			s.waitUntilHealed()
			s.runFor(s.drawDuration(0, 100*time.Millisecond))
			s.requireNoFailure()
			script(s)
			s.requireNoFailure()
			s.removeOutage()
			s.waitUntilHealed()
			s.finishRun()
			s.requireNoFailure()
		})
	}
}

func (s scenario) requireNoFailure() {
	s.t.Helper()
	if s.err != nil {
		s.t.Fatal(s.err)
	}
}

// require fails the test unless holds.
func (s scenario) require(holds bool, format string, arguments ...any) {
	s.t.Helper()
	if !holds {
		s.fail(format, arguments...)
	}
	s.requireNoFailure()
}

// waitUntil runs until holds returns true, and fails the test after timeout.
func (s scenario) waitUntil(timeout time.Duration, description string, holds func() bool) {
	s.t.Helper()
	s.runUntil(timeout, func() string {
		if holds() {
			return ""
		}
		return "expected that " + description
	})
	s.requireNoFailure()
}

// getNewestMap returns the newest map that any running process has.
func (s scenario) getNewestMap() (newest *cluster.Map) {
	for _, n := range s.nodes {
		if n.process != nil && (newest == nil || n.process.replica.GetState().Version > newest.Version) {
			newest = &n.process.replica.GetState().Map
		}
	}
	return newest
}

// getLeader returns the leader of a group; -1 is the control group.
func (s scenario) getLeader(group int) *node {
	s.t.Helper()
	index := slices.IndexFunc(s.nodes, func(n *node) bool {
		if n.process != nil && group < 0 {
			group += len(n.process.replica.GetStatus().Groups)
		}
		return n.leadsGroup(group)
	})
	s.require(index >= 0, "group %d has no leader", group)
	return s.nodes[index]
}

// commitWrite commits a put of key at n.
func (s scenario) commitWrite(n *node, key int) *transaction {
	s.t.Helper()
	t := s.newTransaction(n.process, []int{key}, nil)
	s.submitTransaction(n.process, t)
	s.waitUntil(requestTimeout, "a write at "+n.Name+" commits", func() bool { return t.outcome != nil })
	return t
}

// writeLoad is a steady stream of writes, each submitted once.
type writeLoad struct {
	// nodes holds the nodes that submit, in turn. A test may change it.
	nodes        []*node
	transactions []*transaction
	// submitters holds the node of each transaction.
	submitters map[*transaction]*node
	isStopped  bool
}

func (s scenario) startWriteLoad(nodes []*node, interval time.Duration) *writeLoad {
	load, count := &writeLoad{nodes: nodes, submitters: make(map[*transaction]*node)}, 0
	var submit func()
	submit = func() {
		if load.isStopped || s.clients.isStopped {
			return
		}
		s.schedule(interval, submit)
		count++
		if n := load.nodes[count%len(load.nodes)]; n.process != nil && n.process.pauseCount == 0 {
			if t := s.submitLocalWrite(n); t != nil {
				load.transactions, load.submitters[t] = append(load.transactions, t), n
			}
		}
	}
	submit()
	return load
}

// getLongestStall returns the longest time in [start, end] without a commit in some site.
func (l *writeLoad) getLongestStall(start, end time.Duration) (longest time.Duration) {
	for _, n := range l.nodes {
		times := []time.Duration{start, end}
		for _, t := range l.transactions {
			if t.outcome != nil && t.outcome.Status == object.StatusApplied && t.operation.Site == n.Site && t.operation.Return > start {
				times = append(times, t.operation.Return)
			}
		}
		slices.Sort(times)
		for index := 1; index < len(times); index++ {
			longest = max(longest, times[index]-times[index-1])
		}
	}
	return longest
}

// requireStallAtMost stops load and requires that no stall since start exceeds maxStall.
func (s scenario) requireStallAtMost(load *writeLoad, start, maxStall time.Duration) {
	s.t.Helper()
	load.isStopped = true
	stall := load.getLongestStall(start, s.now)
	s.t.Logf("stall %v", stall.Round(time.Millisecond))
	s.require(stall <= maxStall, "writes stalled for %v, expected at most %v", stall, maxStall)
}

// stopWriteLoad requires that every write of load commits, and returns the highest latency.
func (s scenario) stopWriteLoad(load *writeLoad) (longest time.Duration) {
	s.t.Helper()
	load.isStopped = true
	s.runFor(time.Second)
	for _, t := range load.transactions {
		s.require(t.outcome != nil, "the write at %v in site %d has no outcome, error: %v", t.operation.Call, t.operation.Site, t.lastError)
		if latency := t.operation.Return - t.operation.Call; latency > longest {
			longest = latency
			s.logf("the write at %v in site %d took %v", t.operation.Call, t.operation.Site, latency)
		}
	}
	return longest
}
