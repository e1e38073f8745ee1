package cachelease

import (
	"testing"
	"time"
)

func TestOnlyPersistentlyLateLeasesSuspendBindings(t *testing.T) {
	var g grantor
	now := time.Hour
	recordLate := func(duration time.Duration) {
		for end := now + duration; now < end; now += time.Millisecond {
			g.recordRenewal(now, true)
		}
	}
	recordLate(maxLateTime)
	g.recordRenewal(now, false)
	recordLate(maxLateTime)
	if g.isSuspended(now) {
		t.Fatalf("suspended although a lease arrived in time within %v", maxLateTime)
	}
	recordLate(2 * time.Millisecond)
	if !g.isSuspended(now) || g.isSuspended(now+suspensionTime) {
		t.Errorf("suspended until %v at %v, expected %v more", time.Duration(g.suspendedUntil.Load()), now, suspensionTime)
	}
}
