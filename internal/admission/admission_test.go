package admission

import (
	"errors"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/object"
)

func TestLimiterBoundsCountAndBytes(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		sizes      []int64
		expectedOK int64
	}{
		{"count", []int64{1, 1, 1, 1}, 3},
		{"bytes", []int64{60, 41, 40}, 2},
		{"oversized request on an idle limiter", []int64{1000, 1}, 1},
	} {
		limiter := NewLimiter("tests", 3, 100)
		for _, size := range testCase.sizes {
			if err := limiter.Acquire(size); err != nil && !errors.Is(err, object.ErrOverloaded) {
				t.Errorf("%s: Acquire(%d) = %v", testCase.name, size, err)
			}
		}
		if actual := limiter.GetCount(); actual != testCase.expectedOK {
			t.Errorf("%s: admitted %d of %v, expected %d", testCase.name, actual, testCase.sizes, testCase.expectedOK)
		}
	}
}

func TestWindowKeepsRejectionsRareAndTheReceiverBusy(t *testing.T) {
	const capacity, roundCount = 100, 200
	window, servedCount, rejectedCount := NewWindow(4, 3000), 0, 0
	for round := range roundCount {
		sentCount := 0
		for window.TryAcquire() {
			sentCount++
		}
		for index := sentCount; index > 0; index-- {
			if window.Release(index > capacity); index <= capacity {
				servedCount++
			} else if round > 0 {
				rejectedCount++
			}
		}
		window.Widen()
	}
	if servedCount != capacity*roundCount || rejectedCount > servedCount/7 {
		t.Errorf("served %d and rejected %d, expected %d and at most one step of widening a round", servedCount, rejectedCount, capacity*roundCount)
	}
}

func TestBacklogConvergesOnTheTargetDelay(t *testing.T) {
	const serviceTime, target = 100 * time.Microsecond, 40 * time.Millisecond
	backlog := NewBacklog(4, 4096)
	for round := range 50 {
		var sequence int64
		for !backlog.IsFull() {
			sequence = backlog.Add()
		}
		delay := time.Duration(backlog.getLength()) * serviceTime
		if backlog.Adjust(delay, target); round > 5 && (delay < target/2 || delay > 2*target) {
			t.Fatalf("round %d: queue delay = %v, expected about %v", round, delay, target)
		}
		backlog.Remove(sequence)
	}
}

func TestBacklogIgnoresRequestsBeforeAnAnsweredOne(t *testing.T) {
	backlog := NewBacklog(3, 3)
	first, _, third := backlog.Add(), backlog.Add(), backlog.Add()
	wasFull := backlog.IsFull()
	backlog.Remove(third)
	if backlog.Remove(first); !wasFull || backlog.getLength() != 0 {
		t.Errorf("was full = %t and length = %d, expected true and 0", wasFull, backlog.getLength())
	}
}

// pacedPipeline finishes one request per millisecond, no sooner than 40 ms after
// its start, and none while it is stalled.
type pacedPipeline struct {
	pacer                        *Pacer
	now, maxLatency              time.Duration
	startTimes                   []time.Duration
	finishedCount, rejectedCount int
}

func (p *pacedPipeline) run(duration time.Duration, offeredPerSecond int, isStalled bool) {
	p.maxLatency, p.finishedCount, p.rejectedCount = 0, 0, 0
	for step := range int(duration / time.Millisecond) {
		p.now += time.Millisecond
		for range (step+1)*offeredPerSecond/1000 - step*offeredPerSecond/1000 {
			p.pacer.Enter(p.now, 1, func(err error) {
				if errors.Is(err, object.ErrOverloaded) {
					p.rejectedCount++
				} else {
					p.startTimes = append(p.startTimes, p.now)
				}
			})
		}
		if !isStalled && len(p.startTimes) > 0 && p.now-p.startTimes[0] >= 40*time.Millisecond {
			latency := p.now - p.startTimes[0]
			p.startTimes, p.maxLatency = p.startTimes[1:], max(p.maxLatency, latency)
			p.finishedCount++
			p.pacer.Exit(p.now, 1, latency)
		}
	}
}

func TestPacerBoundsLatencyAndKeepsThePipelineBusy(t *testing.T) {
	const target = 200 * time.Millisecond
	p := &pacedPipeline{pacer: NewPacer(8, 4096, target)}
	p.run(10*time.Second, 3000, false)
	if p.run(10*time.Second, 3000, false); p.maxLatency > 2*target || p.finishedCount < 9900 || p.finishedCount+p.rejectedCount < 29000 {
		t.Errorf("at 3 times capacity: latency %v, %d finished, %d rejected; expected at most %v, 10000 and 20000",
			p.maxLatency, p.finishedCount, p.rejectedCount, 2*target)
	}
	p.run(8*time.Second, 500, false)
	if p.run(time.Second, 500, false); p.maxLatency > 41*time.Millisecond || p.rejectedCount > 0 || len(p.pacer.queue) > 0 {
		t.Errorf("after the overload: latency %v, %d rejected, %d queued; expected 40ms, 0 and 0", p.maxLatency, p.rejectedCount, len(p.pacer.queue))
	}
}

func TestPacerRejectsNothingAfterOneStall(t *testing.T) {
	p := &pacedPipeline{pacer: NewPacer(8, 4096, 200*time.Millisecond)}
	p.run(time.Second, 300, false)
	p.run(time.Second, 300, true)
	if p.run(3*time.Second, 300, false); p.rejectedCount > 0 || len(p.pacer.queue) > 0 {
		t.Errorf("%d rejected and %d queued, expected none", p.rejectedCount, len(p.pacer.queue))
	}
}

func TestRetryBudgetFollowsSuccesses(t *testing.T) {
	var budget RetryBudget
	countRetries := func() (count int) {
		for budget.TrySpend() {
			count++
		}
		return count
	}
	burst := countRetries()
	for range 5 * successesPerRetry {
		budget.RecordSuccess()
	}
	if earned := countRetries(); burst != retryBurst || earned != 5 {
		t.Errorf("allowed %d and then %d retries, expected %d and 5", burst, earned, retryBurst)
	}
}
