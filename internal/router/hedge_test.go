package router

import (
	"testing"
	"time"
)

func TestHedgesAreLimitedOnlyWhileTheReplicaAnswers(t *testing.T) {
	const start, attemptCount = time.Hour, 1000
	target := hedgeTarget{node: 1}
	for _, test := range []struct {
		name         string
		answered     hedgeTarget
		age, silence time.Duration
		expected     int
	}{
		{"before the hedge delay", target, readHedgeDelay - 1, time.Minute, 0},
		{"replica answers", target, readHedgeDelay, 0, 100},
		{"replica is silent", target, readHedgeDelay, readHedgeDelay, attemptCount},
		{"replica answers only commits", hedgeTarget{node: 1, isSubmit: true}, readHedgeDelay, 0, attemptCount},
		{"postponed for too long", target, maxHedgePostponement, 0, attemptCount},
	} {
		var policy hedgePolicy
		policy.recordAnswer(start+test.age-test.silence, test.answered)
		hedgeCount := 0
		for range attemptCount {
			if policy.shouldHedge(start+test.age, &firstAttempt{hedgeTarget: target, startedAt: start, hedgeAt: start + readHedgeDelay}) {
				hedgeCount++
			}
		}
		if hedgeCount != test.expected {
			t.Errorf("%s: %d of %d attempts are hedged, expected %d", test.name, hedgeCount, attemptCount, test.expected)
		}
	}
}
