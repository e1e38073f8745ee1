package report

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	ticksPerSecond = 20
	// tickLength is the resolution of the recovery time.
	tickLength = time.Second / ticksPerSecond
)

// tick has the operations that were scheduled, or completed, in one tickLength.
type tick struct {
	sites                       [workload.SiteCount]sloCounts
	completedCount, commitCount int64
}

// sloCounts is enough to tell whether a set of operations meets the SLO.
type sloCounts struct {
	operationCount, failureCount int32
	sampleCounts, slowCounts     [allReads]int32
}

func (c *sloCounts) add(sample *Sample) {
	if sample.has(IsOperation) {
		c.operationCount++
		if sample.Outcome != history.Succeeded {
			c.failureCount++
		}
	}
	if sample.class < allReads {
		c.sampleCounts[sample.class]++
		if sample.End-sample.Start > classes[sample.class].limit {
			c.slowCounts[sample.class]++
		}
	}
}

// meetsSLO reports whether the operations of ticks meet the SLO at each site.
// With few samples one slow operation is not yet a miss.
func meetsSLO(ticks []tick) bool {
	for site := range workload.SiteCount {
		var total sloCounts
		for index := range ticks {
			counts := &ticks[index].sites[site]
			total.operationCount, total.failureCount = total.operationCount+counts.operationCount, total.failureCount+counts.failureCount
			for class := range allReads {
				total.sampleCounts[class] += counts.sampleCounts[class]
				total.slowCounts[class] += counts.slowCounts[class]
			}
		}
		if float64(total.failureCount) > MaxFailureShare*float64(total.operationCount) {
			return false
		}
		for class := range allReads {
			if total.slowCounts[class] > (total.sampleCounts[class]+99)/100 {
				return false
			}
		}
	}
	return true
}

func (a *analysis) measureFaults() {
	r := a.report
	r.HeadlineOpsPerSecond = r.OpsPerSecond
	for site := range a.writes {
		slices.SortFunc(a.writes[site], func(a, b Sample) int { return cmp.Compare(a.End, b.End) })
	}
	for index := len(r.Faults) - 1; index >= 0; index-- {
		fault := &r.Faults[index]
		start, end := toDuration(fault.AtSeconds), a.duration
		fault.Transition = a.measureTransition(start, fault.LostSites)
		if fault.Heal != nil {
			end = min(end, toDuration(fault.Heal.AtSeconds))
			fault.Heal.Transition = a.measureTransition(end, fault.LostSites)
		}
		first, last := (start+FaultWindow)/tickLength, end/tickLength
		if first >= last {
			continue
		}
		for _, tick := range a.ticks[first:last] {
			fault.OpsPerSecond += float64(tick.completedCount)
		}
		fault.OpsPerSecond /= ((last - first) * tickLength).Seconds()
		if len(fault.LostSites) > 0 {
			r.HeadlineOpsPerSecond = fault.OpsPerSecond
		}
	}
}

func (a *analysis) measureTransition(start time.Duration, lostSites []int) Transition {
	// A later transition ends the window, so that its stall is not counted twice.
	windowEnd := start + FaultWindow
	for _, other := range a.windowStarts {
		if other > start+time.Second {
			windowEnd = min(windowEnd, other-time.Second/2)
		}
	}
	var stall, slowest time.Duration
	for site, writes := range a.writes {
		if !slices.Contains(lostSites, site) {
			stall = max(stall, findLongestStall(writes, start, windowEnd))
			slowest = max(slowest, findSlowestCommit(writes, start, windowEnd))
		}
	}
	recoveredAt, isRecovered := a.findRecovery(start, start+stall)
	return Transition{ToMilliseconds(stall), ToMilliseconds(slowest), ToMilliseconds(max(recoveredAt-start, 0)), isRecovered}
}

// findSlowestCommit returns the longest latency of the successful writes that overlap [start, end).
func findSlowestCommit(writes []Sample, start, end time.Duration) (slowest time.Duration) {
	for _, write := range writes {
		if write.Outcome == history.Succeeded && write.Start < end && write.End > start {
			slowest = max(slowest, write.End-write.Start)
		}
	}
	return slowest
}

// findLongestStall returns the longest time without an acknowledgement while a
// write was waiting, among those that overlap [start, end). Writes are sorted by End.
func findLongestStall(writes []Sample, start, end time.Duration) (longest time.Duration) {
	if len(writes) == 0 {
		return 0
	}
	// Going backwards, waitingSince is the earliest start of any later write.
	stallEnd, waitingSince := writes[len(writes)-1].End, writes[len(writes)-1].End
	closeStall := func(stallStart time.Duration) {
		if stallStart < end {
			longest = max(longest, stallEnd-max(stallStart, start))
		}
	}
	for _, write := range slices.Backward(writes) {
		if write.Outcome == history.Succeeded {
			closeStall(max(write.End, waitingSince))
			stallEnd = write.End
		}
		waitingSince = min(waitingSince, write.Start)
	}
	closeStall(waitingSince)
	return longest
}

// findRecovery returns the first time from which a second of operations meets
// the SLO. If the second at start does not, it is no earlier than stallEnd.
func (a *analysis) findRecovery(start, stallEnd time.Duration) (time.Duration, bool) {
	first := int(start / tickLength)
	for index := first; index < len(a.ticks) && time.Duration(index)*tickLength < a.duration; index++ {
		moment := time.Duration(index) * tickLength
		if (index == first || moment+tickLength > stallEnd) && meetsSLO(a.ticks[index:min(index+ticksPerSecond, len(a.ticks))]) {
			if index > first {
				moment = max(moment, stallEnd)
			}
			return moment, true
		}
	}
	return a.duration, false
}
