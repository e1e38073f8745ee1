package bench

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
)

// resumptions has, for each fault and link, the time from the fault until a write that began after it was acknowledged.
type resumptions struct {
	faults []report.Fault
	links  []*Link
	// delays is indexed by fault and link. Zero stands for no such write.
	delays [][]time.Duration
}

func newResumptions(faults []report.Fault, links []*Link) *resumptions {
	delays := make([][]time.Duration, len(faults))
	for index := range delays {
		delays[index] = make([]time.Duration, len(links))
	}
	return &resumptions{faults, links, delays}
}

// add may run concurrently for different links.
func (r *resumptions) add(linkIndex int, sample *report.Sample) {
	if sample.Flags&report.IsCommit == 0 || sample.Outcome != history.Succeeded {
		return
	}
	for index := range r.faults {
		fault, delay := &r.faults[index], &r.delays[index][linkIndex]
		start := time.Duration(fault.AtSeconds * float64(time.Second))
		if sample.Start >= start && !slices.Contains(fault.LostSites, int(sample.Site)) && (*delay == 0 || sample.End-start < *delay) {
			*delay = sample.End - start
		}
	}
}

func (r *resumptions) log(log load.Log) {
	for index, fault := range r.faults {
		var links []*Link
		var delays []time.Duration
		for linkIndex, delay := range r.delays[index] {
			if delay > 0 {
				links, delays = append(links, r.links[linkIndex]), append(delays, delay)
			}
		}
		if len(links) > 0 {
			log("the first write after %s %s took %s", fault.Action, fault.Target, formatSpread(links, delays))
		}
	}
}
