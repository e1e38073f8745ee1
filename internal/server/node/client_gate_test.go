package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
)

func TestClientGateAdmitsOnlyUnderValidList(t *testing.T) {
	var gate clientGate
	require.False(t, gate.admitClient(), "before the first reading")
	for _, testCase := range []struct {
		name                              string
		age                               time.Duration
		canRefresh, isRefreshed, expected bool
	}{
		{"valid list of a cut-off node", 0, false, false, true},
		{"expired list of a cut-off node", revocationValidity, false, true, false},
		{"expired list that is refreshed", revocationValidity, true, true, true},
		{"expired list that is not refreshed", maxRevocationWait - 50*time.Millisecond, true, false, false},
		{"list beyond the wait", maxRevocationWait, true, true, false},
	} {
		gate.recordReading(clock.Now()-testCase.age, func() bool {
			if testCase.isRefreshed {
				gate.recordReading(clock.Now(), nil)
			}
			return testCase.canRefresh
		})
		require.Equal(t, testCase.expected, gate.admitClient(), testCase.name)
	}
}

func TestSlowReadDoesNotReplaceALaterOne(t *testing.T) {
	var gate clientGate
	for _, startedAt := range []time.Duration{2 * time.Second, 3 * time.Second, time.Second} {
		gate.recordLaterReading(startedAt, nil)
	}
	require.Equal(t, 3*time.Second, gate.current.Load().startedAt)
}
