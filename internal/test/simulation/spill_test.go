package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
)

const copyEvent = "log: copying a partition that the log has passed"

// useTinyMemory keeps about half a second of the log in memory.
func useTinyMemory(config *replica.Config) { config.LogRetention, config.MaxLogLength = 64<<10, 1<<20 }

// requireLogOnDisk requires that each of nodes has a long log, and at most maxResidentSize bytes of it in memory.
func (s scenario) requireLogOnDisk(nodes []*node, maxResidentSize int64) {
	s.t.Helper()
	for _, n := range nodes {
		status := n.process.replica.GetStatus()
		s.require(status.LogBytes > 3*s.config.GetLogLimit() && status.ResidentLogBytes <= maxResidentSize,
			"%s has %d of %d bytes of log in memory, limit %d", n.Name, status.ResidentLogBytes, status.LogBytes, maxResidentSize)
	}
}

func (s scenario) requireNoCopySince(copyCount int) {
	s.t.Helper()
	s.require(s.counts[copyEvent] == copyCount, "%d partitions were copied, expected none", s.counts[copyEvent]-copyCount)
}

func TestReturningNodesCatchUpFromTheLogOnDisk(t *testing.T) {
	for name, disable := range map[string]func(*simulator, []*node, time.Duration){
		"pause": (*simulator).pauseNodes, "crash": (*simulator).crashNodes,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 5, useTinyMemory, func(s scenario) {
				s.runFor(s.config.ReplaceAfter / 2)
				absent, copyCount := s.getSiteNodes(1), s.counts[copyEvent]
				survivors := s.getOtherNodes(absent)
				disable(s.simulator, absent, 7*time.Second)
				s.runFor(time.Second)
				load := s.startWriteLoad(survivors, 5*time.Millisecond)
				s.runFor(5 * time.Second)
				s.requireLogOnDisk(survivors, s.config.GetLogLimit())
				s.stopWriteLoad(load)
				s.waitUntilHealed()
				s.requireNoCopySince(copyCount)
				s.waitUntil(5*time.Second, "the spilled entries are deleted", func() bool {
					return !slices.ContainsFunc(s.nodes, func(n *node) bool {
						names, err := n.disk.log.List(s.config.LogDirectory)
						return err != nil || slices.Contains(names, "spill")
					})
				})
			})
		})
	}
}

// startLongCopy loses a site and a node, and keeps the copies from ending. It returns the
// survivors, and those of them that need no copy.
func (s scenario) startLongCopy() (survivors, executors []*node) {
	lost := append(slices.Clone(s.getSiteNodes(2)), s.getExecutorNode(0))
	survivors = s.getOtherNodes(lost)
	executors = slices.DeleteFunc(slices.Clone(survivors), func(n *node) bool { return s.chooseLocalKey(n) < 0 })
	s.crashNodes(lost, untilRemoved)
	s.stallTrafficClasses(survivors, survivors, 15*time.Second, replica.ClassBulk)
	s.runFor(2 * time.Second)
	return survivors, executors
}

func TestRestartKeepsALongLogOnDisk(t *testing.T) {
	runScenario(t, 2, 3, func(config *replica.Config) { useTinyMemory(config); config.PartitionCount = 1 }, func(s scenario) {
		survivors, executors := s.startLongCopy()
		load := s.startWriteLoad(executors, 5*time.Millisecond)
		s.runFor(5 * time.Second)
		s.stopWriteLoad(load)
		s.crashNodes(survivors, 100*time.Millisecond)
		s.waitUntil(time.Second, "the nodes have read their logs", func() bool {
			return !slices.ContainsFunc(survivors, func(n *node) bool { return n.process == nil || getLogSize(n) == 0 })
		})
		// Until the first heartbeat the empty batches after the last stub count as resident.
		s.requireLogOnDisk(survivors, 2*s.config.GetLogLimit())
		// The lost nodes catch up, and the checks of the history find every write.
	})
}

func TestLogWithoutRoomRefusesWrites(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) {
		config.PartitionCount, config.LogRetention, config.MaxLogLength = 1, 64<<10, 1500
	}, func(s scenario) {
		_, executors := s.startLongCopy()
		load := s.startWriteLoad(executors, 5*time.Millisecond)
		s.runFor(10 * time.Second)
		load.isStopped = true
		require.NotNil(s.t, load.transactions[0].outcome)
		require.ErrorIs(s.t, load.transactions[len(load.transactions)-1].lastError, object.ErrOverloaded)
	})
}

func TestPauseOfAnExecutorWithASiteDownStartsNoCopy(t *testing.T) {
	for name, nodesPerSite := range map[string]int{"voters execute": 4, "dedicated voters": 9} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, nodesPerSite, func(config *replica.Config) { useTinyMemory(config); config.PartitionCount = 6 }, func(s scenario) {
				s.runFor(3 * time.Second)
				s.crashNodes(s.getSiteNodes(1), untilRemoved)
				load := s.startWriteLoad(s.getSiteNodes(2), 10*time.Millisecond)
				s.runFor(2 * time.Second)
				copyCount, layout := s.counts[copyEvent], s.getNewestMap().Partitions
				s.pauseNodes(s.getSiteNodes(0)[nodesPerSite-1:], time.Second)
				s.runFor(5 * time.Second)
				load.isStopped = true
				require.Equal(s.t, layout, s.getNewestMap().Partitions)
				s.requireNoCopySince(copyCount)
			})
		})
	}
}

func TestLargeClusterTruncatesItsLogWithASiteAndAnExecutorDown(t *testing.T) {
	runScenario(t, 1, 18, func(config *replica.Config) {
		config.PartitionCount, config.LogRetention, config.MaxLogLength = 5, 128<<10, 0
		useGates(config)
	}, func(s scenario) {
		lost := append(slices.Clone(s.getSiteNodes(1)), s.getSiteNodes(0)[17])
		survivors := s.getOtherNodes(lost)
		s.crashNodes(lost, untilRemoved)
		s.stallTrafficClasses(survivors, survivors, 10*time.Second, replica.ClassBulk)
		s.runFor(2 * time.Second)
		copyCount, load := s.counts[copyEvent], s.startWriteLoad(survivors, 3*time.Millisecond)
		s.runFor(4 * time.Second)
		s.stopWriteLoad(load)
		s.requireNoCopySince(copyCount)
	})
}

// submitLongTransaction submits more puts than an executor runs on the thread that receives them.
func (s scenario) submitLongTransaction(n *node) {
	coordinator := n.process.replica
	puts := &object.Transaction{
		ID: object.TransactionID{s.random.Uint64(), s.random.Uint64()}, Deadline: coordinator.GetLogTime().Add(10 * time.Second),
	}
	for index := range 300 {
		puts.Mutations = append(puts.Mutations, object.Mutation{Kind: object.Put, Key: fmt.Sprint("load/", index)})
	}
	coordinator.Submit(puts, func(object.Outcome, error) {})
}

func TestExecutorThatLagsInApplyingShedsLookups(t *testing.T) {
	runScenario(t, 1, 4, func(config *replica.Config) { config.PartitionCount = 6 }, func(s scenario) {
		slow := s.getSiteNodes(0)[3]
		countShedLookups := func() (shedCount int) {
			for range 40 {
				s.runFor(50 * time.Millisecond)
				s.submitLongTransaction(s.getSiteNodes(1)[0])
				for range 1500 {
					if slow.process.replica.AdmitLookup() != nil {
						shedCount++
					}
				}
			}
			return shedCount
		}
		s.runFor(3 * time.Second)
		require.Zero(s.t, countShedLookups(), "while the executor keeps up")
		slow.diskDelay = time.Second
		require.Positive(s.t, countShedLookups(), "while the executor is slow")
		slow.diskDelay = 0
		s.runFor(2 * time.Second)
		require.Zero(s.t, countShedLookups(), "after the executor has caught up")
	})
}
