package stream

import (
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// network connects the running voters of one group without delay.
type network struct {
	*testing.T
	groups  map[uint64]*Group
	applied map[uint64][]string
	now     time.Duration
	// writtenCommits holds the commit index in each voter's last write.
	writtenCommits map[uint64]uint64
	// isDropped, if not nil, selects the messages that are lost.
	isDropped   func(*raftpb.Message) bool
	incarnation uint64
	// sharesConfigurations delivers each voter's configuration to all at each tick.
	sharesConfigurations bool
	// stalledVoter, if not zero, is a voter whose syncs never complete.
	stalledVoter uint64
}

var allVoters = []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}

func newInitialDisk() *wal.GroupUpdate {
	return &wal.GroupUpdate{Term: 1, Commit: 1, Base: &wal.Base{Position: newPosition(1, 1), Voters: allVoters}}
}

// newNetwork returns nine caught-up voters that voter 1 leads.
func newNetwork(t *testing.T) *network {
	n := &network{T: t, groups: make(map[uint64]*Group), applied: make(map[uint64][]string), writtenCommits: make(map[uint64]uint64), now: time.Hour}
	for _, id := range allVoters {
		n.startVoter(id, newInitialDisk())
	}
	n.advanceTime(time.Second)
	requireEqual(t, "initial leader", n.findLeader(), 1)
	return n
}

func (n *network) startVoter(id uint64, disk *wal.GroupUpdate) {
	n.incarnation++
	group, err := NewGroup(GroupConfig{
		ID: id, Incarnation: n.incarnation, Random: rand.New(rand.NewPCG(id, 0)), Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		Apply: func(data []byte) { n.applied[id] = append(n.applied[id], string(data)) },
	}, disk, n.now)
	requireEqual(n.T, "NewGroup error", err, nil)
	n.groups[id], n.applied[id] = group, nil
}

func (n *network) copyDisk(id uint64) *wal.GroupUpdate {
	group := n.groups[id]
	disk := group.hardState
	disk.Base, disk.Entries = new(*group.GetBase()), group.GetEntries(group.GetBase().Index)
	return &disk
}

func (n *network) stopVoters(ids ...uint64) {
	for _, id := range ids {
		delete(n.groups, id)
	}
}

func (n *network) getRunning() []uint64 { return slices.Sorted(maps.Keys(n.groups)) }

func (n *network) deliverMessages() {
	for isActive := true; isActive; {
		isActive = false
		for _, id := range n.getRunning() {
			var output Output
			n.groups[id].Process(n.now, &output)
			for _, update := range output.Updates {
				n.writtenCommits[id] = update.Commit
			}
			if id == n.stalledVoter {
				output.Responses = nil
			}
			for _, message := range slices.Concat(output.Messages, output.Responses) {
				isActive = true
				if target := n.groups[message.GetTo()]; message.GetTo() == id {
					target.Deliver(message)
				} else if target != nil && (n.isDropped == nil || !n.isDropped(message)) {
					target.Step(n.now, message)
				}
			}
		}
	}
}

func (n *network) advanceTime(duration time.Duration) {
	for range duration / timeouts.Heartbeat {
		n.now += timeouts.Heartbeat
		for _, id := range n.getRunning() {
			var peers []Peer
			for _, other := range n.getRunning() {
				if n.sharesConfigurations {
					n.groups[id].LearnConfiguration(other, n.groups[other].GetConfiguration())
				}
				if other != id {
					peers = append(peers, Peer{ID: other, Last: n.groups[other].GetLast(), IsPreferred: other < id, ElectionEligibility: n.groups[other].GetElectionEligibility()})
				}
			}
			n.groups[id].Tick(n.now, PeerView{Peers: peers})
		}
		n.deliverMessages()
	}
}

func (n *network) findLeader() uint64 {
	for _, id := range n.getRunning() {
		if n.groups[id].IsLeader() {
			return id
		}
	}
	return 0
}

func (n *network) commitEntry(data string) {
	n.Helper()
	leader := n.findLeader()
	requireEqual(n.T, "Propose at a leader", leader != 0 && n.groups[leader].Propose([]byte(data)), true)
	n.deliverMessages()
	n.requireApplied(leader, data)
}

func (n *network) requireApplied(id uint64, data string) {
	n.Helper()
	if !slices.Contains(n.applied[id], data) {
		n.Fatalf("voter %d applied %q, expected it to include %q", id, n.applied[id], data)
	}
}

func TestH2FollowerDoesNotForwardProposals(t *testing.T) {
	n := newNetwork(t)
	requireEqual(t, "Propose at a follower", n.groups[2].Propose([]byte("late")), false)
}

func TestH3NoticeRequiresCurrentTerm(t *testing.T) {
	n := newNetwork(t)
	previous := n.groups[3].GetLast()
	n.stopVoters(1)
	n.advanceTime(time.Second)
	_, ok := n.groups[3].GetNotice(previous)
	requireEqual(t, "notice for an entry of the previous term", ok, false)
	_, ok = n.groups[3].GetNotice(n.groups[3].GetLast())
	requireEqual(t, "notice for an entry of the current term", ok, true)
}

func TestH3NoNoticeDuringReconfiguration(t *testing.T) {
	n := newNetwork(t)
	n.isDropped = func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgAppResp }
	n.groups[1].Reconfigure([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 10})
	n.deliverMessages()
	_, ok := n.groups[2].GetNotice(n.groups[2].GetLast())
	requireEqual(t, "notice with an unapplied configuration change", ok, false)
}

func TestH20RestoredSiteCannotElectLeaderWithoutCommittedEntry(t *testing.T) {
	n := newNetwork(t)
	disks := make(map[uint64]*wal.GroupUpdate)
	for _, id := range allVoters {
		disks[id] = n.copyDisk(id)
	}
	n.stopVoters(6, 7, 8, 9)
	n.commitEntry("acknowledged")
	disks[4], disks[5] = n.copyDisk(4), n.copyDisk(5)
	for _, id := range allVoters {
		n.startVoter(id, disks[id])
	}
	// The voters with the entry report their logs but cannot campaign yet.
	n.isDropped = func(message *raftpb.Message) bool { return message.GetFrom() == 4 || message.GetFrom() == 5 }
	n.advanceTime(2 * longGracePeriod)
	requireEqual(t, "leader without the entry", n.findLeader(), 0)
	n.isDropped = nil
	n.advanceTime(2 * time.Second)
	for _, id := range allVoters {
		n.requireApplied(id, "acknowledged")
	}
}

func TestH20RestartedVoterWithholdsVoteUntilReadIndex(t *testing.T) {
	n := newNetwork(t)
	isVoteGranted := false
	requestVote := func() bool {
		last := n.groups[9].GetLast()
		n.groups[9].Step(n.now, &raftpb.Message{
			Type: raftpb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(9)), Term: new(last.Term + 1),
			Index: &last.Index, LogTerm: &last.Term, Context: []byte("CampaignTransfer"),
		})
		n.deliverMessages()
		return isVoteGranted
	}
	dropsReadIndex := true
	n.isDropped = func(message *raftpb.Message) bool {
		isVoteGranted = isVoteGranted || message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
		return dropsReadIndex && message.GetType() == raftpb.MsgReadIndexResp
	}
	n.startVoter(9, n.copyDisk(9))
	n.advanceTime(2 * longGracePeriod)
	requireEqual(t, "IsCaughtUp or vote before the read index", n.groups[9].IsCaughtUp() || requestVote(), false)
	dropsReadIndex = false
	n.advanceTime(time.Second)
	requireEqual(t, "IsCaughtUp and vote after the read index", n.groups[9].IsCaughtUp() && requestVote(), true)
}

func TestH21RestartedVotersElectAfterGracePeriod(t *testing.T) {
	for _, test := range []struct {
		runningCount, restartedCount int
		gracePeriod                  time.Duration
	}{{9, 9, timeouts.Election}, {6, 6, shortGracePeriod}, {6, 2, shortGracePeriod}, {5, 5, longGracePeriod}} {
		n := newNetwork(t)
		n.commitEntry("before")
		n.stopVoters(allVoters[test.runningCount:]...)
		for _, id := range allVoters[:test.restartedCount] {
			n.startVoter(id, n.copyDisk(id))
		}
		n.advanceTime(test.gracePeriod - timeouts.Heartbeat)
		if leader := n.findLeader(); leader != 0 {
			t.Fatalf("%+v: voter %d leads before the grace period ends", test, leader)
		}
		n.advanceTime(4 * timeouts.Heartbeat)
		if n.findLeader() == 0 {
			t.Fatalf("%+v: no leader after the grace period", test)
		}
		n.requireApplied(n.findLeader(), "before")
	}
}

func TestH22ReplacementVoterReceivesRetainedLog(t *testing.T) {
	n := newNetwork(t)
	n.commitEntry("truncated")
	n.groups[1].Truncate(n.groups[1].GetLast().Index, new(Output))
	n.commitEntry("retained")
	n.stopVoters(9)
	n.startVoter(10, new(wal.GroupUpdate))
	n.groups[1].Reconfigure([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 10})
	n.advanceTime(time.Second)
	n.requireApplied(10, "truncated")
	n.requireApplied(10, "retained")
	n.startVoter(10, n.copyDisk(10))
	n.stopVoters(5, 6, 7, 8)
	n.commitEntry("after")
}

func TestLeaderThatFailsAtOnceDoesNotRestartGracePeriod(t *testing.T) {
	n := newNetwork(t)
	n.stopVoters(7, 8, 9)
	for _, id := range n.getRunning() {
		n.startVoter(id, n.copyDisk(id))
	}
	n.isDropped = func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgReadIndexResp }
	n.advanceTime(longGracePeriod)
	requireEqual(t, "first leader", n.findLeader(), 1)
	n.stopVoters(1)
	n.advanceTime(time.Second)
	requireEqual(t, "second leader", n.findLeader(), 2)
}

func TestCandidateYieldsToOneThatOutranksIt(t *testing.T) {
	n := newNetwork(t)
	n.stopVoters(1, 7, 8, 9)
	n.advanceTime(400 * time.Millisecond)
	// That voter 3 yielded in an earlier term must not stop it now.
	n.groups[3].election.yieldedAt = n.now - 1
	// Voters 2 and 3 campaign together, and would each get only some of the five votes.
	for _, id := range []uint64{2, 3} {
		n.groups[id].election.campaignAt = n.now
		_ = n.groups[id].node.Campaign()
	}
	n.deliverRounds()
	requireEqual(t, "leader", n.findLeader(), 2)
}

func TestCandidateThatHasYieldedYieldsToSimultaneousCampaign(t *testing.T) {
	n := newNetwork(t)
	n.stopVoters(1, 7, 8, 9)
	n.advanceTime(400 * time.Millisecond)
	n.groups[3].yieldToCandidate(n.now-1, 2)
	for _, id := range []uint64{2, 3} {
		n.groups[id].election.campaignAt = n.now
		_ = n.groups[id].node.Campaign()
	}
	n.deliverRounds()
	requireEqual(t, "leader", n.findLeader(), 2)
}

// deliverRounds is deliverMessages with an equal delay on every link. Each voter
// with an even ID gets its messages in reverse order.
func (n *network) deliverRounds() {
	for isActive := true; isActive; {
		inboxes := make(map[uint64][]*raftpb.Message)
		for _, id := range n.getRunning() {
			var output Output
			n.groups[id].Process(n.now, &output)
			for _, message := range slices.Concat(output.Messages, output.Responses) {
				inboxes[message.GetTo()] = append(inboxes[message.GetTo()], message)
			}
		}
		isActive = len(inboxes) > 0
		for _, id := range n.getRunning() {
			if id%2 == 0 {
				slices.Reverse(inboxes[id])
			}
			for _, message := range inboxes[id] {
				if message.GetFrom() == id || raft.IsLocalMsgTarget(message.GetFrom()) {
					n.groups[id].Deliver(message)
				} else {
					n.groups[id].Step(n.now, message)
				}
			}
		}
	}
}

// Voter 9 is replaced, and gets both changes by relay only. With 5 to 8 it would
// be a quorum of the first configuration, and 1 to 4 and 10 are one of the last.
func TestH22RelayedChangesLeaveNoVoterTwoConfigurationsBehind(t *testing.T) {
	for name, isCommitKnown := range map[string]bool{"commit known": true, "commit unknown": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.startVoter(10, new(wal.GroupUpdate))
			n.isDropped = func(message *raftpb.Message) bool { return message.GetTo() == 9 }
			n.groups[1].Reconfigure([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 10})
			n.advanceTime(200 * time.Millisecond)
			replaced := n.groups[9]
			commitIndex := replaced.GetCommitIndex()
			if isCommitKnown {
				commitIndex = n.groups[1].GetCommitIndex()
			}
			replaced.AppendRelayed(n.groups[1].GetEntries(replaced.GetLast().Index), commitIndex)
			n.deliverMessages()

			n.isDropped = func(message *raftpb.Message) bool {
				isCutOff := func(id uint64) bool { return id >= 5 && id <= 9 }
				return isCutOff(message.GetFrom()) != isCutOff(message.GetTo())
			}
			n.commitEntry("committed")
			n.advanceTime(5 * time.Second)
			requireEqual(t, "the replaced voter was elected", replaced.hardState.Term > n.groups[1].hardState.Term, false)
		})
	}
}

func TestBacklogOfHeartbeatResponsesRepeatsOneProbe(t *testing.T) {
	n := newNetwork(t)
	var backlog []*raftpb.Message
	n.isDropped = func(message *raftpb.Message) bool {
		if message.GetFrom() == 9 && message.GetType() == raftpb.MsgHeartbeatResp {
			backlog = append(backlog, message)
		}
		return message.GetFrom() == 9
	}
	leader := n.groups[1]
	leader.node.ReportUnreachable(9)
	n.commitEntry("entry")
	n.advanceTime(2 * time.Second)
	for _, message := range backlog {
		leader.Step(n.now, message)
	}
	var output Output
	leader.Process(n.now, &output)
	requireEqual(t, "probes", len(output.Messages), 1)
}

// Voter 10 replaces the leader, which alone learns that the change is complete.
func TestH22GroupElectsWhenOnlyReplacedVoterKnowsOfCommit(t *testing.T) {
	n := newNetwork(t)
	n.startVoter(10, new(wal.GroupUpdate))
	replaced := n.groups[1]
	leaveIndex := replaced.GetLast().Index + 2
	n.isDropped = func(message *raftpb.Message) bool {
		if message.GetType() == raftpb.MsgAppResp && message.GetIndex() == leaveIndex && replaced.GetLast().Index == leaveIndex {
			replaced.Propose([]byte("makes the replaced voter's log the longest"))
		}
		return message.GetFrom() == 1 && (message.GetCommit() >= leaveIndex || message.GetIndex() >= leaveIndex && message.GetType() == raftpb.MsgApp)
	}
	replaced.Reconfigure([]uint64{10, 2, 3, 4, 5, 6, 7, 8, 9})
	n.deliverMessages()
	requireEqual(t, "the leader still votes", replaced.IsVoter(), false)
	requireEqual(t, "voter 2 is in the joint configuration", len(n.groups[2].GetBase().OutgoingVoters), VoterCount)
	n.stopVoters(6, 7, 8, 9)
	n.isDropped, n.sharesConfigurations = nil, true
	n.advanceTime(3 * time.Second)
	n.commitEntry("after")
}

func TestDeposedLeaderDoesNotRestartGracePeriod(t *testing.T) {
	n := newNetwork(t)
	n.stopVoters(6, 7, 8, 9)
	for _, id := range n.getRunning() {
		n.startVoter(id, n.copyDisk(id))
	}
	n.isDropped = func(message *raftpb.Message) bool {
		return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
	}
	n.advanceTime(longGracePeriod + 2*timeouts.Heartbeat)
	requireEqual(t, "first leader", n.findLeader(), 1)
	for n.groups[1].IsLeader() {
		n.advanceTime(timeouts.Heartbeat)
	}
	n.isDropped = nil
	n.advanceTime(2 * time.Second)
	n.commitEntry("after")
}

// In an idle group no later entry would carry that commit index to the disk.
func TestH22CommitOfChangeIsWritten(t *testing.T) {
	n := newNetwork(t)
	n.startVoter(10, new(wal.GroupUpdate))
	n.groups[1].Reconfigure([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 10})
	n.advanceTime(time.Second)
	requireEqual(t, "outgoing voters", len(n.groups[2].GetBase().OutgoingVoters), 0)
	requireEqual(t, "written commit index", n.writtenCommits[2], n.groups[2].GetBase().ConfigurationIndex)
}

// Voter 6 takes no part in the first election, and its vote is needed in the second.
func TestH21BriefLeaderSuspendsGracePeriod(t *testing.T) {
	n := newNetwork(t)
	n.stopVoters(7, 8, 9)
	for _, id := range n.getRunning() {
		n.startVoter(id, n.copyDisk(id))
	}
	isElected := false
	n.isDropped = func(message *raftpb.Message) bool {
		isVote := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
		return message.GetType() == raftpb.MsgReadIndexResp || isVote && message.GetTo() == 6 && !isElected
	}
	n.advanceTime(shortGracePeriod + 2*time.Second)
	requireEqual(t, "first leader", n.findLeader(), 1)
	isElected = true
	n.stopVoters(1)
	// The time under the leader does not count, and the time before it does.
	n.advanceTime(longGracePeriod - shortGracePeriod - 3*timeouts.Heartbeat)
	requireEqual(t, "leader before the grace period ends", n.findLeader(), 0)
	n.advanceTime(8 * timeouts.Heartbeat)
	requireEqual(t, "a second leader is elected", n.findLeader() != 0, true)
}
