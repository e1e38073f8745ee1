package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

const (
	// The submissions of one process are bounded in count and bytes (I8).
	maxSubmissionCount = 1 << 14
	maxSubmissionSize  = 4 << 20
	// resendAfter is how far the log may pass a submission before it is presumed
	// lost. It doubles each time, or copies would add to the congestion that delays them.
	resendAfter        = 300 * time.Millisecond
	maxResendDoublings = 4
)

// route is the leader that this process sends transactions to.
type route struct {
	stream int
	leader cluster.NodeID
	term   uint64
}

// submission is a transaction whose outcome a caller awaits here.
type submission struct {
	id          object.TransactionID
	number      uint64
	encoded     []byte
	voters      cluster.SlotSet
	deadline    object.Timestamp
	sentAt      object.Timestamp
	resendCount int
	route       route
	callbacks   []func(object.Outcome, error)
}

// intake holds transactions on their way into the log. Its locks are taken
// after the replica's, so that submitting never waits for consensus work.
type intake struct {
	hasDemand atomic.Bool

	queueMutex sync.Mutex
	queues     [streamCount]stream.Queue

	mutex sync.Mutex
	route route
	// terms holds the highest term in which each stream is known to have had a leader.
	terms       [streamCount]uint64
	submissions map[object.TransactionID]*submission
	size        int
	lastNumber  uint64
}

func (r *Replica) getRoute() route {
	r.intake.mutex.Lock()
	defer r.intake.mutex.Unlock()
	return r.intake.route
}

// publishRoute picks the stream with the nearest leader.
func (r *Replica) publishRoute() {
	var best route
	var bestDistance time.Duration
	r.intake.mutex.Lock()
	defer r.intake.mutex.Unlock()
	for index := 0; index < streamCount && r.groups[controlGroup] != nil; index++ {
		leader, term := r.findLeader(index)
		if leader == nil {
			continue
		}
		r.intake.terms[index] = max(r.intake.terms[index], term)
		// The distance is coarse, so that the choice does not follow jitter.
		// The site's own stream comes first, since another one will return to its own site.
		distance := time.Duration((index - r.getSite(r.config.Self) + streamCount) % streamCount)
		if r.getSite(leader.id) != r.getSite(r.config.Self) {
			distance += time.Second + leader.roundTrip.Round(10*time.Millisecond)
		}
		if r.isClosedAhead(index) {
			distance += time.Hour
		}
		if best.leader == 0 || distance < bestDistance {
			best, bestDistance = route{index, leader.id, term}, distance
		}
	}
	if best != r.intake.route {
		r.intake.route = best
		r.deferred = append(r.deferred, r.reviewSubmissions)
	}
}

// admitTransaction returns the voters of transaction. A local executor of one of
// them will report the outcome.
func (r *Replica) admitTransaction(transaction *object.Transaction) (voters cluster.SlotSet, err error) {
	s := r.serving.Load()
	count := len(s.state.Partitions)
	voters = executor.GetVoters(transaction, count)
	e, err := r.getSubmissionExecutor(voters)
	switch {
	case err != nil:
		return 0, err
	case transaction.Deadline > r.GetLogTime().Add(object.MaxTransactionLifetime):
		return 0, fmt.Errorf("deadline at log time %v is more than %v ahead: %w", transaction.Deadline.GetLogTime(), object.MaxTransactionLifetime, object.ErrUnavailable)
	case s.isLogFull || e.GetProgress().Backlog > maxBacklog/4:
		return 0, fmt.Errorf("the log is ahead of the executors of partition %v: %w", e.GetPartition(), object.ErrOverloaded)
	}
	for index := 0; s.isInlineFull != 0 && index < len(transaction.Mutations); index++ {
		mutation := &transaction.Mutations[index]
		if target := cluster.GetPartition(mutation.Key, count); s.isInlineFull.Overlaps(cluster.GetKeySlots(mutation.Key, count)) && mutation.Value.GetInlineSize() > 0 && mutation.Kind != object.Relayout {
			return 0, fmt.Errorf("partition %d exceeds its share of inline_budget=%d until destaging catches up: %w", target, r.config.InlineBudget, object.ErrOverloaded)
		}
	}
	return voters, nil
}

// Submit orders a valid transaction and calls done once with its stable outcome.
// After an error other than object.ErrUnknownOutcome this call has sent nothing.
func (r *Replica) Submit(transaction *object.Transaction, encoded []byte, done func(object.Outcome, error)) {
	voters, err := r.admitTransaction(transaction)
	in := &r.intake
	in.mutex.Lock()
	if err == nil && (len(in.submissions) >= maxSubmissionCount || in.size >= maxSubmissionSize) {
		err = fmt.Errorf("%d transactions of %d bytes are in flight: %w", len(in.submissions), in.size, object.ErrOverloaded)
	}
	if err != nil {
		in.mutex.Unlock()
		done(object.Outcome{}, err)
		return
	}
	in.lastNumber++
	logTime := r.GetLogTime()
	s := &submission{id: transaction.ID, number: in.lastNumber, encoded: encoded, voters: voters, deadline: max(transaction.Deadline, logTime), sentAt: logTime, route: in.route}
	if previous := in.submissions[transaction.ID]; previous != nil {
		// If this one is better prepared, the caller learns so from StatusStale.
		previous.callbacks = append(previous.callbacks, done)
		in.mutex.Unlock()
		return
	}
	s.callbacks = append(s.callbacks, done)
	in.submissions[transaction.ID], in.size = s, in.size+len(encoded)
	to := in.route
	in.mutex.Unlock()
	r.forwardTransaction(to, encoded)
}

// awaitsOutcome reports whether a submission has a voter among slots.
func (in *intake) awaitsOutcome(slots cluster.SlotSet) bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	for _, s := range in.submissions {
		if s.voters.Overlaps(slots) {
			return true
		}
	}
	return false
}

func (in *intake) removeSubmission(id object.TransactionID) *submission {
	s := in.submissions[id]
	if s != nil {
		delete(in.submissions, id)
		in.size -= len(s.encoded)
	}
	return s
}

func (s *submission) finish(outcome object.Outcome, cause error) {
	var err error
	if cause != nil {
		outcome, err = object.Outcome{}, fmt.Errorf("transaction was submitted, then: %s: %w", cause.Error(), object.ErrUnknownOutcome)
	}
	for _, callback := range s.callbacks {
		callback(outcome, err)
	}
}

// completeSubmissions answers each caller once its outcome is stable (I3).
func (r *Replica) completeSubmissions(completions []executor.Completion) {
	for _, completion := range completions {
		r.intake.mutex.Lock()
		s := r.intake.removeSubmission(completion.ID)
		r.intake.mutex.Unlock()
		if s != nil {
			r.stable.Wait(completion.Version, func(err error) { s.finish(completion.Outcome, err) })
		}
	}
}

// reviewSubmissions sends lost submissions again, which their IDs make safe
// (I7), and fails those whose outcome this process cannot report.
func (r *Replica) reviewSubmissions() {
	in, logTime := &r.intake, r.GetLogTime()
	var actions []func()
	in.mutex.Lock()
	// The order is fixed so that a simulation repeats.
	for _, s := range slices.SortedFunc(maps.Values(in.submissions), func(a, b *submission) int { return cmp.Compare(a.number, b.number) }) {
		e, err := r.findReadyExecutor(s.voters)
		if r.controller.isIsolated.Load() {
			err = r.leaseError
		} else if err == nil && logTime > s.deadline.Add(time.Second) {
			err = fmt.Errorf("its deadline at log time %v passed", s.deadline.GetLogTime())
		}
		if err != nil {
			in.removeSubmission(s.id)
			actions = append(actions, func() { s.finish(object.Outcome{}, err) })
		} else if isOrphaned := s.route.leader == 0 || s.route.term < in.terms[s.route.stream]; in.route.leader != 0 &&
			(isOrphaned || e.GetApplied() > s.sentAt.Add(resendAfter<<s.resendCount)) {
			to := in.route
			s.route, s.sentAt = to, logTime
			if !isOrphaned {
				s.resendCount = min(s.resendCount+1, maxResendDoublings)
			}
			actions = append(actions, func() { r.sendTransaction(to, s.encoded) })
		}
	}
	hasSubmissions := len(in.submissions) > 0
	in.mutex.Unlock()
	for _, action := range actions {
		action()
	}
	if hasSubmissions {
		r.signalDemand()
	}
}
