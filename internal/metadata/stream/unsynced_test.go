package stream

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// campaignOnStalledDisk stops the leader and lets voter 2 campaign while no sync of its
// disk completes. It returns what a power loss leaves of that disk.
func (n *network) campaignOnStalledDisk() *wal.GroupUpdate {
	synced := n.copyDisk(2)
	n.stopVoters(1)
	n.stalledVoter = 2
	n.advanceTime(timeouts.Election + timeouts.Heartbeat)
	_, term := n.groups[2].GetLeader()
	requireEqual(n.T, "unsynced term of the candidate", term, synced.Term+1)
	return synced
}

func TestH29CandidateDoesNotWinTermTwice(t *testing.T) {
	n := newNetwork(t)
	// The power fails before an append leaves the candidate's site.
	n.isDropped = func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgApp && message.GetTo() != 3 }
	disks := map[uint64]*wal.GroupUpdate{2: n.campaignOnStalledDisk()}
	n.groups[2].Propose([]byte("never committed"))
	n.deliverMessages()

	for _, id := range allVoters[2:] {
		disks[id] = n.copyDisk(id)
	}
	n.stopVoters(allVoters...)
	n.isDropped, n.stalledVoter = nil, 0
	for _, id := range []uint64{2, 4, 5, 6, 7, 8, 9} {
		n.startVoter(id, disks[id])
	}
	n.advanceTime(3 * time.Second)
	n.commitEntry("acknowledged")
	n.startVoter(3, disks[3])
	n.advanceTime(2 * time.Second)
	if !slices.Equal(n.applied[3], n.applied[4]) {
		t.Fatalf("voter 3 applied %q, and voter 4 applied %q", n.applied[3], n.applied[4])
	}
}

// A vote for unsynced entries could arrive after a restart that has lost them.
func TestH29NoVoteIsGrantedForUnsyncedState(t *testing.T) {
	n := newNetwork(t)
	n.campaignOnStalledDisk()
	for _, id := range allVoters[2:] {
		requireEqual(t, "vote for the candidate", n.copyDisk(id).Vote == 2, false)
	}
}
