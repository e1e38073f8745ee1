package replica

import (
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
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

// verdictSubscription is a recent pull by the executor of slots on node.
type verdictSubscription struct {
	node   cluster.NodeID
	slots  cluster.SlotSet
	expiry time.Duration
}

// verdictSubscriptions is read without the replica's lock. It has at most one
// entry for each executor in the cluster.
type verdictSubscriptions struct {
	mutex sync.Mutex
	// entries is replaced and never modified.
	entries []verdictSubscription
}

func (s *verdictSubscriptions) addEntry(entry verdictSubscription, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(slices.DeleteFunc(slices.Clone(s.entries), func(old verdictSubscription) bool {
		return old.expiry <= now || old.node == entry.node && old.slots == entry.slots
	}), entry)
}

func (s *verdictSubscriptions) getEntries() []verdictSubscription {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.entries
}

// verdictTarget selects the verdicts for one node.
type verdictTarget struct {
	node cluster.NodeID
	// voters and participants hold the slots that need a verdict in that role.
	voters, participants cluster.SlotSet
}

// getVerdictTargets returns the nodes that need verdicts of source and do not
// compute them: the other partitions' executors in this site, and subscribers.
func (r *Replica) getVerdictTargets(source cluster.Partition) (targets []verdictTarget) {
	state := r.GetState()
	self, sourceSlots, sourceNodes := state.GetNode(r.config.Self), source.GetSlots(), state.GetExecutors(source)
	getTarget := func(node cluster.NodeID) *verdictTarget {
		index := slices.IndexFunc(targets, func(target verdictTarget) bool { return target.node == node })
		if index < 0 {
			index, targets = len(targets), append(targets, verdictTarget{node: node})
		}
		return &targets[index]
	}
	for partition, nodes := range state.IteratePartitions() {
		for _, node := range nodes {
			if slots := partition.GetSlots(); self != nil && !slots.Covers(sourceSlots) && state.GetNode(node).Site == self.Site &&
				(node == self.ID || !slices.Contains(sourceNodes, node)) {
				getTarget(node).voters |= slots
			}
		}
	}
	for _, entry := range r.verdictSubscriptions.getEntries() {
		if !entry.slots.Covers(sourceSlots) && entry.expiry > r.environment.Now() {
			getTarget(entry.node).participants |= entry.slots
		}
	}
	return targets
}

// distributeVerdicts sends verdicts of source to the other voters. A partition
// that only holds a parent directory needs them only while that directory is
// missing, so it gets them by subscription. The caller holds no lock.
func (r *Replica) distributeVerdicts(source cluster.Partition, verdicts []executor.Verdict) {
	isSubscribed := slices.ContainsFunc(r.verdictSubscriptions.getEntries(), func(entry verdictSubscription) bool { return entry.expiry > r.environment.Now() })
	if !slices.ContainsFunc(verdicts, func(verdict executor.Verdict) bool { return isSubscribed || verdict.Voters != 0 }) {
		return
	}
	var selected []executor.Verdict
	for _, target := range r.getVerdictTargets(source) {
		for _, verdict := range verdicts {
			if verdict.Voters.Overlaps(target.voters) || verdict.Recipients.Overlaps(target.participants) {
				verdict.Recipients &= target.voters | target.participants
				selected = append(selected, verdict)
			}
		}
		if len(selected) > 0 {
			r.send(target.node, LaneLog, &message{Verdicts: &verdictBatch{Source: source.GetSlots(), Verdicts: selected}})
		}
		// A message to another node is encoded by now, and a local executor keeps its own.
		if selected = selected[:0]; target.node == r.config.Self {
			selected = nil
		}
	}
}

func (r *Replica) deliverVerdicts(batch *verdictBatch) {
	var recipients cluster.SlotSet
	for _, verdict := range batch.Verdicts {
		recipients |= verdict.Recipients
	}
	for _, h := range r.hosts {
		slots := h.partition.GetSlots()
		if h.executor != nil && slots.Overlaps(recipients) && !slots.Covers(batch.Source) {
			h.executor.DeliverVerdicts(batch.Source, batch.Verdicts)
			r.runExecutor(h)
		}
		if batch.Pruned == slots {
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
		// A busy executor may not have read the verdicts that it has, and copies of
		// them would make it busier.
		if progress.Missing == 0 || r.now < pull.dueAt || h.isRunning && pull.runCount < 2 {
			continue
		}
		if pull.prunedCount >= maxPrunedCount {
			r.detachExecutor(h)
			h.copyAfter = progress.BlockedAt
			continue
		}
		for index := range r.state.Partitions {
			partition := r.state.GetPartition(index)
			missing := progress.Missing & partition.GetSlots()
			if missing == 0 {
				continue
			}
			if sources := r.findNearest(func(p *peer) bool { return p.report.Health.GetExecutor(partition) != nil }); len(sources) > 0 {
				request := &verdictPull{Source: missing, Recipient: h.partition.GetSlots(), First: progress.BlockedAt}
				r.sendLater(sources[pull.attemptCount%len(sources)].id, LaneLog, &message{Pull: request})
			}
		}
		pull.attemptCount++
		pull.dueAt, pull.runCount = r.now+pullInterval<<min(pull.attemptCount/executorCount, 2), 0
	}
}

// subscribeToVerdicts asks the whole site for the verdicts that h needs to create
// a parent directory. Such needs come in bursts, so it renews the subscription early.
func (r *Replica) subscribeToVerdicts(h *host, progress *executor.Progress) {
	if !progress.IsCreatingParent || r.now < h.resubscribeAt {
		return
	}
	h.resubscribeAt = r.now + subscriptionDuration/2
	for _, p := range r.findNearest(func(p *peer) bool { return r.getSite(p.id) == r.getSite(r.config.Self) }) {
		r.sendLater(p.id, LaneLog, &message{Pull: &verdictPull{Source: cluster.AllSlots, Recipient: h.partition.GetSlots(), First: progress.BlockedAt}})
	}
}

func (r *Replica) handlePull(from cluster.NodeID, request *verdictPull) {
	r.verdictSubscriptions.addEntry(verdictSubscription{from, request.Recipient, r.now + subscriptionDuration}, r.now)
	for _, h := range r.hosts {
		e, slots := h.executor, h.partition.GetSlots()
		if e == nil || !slots.Overlaps(request.Source) || request.Recipient.Covers(slots) {
			continue
		}
		r.environment.Spawn(func() {
			verdicts, isPruned := e.GetVerdicts(request.Recipient, request.First)
			// A subscription also asks partitions that the blocked submission does not need.
			if isPruned && request.Source != cluster.AllSlots {
				r.send(from, LaneLog, &message{Verdicts: &verdictBatch{Source: slots, Pruned: request.Recipient}})
			} else if len(verdicts) > 0 && (verdicts[0].Version == request.First || request.Source == cluster.AllSlots) {
				// Without the blocking verdict the later ones do not help, and it follows by subscription.
				r.send(from, LaneLog, &message{Verdicts: &verdictBatch{Source: slots, Verdicts: verdicts}})
			}
		})
	}
}
