package loadsim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/test/virtualtime"
)

// seedCount is the number of seeds of each scenario.
const seedCount = 3

// RunSeeds runs scenario in virtual time, once for each seed.
func RunSeeds(t *testing.T, scenario func(t *testing.T, seed uint64)) {
	t.Helper()
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			start := time.Now()
			virtualtime.Run(t, func(t *testing.T) {
				// Virtual time begins in 2000, when the clock package would read negative times.
				time.Sleep(time.Until(start.Add(time.Minute).Round(time.Minute)))
				// The timers of the code under test must end before the test does.
				t.Cleanup(func() { time.Sleep(time.Minute) })
				scenario(t, seed)
			})
		})
	}
}

// Load calls an operation at random times, whatever the earlier calls do.
type Load struct {
	// AttemptCount counts the requests that have left the sender. The caller's network adds to it.
	AttemptCount atomic.Int64

	random    *rand.Rand
	operation func(random uint64) error
}

// NewLoad returns a Load whose operation derives its key and kind from random.
func NewLoad(seed uint64, operation func(random uint64) error) *Load {
	return &Load{random: rand.New(rand.NewPCG(seed, 1)), operation: operation}
}

// Result describes the calls of one phase.
type Result struct {
	CallCount, AttemptCount int
	Errors                  []error
	MaxLatency              time.Duration
}

// GetAttemptsPerCall returns the amplification of the load.
func (r Result) GetAttemptsPerCall() float64 { return float64(r.AttemptCount) / float64(r.CallCount) }

// String summarizes r.
func (r Result) String() string {
	text := fmt.Sprintf("%d calls, %.2f attempts each, longest %v, %d failed", r.CallCount, r.GetAttemptsPerCall(),
		r.MaxLatency.Round(time.Millisecond), len(r.Errors))
	if len(r.Errors) > 0 {
		text += fmt.Sprintf(", first with: %v", r.Errors[0])
	}
	return text
}

// RunPhase offers rate calls a second for duration, and waits for all of them to end.
func (l *Load) RunPhase(rate float64, duration time.Duration) (result Result) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	l.AttemptCount.Store(0)
	for end := time.Now().Add(duration); time.Now().Before(end); result.CallCount++ {
		random := l.random.Uint64()
		calls.Go(func() {
			start := time.Now()
			err := l.operation(random)
			mutex.Lock()
			defer mutex.Unlock()
			result.MaxLatency = max(result.MaxLatency, time.Since(start))
			if err != nil {
				result.Errors = append(result.Errors, err)
			}
		})
		time.Sleep(time.Duration(l.random.ExpFloat64() / rate * float64(time.Second)))
	}
	calls.Wait()
	result.AttemptCount = int(l.AttemptCount.Load())
	return result
}
