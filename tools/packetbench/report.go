package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// reportSeconds is the length of the interval that the report covers.
const reportSeconds = 3

// sample holds each host's packets so far, by the kind of their receiver and under the two names below.
type sample []map[string]int64

const allPackets, emptyPackets = "all", "empty"

func (n *network) takeSample() (result sample) {
	for _, counters := range n.counters {
		counts := make(map[string]int64)
		for index, receiver := range n.hosts {
			if receiver.kind != "" && receiver.site != lostSite {
				counts["to "+receiver.kind] += counters[index].packetCount.Load()
			}
			counts[allPackets] += counters[index].packetCount.Load()
			counts[emptyPackets] += counters[index].emptyCount.Load()
		}
		result = append(result, counts)
	}
	return result
}

// startReport samples each second. The result prints the rates at the end of the load.
func (n *network) startReport() (finish func()) {
	stop, results := make(chan struct{}), make(chan []sample)
	go func() {
		var samples []sample
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				samples = append(samples, n.takeSample())
			case <-stop:
				results <- samples
				return
			}
		}
	}()
	return func() {
		close(stop)
		samples := <-results
		end := findEndOfLoad(samples)
		if end >= reportSeconds {
			n.printRates(samples[end-reportSeconds], samples[end])
		}
	}
}

// findEndOfLoad returns the index of the sample that begins the last second with half the highest packet rate.
func findEndOfLoad(samples []sample) (end int) {
	var highestRate int64
	for index := 1; index < len(samples); index++ {
		var rate int64
		for hostIndex, counts := range samples[index] {
			rate += counts[allPackets] - samples[index-1][hostIndex][allPackets]
		}
		highestRate = max(highestRate, rate)
		if rate >= highestRate/2 {
			end = index - 1
		}
	}
	return end
}

func (n *network) printRates(first, last sample) {
	groups := make(map[string][]int)
	for index, h := range n.hosts {
		if h.kind != "" && h.site != lostSite {
			name := fmt.Sprintf("site %d %s", h.site, h.kind)
			groups[name] = append(groups[name], index)
		}
	}
	fmt.Println("packets per second and host, mean/maximum:")
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		fmt.Printf("%s x%d:", name, len(groups[name]))
		for _, column := range slices.Sorted(maps.Keys(last[0])) {
			var sum, highest int64
			for _, index := range groups[name] {
				rate := (last[index][column] - first[index][column]) / reportSeconds
				sum, highest = sum+rate, max(highest, rate)
			}
			fmt.Printf("  %s %d/%d", column, sum/int64(len(groups[name])), highest)
		}
		fmt.Println()
	}
}
