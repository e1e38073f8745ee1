package replica

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/metadata/control"
)

// handleStatus records the progress of p's current incarnation.
func (r *Replica) handleStatus(p *peer, received *status) {
	if received.SentAt <= p.status.SentAt {
		return
	}
	previous := p.status
	p.status = *received
	r.readLease.gate.Record(p.disk.Incarnation, received.getReceipts())
	for index := range received.Streams {
		progress := &received.Streams[index]
		p.receipts.Record(p.disk.Incarnation, index, progress.Receipt)
		r.log.feeds[index].Commit(progress.Commit)
		if progress.RelayedIndex != previous.Streams[index].RelayedIndex {
			p.relayedAt[index] = r.now
		}
		if progress.Notice != previous.Streams[index].Notice && progress.Notice.Index > r.log.feeds[index].GetKnownCommit().Index {
			r.consensus.countNotices(index)
		}
	}
	if !slices.Equal(received.Suspicions, previous.Suspicions) {
		r.readLease.renewer.mustCheck = true
	}
	if received.Parent != previous.Parent {
		r.tree.followTreeChange()
	}
}

func (r *Replica) handlePacket(p *peer, received *packet) {
	isAddressed := received.ToIncarnation == r.detector.self.disk.Incarnation
	if isAddressed && received.IsRolledBack {
		r.stop(fmt.Errorf("node %d remembers more than the %d writes in %s: %w", p.id, r.consensus.disk.bootSequence, r.config.LogDirectory, ErrRolledBack))
		return
	}
	if !r.detector.acceptSender(p, received) {
		return
	}
	if r.detector.hasAcceptedOlderDisk {
		r.consensus.recordOlderDisk()
	}
	p.isBootstrapped = p.isBootstrapped || received.MapVersion > 0 || received.Report != nil && received.Report.IsBootstrapped
	isNewest := received.SentAt > p.echo
	if isNewest {
		p.echo, p.echoedAt = received.SentAt, r.now
	}
	// Until the sender has checked this disk, it may assume entries that are lost.
	if !isAddressed {
		return
	}
	previousLogTime := r.getLogTime()
	r.detector.alignLogClock(p, received)
	if p.heardAt == 0 {
		r.heardNodes.Store(p.id, nil)
	}
	r.readLease.renewer.recordPacket(p, received)
	p.heardAt = r.now
	if len(received.State) > 0 && received.MapVersion > r.state.Version {
		r.adoptState(received.State)
	}
	r.log.demand = max(r.log.demand, received.Demand)
	r.log.raiseHighest(received.Highest)
	r.recordClockGain(previousLogTime)
	r.discardMeasuredGains(p, received.MapVersion)
	r.readLease.raiseStable(received.Stable)
	if isNewest {
		p.mapVersion = received.MapVersion
		p.updateSubscribers(&received.Subscriptions)
	}
	r.handleStatus(p, &received.status)
	r.handleDescendants(received.Descendants)
	if received.Grant.RequestedAt > p.received.RequestedAt {
		p.received = received.Grant
		r.readLease.renewLease()
	}
	if received.Report != nil && received.SentAt > p.reportSentAt {
		p.reportSentAt, p.reportLogTime = received.SentAt, received.LogTime
		r.handleReport(p, received.Report)
		r.consensus.handleAbsenceEnds(received.AbsenceEnds)
	}
	for _, m := range received.Raft {
		if m.Group >= 0 && m.Group < groupCount && m.Raft.GetFrom() == p.disk.ID {
			if err := r.consensus.checkMessage(p, m.Group, m.Raft); err != nil {
				r.stop(err)
				return
			}
			r.consensus.groups[m.Group].Step(r.now, m.Raft)
		}
	}
	for index := range received.Chunks {
		r.tree.handleChunk(p, &received.Chunks[index])
	}
	r.passTransactions(received.Transactions, true)
	r.acceptCarriedVerdicts(p, received.Verdicts)
	r.readLease.handleGateGrant(received.GateGrant)
	r.readLease.handleShortGrant(p, received.ShortGrant)
	if isNewest {
		r.readLease.handleGateRequest(p, received)
	}
	r.readLease.handleShortRequest(p, received)
	r.advance()
}

func (r *Replica) handleReport(p *peer, received *report) {
	p.report = received
	r.consensus.recordAbsences(p)
	r.readLease.grantLease(p, received.Request)
	r.readLease.compareGates(p)
	r.detector.recordHeartbeats(received.RelayedHeartbeats)
	r.publishRoute()
	// Writes are refused until a report lets the log be truncated.
	if p != r.detector.self && r.serving.Load().isLogFull {
		r.tree.dropProtectedEntries()
		r.isServingStale = true
	}
}

// handleDescendants records forwarded statuses of the incarnations whose disks
// this process has checked.
func (r *Replica) handleDescendants(statuses []status) {
	for offset := range statuses {
		forwarded := &statuses[offset]
		index, found := r.detector.findPeer(control.GetNodeID(forwarded.Disk.ID))
		if !found {
			continue
		}
		// A disk must be remembered at no fewer writes than its notices stand for (H21).
		if p := r.detector.peers[index]; p != r.detector.self && p.disk.Incarnation == forwarded.Disk.Incarnation && r.detector.checkDisk(forwarded.Disk, 0) {
			r.handleStatus(p, forwarded)
		}
	}
}
