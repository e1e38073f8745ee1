package hotspot

import (
	"cmp"
	"slices"
	"strings"
)

// Item is the traffic of one key, prefix or client.
type Item struct {
	Name string `json:"name"`
	Usage
}

// Report lists the busiest items first.
type Report struct {
	Keys     []Item `json:"keys"`
	Prefixes []Item `json:"prefixes"`
	Clients  []Item `json:"clients"`
}

func (t table) listBusiest(maxCount int) []Item {
	items := make([]Item, 0, len(t))
	for name, usage := range t {
		items = append(items, Item{name, *usage})
	}
	slices.SortFunc(items, func(a, b Item) int {
		return cmp.Or(cmp.Compare(b.getCost(), a.getCost()), strings.Compare(a.Name, b.Name))
	})
	return items[:min(len(items), maxCount)]
}

func (w *window) buildReport(maxCount int) Report {
	return Report{w.keys.listBusiest(maxCount), w.prefixes.listBusiest(maxCount), w.clients.listBusiest(maxCount)}
}

// MergeReports adds the reports of several trackers, and returns up to maxCount items of each kind. It
// leaves out a prefix if a longer one has nearly all of its traffic.
func MergeReports(reports []Report, maxCount int) Report {
	const minShare = 0.9
	sum := newWindow(0)
	for _, report := range reports {
		for target, items := range map[*table][]Item{&sum.keys: report.Keys, &sum.prefixes: report.Prefixes, &sum.clients: report.Clients} {
			for _, item := range items {
				target.add(item.Name, item.Usage, 1)
			}
		}
	}
	candidates := sum.prefixes.listBusiest(maxPrefixDepth * maxCount)
	for _, outer := range candidates {
		if slices.ContainsFunc(candidates, func(inner Item) bool {
			return inner.Name != outer.Name && strings.HasPrefix(inner.Name, outer.Name) && inner.getCost() >= minShare*outer.getCost()
		}) {
			delete(sum.prefixes, outer.Name)
		}
	}
	return sum.buildReport(maxCount)
}
