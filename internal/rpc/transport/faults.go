package transport

import (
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

func (l *faultyLink) isCut() bool { return l.table.IsCut(l.from.Node, l.to.Node) }

// getDelayedBuffer returns the buffer for a frame sent now, or nil if the frame
// is not delayed. The caller holds c.mutex.
func (c *connection) getDelayedBuffer() *frameBuffer {
	delay := c.link.table.GetLinkDelay(c.link.from.Site, c.link.to.Site)
	if delay == 0 && len(c.delayed) == 0 && !c.link.isCut() {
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
	if len(c.delayed) > 0 && c.link.isCut() {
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
