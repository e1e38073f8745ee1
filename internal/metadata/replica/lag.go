package replica

import (
	"time"
)

// lagTracker measures how long it takes to reach a series of targets.
type lagTracker struct {
	// setAt is zero while no target is outstanding.
	setAt, lastDuration time.Duration
	hasReachedTarget    bool
}

// reach ends the outstanding target.
func (l *lagTracker) reach(now time.Duration) {
	if l.setAt != 0 {
		l.setAt, l.lastDuration, l.hasReachedTarget = 0, now-l.setAt, true
	}
}

func (l *lagTracker) getLag(now time.Duration) time.Duration {
	if l.setAt == 0 {
		return l.lastDuration
	}
	return max(l.lastDuration, now-l.setAt)
}
