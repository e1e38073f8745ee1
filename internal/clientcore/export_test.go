package clientcore

import (
	"context"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// StageBlocks does at once what an Uploader does every stagingInterval.
func (u *Uploader) StageBlocks() error {
	u.inFlight.Wait()
	return u.stageBlocks()
}

// GetLayout returns the tickets of an object that was read with Pin.
func (o *Object) GetLayout() Value { return Value{o.layout} }

// GetSegments exposes a value so that a test can alter its tickets.
func (v Value) GetSegments() clientwire.Value { return v.segments }

// TakeFetchSlots makes every large fetch wait until the result is called.
func (c *Client) TakeFetchSlots(ctx context.Context) (release func(), _ error) {
	return func() { c.fetchSlots.Release(maxFetchCount) }, acquireTransfer(ctx, c.fetchSlots, maxFetchCount, false)
}

// HasProbedFirstNode reports whether the reply to a probe of the first node has been applied.
func (c *Client) HasProbedFirstNode() bool {
	return c.pool.getNodes().endpoints[0].localPartitions.Load() != nil
}

// IsReadThrottleActive reports whether the throttle drops some of a burst of reads at now.
func (c *Client) IsReadThrottleActive(now time.Duration) bool {
	for range 1000 {
		if !c.readThrottle.Admit(now) {
			return true
		}
	}
	return false
}

// WaitForReadAhead returns when every fetch that has started has ended.
func (r *Reader) WaitForReadAhead() {
	r.mutex.Lock()
	chunks := slices.Clone(r.chunks)
	r.mutex.Unlock()
	for _, c := range chunks {
		<-c.done
	}
}

// SetScanKeepAliveInterval changes the interval for the scans that start until restore is called.
func SetScanKeepAliveInterval(interval time.Duration) (restore func()) {
	previous := scanKeepAliveInterval
	scanKeepAliveInterval = interval
	return func() { scanKeepAliveInterval = previous }
}

// SetPinRenewalInterval changes the interval for the scans that start until restore is called.
func SetPinRenewalInterval(interval time.Duration) (restore func()) {
	previous := pinRenewalInterval
	pinRenewalInterval = interval
	return func() { pinRenewalInterval = previous }
}
