package router

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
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
		{"before the hedge delay", target, timeouts.ReadHedge - 1, time.Minute, 0},
		{"replica answers", target, timeouts.ReadHedge, 0, 100},
		{"replica is silent", target, timeouts.ReadHedge, timeouts.ReadHedge, attemptCount},
		{"replica answers only commits", hedgeTarget{node: 1, isSubmit: true}, timeouts.ReadHedge, 0, attemptCount},
		{"postponed for too long", target, timeouts.MaxHedgePostponement, 0, attemptCount},
	} {
		var policy hedgePolicy
		policy.recordAnswer(start+test.age-test.silence, test.answered)
		hedgeCount := 0
		for range attemptCount {
			if policy.shouldHedge(start+test.age, &firstAttempt{hedgeTarget: target, startedAt: start, hedgeAt: start + timeouts.ReadHedge}) {
				hedgeCount++
			}
		}
		if hedgeCount != test.expected {
			t.Errorf("%s: %d of %d attempts are hedged, expected %d", test.name, hedgeCount, attemptCount, test.expected)
		}
	}
}
