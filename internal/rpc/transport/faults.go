package transport

import (
	"context"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	// delayResolution groups the frames that share one wakeup and one write. A
	// release time is rounded to the nearest multiple, so the mean is unbiased.
	delayResolution = 500 * time.Microsecond
	// cutPollInterval is how soon a connection notices that its link is restored.
	cutPollInterval = 20 * time.Millisecond
)

// LinkFaults delays and cuts the links between nodes. It must be safe for concurrent use.
type LinkFaults interface {
	IsCut(from, to cluster.NodeID) bool
	GetLinkDelay(fromSite, toSite int) time.Duration
}

// faultyLink applies LinkFaults to one direction between two nodes. A cut
// holds frames back, as TCP does: they arrive late unless the connection is
// declared dead first.
type faultyLink struct {
	table    LinkFaults
	from, to *security.Credential
}

// isCut reports whether any hop is cut. relay is nil on a direct connection.
func (l *faultyLink) isCut(relay *cluster.Node) bool {
	if relay == nil {
		return l.table.IsCut(l.from.Node, l.to.Node)
	}
	return l.table.IsCut(l.from.Node, relay.ID) || l.table.IsCut(relay.ID, l.to.Node)
}

// getDelay returns the sum over the hops.
func (l *faultyLink) getDelay(relay *cluster.Node) time.Duration {
	if relay == nil {
		return l.table.GetLinkDelay(l.from.Site, l.to.Site)
	}
	return l.table.GetLinkDelay(l.from.Site, relay.Site) + l.table.GetLinkDelay(relay.Site, l.to.Site)
}

// injectRoundTrips waits for count round trips from this node along path. If a hop
// is cut in either direction, it waits for the end of ctx and returns an error.
func (n *Network) injectRoundTrips(ctx context.Context, count int, path ...*cluster.Node) error {
	faults := n.config.Faults
	if faults == nil {
		return nil
	}
	var roundTrip time.Duration
	from := &cluster.Node{ID: n.self.Node, Site: n.self.Site}
	for _, to := range path {
		if faults.IsCut(from.ID, to.ID) || faults.IsCut(to.ID, from.ID) {
			<-ctx.Done()
			return errLinkCut
		}
		roundTrip += faults.GetLinkDelay(from.Site, to.Site) + faults.GetLinkDelay(to.Site, from.Site)
		from = to
	}
	return clock.Sleep(ctx, time.Duration(count)*roundTrip)
}

// getDelayedBuffer returns the buffer for a frame sent now, or nil if the frame
// is not delayed. The caller holds c.mutex.
func (c *connection) getDelayedBuffer() *frameBuffer {
	delay := c.link.getDelay(c.relay)
	if delay == 0 && len(c.delayed) == 0 && !c.link.isCut(c.relay) {
		return nil
	}
	releaseTime := (clock.GetUptime() + delay).Round(delayResolution)
	if len(c.delayed) == 0 {
		scheduler.schedule(c, releaseTime, (*connection).releaseDelayed)
	} else if last := c.delayed[len(c.delayed)-1]; last.releaseTime >= releaseTime {
		return last
	}
	buffer := c.acquireBuffer()
	buffer.releaseTime = releaseTime
	c.delayed = append(c.delayed, buffer)
	return buffer
}

// releaseDelayed sends the frames whose delay has ended by now.
func (c *connection) releaseDelayed(now time.Duration) {
	c.mutex.Lock()
	if len(c.delayed) > 0 && c.link.isCut(c.relay) {
		scheduler.schedule(c, (now + cutPollInterval).Truncate(cutPollInterval), (*connection).releaseDelayed)
		c.mutex.Unlock()
		return
	}
	releasedCount := 0
	for _, buffer := range c.delayed {
		if buffer.releaseTime > now {
			scheduler.schedule(c, buffer.releaseTime, (*connection).releaseDelayed)
			break
		}
		releasedCount++
		if last := len(c.pending) - 1; last >= 0 && len(c.pending[last].data)+len(buffer.data) <= maxInlineBytes {
			c.pending[last].data = append(c.pending[last].data, buffer.data...)
			c.queuedBytes.Add(int64(len(buffer.data)))
			c.releaseBuffer(buffer)
		} else {
			c.pending = append(c.pending, buffer)
		}
	}
	c.delayed = slices.Delete(c.delayed, 0, releasedCount)
	c.flushAndUnlock(flushNow)
}
