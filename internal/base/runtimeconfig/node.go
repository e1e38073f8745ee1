package runtimeconfig

import "time"

// NodeTimerSlack is chosen in journal/node-cpu.md.
const NodeTimerSlack = 300 * time.Microsecond

// LimitNodeHeap configures the collector of a process that runs one node in memoryBytes.
// A quarter of the memory is left for Pebble's memory outside the Go heap.
func LimitNodeHeap(memoryBytes int64, usesHugePages bool) {
	configureCollector(memoryBytes/4*3, memoryBytes/32)
	if usesHugePages {
		useHugePages(memoryBytes / 2)
	}
}
