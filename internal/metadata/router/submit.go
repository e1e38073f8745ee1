package router

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Submit implements object.Metadata.
func (r *Router) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return object.Outcome{}, fmt.Errorf("transaction not sent: %w: %w", err, object.ErrUnavailable)
	}
	return object.AwaitResult(ctx, r.StartSubmit, transaction, newUnknownOutcome)
}

// newUnknownOutcome does not wrap cause, which would tell the caller that nothing was submitted (H1).
func newUnknownOutcome(cause error) error {
	return fmt.Errorf("transaction may be in the log (%s): %w", cause.Error(), object.ErrUnknownOutcome)
}

// isRecorded reports whether outcome also covers the other attempts of its transaction.
func isRecorded(outcome *object.Outcome) bool {
	return outcome.Status != object.StatusExpired && outcome.Status != object.StatusStale
}

// pendingSubmit is a transaction in flight. Every attempt sends the same bytes,
// which the executors deduplicate by transaction ID.
type pendingSubmit struct {
	firstAttempt
	router      *Router
	transaction *object.Transaction
	// encodedSize is that of transaction under clusterVersion.
	encodedSize    int
	clusterVersion protocol.Version
	// identity is what a hedge sends instead of the transaction.
	identity awaitRequest
	// preferredSlots is those of the key by which the client chose this node. The transaction then
	// shares the packets of this node's lookups.
	preferredSlots cluster.SlotSet
	// isExclusive says that one coordinator of the site paces the transaction, apart from all cheaper ones.
	isExclusive bool
	// isHedged belongs to hedgeAttempts.
	isHedged bool
	done     func(object.Outcome, error)
}

func (r *Router) newSubmit(transaction *object.Transaction) (*pendingSubmit, error) {
	if err := transaction.CheckAdmission(); err != nil {
		return nil, err
	}
	clusterVersion := r.config.Network.GetClusterVersion()
	if err := transaction.CheckClusterVersion(clusterVersion); err != nil {
		return nil, err
	}
	encodedSize := codec.GetSize(transaction, clusterVersion)
	if encodedSize > object.MaxTransactionSize {
		return nil, fmt.Errorf("transaction has %d bytes, limit %d: %w", encodedSize, object.MaxTransactionSize, object.ErrTooLarge)
	}
	partitionCount, err := r.getPartitionCount()
	if err != nil {
		return nil, err
	}
	s := &pendingSubmit{router: r, transaction: transaction, encodedSize: encodedSize, clusterVersion: clusterVersion}
	s.identity = awaitRequest{
		transaction.ID, transaction.Deadline, executor.GetDecidingSlots(transaction, partitionCount),
	}
	s.preferredSlots = s.identity.DecidingSlots
	if len(transaction.Mutations) > 0 {
		s.preferredSlots = cluster.GetKeySlots(transaction.Mutations[0].Key, partitionCount)
	}
	s.owner, s.startedAt = s, clock.Now()
	s.isExclusive = admission.IsPaced(transaction) && transaction.GetCost() > admission.MaxConcurrentExecutionCost
	s.hedgeAt = s.startedAt + timeouts.SlowHedge
	return s, nil
}

// newRequest encodes the transaction, which a local coordinator does not need.
func (s *pendingSubmit) newRequest() *submitRequest {
	return &submitRequest{codec.AppendVersion(make([]byte, 0, s.encodedSize), s.transaction, s.clusterVersion), s.transaction.Checksum}
}

// StartSubmit implements object.Metadata.
func (r *Router) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	s, err := r.newSubmit(transaction)
	if err != nil {
		done(object.Outcome{}, err)
		return
	}
	s.done = done
	defer r.firstAttempts.add(&s.firstAttempt)
	local := r.getReplica()
	s.node = r.selectCoordinator(local, s)
	if s.node == 0 {
		s.startEscalation(escalation{})
		return
	}
	if s.node == r.config.Self && local != nil {
		local.Submit(transaction, s.acceptLocalOutcome)
		return
	}
	// The destagers, which end a full inline budget, submit locally and never get here.
	err = s.getBackoff().check(s.startedAt, s.encodedSize)
	if err != nil {
		s.state.Store(attemptFinished)
		done(object.Outcome{}, err)
		return
	}
	r.config.Network.Go(s.node, transport.ClassRequest, transport.MethodMetadataSubmit, s.newRequest(), timeouts.Request,
		func(payload []byte, err error) {
			r.recordReply(s.node, transport.MethodMetadataSubmit, s.preferredSlots, err)
			var outcome object.Outcome
			if err == nil {
				err = codec.Decode(payload, &outcome)
			}
			if errors.Is(err, object.ErrOverloaded) {
				s.recordRejectedBytes()
			}
			s.acceptOutcome(outcome, err)
		})
}

// selectCoordinator returns the node that gets the first attempt of a transaction, or zero.
func (r *Router) selectCoordinator(local *replica.Replica, s *pendingSubmit) cluster.NodeID {
	slots := s.identity.DecidingSlots
	if s.isExclusive && r.IsServing() {
		return r.selectNodeInOrder(0, slots, nil)
	}
	if local != nil {
		if _, _, err := local.GetExecutor(slots); err == nil {
			return r.config.Self
		}
	}
	return r.selectPeer(transport.MethodMetadataSubmit, s.preferredSlots)
}

func (s *pendingSubmit) acceptLocalOutcome(outcome object.Outcome, err error) {
	if err == nil {
		s.router.budget.RecordSuccess()
	}
	s.acceptOutcome(outcome, err)
}

func (s *pendingSubmit) acceptOutcome(outcome object.Outcome, err error) {
	switch {
	case err != nil:
		if s.router.failAttempt(&s.firstAttempt, err) {
			s.done(object.Outcome{}, err)
		}
	case s.state.CompareAndSwap(attemptPending, attemptFinished) || isRecorded(&outcome) && s.finish():
		s.done(outcome, nil)
	}
}

// hedgeByID asks a second replica for the outcome, in case the coordinator's executor is slow.
func (s *pendingSubmit) hedgeByID() {
	r := s.router
	node := r.selectNode(s.identity.DecidingSlots, []cluster.NodeID{s.node})
	if node == 0 {
		return
	}
	r.hedgeCount.Inc()
	acceptReply := func(payload []byte, err error) {
		var outcome object.Outcome
		if err == nil {
			err = codec.Decode(payload, &outcome)
		}
		if err == nil && isRecorded(&outcome) {
			s.acceptOutcome(outcome, nil)
		}
	}
	r.config.Network.Go(node, transport.ClassRequest, transport.MethodMetadataAwaitOutcome, &s.identity,
		timeouts.Request, acceptReply)
}

// getBackoff separates the exclusive transactions, whose pacing must not reject the puts of other callers.
func (s *pendingSubmit) getBackoff() *submitBackoff {
	if s.isExclusive {
		return &s.router.exclusiveBackoff
	}
	return &s.router.submitBackoff
}

func (s *pendingSubmit) recordRejectedBytes() {
	s.getBackoff().recordRejectedBytes(clock.Now(), s.encodedSize, len(s.router.GetMap().Nodes))
}

func (s *pendingSubmit) escalate(cause escalation) {
	request := s.newRequest()
	// Every coordinator would refuse these bytes, and be avoided for it. Only the writer has intact ones.
	if !cause.mayHaveExecuted && request.isDamaged() {
		if s.finish() {
			s.done(object.Outcome{}, object.ErrDamagedTransaction)
		}
		return
	}
	s.recordRejectedBytes()
	var outcome object.Outcome
	submission := &call{
		method: transport.MethodMetadataSubmit, class: transport.ClassRequest, slots: s.identity.DecidingSlots,
		hedgeDelay: timeouts.SlowHedge, timeout: timeouts.Request,
		request: request, accept: decodeInto(&outcome),
	}
	_, isFirst, err := s.router.routeAfter(&s.firstAttempt, cause, submission)
	if err == nil && submission.mayHaveExecuted && !isRecorded(&outcome) {
		err = fmt.Errorf("a duplicate submission ended with status %d", outcome.Status)
	}
	switch {
	case !isFirst:
	case err == nil:
		s.done(outcome, nil)
	case submission.mayHaveExecuted:
		s.done(object.Outcome{}, newUnknownOutcome(err))
	default:
		s.done(object.Outcome{}, err)
	}
}

const (
	// maxImmediateSubmitSize bounds the transactions that a connection's reader decodes and splits
	// itself. The lookups and commits of the sender's other clients wait for that.
	maxImmediateSubmitSize = 80 << 10
	// maxDecodedSubmitCount and maxDecodedSubmitSize bound the larger ones that are being decoded (I8).
	maxDecodedSubmitCount, maxDecodedSubmitSize = 256, 4 * object.MaxTransactionSize
)

func (r *Router) serveSubmit(local *replica.Replica, request *transport.Request, message *submitRequest) error {
	size := int64(len(message.Transaction))
	if size <= maxImmediateSubmitSize {
		return decodeAndSubmit(local, request, message)
	}
	err := r.decodedSubmits.Acquire(size)
	if err != nil {
		return err
	}
	go func() {
		defer r.decodedSubmits.Release(size)
		err := decodeAndSubmit(local, request, message)
		if err != nil {
			request.Fail(err)
		}
	}()
	return nil
}

func decodeAndSubmit(local *replica.Replica, request *transport.Request, message *submitRequest) error {
	transaction := &object.Transaction{Checksum: message.Checksum}
	if err := codec.Decode(message.Transaction, transaction); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	local.Submit(transaction, func(outcome object.Outcome, err error) {
		completeRequest(request, &outcome, err)
	})
	return nil
}

func serveAwaitOutcome(local *replica.Replica, request *transport.Request, message *awaitRequest) error {
	local.AwaitOutcome(message.ID, message.Deadline, message.DecidingSlots, func(outcome object.Outcome, err error) {
		completeRequest(request, &outcome, err)
	})
	return nil
}
