package transport

import (
	"slices"
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/timerfd"
)

// writeScheduler runs the deferred writes of every connection in the process, so
// that those due at the same time share one wakeup.
type writeScheduler struct {
	mutex sync.Mutex
	timer *timerfd.Timer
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

// scheduler is started before the first connection is established, and never stops.
var scheduler writeScheduler

// start is idempotent.
func (s *writeScheduler) start() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer != nil {
		return nil
	}
	if s.timer, err = timerfd.New(); err == nil {
		go s.timer.Run(s.runDue) //nolint:errcheck // It never returns.
	}
	return err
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
