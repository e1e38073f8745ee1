package bench

import (
	"math"

	"tierstore.example/tierstore/internal/dev/bench/report"
)

const (
	// searchPrecision is the ratio of the lowest failing rate to the highest
	// passing one at which a search ends.
	searchPrecision = 1.1
	// maxDescentCount bounds the halvings while no rate has met the SLO.
	maxDescentCount = 5
	maxTrialCount   = 24
)

// SearchRate looks for the highest rate that meets the SLO, by doubling or
// halving from startRate and then bisecting. It returns the report of that
// rate, or the last one if none passed or a run had a violation, with every
// trial attached.
func SearchRate(startRate float64, runAt func(rate float64) (*report.Report, error)) (*report.Report, error) {
	var best, last *report.Report
	var trials []report.Trial
	passingRate, failingRate := 0.0, math.Inf(1)
	for rate := startRate; failingRate > passingRate*searchPrecision && len(trials) < maxTrialCount; {
		var err error
		last, err = runAt(rate)
		if err != nil {
			return nil, err
		}
		trials = append(trials, last.GetTrial())
		if last.SLOMet {
			best, passingRate = last, rate
		} else {
			failingRate = rate
		}
		if last.Violations > 0 || best == nil && len(trials) > maxDescentCount {
			best = last
			break
		}
		switch {
		case best == nil:
			rate /= 2
		case math.IsInf(failingRate, 1):
			rate *= 2
		default:
			rate = math.Sqrt(passingRate * failingRate)
		}
	}
	best.Search = trials
	return best, nil
}

// SweepRates runs at each rate until a run has a violation. It returns the last
// report with every trial attached.
func SweepRates(rates []float64, runAt func(rate float64) (*report.Report, error)) (last *report.Report, err error) {
	var trials []report.Trial
	for _, rate := range rates {
		last, err = runAt(rate)
		if err != nil {
			return nil, err
		}
		trials = append(trials, last.GetTrial())
		last.Search = trials
		if last.Violations > 0 {
			break
		}
	}
	return last, nil
}
