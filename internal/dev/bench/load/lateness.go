package load

import (
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// A generator that stays maxLateness behind for longer than a pause explains has too little processor time. Its backlog
// would prolong the load beyond the schedule, with operations that have used up their timeouts.
const maxLateness, maxCatchUpTime = time.Second, 2 * time.Second

var errStale = fmt.Errorf("not sent, because the generator is more than %v behind its schedule: %w", maxLateness, object.ErrOverloaded)

// latenessTracker decides which operations fail without being sent. The zero value is on time.
type latenessTracker struct {
	isLate    bool
	lateSince time.Duration
}

// isStale takes the operations in the order of their scheduled times.
func (t *latenessTracker) isStale(now, scheduled time.Duration) bool {
	lateness := now - scheduled
	switch {
	case lateness < maxLateness/2:
		t.isLate = false
	case lateness > maxLateness && !t.isLate:
		t.isLate, t.lateSince = true, now
	}
	return lateness > maxLateness && now-t.lateSince > maxCatchUpTime
}
