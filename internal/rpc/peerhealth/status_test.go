package peerhealth

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestEachSuspicionClosesTheFailureSignal(t *testing.T) {
	var status Status
	for range 2 {
		signal := status.GetFailureSignal()
		require.False(t, status.Clear())
		require.False(t, isClosed(signal))
		require.True(t, status.Suspect(io.EOF))
		require.True(t, isClosed(signal))
		require.Nil(t, status.GetFailureSignal())
		require.False(t, status.Suspect(io.ErrClosedPipe))
		require.ErrorIs(t, status.GetCause(), io.ErrClosedPipe)
		require.True(t, status.Clear())
		require.NoError(t, status.GetCause())
	}
}

func TestOnlyExpiredSuspicionsAreCleared(t *testing.T) {
	var table Table
	table.SuspectFor(1, 0)
	table.SuspectFor(2, time.Hour)
	require.True(t, table.SetSuspected(3, true))
	require.False(t, table.IsSuspected(1))
	table.ClearExpired()
	require.Equal(t, 2, table.GetSuspectedCount())
	require.True(t, table.IsSuspected(2))
	require.True(t, table.IsSuspected(3))
	require.False(t, table.IsSuspected(4))
}

func TestConcurrentUpdatesKeepTheCount(t *testing.T) {
	var table Table
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 1000 {
				table.SuspectFor(1, 0)
				table.ClearExpired()
				table.SetSuspected(1, true)
				table.SetSuspected(1, false)
			}
		})
	}
	group.Wait()
	require.Zero(t, table.GetSuspectedCount())
}
