package clientcore

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
	"tierstore.example/tierstore/internal/test/loadsim"
)

const (
	saturatedServiceTime = 8 * time.Millisecond
	// saturatedRate is three times the capacity of a site with saturatedServiceTime.
	saturatedRate = 3 * float64(simulatedNodesPerSite*time.Second/saturatedServiceTime)
)

// setSchedulingDelay makes the monitor measure the duration in the result. It must precede the first call.
func (s *clientSimulation) setSchedulingDelay(initial time.Duration) *atomic.Int64 {
	delay := new(atomic.Int64)
	delay.Store(int64(initial))
	s.pool.monitor.measureSchedulingDelay = func(context.Context) (time.Duration, bool) {
		duration := time.Duration(delay.Load())
		time.Sleep(duration)
		return duration, true
	}
	return delay
}

// getWaitingCountAfter returns a channel that receives the number of waiting calls after delay.
func (s *clientSimulation) getWaitingCountAfter(delay time.Duration) <-chan int64 {
	count := make(chan int64, 1)
	time.AfterFunc(delay, func() { count <- s.pool.queue.waitingCount.Load() })
	return count
}

func TestSimulatedSaturatedClientHasNoQueueAndRecovers(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.setSchedulingDelay(4 * minSaturatedDelay)
		s.changeSites(func(b *loadsim.Behavior) { b.ServiceTime = saturatedServiceTime }, 0, 1, 2)
		waitingCount, readErr := s.getWaitingCountAfter(4*time.Second), make(chan error, 1)
		time.AfterFunc(4*time.Second, func() {
			var err error
			for end := time.Now().Add(time.Second); err == nil && time.Now().Before(end); time.Sleep(time.Millisecond) {
				err = s.pool.shedIfSaturated()
			}
			readErr <- err
		})
		result := s.RunPhase(saturatedRate, 5*time.Second)
		require.Zero(t, <-waitingCount)
		require.ErrorIs(t, <-readErr, ErrOverloaded)
		require.Greater(t, result.CallCount-len(result.Errors), result.CallCount/4)

		// The scheduling delay alone does not prolong the saturation.
		s.changeSites(func(b *loadsim.Behavior) { b.ServiceTime = simulatedServiceTime }, 0, 1, 2)
		s.RunPhase(saturatedRate, 3*time.Second)
		require.False(t, s.pool.queue.isSaturated())
		s.requireNormalService(t, saturatedRate)
	})
}

func TestSimulatedSaturatedClientOutlastsAnOutageOfAllNodes(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		delay := s.setSchedulingDelay(4 * minSaturatedDelay)
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Killed }, 0, 1, 2)
		waitingCount := s.getWaitingCountAfter(2 * time.Second)
		s.RunPhase(saturatedRate, 2*time.Second)
		require.Less(t, <-waitingCount, int64(minQueueLength))

		// Rejected reads start no request, so they must keep the monitor running themselves.
		s.pool.queue.remainingSaturatedTicks.Store(sheddingTicks)
		for range 4 * idleTicks {
			require.ErrorIs(t, s.pool.shedIfSaturated(), ErrOverloaded)
			time.Sleep(monitorInterval)
		}
		delay.Store(0)
		for range 2 * sheddingTicks {
			_ = s.pool.shedIfSaturated()
			time.Sleep(monitorInterval)
		}
		require.NoError(t, s.pool.shedIfSaturated())
	})
}

func TestSimulatedPauseOfNodesFailsNoCallOfAClientWithALongRunQueue(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 20_000
		s := newClientSimulation(t, seed)
		s.setSchedulingDelay(4 * minSaturatedDelay)
		s.RunPhase(rate, 500*time.Millisecond)
		s.pauseNodes(900 * time.Millisecond)
		result := s.RunPhase(rate, 1500*time.Millisecond)
		require.Zero(t, len(result.Errors), result)
	})
}

func TestSimulatedBriefOutageFailsNoCallOfAClientWithALongRunQueue(t *testing.T) {
	countErrors := func(t *testing.T, seed uint64, schedulingDelay time.Duration) int {
		const rate, outage = 1500, 3 * time.Second
		s := newClientSimulation(t, seed)
		s.setSchedulingDelay(schedulingDelay)
		s.RunPhase(rate, time.Second)
		s.pauseNodes(outage)
		return len(s.RunPhase(rate, outage).Errors)
	}
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) { require.Zero(t, countErrors(t, seed, 0)) })
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		errorCount := countErrors(t, seed, 4*minSaturatedDelay)
		expectedfailure.Run(t, "A Go client fails calls early in an outage", func(t require.TestingT) { require.Zero(t, errorCount) })
	})
}
