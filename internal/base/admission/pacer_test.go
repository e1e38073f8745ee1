package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const drainTime = 150 * time.Millisecond

// pacedPipeline finishes one request per millisecond, no sooner than roundTrip after
// its start, and none while it is stalled.
type pacedPipeline struct {
	pacer                        *Pacer
	roundTrip, now, maxLatency   time.Duration
	running                      []Sample
	finishedCount, rejectedCount int
	// preparationTime, unless it is zero, passes between ShedEarly and Enter. preparedAt lists the calls of the latter that are due.
	preparationTime time.Duration
	preparedAt      []time.Duration
	shedCount       int
}

func newPacedPipeline(roundTrip time.Duration) *pacedPipeline {
	p := &pacedPipeline{roundTrip: roundTrip}
	p.pacer = NewPacer(PacerConfig{
		Minimum: 8, Initial: 8, Maximum: 4096, MaxQueuedCost: 4096, DrainTime: drainTime,
		GetTime: func() time.Duration { return p.now },
	})
	return p
}

func (p *pacedPipeline) offerRequest() {
	switch {
	case p.preparationTime == 0:
		p.enterRequest()
	case p.pacer.ShedEarly() != nil:
		p.shedCount++
	default:
		p.pacer.AddUpcoming(1)
		p.preparedAt = append(p.preparedAt, p.now+p.preparationTime)
	}
}

func (p *pacedPipeline) enterRequest() {
	p.pacer.Enter(1, 2*time.Second, func(err error) {
		if err != nil {
			p.rejectedCount++
		} else {
			p.running = append(p.running, p.pacer.StartSample(1))
		}
	})
}

func (p *pacedPipeline) offerLoad(duration time.Duration, offeredPerSecond int, isStalled bool) {
	p.maxLatency, p.finishedCount, p.rejectedCount, p.shedCount = 0, 0, 0, 0
	for step := range int(duration / time.Millisecond) {
		p.now += time.Millisecond
		for range (step+1)*offeredPerSecond/1000 - step*offeredPerSecond/1000 {
			p.offerRequest()
		}
		for ; len(p.preparedAt) > 0 && p.preparedAt[0] <= p.now; p.preparedAt = p.preparedAt[1:] {
			p.enterRequest()
			p.pacer.AddUpcoming(-1)
		}
		p.pacer.RejectExpired()
		if !isStalled && len(p.running) > 0 && p.now-p.running[0].StartedAt >= p.roundTrip {
			sample := p.running[0]
			p.running, p.maxLatency = p.running[1:], max(p.maxLatency, p.now-sample.StartedAt)
			p.finishedCount++
			p.pacer.FinishSample(sample, true)
		}
	}
}

func TestPacerBoundsLatencyAndKeepsThePipelineBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 120 * time.Millisecond} {
		p := newPacedPipeline(roundTrip)
		p.offerLoad(10*time.Second, 3000, false)
		p.offerLoad(10*time.Second, 3000, false)
		require.Less(t, p.maxLatency, drainTime*11/10)
		require.Equal(t, 10000, p.finishedCount)
		require.InDelta(t, 20000, p.rejectedCount, 100)
		p.offerLoad(2*time.Second, 500, false)
		p.offerLoad(time.Second, 500, false)
		require.Equal(t, roundTrip, p.maxLatency)
		require.Zero(t, p.rejectedCount+p.pacer.waiters.Len())
	}
}

func TestPacerQueuesTheRequestsOfAStall(t *testing.T) {
	const rate = 500
	p := newPacedPipeline(40 * time.Millisecond)
	p.offerLoad(200*time.Millisecond, rate, false)
	require.Zero(t, p.pacer.waiters.Len(), "requests that wait 200 ms after the start")
	p.offerLoad(2*time.Second, rate, false)
	p.offerLoad(time.Second, rate, true)
	require.Zero(t, p.rejectedCount)
	require.InDelta(t, rate*drainTime.Seconds(), len(p.running), 5)
	p.offerLoad(2*time.Second, rate, false)
	require.Zero(t, p.rejectedCount+p.pacer.waiters.Len())
}

func TestPacerRejectsWaitersWhileNothingFinishes(t *testing.T) {
	p := newPacedPipeline(40 * time.Millisecond)
	p.offerLoad(time.Second, 5000, true)
	require.Equal(t, 5000-4096-8, p.rejectedCount)
	p.offerLoad(2*time.Second, 0, true)
	require.Equal(t, 4096, p.rejectedCount)
}

func TestSustainedOverloadRejectsRequestsBeforeTheirPreparation(t *testing.T) {
	for _, testCase := range []struct {
		preparationTime                    time.Duration
		offeredPerSecond, minFinishedCount int
	}{
		{40 * time.Millisecond, 1500, 9900},
		{120 * time.Millisecond, 1500, 9900},
		{120 * time.Millisecond, 10_000, 9900},
		// A preparation that is much longer than drainTime leaves gaps in the pipeline.
		{400 * time.Millisecond, 1500, 8000},
	} {
		p := newPacedPipeline(80 * time.Millisecond)
		p.preparationTime = testCase.preparationTime
		p.offerLoad(10*time.Second, testCase.offeredPerSecond, false)
		p.offerLoad(10*time.Second, testCase.offeredPerSecond, false)
		require.Zero(t, p.rejectedCount, "%+v: rejections after the preparation", testCase)
		require.Greater(t, p.finishedCount, testCase.minFinishedCount, "%+v", testCase)

		p.offerLoad(2*time.Second, 700, false)
		p.offerLoad(500*time.Millisecond, 700, true)
		require.Zero(t, p.shedCount+p.rejectedCount, "%+v: rejections during a later stall", testCase)
	}
}
