package workload

import (
	"math"
	"time"
)

// Schedule spaces a workload's operations evenly within each phase. Its times
// count from the start of the warmup.
type Schedule struct{ segments []segment }

// segment is an interval of constant rate.
type segment struct {
	start             time.Duration
	rate              float64
	firstIndex, count uint64
}

// GetSchedule returns the send times of the warmup and the measured interval.
func (w *Workload) GetSchedule() Schedule {
	var schedule Schedule
	current := segment{rate: w.Rate}
	closeSegment := func(end time.Duration, nextRate float64) {
		current.count = uint64(math.Ceil((end-current.start).Seconds()*current.rate - 1e-6))
		schedule.segments = append(schedule.segments, current)
		current = segment{start: end, rate: nextRate, firstIndex: current.firstIndex + current.count}
	}
	closeSegment(w.Warmup.Duration, w.Rate)
	for _, phase := range w.Phases {
		if phase.At.Duration < w.Duration.Duration {
			closeSegment(w.Warmup.Duration+phase.At.Duration, w.Rate**phase.RateMultiplier)
		}
	}
	closeSegment(w.Warmup.Duration+w.Duration.Duration, 0)
	return schedule
}

// GetWarmupCount returns the number of operations in the warmup.
func (s Schedule) GetWarmupCount() uint64 { return s.segments[0].count }

// GetCount returns the number of operations, with those of the warmup.
func (s Schedule) GetCount() uint64 {
	last := s.segments[len(s.segments)-1]
	return last.firstIndex + last.count
}

// GetPeakRate returns the highest rate of any phase.
func (s Schedule) GetPeakRate() (rate float64) {
	for _, segment := range s.segments {
		rate = max(rate, segment.rate)
	}
	return rate
}

// GetSendTime returns the time of operation index, which is below GetCount.
func (s Schedule) GetSendTime(index uint64) time.Duration {
	for _, segment := range s.segments {
		if offset := index - segment.firstIndex; offset < segment.count {
			return segment.start + time.Duration(float64(offset)/segment.rate*float64(time.Second))
		}
	}
	return math.MaxInt64
}
