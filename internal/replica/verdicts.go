package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
)

const (
	// pullDelay is how long a transaction is blocked before its verdicts are
	// pulled, and pullInterval the wait before the next replica is asked.
	pullDelay    = 10 * time.Millisecond
	pullInterval = 50 * time.Millisecond
	// maxPrunedCount is the number of refusals after which a blocked executor
	// takes a copy instead.
	maxPrunedCount = 12
)

// pullState tracks the submission that blocks an executor.
type pullState struct {
	blockedAt                 object.Timestamp
	dueAt                     time.Duration
	attemptCount, prunedCount int
}

// distributeVerdicts sends each node in this site the verdicts that its
// executors need and that it does not compute itself.
func (r *Replica) distributeVerdicts(partition int, verdicts []executor.Verdict) {
	state := r.GetState()
	self := state.GetNode(r.config.Self)
	if len(verdicts) == 0 || self == nil {
		return
	}
	for _, node := range state.Nodes {
		if !node.Metadata || node.Site != self.Site {
			continue
		}
		var hosted executor.PartitionSet
		for index, nodes := range state.Partitions {
			if slices.Contains(nodes, node.ID) {
				hosted |= executor.NewPartitionSet(index)
			}
		}
		if node.ID != self.ID && hosted.Contains(partition) {
			continue
		}
		batch := &verdictBatch{Partition: uint8(partition)}
		for _, verdict := range verdicts {
			if verdict.Recipients&hosted != 0 {
				batch.Verdicts = append(batch.Verdicts, verdict)
			}
		}
		if len(batch.Verdicts) > 0 {
			r.send(node.ID, LaneLog, &message{Verdicts: batch})
		}
	}
}

func (r *Replica) deliverVerdicts(batch *verdictBatch) {
	var recipients executor.PartitionSet
	for _, verdict := range batch.Verdicts {
		recipients |= verdict.Recipients
	}
	for _, h := range r.hosts {
		if h.executor != nil && recipients.Contains(h.partition) {
			h.executor.DeliverVerdicts(int(batch.Partition), batch.Verdicts)
			r.runExecutor(h)
		}
		if batch.Pruned.Contains(h.partition) {
			h.pull.prunedCount++
		}
	}
}

// pullVerdicts asks replicas in any site, nearest first, for the verdicts that
// an executor has not received (H6).
func (r *Replica) pullVerdicts() {
	for _, h := range r.hosts {
		if h.executor == nil {
			continue
		}
		progress, pull := h.executor.GetProgress(), &h.pull
		if progress.BlockedAt != pull.blockedAt {
			*pull = pullState{blockedAt: progress.BlockedAt, dueAt: r.now + pullDelay}
		}
		if progress.Missing == 0 || r.now < pull.dueAt {
			continue
		}
		if pull.prunedCount >= maxPrunedCount {
			r.detachExecutor(h)
			h.copyAfter = progress.BlockedAt
			continue
		}
		for partition := range r.state.Partitions {
			if !progress.Missing.Contains(partition) {
				continue
			}
			if sources := r.findNearest(func(p *peer) bool { return p.report.Health.GetExecutor(partition) != nil }); len(sources) > 0 {
				request := &verdictPull{Partition: uint8(partition), Recipient: uint8(h.partition), First: progress.BlockedAt}
				r.sendLater(sources[pull.attemptCount%len(sources)].id, LaneLog, &message{Pull: request})
			}
		}
		pull.attemptCount++
		pull.dueAt = r.now + pullInterval
	}
}

func (r *Replica) handlePull(from cluster.NodeID, request *verdictPull) {
	h := r.getHost(int(request.Partition))
	if h == nil || h.executor == nil {
		return
	}
	e := h.executor
	r.environment.Spawn(func() {
		batch := &verdictBatch{Partition: request.Partition}
		var isPruned bool
		if batch.Verdicts, isPruned = e.GetVerdicts(int(request.Recipient), request.First); isPruned {
			batch.Verdicts, batch.Pruned = nil, executor.NewPartitionSet(int(request.Recipient))
		}
		r.send(from, LaneLog, &message{Verdicts: batch})
	})
}
