package view

import (
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// cohort is the views that share one commit of a file's buffered writes. The next cohort's commit would fail them, so
// it waits until they have finished. cohortTable.mutex guards its fields, but for commit.
type cohort struct {
	key         string
	memberCount int
	// previous is nil once the commit has started. It delays that at most until the clock time deadline.
	previous   *cohort
	deadline   time.Duration
	hasStarted bool
	// ended is closed when the last member finishes.
	ended chan struct{}
	// commitMutex guards committed, the files whose writes from before the start have been committed.
	commitMutex fstree.WaitMutex
	committed   []*volume.File
}

// cohortTable has the latest cohort of each key.
type cohortTable struct {
	mutex   sync.Mutex
	cohorts map[string]*cohort
}

// join returns a cohort whose commit has yet to start.
func (t *cohortTable) join(key string) *cohort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.cohorts[key]
	if c == nil || c.hasStarted {
		// By the deadline the write-back would fail the previous cohort anyway.
		c = &cohort{key: key, previous: c, deadline: clock.Now() + volume.WriteBackDelay, ended: make(chan struct{}), commitMutex: fstree.NewWaitMutex()}
		if t.cohorts == nil {
			t.cohorts = make(map[string]*cohort)
		}
		t.cohorts[key] = c
	}
	c.memberCount++
	return c
}

func (t *cohortTable) leave(c *cohort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.memberCount--
	if c.memberCount > 0 {
		return
	}
	close(c.ended)
	if t.cohorts[c.key] == c {
		delete(t.cohorts, c.key)
	}
}

// commitFiles calls commit for those of files that no other member of c has committed.
func (t *cohortTable) commitFiles(w waiter, c *cohort, files []*volume.File, commit func(*volume.File) error) error {
	t.mutex.Lock()
	previous := c.previous
	t.mutex.Unlock()
	if previous != nil {
		if err := clock.SleepUnlessWoken(w.GetContext(), c.deadline-clock.Now(), previous.ended); err != nil {
			return err
		}
	}
	t.mutex.Lock()
	c.previous, c.hasStarted = nil, true
	t.mutex.Unlock()
	if err := c.commitMutex.Lock(w); err != nil {
		return err
	}
	defer c.commitMutex.Unlock()
	for _, f := range files {
		if slices.Contains(c.committed, f) {
			continue
		}
		if err := commit(f); err != nil {
			return err
		}
		c.committed = append(c.committed, f)
	}
	return nil
}
