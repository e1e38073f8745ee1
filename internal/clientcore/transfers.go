package clientcore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
)

// The blocks in flight over all of a client's streams.
const (
	maxUploadCount = 16
	maxFetchCount  = 48
)

// maxTransferWait applies to a caller without a deadline.
const maxTransferWait = time.Hour

var errTransfersStalled = fmt.Errorf("no earlier transfer ended within the timeout: %w: %w", context.DeadlineExceeded, ErrUnavailable)

var errThrottled = fmt.Errorf("the nodes are rejecting most of this client's requests: %w", ErrOverloaded)

func (c *Client) initializeTransferLimits() {
	c.commitWindow = newCommitWindow()
	c.uploadSlots = admission.NewPacer(admission.PacerConfig{
		Kind: "the client's uploads", Minimum: 1, Initial: maxUploadCount, Maximum: maxUploadCount,
		DrainTime: time.Second, GetTime: clock.Now,
	})
	c.fetchSlots = admission.NewSemaphore("the client's fetches", maxFetchCount, maxFetchCount, maxFetchCount)
}

// acquireTransfer waits for cost in semaphore. Only the start of an operation can
// be rejected, so overload sheds whole operations and delays the others. It waits
// for half of the time that ctx has left at most, as it would otherwise start just
// before its deadline, and fail.
func acquireTransfer(ctx context.Context, semaphore *admission.Semaphore, cost int64, startsOperation bool) error {
	maxWait := admission.NoMaxWait
	if startsOperation {
		maxWait = max(0, time.Until(getDeadline(ctx, 2*maxTransferWait))/2)
	}
	return acquireWithin(ctx, semaphore, cost, maxWait)
}

// cancelOnStall runs operation, and cancels it once Config.Timeout passes in which no transfer
// of the client ends, as recorded in progressAt. A queue that moves is no outage.
func (c *Client) cancelOnStall(ctx context.Context, progressAt *atomic.Int64, operation func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(c.pool.timeout, func() {
		for {
			remaining := time.Duration(progressAt.Load()) + c.pool.timeout - clock.Now()
			if remaining <= 0 || clock.Sleep(ctx, remaining) != nil {
				cancel(errTransfersStalled)
				return
			}
		}
	}).Stop()
	err := operation(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errTransfersStalled) {
		return errTransfersStalled
	}
	return err
}

// startFetches takes the slotCount slots with which a read starts.
func (c *Client) startFetches(ctx context.Context, slotCount int64) error {
	return c.cancelOnStall(ctx, &c.fetchedAt, func(ctx context.Context) error { return acquireTransfer(ctx, c.fetchSlots, slotCount, true) })
}

func acquireWithin(ctx context.Context, semaphore *admission.Semaphore, cost int64, maxWait time.Duration) error {
	err := semaphore.Acquire(ctx, cost, maxWait)
	if err != nil && !errors.Is(err, ErrOverloaded) {
		return fmt.Errorf("wait for earlier transfers: %w: %w", err, ErrUnavailable)
	}
	return err
}

// acquireUploadSlot sheds uploads in the proportion in which reads are shed. A
// node cannot, because it sees an upload only after the bytes have arrived.
func (c *Client) acquireUploadSlot(ctx context.Context, isFirstBlock bool) error {
	if isFirstBlock && !c.readThrottle.AdmitInProportion(clock.Now()) {
		return errThrottled
	}
	return acquireTransfer(ctx, c.uploadSlots.Semaphore, 1, isFirstBlock)
}

// admitStream waits for the fetches that are already queued, or rejects the read
// that opens a stream. The stream's own fetches are never shed.
func (c *Client) admitStream(ctx context.Context) error {
	return c.startFetches(ctx, 0)
}

// recordSlowRejection starts the throttle before the retries of a read that timed out in a node's
// queue. Those take seconds, during which no upload would be shed.
func (c *call) recordSlowRejection() {
	const minQueueTime = 500 * time.Millisecond
	now := clock.Now()
	if c.throttle != nil && !c.isCommit && now-c.admittedAt >= minQueueTime {
		c.throttle.RecordResult(now, true)
	}
}

// invokeThrottled is invoke, unless throttle drops the call. After errThrottled nothing was sent.
func (p *pool) invokeThrottled(ctx context.Context, throttle *admission.Throttle, c *call) error {
	now := clock.Now()
	if !throttle.Admit(now) {
		return errThrottled
	}
	c.throttle, c.admittedAt = throttle, now
	err := p.invoke(ctx, c)
	switch {
	case errors.Is(err, errWindowFull) || errors.Is(err, errCached):
		throttle.RecordUnsent(now)
	case errors.Is(err, ErrOverloaded):
		throttle.RecordResult(clock.Now(), true)
	default:
		throttle.RecordResult(now, false)
	}
	return err
}
