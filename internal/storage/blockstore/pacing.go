package blockstore

import (
	"context"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
)

const (
	// These bound the bytes of background operations on a device. Each counts as at least minOperationCost.
	minBackgroundBytes, initialBackgroundBytes, maxBackgroundBytes = 1 << 20, 8 << 20, 32 << 20
	minOperationCost                                               = 64 << 10
	// transferTimePerByte, which is 100 MB/s, is the part of a client's latency that is no queueing.
	transferTimePerByte = 10 * time.Nanosecond
	// clientDelayLifetime is how long a measurement counts without a newer one.
	clientDelayLifetime = 200 * time.Millisecond
)

// devicePacer bounds the background work on a device by the delay of its clients' operations. An idle
// device works at full speed. One that is too slow even for its clients runs about one operation at a time.
type devicePacer struct {
	limiter *admission.DelayLimiter

	mutex sync.Mutex
	// clientDelay is a moving average as of measuredAt.
	clientDelay time.Duration
	measuredAt  time.Time
}

func newDevicePacer() *devicePacer {
	return &devicePacer{limiter: admission.NewDelayLimiter("background disk operations", minBackgroundBytes, initialBackgroundBytes, maxBackgroundBytes)}
}

// recordClient takes an operation of length bytes that a client has waited for since start.
func (p *devicePacer) recordClient(start time.Time, length uint32) {
	now := time.Now()
	delay := max(0, now.Sub(start)-time.Duration(length)*transferTimePerByte)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.measuredAt) > clientDelayLifetime {
		p.clientDelay = delay
	}
	p.clientDelay, p.measuredAt = p.clientDelay+(delay-p.clientDelay)/8, now
}

func (p *devicePacer) getClientDelay(context.Context) (time.Duration, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.measuredAt) > clientDelayLifetime+p.clientDelay {
		return 0, true
	}
	return p.clientDelay, true
}

// runInBackground runs an operation on length bytes that no client waits for, once the device has room for it.
func (d *Device) runInBackground(ctx context.Context, length uint32, operation func() error) error {
	cost := max(int64(length), minOperationCost)
	if err := d.pacer.limiter.Acquire(ctx, cost, admission.NoMaxWait); err != nil {
		return err
	}
	defer d.pacer.limiter.Release(cost)
	return operation()
}

// runPacer adjusts the limit of runInBackground until ctx ends.
func (d *Device) runPacer(ctx context.Context) { d.pacer.limiter.Run(ctx, d.pacer.getClientDelay) }
