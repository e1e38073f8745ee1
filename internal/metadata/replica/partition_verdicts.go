package replica

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

const (
	// pullDelay is how long a transaction is blocked before its verdicts are
	// pulled, and pullInterval the wait before the next replica is asked, which
	// doubles each time that all replicas have been.
	pullDelay     = 10 * time.Millisecond
	pullInterval  = 50 * time.Millisecond
	executorCount = 2 * cluster.SiteCount
	// maxPrunedCount is the number of refusals after which a blocked executor
	// takes a copy instead.
	maxPrunedCount = 12
	// subscriptionDuration is how long a pull also asks for new verdicts.
	subscriptionDuration = 2 * time.Second
)

// pullState tracks the submission that blocks an executor.
type pullState struct {
	blockedAt                 object.Timestamp
	dueAt                     time.Duration
	attemptCount, prunedCount int
	// runCount counts the runs that have ended without unblocking it.
	runCount int
}

func (s *partitionSet) deliverVerdicts(batch *verdictBatch) {
	var recipients cluster.SlotSet
	for _, verdict := range batch.Verdicts {
		recipients |= verdict.Recipients
	}
	for _, h := range s.hosted {
		slots := h.partition.GetSlots()
		if h.executor != nil && slots.Overlaps(recipients) && !slots.Covers(batch.Source) {
			h.executor.DeliverVerdicts(batch.Source, batch.Verdicts)
			s.runExecutor(h)
		}
		if batch.Pruned == slots {
			h.pull.prunedCount++
		}
	}
}

// pullVerdicts asks replicas in any site, nearest first, for the verdicts that
// an executor has not received (H6).
func (s *partitionSet) pullVerdicts() {
	for _, h := range s.hosted {
		if h.executor == nil {
			continue
		}
		progress, pull := h.executor.GetProgress(), &h.pull
		if progress.BlockedAt != pull.blockedAt {
			*pull = pullState{blockedAt: progress.BlockedAt, dueAt: s.now + pullDelay}
			if s.log.carriesVerdicts {
				pull.dueAt += 3 * s.interval
			}
		}
		// A busy executor may not have read the verdicts that it has, and copies of
		// them would make it busier.
		if progress.Missing == 0 || s.now < pull.dueAt || h.isRunning && pull.runCount < 2 {
			continue
		}
		if pull.prunedCount >= maxPrunedCount {
			s.detachExecutor(h)
			h.copyAfter = progress.BlockedAt
			continue
		}
		for index := range s.state.Partitions {
			partition := s.state.GetPartition(index)
			missing := progress.Missing & partition.GetSlots()
			if missing == 0 {
				continue
			}
			if sources := s.detector.findNearest(func(p *peer) bool { return !p.isSuspected && p.report.Health.GetExecutor(partition) != nil }); len(sources) > 0 {
				request := &verdictPull{Source: missing, Recipient: h.partition.GetSlots(), First: progress.BlockedAt}
				s.sendLater(sources[pull.attemptCount%len(sources)].id, ClassLog, &message{Pull: request})
			}
		}
		pull.attemptCount++
		pull.dueAt, pull.runCount = s.now+pullInterval<<min(pull.attemptCount/executorCount, 2), 0
	}
}

// subscribeToVerdicts asks the whole site for the verdicts that h needs to create
// a parent directory. Such needs come in bursts, so it renews the subscription early.
func (s *partitionSet) subscribeToVerdicts(h *partitionReplica, progress *executor.Progress) {
	if !progress.IsCreatingParent || s.now < h.resubscribeAt {
		return
	}
	h.resubscribeAt = s.now + subscriptionDuration/2
	for _, p := range s.detector.findNearest(func(p *peer) bool { return s.getSite(p.id) == s.getSite(s.config.Self) }) {
		s.sendLater(p.id, ClassLog, &message{
			Pull: &verdictPull{Source: cluster.AllSlots, Recipient: h.partition.GetSlots(), First: progress.BlockedAt},
		})
	}
}

func (s *partitionSet) handlePull(from cluster.NodeID, request *verdictPull) {
	for _, h := range s.hosted {
		e, slots := h.executor, h.partition.GetSlots()
		if e == nil || !slots.Overlaps(request.Source) || request.Recipient.Covers(slots) {
			continue
		}
		var encoded []byte
		s.spawn(func() { encoded = answerPull(e, request) }, func() {
			if encoded != nil {
				s.messages = append(s.messages, newVerdictMessage(from, addressedVerdicts{from, encoded}))
			}
		})
	}
}

// answerPull returns an encoded verdictBatch, or nil if e has nothing that helps.
func answerPull(e *executor.Executor, request *verdictPull) []byte {
	slots := e.GetPartition().GetSlots()
	verdicts, isPruned := e.GetVerdicts(request.Recipient, request.First)
	// A subscription also asks partitions that the blocked submission does not need.
	if isPruned && request.Source != cluster.AllSlots {
		return codec.Append(nil, &verdictBatch{Source: slots, Pruned: request.Recipient})
	}
	// Without the blocking verdict the later ones do not help, and it follows by subscription.
	if len(verdicts) > 0 && (verdicts[0].Version == request.First || request.Source == cluster.AllSlots) {
		return codec.Append(nil, &verdictBatch{Source: slots, Verdicts: verdicts})
	}
	return nil
}
