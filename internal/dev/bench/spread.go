package bench

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// formatSpread summarizes one duration of each link: the median, the 90th percentile, and the longest with its link.
func formatSpread(links []*Link, durations []time.Duration) string {
	sorted := slices.Sorted(slices.Values(durations))
	getPercentile := func(percent int) time.Duration {
		return sorted[(len(sorted)*percent+99)/100-1].Round(time.Millisecond)
	}
	return fmt.Sprintf("half of the generators %v, 90%% %v, the last %v (%s)",
		getPercentile(50), getPercentile(90), getPercentile(100), links[slices.Index(durations, slices.Max(durations))].name)
}

// runPhase is callAll, and logs how long the phase took.
func (r *run) runPhase(ctx context.Context, name string, use func(ctx context.Context, link *Link) error) error {
	start, durations := time.Now(), make([]time.Duration, len(r.links))
	err := r.callAll(ctx, func(ctx context.Context, index int, link *Link) error {
		defer func() { durations[index] = time.Since(start) }()
		return use(ctx, link)
	})
	switch {
	case err != nil:
	case len(r.links) == 1:
		r.LogProgress("the %s took %.1f s", name, durations[0].Seconds())
	default:
		r.LogProgress("the %s took %s", name, formatSpread(r.links, durations))
	}
	return err
}
