package stream

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// Configuration tells other voters that a configuration change is committed.
type Configuration struct {
	// Index is the last change that the sender has applied.
	Index uint64
	// Committed is the first entry from Index on that the sender's log still has.
	Committed wal.Position
}

// Code implements codec.Message.
func (n *Configuration) Code(c *codec.Coder) {
	codec.Uint(c, &n.Index)
	n.Committed.Code(c)
}

// GetConfiguration describes the last applied change, or is zero if the log lacks its entry.
func (g *Group) GetConfiguration() Configuration {
	base := &g.storage.base
	// A snapshot brings the newest configuration before the entries that lead to it.
	index := max(base.ConfigurationIndex, base.Index)
	if position, found := g.GetPosition(index); found && index <= g.hardState.Commit {
		return Configuration{base.ConfigurationIndex, position}
	}
	return Configuration{}
}

// LearnConfiguration commits, in a leaderless group, the change that voter from has
// applied. If only a replaced voter knew of the commit, it would not campaign, and
// with the longest log it would refuse the vote that the joint configuration of the
// others needs. A site plus a node lost at that moment would stop the group for ever.
func (g *Group) LearnConfiguration(from uint64, applied Configuration) {
	if g.leader != 0 || from == g.config.ID || applied.Index <= g.storage.base.ConfigurationIndex {
		return
	}
	// Two logs with entries of one term both follow its leader up to the lower of them.
	shared, found := g.GetPosition(min(applied.Committed.Index, g.GetLast().Index))
	if !found || shared.Term != applied.Committed.Term || shared.Index <= g.hardState.Commit {
		return
	}
	// The library takes a commit index only from a leader.
	g.Deliver(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from, To: new(g.config.ID), Term: new(g.hardState.Term), Commit: &shared.Index})
	_ = g.node.ForgetLeader()
}

// Reconfigure proposes a joint change to voters if the leader has another set.
// Both sets have VoterCount members, so voters are replaced one for one (H22).
// It reports whether a change is in progress.
func (g *Group) Reconfigure(voters []uint64) (isChanging bool) {
	base := &g.storage.base
	isChanging = len(base.OutgoingVoters) > 0 || g.lastConfigurationIndex > g.appliedIndex
	if !g.IsLeader() || isChanging || !g.IsCaughtUp() {
		return isChanging
	}
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointImplicit.Enum()}
	addChanges := func(changeType raftpb.ConfChangeType, ids, excluded []uint64) {
		for _, id := range ids {
			if !slices.Contains(excluded, id) {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(id)})
			}
		}
	}
	addChanges(raftpb.ConfChangeAddNode, voters, base.Voters)
	addChanges(raftpb.ConfChangeRemoveNode, base.Voters, voters)
	// A dropped proposal is repeated at the next call.
	return len(change.Changes) > 0 && g.node.ProposeConfChange(change) == nil
}
