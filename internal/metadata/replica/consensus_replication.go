package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// A link can pass heartbeats and drop large packets. A leader behind it keeps its quorum and commits
// nothing. A probe tells that from a large entry on a slow link.

// linkProbeSize exceeds a jumbo frame.
const linkProbeSize = 16 << 10

// linkProbe tests whether large messages reach a peer. The answer has no Padding.
type linkProbe struct {
	// Incarnation is the process that sent the probe, at its time SentAt.
	Incarnation uint64
	SentAt      time.Duration
	Padding     []byte
	// IsSmall marks the first probe of a blackHoleTest, and its answer. The message codes it.
	IsSmall bool
}

func (p *linkProbe) Code(c *codec.Coder) {
	codec.Fixed64(c, &p.Incarnation)
	codec.Int(c, &p.SentAt)
	codec.Bytes(c, &p.Padding)
}

// replicationProgress is how far the entries of the groups that this process leads have reached the voters.
type replicationProgress struct {
	// quorumIndexes holds the last entry that a quorum has received, and advancedAt
	// the last heartbeat at which that had changed or was not expected to.
	quorumIndexes [groupCount]uint64
	advancedAt    [groupCount]time.Duration
	// probedAt is the time of the last probes, and confirmedAt that of the last ones that a quorum answered.
	probedAt, confirmedAt time.Duration
	// isSendStalled holds from a step-down until a quorum answers a probe from probationEndsAt on.
	isSendStalled bool
	// backloggedAt holds the heartbeat since which each stream has had a backlog that advances too slowly, or zero.
	backloggedAt [streamCount]time.Duration
	// probation is the length of the last probation.
	probation, probationEndsAt time.Duration
	blackHole                  blackHoleTest
}

// getQuorumIndex returns the last entry of a group that a quorum has received. hasQuorum is
// false if silent voters or slow disks, whose voters accept no more entries, leave no quorum.
func (c *consensus) getQuorumIndex(group int) (index uint64, hasQuorum bool) {
	var indexes []uint64
	for _, id := range c.state.Voters {
		if p := c.detector.getPeer(id); c.detector.isConnected(p) && p.report.Health.SyncDelay < timeouts.DiskProbe {
			indexes = append(indexes, p.report.Groups[group].Last.Index)
		}
	}
	if len(indexes) < stream.Quorum {
		return 0, false
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-stream.Quorum], true
}

// checkReplication runs at each heartbeat. A leader steps down if neither its entries nor its probes reach a quorum.
func (c *consensus) checkReplication() {
	progress := &c.replication
	needsProbe := progress.isSendStalled && c.now >= progress.probationEndsAt
	for index, group := range c.groups {
		if !group.IsLeader() {
			progress.advancedAt[index] = c.now
			if index < streamCount {
				progress.backloggedAt[index] = 0
			}
			continue
		}
		quorumIndex, hasQuorum := c.getQuorumIndex(index)
		if index < streamCount {
			c.checkBacklog(index, quorumIndex, hasQuorum)
		}
		if !hasQuorum || quorumIndex != progress.quorumIndexes[index] || quorumIndex >= group.GetLast().Index {
			progress.quorumIndexes[index], progress.advancedAt[index] = quorumIndex, c.now
		}
		stall := c.now - max(progress.advancedAt[index], progress.confirmedAt)
		needsProbe = needsProbe || stall >= timeouts.LinkProbe
		if stall >= timeouts.SendStall+2*c.detector.tolerance {
			c.config.Logger.Warn("stepping down because large messages reach no quorum; check the path MTU", "group", index, "stall", stall)
			progress.isSendStalled = true
			group.StepDown()
		}
	}
	if needsProbe && c.now-progress.probedAt >= timeouts.LinkProbe {
		c.sendLinkProbes()
	}
}

// checkBacklog makes the leader of a stream step down if its entries reach a quorum far later than those of a stream
// that another site leads. Every commit waits for every stream.
func (c *consensus) checkBacklog(index int, quorumIndex uint64, hasQuorum bool) {
	const minProbation, maxProbation = 10 * time.Second, 5 * time.Minute
	progress, oldest := &c.replication, c.log.feeds[index].GetEntry(quorumIndex+1)
	getAge := func(entry *stream.Entry) time.Duration { return c.getLogTime() - entry.Timestamp.GetLogTime() }
	isBacklogged := hasQuorum && oldest != nil && getAge(oldest) >= timeouts.SendBacklog+2*c.detector.tolerance && containsStream(func(other int) bool {
		leader, _ := c.findLeader(other)
		return leader != nil && c.getSite(leader.id) != c.getSite(c.config.Self) && getAge(c.log.feeds[other].GetCommitted()) < timeouts.SendBacklog/2
	})
	switch since := &progress.backloggedAt[index]; {
	case !isBacklogged:
		*since = 0
	case *since == 0 && quorumIndex != progress.quorumIndexes[index]:
		// One large entry is late too, but the backlog ends with its arrival.
		*since = c.now
	case *since != 0 && c.now-*since >= timeouts.SendBacklog:
		if c.now-progress.probationEndsAt > maxProbation {
			progress.probation = 0
		}
		progress.probation = min(max(2*progress.probation, minProbation), maxProbation)
		progress.probationEndsAt, progress.isSendStalled = c.now+progress.probation, true
		c.config.Logger.Warn("stepping down because this site's link is too slow for its writes", "group", index, "backlog", getAge(oldest), "probation", progress.probation)
		c.groups[index].StepDown()
	}
}

func (c *consensus) sendLinkProbes() {
	probe := &linkProbe{Incarnation: c.detector.self.disk.Incarnation, SentAt: c.now}
	// Compression must not shrink the padding.
	for len(probe.Padding) < linkProbeSize {
		probe.Padding = binary.LittleEndian.AppendUint64(probe.Padding, c.config.Random.Uint64())
	}
	c.replication.probedAt = c.now
	c.sendProbeToVoters(probe)
}

func (c *consensus) sendProbeToVoters(probe *linkProbe) {
	for _, id := range c.state.Voters {
		c.sendLater(id, ClassBulk, &message{Probe: probe})
	}
}

// handleLinkProbe answers a probe of p, or records p's answer.
func (c *consensus) handleLinkProbe(p *peer, probe *linkProbe) {
	if len(probe.Padding) > 0 {
		c.sendLater(p.id, ClassControl, &message{Probe: &linkProbe{Incarnation: probe.Incarnation, SentAt: probe.SentAt, IsSmall: probe.IsSmall}})
		return
	}
	if probe.Incarnation != c.detector.self.disk.Incarnation {
		return
	}
	if probe.IsSmall {
		c.replication.blackHole.recordSmallAnswer(c.now, probe.SentAt)
		return
	}
	p.probedAt = max(p.probedAt, probe.SentAt)
	answerCount := 0
	for _, id := range c.state.Voters {
		if c.detector.getPeer(id).probedAt >= probe.SentAt {
			answerCount++
		}
	}
	if answerCount >= stream.Quorum && probe.SentAt > c.replication.confirmedAt {
		c.replication.confirmedAt = probe.SentAt
		c.replication.isSendStalled = c.replication.isSendStalled && probe.SentAt < c.replication.probationEndsAt
	}
}

// isSiteSendStalled reports whether large messages of a voter in p's site reach no quorum. p probably shares that voter's link.
func (c *consensus) isSiteSendStalled(p *peer) bool {
	return slices.ContainsFunc(c.state.Voters, func(id cluster.NodeID) bool {
		voter := c.detector.getPeer(id)
		return c.detector.isLive(voter) && voter.report.Health.IsSendStalled && c.getSite(id) == c.getSite(p.id)
	})
}
