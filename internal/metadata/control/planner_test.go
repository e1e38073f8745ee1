package control

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
)

const replaceAfter = 10 * time.Second

// fixture plans for twelve nodes: site s has the voters 4s+1 to 4s+3 and the spare 4s+4.
type fixture struct {
	*testing.T
	state        *State
	planner      Planner
	now          time.Duration
	observations map[cluster.NodeID]*Observation
	stopped      []cluster.NodeID
	// frozen lists the nodes whose grants do not expire.
	frozen []cluster.NodeID
	// isRebuilding makes every executor report that it is not ready.
	isRebuilding bool
	// isReconfiguring keeps the Raft groups from following the voters.
	isReconfiguring bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, now: time.Hour, observations: make(map[cluster.NodeID]*Observation)}
	var nodes []cluster.Node
	for id := cluster.NodeID(1); id <= 12; id++ {
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("node", id), Site: int(id-1) / 4, Metadata: true})
		f.observations[id] = &Observation{Incarnation: 1, RaftID: NewRaftID(id, 0), Health: new(Health)}
	}
	var err error
	f.state, err = NewInitialState(nodes, 4)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range f.state.Voters {
		f.state.VoterIDs = append(f.state.VoterIDs, f.observations[id].RaftID)
	}
	f.planner = Planner{Self: 1, Logger: slog.New(slog.DiscardHandler), ReplaceAfter: replaceAfter, Observe: func(id cluster.NodeID) Observation { return *f.observations[id] }}
	f.planner.IsReconfigured = func() bool { return !f.isReconfiguring }
	f.advanceTime(time.Second)
	f.requireEqual("member count", len(f.state.Roster), 12)
	return f
}

func (f *fixture) requireEqual(name string, actual, expected any) {
	f.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		f.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func (f *fixture) countBySite(nodes []cluster.NodeID) (counts [cluster.SiteCount]int) {
	for _, id := range nodes {
		counts[f.state.GetNode(id).Site]++
	}
	return counts
}

// advanceTime plans at each heartbeat, and checks that the voters stay 3+3+3.
func (f *fixture) advanceTime(duration time.Duration, commands ...Command) {
	f.Helper()
	for end := f.now + duration; f.now < end; f.now += 100 * time.Millisecond {
		for id, observation := range f.observations {
			if slices.Contains(f.stopped, id) {
				continue
			}
			observation.HeardAt, observation.Health.Executors = f.now, nil
			if !slices.Contains(f.frozen, id) {
				observation.Health.ExpiredThrough, observation.Health.RevokedThrough = f.state.Version, f.state.Version
			}
			for partition := range f.state.IteratePartitions() {
				observation.Health.Executors = append(observation.Health.Executors, ExecutorHealth{Partition: partition.Index, PartitionCount: partition.Count, IsReady: !f.isRebuilding})
			}
		}
		before := string(f.state.Encode())
		next := f.planner.Plan(f.now, f.state, commands)
		f.requireEqual("input state after Plan", string(f.state.Encode()), before)
		if next != nil {
			var err error
			f.state, err = DecodeState(next.Encode())
			f.requireEqual("DecodeState error", err, nil)
		}
		f.requireEqual("voters by site", f.countBySite(f.state.Voters), [3]int{3, 3, 3})
	}
}

func (f *fixture) requireQuiescent() {
	f.Helper()
	expected := f.state
	f.advanceTime(5 * time.Second)
	if !reflect.DeepEqual(f.state, expected) {
		f.Fatalf("state changed from %s to %s", expected.Encode(), f.state.Encode())
	}
}

func TestH7LostExecutorsAreRebuilt(t *testing.T) {
	f := newFixture(t)
	f.stopped, f.isRebuilding = []cluster.NodeID{5, 9, 10, 11, 12}, true
	f.advanceTime(replaceAfter + time.Second)
	f.requireEqual("executors by site during the rebuild", f.countBySite(f.state.Partitions[0]), [3]int{2, 3, 2})
	f.isRebuilding = false
	f.advanceTime(time.Second)
	for _, replicas := range f.state.Partitions {
		f.requireEqual("executors by site", f.countBySite(replicas), [3]int{2, 2, 2})
		f.requireEqual("node 5 has an executor", slices.Contains(replicas, 5), false)
	}
	f.requireQuiescent()
	f.stopped = nil
	f.advanceTime(10 * time.Second)
	f.requireEqual("node 5 has an executor after it returns", slices.Contains(slices.Concat(f.state.Partitions...), 5), true)
	f.requireQuiescent()
}

func TestH7ExecutorsThatHearNothingAreCopiedAtOnce(t *testing.T) {
	f := newFixture(t)
	deaf := []cluster.NodeID{f.state.Partitions[0][2], 9, 10, 11, 12}
	for _, id := range deaf {
		for _, voter := range f.state.Voters {
			if !slices.Contains(deaf, voter) {
				f.observations[id].Health.Silences = append(f.observations[id].Health.Silences, Silence{voter, timeouts.Eviction})
			}
		}
	}
	f.advanceTime(100 * time.Millisecond)
	f.requireEqual("executors by site", f.countBySite(f.state.Partitions[0]), [3]int{2, 3, 2})
}

func TestH7ExecutorsOfStalledDiskAreCopiedDespiteEarlierLag(t *testing.T) {
	f := newFixture(t)
	f.state.ClusterVersion = protocol.V6
	stalled := f.state.Partitions[0][2]
	f.stopped, f.isRebuilding = []cluster.NodeID{9, 10, 11, 12}, true
	f.observations[stalled].Health.Lag = joinLag
	f.advanceTime(timeouts.Heartbeat)
	f.observations[stalled].Health.IsLeaving = true
	f.advanceTime(time.Second)
	f.stopped = append(f.stopped, stalled)
	f.advanceTime(time.Second)
	f.requireEqual("executors by site", f.countBySite(f.state.Partitions[0]), [3]int{2, 3, 2})
}

func TestH8OldIncarnationIsRemovedBeforeNewOneJoins(t *testing.T) {
	f := newFixture(t)
	f.frozen = []cluster.NodeID{1, 2, 3, 5, 6}
	f.observations[4].Incarnation, f.observations[4].Health.Lag = 2, joinLag
	f.advanceTime(time.Second)
	f.requireEqual("incarnation and IsActive", []any{f.state.GetMember(4).Incarnation, f.state.IsActive(4)}, []any{1, false})
	f.frozen = nil
	f.advanceTime(time.Second)
	f.requireEqual("node 4 is a member while it lags", f.state.GetMember(4) != nil, false)
	f.observations[4].Health.Lag = 0
	f.advanceTime(time.Second)
	f.requireEqual("incarnation", f.state.GetMember(4).Incarnation, 2)
}

func TestH10RemovalNeedsQuorumOfPreviousVoters(t *testing.T) {
	f := newFixture(t)
	// Node 9's old disk may still grant, so four previous voters report and five current ones.
	f.frozen = []cluster.NodeID{1, 2, 3, 5}
	f.observations[9].RaftID = NewRaftID(9, 1<<20)
	f.observations[4].Health.IsLeaving = true
	f.advanceTime(time.Second)
	f.requireEqual("node 4 is a member", f.state.GetMember(4) != nil, true)

	expected := slices.Clone(f.state.VoterIDs)
	f.observations[10].RaftID = NewRaftID(10, 1<<20)
	f.advanceTime(time.Second)
	f.requireEqual("voters while the previous epoch may grant", f.state.VoterIDs, expected)
	f.frozen = nil
	f.advanceTime(time.Second)
	f.requireEqual("member", f.state.GetMember(4), nil)
}

func TestH11CutLinkEvictsOneEnd(t *testing.T) {
	f := newFixture(t)
	f.observations[5].Health.Silences = []Silence{{Node: 1, Duration: timeouts.Eviction}}
	f.advanceTime(time.Second)
	f.requireEqual("member count and IsActive(5)", []any{len(f.state.Roster), f.state.IsActive(5)}, []any{11, false})
	f.requireQuiescent()
	f.observations[5].Health.Silences = nil
	f.advanceTime(minProbation / 2)
	f.requireEqual("IsActive(5) during probation", f.state.IsActive(5), false)
	f.advanceTime(minProbation)
	f.requireEqual("IsActive(5)", f.state.IsActive(5), true)
}

func TestDeadMajorityOfRosterDoesNotEvictSurvivors(t *testing.T) {
	f := newFixture(t)
	f.state.Roster = slices.DeleteFunc(f.state.Roster, func(member cluster.Member) bool { return member.Node < 5 })
	f.stopped = []cluster.NodeID{5, 9, 10, 11, 12}
	for id := cluster.NodeID(1); id <= 8; id++ {
		for _, dead := range f.stopped {
			f.observations[id].Health.Silences = append(f.observations[id].Health.Silences, Silence{dead, timeouts.Eviction})
		}
	}
	f.now += timeouts.Eviction
	expected := *f.state.GetMember(6)
	f.advanceTime(time.Second)
	f.requireEqual("members", slices.Sorted(slices.Values(getActiveNodes(f.state))), []int{1, 2, 3, 4, 6, 7, 8})
	f.requireEqual("membership of node 6", *f.state.GetMember(6), expected)
}

func TestH22VotersAreReplacedOneForOne(t *testing.T) {
	f := newFixture(t)
	f.stopped = []cluster.NodeID{5, 6}
	f.observations[9].RaftID = NewRaftID(9, 1<<20)
	f.advanceTime(replaceAfter + time.Second)
	f.requireEqual("voters", f.state.Voters, []int{1, 2, 3, 8, 6, 7, 9, 10, 11})
	for index, id := range f.state.Voters {
		f.requireEqual(fmt.Sprint("Raft ID of node ", id), f.state.VoterIDs[index], f.observations[id].RaftID)
	}
	f.requireQuiescent()
}

func TestOnlyMinorityIsEvictedForLag(t *testing.T) {
	for laggingCount, expected := range map[cluster.NodeID]int{2: 10, 8: 12} {
		f := newFixture(t)
		for offset := range laggingCount {
			f.observations[12-offset].Health.Lag = EvictionLag
		}
		f.advanceTime(time.Second)
		f.requireEqual("member count", len(f.state.Roster), expected)
	}
}

func TestExecutorOfUnservedPartitionHasNoProbation(t *testing.T) {
	f := newFixture(t)
	executors := f.state.Partitions[0]
	for _, id := range executors {
		f.observations[id].Health.Lag = EvictionLag
		f.advanceTime(time.Second)
		f.requireEqual(fmt.Sprint("IsActive of lagging node ", id), f.state.IsActive(id), false)
	}
	f.observations[executors[0]].Health.Lag = 0
	f.advanceTime(timeouts.Heartbeat)
	f.requireEqual("IsActive of the first executor that has caught up", f.state.IsActive(executors[0]), true)
	f.observations[executors[1]].Health.Lag = 0
	f.advanceTime(minProbation / 2)
	f.requireEqual("IsActive of the second", f.state.IsActive(executors[1]), false)
}

func TestNodeIsRemovedOnlyAfterDraining(t *testing.T) {
	f := newFixture(t)
	requireRefused := func(command Command, expected error) {
		t.Helper()
		if _, err := command.Check(f.state); !errors.Is(err, expected) {
			t.Fatalf("Check(%+v) = %v, expected %v", command, err, expected)
		}
	}
	node := *f.state.GetNode(6)
	requireRefused(Command{Kind: RemoveNode, Node: node}, object.ErrConflict)
	f.isReconfiguring = true
	f.advanceTime(2*time.Second, Command{Kind: SetDraining, Node: cluster.Node{ID: 6, Draining: true}}, Command{Kind: RemoveNode, Node: node})
	f.requireEqual("outgoing voters", f.state.OutgoingVoters, []int{6})
	requireRefused(Command{Kind: RemoveNode, Node: node}, object.ErrConflict)
	f.isReconfiguring = false
	f.advanceTime(time.Second, Command{Kind: RemoveNode, Node: node})
	f.requireEqual("node 6", f.state.GetNode(6), nil)
	node.Address = "unused"
	requireRefused(Command{Kind: AddNode, Node: node}, object.ErrInvalid)
	requireRefused(Command{Kind: SetDraining, Node: cluster.Node{ID: 5, Draining: true}}, object.ErrInvalid)
	f.requireQuiescent()
}

func FuzzHealth(f *testing.F) {
	codectest.FuzzMessage(f, Health{Silences: []Silence{{1, 2}}, Executors: []ExecutorHealth{{Partition: 1, PartitionCount: 3}}})
}

func FuzzCommand(f *testing.F) {
	codectest.FuzzMessage(f, Command{Kind: AddNode, Node: cluster.Node{ID: 1, Name: "a"}})
}
