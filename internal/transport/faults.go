package transport

import (
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/faulttable"
	"tierstore.example/tierstore/internal/security"
)

const (
	// delayResolution groups the frames that share one wakeup and one write. A
	// release time is rounded to the nearest multiple, so the mean is unbiased.
	delayResolution = 500 * time.Microsecond
	// cutPollInterval is how soon a connection notices that its link is restored.
	cutPollInterval = 20 * time.Millisecond
)

// faultyLink applies the fault table to one direction between two nodes. A cut
// holds frames back, as TCP does: they arrive late unless the connection is
// declared dead first.
type faultyLink struct {
	table     *faulttable.Table
	scheduler *delayScheduler
	from, to  *security.Credential
}

func (l *faultyLink) isCut() bool { return l.table.IsCut(l.from.Node, l.to.Node) }

// getDelayedBuffer returns the buffer for a frame sent now, or nil if the frame
// is not delayed. The caller holds c.mutex.
func (c *connection) getDelayedBuffer() *frameBuffer {
	delay := c.link.table.GetLinkDelay(c.link.from.Site, c.link.to.Site)
	if delay == 0 && len(c.delayed) == 0 && !c.link.isCut() {
		return nil
	}
	releaseTime := (readClock() + delay).Round(delayResolution)
	if len(c.delayed) == 0 {
		c.link.scheduler.schedule(c, releaseTime)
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
		c.link.scheduler.schedule(c, (now + cutPollInterval).Truncate(cutPollInterval))
		c.mutex.Unlock()
		return
	}
	releasedCount := 0
	for _, buffer := range c.delayed {
		if buffer.releaseTime > now {
			c.link.scheduler.schedule(c, buffer.releaseTime)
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
	c.flushAndUnlock(true)
}

// delayScheduler calls releaseDelayed on time. It uses a timerfd, because a
// runtime timer in an idle process is up to a millisecond late.
type delayScheduler struct {
	timer *os.File
	// descriptor is that of timer, and is valid until isClosed.
	descriptor uintptr

	mutex    sync.Mutex
	isClosed bool
	// entries is sorted by time and holds each connection at most once.
	entries []scheduledRelease
	// isReleasing says that releaseDue will set the timer before it waits.
	isReleasing bool
}

type scheduledRelease struct {
	time       time.Duration
	connection *connection
}

func newDelayScheduler() (*delayScheduler, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create delay timer: %w", err)
	}
	s := &delayScheduler{timer: os.NewFile(uintptr(descriptor), "delay timer"), descriptor: uintptr(descriptor)}
	raw, err := s.timer.SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("create delay timer: %w", err)
	}
	// Setting a timerfd clears its readiness, so the callback never has to read it.
	go raw.Read(s.releaseDue) //nolint:errcheck // It returns when close closes the timer.
	return s, nil
}

func (s *delayScheduler) schedule(c *connection, releaseTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.entries), func(index int) bool { return s.entries[index].time > releaseTime })
	s.entries = slices.Insert(s.entries, index, scheduledRelease{releaseTime, c})
	if index == 0 && !s.isReleasing {
		s.setTimer()
	}
}

// setTimer arms the timer for the first entry. The caller holds s.mutex.
func (s *delayScheduler) setTimer() {
	if len(s.entries) > 0 && !s.isClosed {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(s.entries[0].time-readClock(), 1)))}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, s.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}

func (s *delayScheduler) releaseDue(uintptr) (isDone bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReleasing = true
	for now := readClock(); len(s.entries) > 0 && s.entries[0].time <= now; {
		due := s.entries[0].connection
		s.entries = slices.Delete(s.entries, 0, 1)
		s.mutex.Unlock()
		due.releaseDelayed(now)
		s.mutex.Lock()
	}
	s.isReleasing = false
	s.setTimer()
	return false
}

func (s *delayScheduler) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.timer.Close()
}
