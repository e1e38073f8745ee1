package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// consensus is this process's voters, their write-ahead log, and its work as a leader.
type consensus struct {
	*event
	detector *failureDetector
	log      *mergedLog

	groups      [groupCount]*stream.Group
	disk        diskState
	replication replicationProgress
	controller  controller
	bootstrap   bootstrap
	replaced    replacedEntries
	syncDelays  siteSyncDelays
	stamps      [streamCount]stamp
	pacers      [streamCount]streamPacer
	// succeededAt holds the time of this voter's last campaign against a suspected leader of each stream, or zero.
	succeededAt [streamCount]time.Duration
	spiller     logSpiller
	// committedState is the last control state that the control group has committed, until it is adopted.
	committedState []byte
	output         raftOutput
}

// stamp is the header of the last batch that this process cut in term.
type stamp struct {
	header stream.Header
	term   uint64
}

// raftOutput is what the groups ask of the other parts.
type raftOutput struct {
	messages                         []stream.Message
	hasLeaderChanged, hasWonElection bool
}

func newConsensus(e *event, detector *failureDetector, log *mergedLog) *consensus {
	c := &consensus{event: e, detector: detector, log: log}
	c.spiller = logSpiller{event: e, log: log, groups: &c.groups}
	c.controller.planner = control.Planner{
		Self: e.config.Self, Logger: e.config.Logger, ReplaceAfter: e.config.ReplaceAfter, UsesGates: e.config.UsesGates,
		Observe: detector.observe, IsReconfigured: c.isReconfigured,
	}
	return c
}

// takeOutput returns the output so far. Its messages are valid until a group is processed.
func (c *consensus) takeOutput() raftOutput {
	output := c.output
	c.output = raftOutput{messages: output.messages[:0]}
	return output
}

func (c *consensus) emitMessage(group int, m *raftpb.Message) {
	c.output.messages = append(c.output.messages, stream.Message{Group: group, Raft: m})
}

func (c *consensus) isVoter() bool { return c.groups[controlGroup].IsVoter() }

// findRoute returns the stream with the nearest leader, and what is known of each stream's leader.
func (c *consensus) findRoute() (best route, leaders streamLeaders) {
	var bestDistance time.Duration
	site := c.getSite(c.config.Self)
	for index := range streamCount {
		leader, term := c.findLeader(index)
		if leader == nil {
			continue
		}
		leaders.terms[index] = term
		// The distance is coarse, so that the choice does not follow jitter.
		// The site's own stream comes first, since another one will return to its own site.
		distance := time.Duration((index - site + streamCount) % streamCount)
		if c.getSite(leader.id) != site {
			distance += time.Second + leader.roundTrip.Round(10*time.Millisecond)
		}
		if c.log.isClosedAhead(index) || leader.isSuspected {
			distance += time.Hour
		}
		leaders.isSuspected[index] = leader.isSuspected
		if best.leader == 0 || distance < bestDistance {
			best, bestDistance = route{index, leader.id, term}, distance
		}
	}
	return best, leaders
}

// truncateLogs drops the committed entries at or before through.
func (c *consensus) truncateLogs(through object.Timestamp) {
	var output stream.Output
	for index, feed := range c.log.feeds {
		feed.Truncate(through)
		// A feed that skipped forward does so over entries that a peer truncated under I1.
		c.groups[index].Truncate(feed.GetBase().Index, &output)
	}
	c.queueUpdates(output.Updates)
}

// requestIdleWrite writes at a heartbeat what no batch may ever carry to the disk: the peers'
// progress, and on a full disk a truncation, which frees its segments only with the next write.
// It also writes once in timeouts.DiskProbe, so that an idle process notices a hung disk.
func (c *consensus) requestIdleWrite() {
	isFull := c.detector.self.report.Health.Fullness != diskio.NotFull
	if c.detector.isKnownDirty || isFull && len(c.disk.queued) > 0 || c.now-c.disk.writeStartedAt >= timeouts.DiskProbe {
		c.disk.isWriteDue = true
	}
}
