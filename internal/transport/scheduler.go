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
)

// writeScheduler runs the deferred writes of every connection in the process, so
// that those due at the same time share one wakeup. It uses a timerfd, because a
// runtime timer in an idle process is up to a millisecond late.
type writeScheduler struct {
	descriptor uintptr

	mutex     sync.Mutex
	isStarted bool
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
func (s *writeScheduler) start() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStarted {
		return nil
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create the write timer: %w", err)
	}
	raw, err := os.NewFile(uintptr(descriptor), "write timer").SyscallConn()
	if err != nil {
		return fmt.Errorf("create the write timer: %w", err)
	}
	s.descriptor, s.isStarted = uintptr(descriptor), true
	s.setTimer()
	// Setting a timerfd clears its readiness, so the callback never has to read it.
	go raw.Read(s.runDue) //nolint:errcheck // It never returns.
	return nil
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
	if len(s.entries) > 0 && s.isStarted {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(s.entries[0].time-readClock(), 1)))}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, s.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}

func (s *writeScheduler) runDue(uintptr) (isDone bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = true
	for now := readClock(); len(s.entries) > 0 && s.entries[0].time <= now; now = readClock() {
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
