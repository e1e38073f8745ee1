package expiry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

// jumpLogTime is the return of a node whose clock has run through an outage. No local time passes.
func (m *singleExecutor) jumpLogTime(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logTime, m.jumpedTime = m.logTime+duration, m.jumpedTime+duration
}

func TestWindowOutlastsJumpOfLogTime(t *testing.T) {
	const duration = 30 * time.Second
	m := startSingleExecutor(t)
	_, err := m.execute(object.Policy{Kind: object.PolicyWindow, Duration: duration}.NewMutation(object.Put, "window"))
	require.NoError(t, err)
	m.advanceTime(time.Second)
	first, err := m.execute(object.Mutation{Key: "booking"})
	require.NoError(t, err)
	_, err = m.execute(object.Mutation{Key: "booking"})
	require.NoError(t, err)
	isRetainedAfter := func(elapsed time.Duration) bool {
		m.advanceTime(elapsed)
		require.NoError(t, m.service.advanceWindows(t.Context(), m.executor.GetPolicies().GetPolicies(object.PolicyWindow)))
		_, err := m.execute(object.Mutation{Key: "other"})
		require.NoError(t, err)
		page, err := m.executor.FindUnneededVersions(object.GetRetainedVersionsPrefix("booking"), 1)
		require.NoError(t, err)
		return len(page.Keys) == 0 || page.Keys[0] != object.GetRetainedKey("booking", first.Version)
	}

	m.jumpLogTime(time.Hour)
	require.True(t, isRetainedAfter(time.Second))
	require.True(t, isRetainedAfter(duration-time.Second))
	require.False(t, isRetainedAfter(duration/windowStepDivisor))
}

func TestWindowAdvancesInSteps(t *testing.T) {
	const duration = 80 * time.Second
	m := startSingleExecutor(t)
	window := &object.ActivePolicy{Since: m.GetLogTime()}
	window.Duration = duration
	m.advanceTime(duration + duration/windowStepDivisor - time.Second)
	require.Zero(t, m.service.elapsed.findWindowStart(window, m.GetLogTime()))
	m.advanceTime(time.Minute)
	age := m.GetLogTime().GetLogTime() - m.service.elapsed.findWindowStart(window, m.GetLogTime()).GetLogTime()
	require.GreaterOrEqual(t, age, duration)
	require.Less(t, age, duration+time.Second)
}
