package transport

import (
	"slices"
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/clock/timerfd"
)

// writeScheduler runs the deferred writes of every connection in the process, so
// that those due at the same time share one wakeup.
type writeScheduler struct {
	mutex sync.Mutex
	// timer is nil if and only if socketCount is zero.
	timer       *timerfd.Timer
	socketCount int
	// entries is sorted by time, and holds each action of a connection at most once.
	entries []scheduledWrite
	// isRunning says that runDue will set the timer before it waits.
	isRunning bool
}

type scheduledWrite struct {
	time       time.Duration
	connection *connection
	action     func(c *connection, now time.Duration)
}

// scheduler has a goroutine and a descriptor only while a socket is open.
var scheduler writeScheduler

func (s *writeScheduler) addSocket() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.socketCount == 0 {
		timer, err := timerfd.New()
		if err != nil {
			return err
		}
		s.timer = timer
		go timer.Run(s.runDue) //nolint:errcheck // It fails only when removeSocket closes the timer.
	}
	s.socketCount++
	return nil
}

func (s *writeScheduler) removeSocket() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.socketCount--
	if s.socketCount == 0 {
		// Close waits for runDue, which may be the caller.
		go s.timer.Close()
		s.timer = nil
	}
}

func (s *writeScheduler) schedule(c *connection, dueTime time.Duration, action func(*connection, time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.entries), func(index int) bool { return s.entries[index].time > dueTime })
	s.entries = slices.Insert(s.entries, index, scheduledWrite{dueTime, c, action})
	if index == 0 && !s.isRunning {
		s.setTimer()
	}
}

// setTimer arms the timer for the first entry. The caller holds s.mutex.
func (s *writeScheduler) setTimer() {
	if len(s.entries) > 0 && s.timer != nil {
		s.timer.Set(s.entries[0].time - clock.GetUptime())
	}
}

func (s *writeScheduler) runDue() (isDone bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = true
	for now := clock.GetUptime(); len(s.entries) > 0 && s.entries[0].time <= now; now = clock.GetUptime() {
		due := s.entries[0]
		s.entries = slices.Delete(s.entries, 0, 1)
		s.mutex.Unlock()
		due.action(due.connection, now)
		s.mutex.Lock()
	}
	s.isRunning = false
	s.setTimer()
	return false
}
