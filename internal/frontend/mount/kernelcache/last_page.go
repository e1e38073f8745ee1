package kernelcache

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A transfer takes its pages first and reads the cached size afterwards (filemap_splice_read).
// If the size grows while it is preempted in between, it sends the zeros that end the last
// page. So the size grows only while the node is idle.

// maxIdleWait bounds a request's wait for that. The next poll repeats the growth.
const maxIdleWait = 100 * time.Millisecond

func (c *pageCache) addHolder(threadID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.holders == nil {
		c.holders = make(map[uint32]*callers.Progress)
	}
	c.holders[threadID] = new(callers.Progress)
}

// hasTransientPages requires c.mutex.
func (c *pageCache) hasTransientPages() bool { return len(c.reads) > 0 || len(c.undropped) > 0 }

// isIdle reports whether no transfer can be using a page.
func (c *pageCache) isIdle(w fstree.Waiter) bool {
	c.mutex.Lock()
	hasPages, holders := c.hasTransientPages(), maps.Clone(c.holders)
	c.mutex.Unlock()
	if hasPages || len(holders) == 0 {
		return !hasPages
	}
	w.GetContext()
	maps.DeleteFunc(holders, func(threadID uint32, progress *callers.Progress) bool {
		return !progress.HasAdvanced(threadID)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.holders, func(threadID uint32, progress *callers.Progress) bool {
		return holders[threadID] == progress
	})
	return len(c.holders) == 0
}

// waitUntilIdle returns false after maxIdleWait.
func (c *pageCache) waitUntilIdle(w fstree.Waiter) bool {
	deadline := clock.Now() + maxIdleWait
	for !c.isIdle(w) {
		if clock.Now() > deadline || clock.Sleep(w.GetContext(), minPageLifetime) != nil {
			return false
		}
	}
	return true
}

// beginGrowth follows isIdle, and returns false if a read has arrived since.
func (c *pageCache) beginGrowth(size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasTransientPages() || len(c.holders) > 0 {
		return false
	}
	c.growingSizes = append(c.growingSizes, size)
	return true
}

func (c *pageCache) endGrowth(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.growingSizes, size)
	c.growingSizes = slices.Delete(c.growingSizes, index, index+1)
}

// waitForGrowth returns once the kernel has the size of each growth that began before the
// read. The notification itself may go on waiting for the reply.
func (p *pageRead) waitForGrowth(r Caller) error {
	for {
		p.pages.mutex.Lock()
		size := slices.Max(append([]int64{0}, p.pages.growingSizes...))
		p.pages.mutex.Unlock()
		if size == 0 || p.getKernelSize() >= size {
			return nil
		}
		err := clock.Sleep(r.GetContext(), minPageLifetime)
		if err != nil {
			return err
		}
	}
}

// beginShrink precedes a short read. The kernel ignores its size, and so sends the zeros of
// the last page, if a notification overlaps the request. It repeats a failed read-ahead.
func (c *pageCache) beginShrink() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isNotified || c.notificationCount > 0 {
		c.isNotified = false
		return unix.ESTALE
	}
	c.shrinkCount++
	return nil
}

// takeNotification reports whether a notification may have overlapped the request.
func (c *pageCache) takeNotification() bool {
	err := c.beginShrink()
	if err == nil {
		c.endShrink()
	}
	return err != nil
}

func (c *pageCache) endShrink() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shrinkCount--
}

// runNotification calls notify once the kernel has applied every short read.
func (c *pageCache) runNotification(notify func()) {
	c.mutex.Lock()
	for c.shrinkCount > 0 {
		c.mutex.Unlock()
		time.Sleep(minPageLifetime)
		c.mutex.Lock()
	}
	c.notificationCount++
	c.mutex.Unlock()
	notify()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.notificationCount--
	c.isNotified = true
}

// runDrop is runNotification for a drop of pages.
func (c *pageCache) runDrop(drop func()) {
	c.runNotification(func() {
		c.dropCount.Add(1)
		drop()
		c.dropCount.Add(1)
	})
}
