package timerfd

import (
	"testing"
	"time"
)

func TestRunStepsAfterEachExpiry(t *testing.T) {
	const delay, expiryCount = 200 * time.Microsecond, 50
	timer, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	start, stepCount := time.Now(), 0
	err = timer.Run(func() bool {
		stepCount++
		timer.Set(delay)
		return stepCount > expiryCount
	})
	if elapsed := time.Since(start); err != nil || elapsed < expiryCount*delay {
		t.Errorf("Run = %v after %v, expected nil after at least %v", err, elapsed, expiryCount*delay)
	}
}
