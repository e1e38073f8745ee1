package replica

import (
	"cmp"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

// genesis is the base of every group's first log.
var genesis = wal.Position{Index: 1, Term: 1}

func (r *Replica) startGroup(recovered *wal.GroupUpdate) (err error) {
	config := stream.GroupConfig{
		ID: r.self.disk.ID, Incarnation: r.self.disk.Incarnation, SummarySize: stream.HeaderSize, Random: r.config.Random,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(r.config.Logger.With("group", recovered.Group).Handler(), slog.LevelDebug)},
	}
	if recovered.Group == controlGroup {
		config.SummarySize, config.Apply = 0, r.adoptState
	} else if base := recovered.Base; base != nil {
		r.resetFeed(recovered.Group, base.Position, stream.ReadHeader(base.Summary))
	}
	r.groups[recovered.Group], err = stream.NewGroup(config, recovered, r.now)
	return cmp.Or(err, r.err)
}

// foundCluster creates the groups once all nine founding voters have empty logs.
// The first founder does it, and the others receive them as snapshots.
func (r *Replica) foundCluster() {
	if r.state.Version > 0 || r.state.Voters[0] != r.config.Self || r.controller.isFounding {
		return
	}
	state := *r.state
	state.Version, state.Epoch = 1, 1
	for _, id := range state.Voters {
		p := r.getPeer(id)
		if !r.isLive(p) || p.mapVersion > 0 || slices.ContainsFunc(p.report.Groups[:], func(g groupReport) bool { return g.Last.Index > 0 }) {
			return
		}
		state.VoterIDs = append(state.VoterIDs, p.disk.ID)
	}
	r.config.Logger.Info("founding the cluster", "partitions", len(state.Partitions))
	r.controller.isFounding = true
	var updates []wal.GroupUpdate
	for group := range groupCount {
		base := &wal.Base{Position: genesis, Voters: state.VoterIDs}
		if group == controlGroup {
			base.Summary = state.Encode()
		}
		updates = append(updates, wal.GroupUpdate{Group: group, Term: genesis.Term, Commit: genesis.Index, Base: base})
	}
	r.disk.queued, r.disk.isWriteDue = append(r.disk.queued, updates...), true
	r.runWhenDurable(func() {
		for group := range updates {
			if err := r.startGroup(&updates[group]); err != nil {
				r.stop(err)
				return
			}
			r.groups[group].Campaign()
		}
	})
}

// processGroup carries out a group's pending work.
func (r *Replica) processGroup(index int) {
	group := r.groups[index]
	for hasWork := true; hasWork; {
		var output stream.Output
		leader, term := group.GetLeader()
		group.Process(r.now, &output)
		for _, m := range output.Messages {
			r.queueMessage(index, m)
		}
		r.queueUpdates(output.Updates)
		if hasWork = len(output.Responses) > 0; hasWork {
			// Only the acknowledgement of a batch may wait for the end of a round.
			r.disk.isWriteDue = r.disk.isWriteDue || len(r.disk.queued) > 0 && slices.ContainsFunc(output.Responses, func(m *raftpb.Message) bool {
				return index == controlGroup || m.GetReject() || m.GetType() != raftpb.MsgAppResp && m.GetType() != raftpb.MsgStorageAppendResp
			})
			r.runWhenDurable(func() {
				for _, response := range output.Responses {
					if response.GetTo() == r.self.disk.ID {
						group.Deliver(response)
					} else {
						r.queueMessage(index, response)
					}
				}
			})
		}
		if newLeader, newTerm := group.GetLeader(); newLeader != leader || newTerm != term {
			if group.IsLeader() {
				r.config.Logger.Info("elected leader", "group", index, "term", newTerm)
				// Processes that do not vote learn of a leader from its report.
				r.schedule.heartbeatAt = r.now
				r.wake()
			}
			r.publishRoute()
			r.chooseParent()
		}
	}
}

// queueUpdates schedules a write. Batches wait for the end of their round, so
// that the three streams share one sync, and truncations for any later write.
func (r *Replica) queueUpdates(updates []wal.GroupUpdate) {
	const maxWaitingSize = 1 << 20
	d := &r.disk
	d.queued = append(d.queued, updates...)
	for _, update := range updates {
		isUrgent := len(update.Entries) == 0 && (update.Base == nil || update.DiscardsLog)
		for _, entry := range update.Entries {
			d.queuedSize += len(entry.GetData())
			isUrgent = isUrgent || update.Group == controlGroup || !stream.IsBatch(entry)
		}
		d.isWriteDue = d.isWriteDue || isUrgent || d.queuedSize > maxWaitingSize
	}
}

// findLeader returns the process that leads a group, or nil, and its term.
func (r *Replica) findLeader(group int) (leader *peer, term uint64) {
	if id, localTerm := r.groups[group].GetLeader(); r.groups[group].IsLeader() || r.groups[group].HasLeaderContact(r.now) {
		leader, term = r.getPeer(control.GetNodeID(id)), localTerm
	}
	for _, p := range r.peers {
		if p != r.self && r.isLive(p) && p.report.Groups[group].IsLeader && p.report.Groups[group].Term > term {
			leader, term = p, p.report.Groups[group].Term
		}
	}
	return leader, term
}
