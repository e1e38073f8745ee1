package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func (c *consensus) startGroup(recovered *wal.GroupUpdate) (err error) {
	if err := checkRecoveredEntries(recovered); err != nil {
		return err
	}
	config := stream.GroupConfig{
		ID: c.detector.self.disk.ID, Incarnation: c.detector.self.disk.Incarnation, SummarySize: stream.HeaderSize, Random: c.config.Random,
		IsCopied: c.disk.isCopied,
		Logger:   &raft.DefaultLogger{Logger: slog.NewLogLogger(c.config.Logger.With("group", recovered.Group).Handler(), slog.LevelDebug)},
	}
	if recovered.Group == controlGroup {
		config.SummarySize, config.Apply = 0, func(data []byte) { c.committedState = data }
	} else if base := recovered.Base; base != nil {
		c.log.resetFeed(recovered.Group, base.Position, stream.ReadHeader(base.Summary))
	}
	c.groups[recovered.Group], err = stream.NewGroup(config, recovered, c.now)
	return err
}

// processGroup carries out a group's pending work.
func (c *consensus) processGroup(index int) {
	group := c.groups[index]
	for hasWork := true; hasWork; {
		var output stream.Output
		leader, term := group.GetLeader()
		group.Process(c.now, &output)
		for _, m := range output.Messages {
			c.emitMessage(index, m)
		}
		c.recordReplacedEntries(index, output.Replaced)
		c.queueUpdates(output.Updates)
		hasWork = len(output.Responses) > 0
		if hasWork {
			// Only the acknowledgement of a batch may wait for the end of a round.
			c.disk.isWriteDue = c.disk.isWriteDue || len(c.disk.queued) > 0 && slices.ContainsFunc(output.Responses, func(m *raftpb.Message) bool {
				return index == controlGroup || m.GetReject() || m.GetType() != raftpb.MsgAppResp && m.GetType() != raftpb.MsgStorageAppendResp
			})
			// The closure must not capture output, which would then be allocated for every event.
			responses := output.Responses
			c.runWhenDurable(func() {
				for _, response := range responses {
					if response.GetTo() == c.detector.self.disk.ID {
						group.Deliver(response)
					} else {
						c.emitMessage(index, response)
					}
				}
			})
		}
		if newLeader, newTerm := group.GetLeader(); newLeader != leader || newTerm != term {
			if group.IsLeader() {
				c.config.Logger.Info("elected leader", "group", index, "term", newTerm)
				c.output.hasWonElection = true
			}
			c.output.hasLeaderChanged = true
		}
	}
}

// queueUpdates schedules a write. Batches wait for the end of their round, so
// that the three streams share one sync, and truncations for any later write.
func (c *consensus) queueUpdates(updates []wal.GroupUpdate) {
	const maxWaitingSize = 1 << 20
	d := &c.disk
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
func (c *consensus) findLeader(group int) (leader *peer, term uint64) {
	if id, localTerm := c.groups[group].GetLeader(); c.groups[group].IsLeader() || c.groups[group].HasLeaderContact(c.now) {
		leader, term = c.detector.getPeer(control.GetNodeID(id)), localTerm
	}
	for _, p := range c.detector.peers {
		if p != c.detector.self && c.detector.isLive(p) && p.report.Groups[group].IsLeader && p.report.Groups[group].Term > term {
			leader, term = p, p.report.Groups[group].Term
		}
	}
	return leader, term
}
