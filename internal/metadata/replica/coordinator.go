package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

const (
	// maxSubmissionCount bounds the submissions of one process (I8). Those that only
	// await an outcome may use half of it.
	maxSubmissionCount = 1 << 15
	maxResendDoublings = 4
)

// route is the leader that this process sends transactions to.
type route struct {
	stream int
	leader cluster.NodeID
	term   uint64
}

// streamLeaders describes the leader of each stream.
type streamLeaders struct {
	// terms holds the highest term in which each stream is known to have had a leader.
	terms       [streamCount]uint64
	isSuspected [streamCount]bool
}

// hasLost reports whether a transaction that was sent by earlier must be sent again, given that current is the best route.
func (l *streamLeaders) hasLost(earlier, current route) bool {
	return earlier.leader == 0 || earlier.term < l.terms[earlier.stream] || l.isSuspected[earlier.stream] && !l.isSuspected[current.stream]
}

// submission is a transaction whose outcome a caller awaits here.
type submission struct {
	id     object.TransactionID
	number uint64
	// encoded is nil if the caller only awaits the outcome.
	encoded     []byte
	voters      cluster.SlotSet
	deadline    object.Timestamp
	sentAt      object.Timestamp
	resendCount int
	route       route
	callbacks   []func(object.Outcome, error)
	// queue, if not nil, has admitted the submission, and sample releases it.
	queue  submitQueue
	sample admission.Sample
	timer  *stageTimer
}

// coordinator takes transactions into the log and reports their outcomes. It is safe for concurrent
// use. Its locks are taken after the replica's, so that submitting never waits for consensus work.
type coordinator struct {
	config    *Config
	reads     *readService
	waker     *tickWaker
	forwarder forwarder
	// fullSlots is nil before the first heartbeat.
	fullSlots atomic.Pointer[fullSlots]
	hasDemand atomic.Bool
	waiting   submitQueues
	// submitCount selects the transactions whose stages are measured.
	submitCount atomic.Uint32

	// queues holds what this process, as a leader, has yet to propose.
	queues [streamCount]stream.Queue

	mutex       sync.Mutex
	route       route
	leaders     streamLeaders
	submissions map[object.TransactionID]*submission
	lastNumber  uint64
}

func newCoordinator(config *Config, reads *readService, waker *tickWaker) *coordinator {
	return &coordinator{
		config: config, reads: reads, waker: waker, waiting: newSubmitQueues(config.Environment.Now, reads.watchStableLag),
		submissions: make(map[object.TransactionID]*submission),
	}
}

// setRoute records the result of findRoute, and reports whether the submissions must be reviewed.
func (c *coordinator) setRoute(best route, leaders streamLeaders) (hasChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, term := range c.leaders.terms {
		leaders.terms[index] = max(leaders.terms[index], term)
	}
	hasChanged, c.route, c.leaders = best != c.route, best, leaders
	return hasChanged
}

// rejectAll fails the transactions of a replica that has stopped.
func (c *coordinator) rejectAll() {
	c.waiting.exclusive.isStopped.Store(true)
	c.waiting.rejectExpired()
	c.reviewSubmissions()
}

func (c *coordinator) getRoute() route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.route
}

// checkTransaction is admitTransaction without the limit on inline bytes.
func (c *coordinator) checkTransaction(transaction *object.Transaction) (voters cluster.SlotSet, err error) {
	err = transaction.CheckExecutable() // H32
	if err != nil {
		return 0, fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	s := c.reads.serving.Load()
	count := len(s.state.Partitions)
	voters = executor.GetDecidingSlots(transaction, count)
	e, err := c.reads.getSubmissionExecutor(voters)
	if err == nil {
		err = c.checkSpace(transaction, voters, e)
	}
	switch {
	case err != nil:
		return 0, err
	case transaction.Deadline > c.reads.GetLogTime().Add(object.MaxTransactionLifetime):
		return 0, fmt.Errorf("deadline at log time %v is more than %v ahead: %w", transaction.Deadline.GetLogTime(), object.MaxTransactionLifetime, object.ErrUnavailable)
	case s.isLogFull || e.GetProgress().Backlog > maxBacklog/4:
		return 0, fmt.Errorf("the log is ahead of the executors of partition %v: %w", e.GetPartition(), object.ErrOverloaded)
	}
	if delay := executor.GetKeyBudgetDelay(transaction, c.reads.GetLogTime(), s.keyBudgetFullAt); delay > 0 {
		return 0, fmt.Errorf("recent writes of long keys fill the change log; retry in %v: %w",
			delay.Round(time.Millisecond), object.ErrOverloaded)
	}
	return voters, nil
}

// admitTransaction returns the voters of transaction. A local executor of one of
// them will report the outcome.
func (c *coordinator) admitTransaction(transaction *object.Transaction) (cluster.SlotSet, error) {
	voters, err := c.checkTransaction(transaction)
	if err != nil {
		return 0, err
	}
	s := c.reads.serving.Load()
	count := len(s.state.Partitions)
	for index := 0; s.isInlineFull != 0 && index < len(transaction.Mutations); index++ {
		mutation := &transaction.Mutations[index]
		if target := cluster.GetPartition(mutation.Key, count); s.isInlineFull.Overlaps(cluster.GetKeySlots(mutation.Key, count)) &&
			(mutation.Value.GetInlineSize() > 0 && mutation.Kind != object.Relayout || mutation.GetRestoredVersion() != 0) {
			return 0, fmt.Errorf("partition %d exceeds its share of inline_budget=%d until destaging catches up: %w", target, c.config.InlineBudget, object.ErrOverloaded)
		}
	}
	return voters, nil
}

func (c *coordinator) submitTransaction(transaction *object.Transaction, encoded []byte, done func(object.Outcome, error)) {
	voters, err := c.admitTransaction(transaction)
	if err != nil {
		done(object.Outcome{}, err)
		return
	}
	s := &submission{id: transaction.ID, encoded: encoded, voters: voters, deadline: transaction.Deadline, timer: c.newStageTimer()}
	queue, cost := c.waiting.selectQueue(transaction, len(encoded), c.reads.serving.Load().packLimits.GuaranteedLogRate > 0)
	if queue == nil {
		c.startSubmission(s, done)
		return
	}
	admittedUnder := c.reads.serving.Load()
	queue.Enter(cost, timeouts.SubmitQueue, func(err error) {
		if err != nil {
			done(object.Outcome{}, err)
			return
		}
		s.timer.finishStage(StageQueue)
		s.queue, s.sample = queue, queue.StartSample(cost)
		if c.reads.serving.Load() != admittedUnder {
			s.voters, err = c.admitTransaction(transaction)
		}
		if err != nil {
			done(object.Outcome{}, err)
			s.releaseCost(false)
			return
		}
		c.startSubmission(s, done)
	})
}

var errSubmissionCount = fmt.Errorf("transactions in flight reached the limit of %d: %w",
	maxSubmissionCount, object.ErrOverloaded)

// startSubmission registers s and sends its transaction, unless its ID is already in flight here.
func (c *coordinator) startSubmission(s *submission, done func(object.Outcome, error)) {
	logTime := c.reads.GetLogTime()
	c.mutex.Lock()
	previous, count := c.submissions[s.id], len(c.submissions)
	switch {
	case previous != nil && (previous.encoded != nil || s.encoded == nil):
		// If this one is better prepared, the caller learns so from StatusStale.
		previous.callbacks = append(previous.callbacks, done)
		c.mutex.Unlock()
		s.releaseCost(false)
		return
	case previous != nil:
		s.callbacks = previous.callbacks
	case count >= maxSubmissionCount || s.encoded == nil && count >= maxSubmissionCount/2:
		c.mutex.Unlock()
		done(object.Outcome{}, errSubmissionCount)
		s.releaseCost(false)
		return
	}
	c.lastNumber++
	to := c.route
	s.number, s.deadline, s.sentAt, s.route = c.lastNumber, max(s.deadline, logTime), logTime, to
	s.callbacks = append(s.callbacks, done)
	c.submissions[s.id] = s
	c.mutex.Unlock()
	if s.encoded != nil {
		c.forwardTransaction(to, s.encoded)
	}
}

// releaseCost lets waiting transactions start. The caller holds no lock.
func (s *submission) releaseCost(hasSucceeded bool) {
	if s.queue != nil {
		s.queue.FinishSample(s.sample, hasSucceeded)
	}
}

// awaitsOutcome reports whether a submission has a voter among slots.
func (c *coordinator) awaitsOutcome(slots cluster.SlotSet) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.submissions {
		if s.voters.Overlaps(slots) {
			return true
		}
	}
	return false
}

func (c *coordinator) removeSubmission(id object.TransactionID) *submission {
	s := c.submissions[id]
	delete(c.submissions, id)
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
func (c *coordinator) completeSubmissions(completions []executor.Completion) {
	c.waiting.exclusive.executedCount.Add(int64(len(completions)))
	for _, completion := range completions {
		c.mutex.Lock()
		s := c.removeSubmission(completion.ID)
		c.mutex.Unlock()
		if s != nil {
			s.timer.finishStage(StageExecution)
			c.reads.stable.Wait(completion.Version.Add(-maxStabilityLag), func(err error) { s.releaseCost(err == nil) })
			c.reads.stable.Wait(completion.Version, func(err error) {
				s.timer.finishStage(StageStability)
				s.finish(completion.Outcome, err)
			})
		}
	}
}

// reviewSubmissions sends lost submissions again, which their IDs make safe
// (I7), and fails those whose outcome this process cannot report.
func (c *coordinator) reviewSubmissions() {
	logTime := c.reads.GetLogTime()
	var actions []func()
	c.mutex.Lock()
	// The order is fixed so that a simulation repeats.
	for _, s := range slices.SortedFunc(maps.Values(c.submissions), func(a, b *submission) int { return cmp.Compare(a.number, b.number) }) {
		e, err := c.reads.findReadyExecutor(s.voters)
		if c.reads.isIsolated.Load() {
			err = c.reads.leaseError
		} else if err == nil && logTime > s.deadline.Add(time.Second) {
			err = fmt.Errorf("its deadline at log time %v passed", s.deadline.GetLogTime())
		}
		if err != nil {
			c.removeSubmission(s.id)
			actions = append(actions, func() {
				s.finish(object.Outcome{}, err)
				s.releaseCost(false)
			})
			continue
		}
		isOrphaned := c.leaders.hasLost(s.route, c.route)
		isLost := isOrphaned || e.GetApplied() > s.sentAt.Add(timeouts.Resend<<s.resendCount)
		if isLost && s.encoded != nil && c.route.leader != 0 {
			to := c.route
			s.route, s.sentAt = to, logTime
			if !isOrphaned {
				s.resendCount = min(s.resendCount+1, maxResendDoublings)
			}
			actions = append(actions, func() { c.sendToLeader(to, s.encoded) })
		}
	}
	hasSubmissions := len(c.submissions) > 0
	c.mutex.Unlock()
	for _, action := range actions {
		action()
	}
	if c.waiting.isAnyFull() {
		// Thousands of rejections must not delay the next heartbeat.
		c.config.Environment.Spawn(c.waiting.rejectExpired)
	}
	if hasSubmissions {
		c.signalDemand()
	}
}

// checkSpace returns an error if the disks of voters are too full for transaction.
func (c *coordinator) checkSpace(transaction *object.Transaction, voters cluster.SlotSet, e *executor.Executor) error {
	slots := c.fullSlots.Load()
	if slots == nil || !slots.full.Overlaps(voters) {
		return nil
	}
	use := transaction.GetSpaceUseUnder(e.GetPolicies(), c.reads.GetLogTime())
	if use == object.AddsNothing || use == object.MovesData && !slots.exhausted.Overlaps(voters) {
		return nil
	}
	return fmt.Errorf("too many metadata nodes have full disks; delete objects or add space: %w", object.ErrNoSpace)
}
