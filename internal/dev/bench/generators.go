package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/workload"
)

// configureGenerators divides the operations and the created keys among the generators by their weights.
func (r *run) configureGenerators(ctx context.Context) error {
	err := r.callAll(ctx, func(ctx context.Context, _ int, link *Link) error {
		return link.call(ctx, "GetRole", true, &link.role)
	})
	if err != nil {
		return err
	}
	configs := make([]load.Config, len(r.links))
	siteWeights := map[int]int64{}
	var totalWeight int64
	for index, link := range r.links {
		weight := int64(link.role.Weight)
		configs[index] = load.Config{
			ProtocolVersion: load.ProtocolVersion, WorkloadText: r.WorkloadText, Overrides: r.Overrides,
			KeyRoot: r.KeyRoot, ReportsProgress: r.LogsEverySecond, Index: index, Count: len(r.links), ClientCount: r.ClientCount,
			KeyShare:  load.Share{Offset: totalWeight, Weight: weight},
			SiteShare: load.Share{Offset: siteWeights[link.role.Site], Weight: weight},
		}
		siteWeights[link.role.Site] += weight
		totalWeight += weight
	}
	isSiteBound := siteWeights[load.AllSites] == 0
	if isSiteBound != (len(siteWeights) > 1) {
		return fmt.Errorf("the generators' weights by site are %v, expected some in at least two sites, "+
			"or none with a site: %w", siteWeights, object.ErrInvalid)
	}
	for site := range workload.SiteCount {
		if !r.hasGenerator(site) {
			note := fmt.Sprintf("site %d has no generator, so its clients used the other sites", site)
			r.report.Notes = append(r.report.Notes, note)
		}
	}
	routing := r.getRouting()
	return r.callAll(ctx, func(ctx context.Context, index int, link *Link) error {
		config := configs[index]
		config.Routing = routing
		config.KeyShare.Total = totalWeight
		config.SiteShare.Total = siteWeights[link.role.Site]
		return link.call(ctx, "Configure", config, nil)
	})
}

func (r *run) hasGenerator(site int) bool {
	return slices.ContainsFunc(r.links, func(link *Link) bool {
		return link.role.Site == site || link.role.Site == load.AllSites
	})
}

// getRouting treats a site without a generator as down. While faults run, the caller holds their mutex.
func (r *run) getRouting() load.Routing {
	routing := r.faults.getRouting(r.target.GetNodes())
	for site := range routing.Sites {
		if !r.hasGenerator(site) {
			routing.Sites[site].IsDown = true
		}
	}
	return routing
}

// logEverySecond logs the operations that ended in each second of the warmup and the measured interval.
func (r *run) logEverySecond(ctx context.Context) error {
	for end := time.Second - r.workload.Warmup.Duration; end <= r.workload.Duration.Duration; end += time.Second {
		err := r.sleepUntil(ctx, end)
		if err != nil {
			return err
		}
		parts := make([]report.Progress, len(r.links))
		err = r.callAll(ctx, func(ctx context.Context, index int, link *Link) error {
			return link.call(ctx, "TakeProgress", true, &parts[index])
		})
		if err != nil {
			return err
		}
		var total report.Progress
		readTails := make([]time.Duration, len(parts))
		for index, part := range parts {
			total.Merge(part)
			readTails[index] = part.GetReadP99()
		}
		line := total.String()
		if len(r.links) > 1 {
			line += "; read p99 of " + formatSpread(r.links, readTails)
		}
		r.LogProgress("%.0f s: %s", end.Seconds(), line)
	}
	return nil
}
