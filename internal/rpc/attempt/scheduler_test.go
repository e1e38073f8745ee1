package attempt

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestUnknownOutcomeOutlastsLaterRejection(t *testing.T) {
	for _, testCase := range []struct {
		err                     error
		isUnknown, isUnanswered bool
	}{
		{transport.ErrNoReply, true, true},
		{object.ErrUnknownOutcome, true, false},
		{codec.ErrMalformed, true, false},
		{transport.ErrNotSent, false, true},
		{errors.Join(transport.ErrNotSent, codec.ErrMalformed), false, true},
		{object.ErrUnavailable, false, false},
		{object.ErrOverloaded, false, false},
	} {
		t.Run(testCase.err.Error(), func(t *testing.T) {
			require.Equal(t, testCase.isUnanswered, IsUnanswered(testCase.err))
			s := NewScheduler[int](2)
			s.Start(1)
			s.Start(2)
			s.Finish(1, testCase.err)
			require.True(t, s.MayHaveExecuted(), "an attempt is pending")
			require.True(t, s.IsUndecided(false), "an attempt is pending")
			s.Finish(2, object.ErrOverloaded)
			require.Equal(t, testCase.isUnknown, s.MayHaveExecuted())
			require.Equal(t, testCase.isUnknown, s.IsUndecided(true))
			require.False(t, s.IsUndecided(false))
			s.Reset()
			require.False(t, s.MayHaveExecuted())
		})
	}
}

func TestNewPassExcludesOnlyPendingPeers(t *testing.T) {
	s := NewScheduler[int](3)
	for peer := range 3 {
		require.False(t, s.IsFull())
		s.MarkTried(peer)
		s.Start(peer)
		s.Deliver(Result[int]{Peer: peer, Err: transport.ErrNotSent})
	}
	require.True(t, s.IsFull())
	result, event := s.Wait(t.Context(), Triggers{})
	require.Equal(t, Delivered, event)
	s.Finish(result.Peer, result.Err)
	require.Equal(t, []int{1, 2}, s.GetPending())
	require.Equal(t, []int{0, 1, 2}, s.GetTried())
	s.StartPass()
	require.Equal(t, []int{1, 2}, s.GetTried())
}

func TestWaitReportsItsTrigger(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	timer := StartTimer(0)
	defer ReleaseTimer(timer)
	s := NewScheduler[int](1)
	for expected, triggers := range map[Event]Triggers{
		TimerExpired: {Timer: timer.C},
		Signaled:     {Signal: canceled.Done()},
	} {
		_, event := s.Wait(t.Context(), triggers)
		require.Equal(t, expected, event)
	}
	_, event := s.Wait(canceled, Triggers{})
	require.Equal(t, Canceled, event)
}
