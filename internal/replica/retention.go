package replica

import (
	"sort"
	"time"

	"tierstore.example/tierstore/internal/object"
)

// GetLogLimit returns the size of the log in bytes above which writes are refused.
func (c *Config) GetLogLimit() int64 { return 4 * c.LogRetention }

// getLogSizeAfter returns the bytes that a truncation through timestamp would keep.
func (r *Replica) getLogSizeAfter(timestamp object.Timestamp) (size int64) {
	for _, feed := range r.feeds {
		size += feed.GetSize(feed.FindThrough(timestamp).Index, feed.GetLast().Index)
	}
	return size
}

// getRequiredDurable returns the timestamp through which an executor that is
// durable through durable must flush at once, or zero. History and FlushInterval
// bound the log in time only, so a burst or a stall could otherwise fill it.
// The request starts at half the limit and leaves LogRetention bytes, so that
// forced flushes are that many bytes apart.
func (r *Replica) getRequiredDurable(durable object.Timestamp) object.Timestamp {
	stable := r.stable.Get()
	if stable <= durable || r.getLogSizeAfter(durable) <= r.config.GetLogLimit()/2 {
		return 0
	}
	offset := sort.Search(int((stable.GetLogTime()-durable.GetLogTime())/time.Microsecond), func(offset int) bool {
		return r.getLogSizeAfter(durable.Add(time.Duration(offset)*time.Microsecond)) <= r.config.LogRetention
	})
	return durable.Add(time.Duration(offset) * time.Microsecond)
}
