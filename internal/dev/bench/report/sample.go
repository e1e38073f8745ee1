// Package report turns the timing samples of a run into its report: latency
// classes, the SLO verdict, the effect of faults, and text and plots of them.
package report

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
)

// Flags say what a Sample measures.
type Flags uint8

// The flags. Each offered operation has exactly one sample with IsOperation.
const (
	IsOperation Flags = 1 << iota
	// IsRead marks a read of Version of Key.
	IsRead
	// IsWrite marks a write to Key in flight.
	IsWrite
	// IsCommit marks one write, or a transaction's commit call.
	IsCommit
	// IsTransaction marks a whole transaction, with its reads and retries.
	IsTransaction
	// IsLarge marks an object above MaxSLOObjectSize.
	IsLarge
	// IsIsolated marks a request to a cut-off site or a paused node.
	IsIsolated
	// HasOwnInterface marks the samples of a generator that replaces the workload's interface.
	HasOwnInterface
)

// Sample is one timed interval. Times count from the end of the warmup.
type Sample struct {
	// Start is the scheduled send time of an operation.
	Start, End time.Duration
	Key        history.Key
	// Version distinguishes the versions of Key.
	Version uint32
	Flags   Flags
	Site    uint8
	Outcome history.Outcome
	class   class
}

// GetShardKey implements history.Keyed.
func (s Sample) GetShardKey() uint64 { return uint64(s.Key) }

// Samples is the samples of a run, sharded by key.
type Samples = history.Log[Sample]

const (
	// MaxSLOObjectSize is the largest object that the latency limits cover.
	MaxSLOObjectSize = 64 << 10
	// MaxFailureShare is the share of operations that may fail within the SLO.
	MaxFailureShare = 0.001
	// contentionWindow is how long after a write a read counts as contended.
	contentionWindow = 100 * time.Millisecond
)

type class uint8

const (
	warmRead class = iota
	contendedRead
	coldRead
	commit
	transaction
	allReads
	listing
	largeRead
	largeCommit
	largeTransaction
	classCount
	// unclassified samples have no latency of their own.
	unclassified = classCount
)

// classes has each class's name and p99 limit. A zero limit is outside the SLO.
var classes = [classCount]struct {
	name  string
	limit time.Duration
}{
	{"warm_read", 5 * time.Millisecond},
	{"contended_read", 100 * time.Millisecond},
	{"cold_read", 100 * time.Millisecond},
	{"commit", 100 * time.Millisecond},
	{"transaction", 300 * time.Millisecond},
	{"all_reads", 0}, {"list", 0}, {"large_read", 0}, {"large_commit", 0}, {"large_transaction", 0},
}

func (s *Sample) has(flags Flags) bool { return s.Flags&flags == flags }

// getClass returns the class of s. For a small read it is warmRead, which
// classifyReads refines.
func (s *Sample) getClass() class {
	choose := func(small, large class) class {
		if s.has(IsLarge) {
			return large
		}
		return small
	}
	switch {
	case s.Outcome != history.Succeeded:
		return unclassified
	case s.has(IsTransaction):
		return choose(transaction, largeTransaction)
	case s.has(IsCommit):
		return choose(commit, largeCommit)
	case s.has(IsOperation | IsRead):
		return choose(warmRead, largeRead)
	case s.has(IsOperation):
		return listing
	default:
		return unclassified
	}
}

func classifySamples(samples *Samples) {
	samples.VisitShards(func(shard []Sample) {
		slices.SortFunc(shard, func(a, b Sample) int { return cmp.Compare(a.Key, b.Key) })
		for len(shard) > 0 {
			count := 0
			for ; count < len(shard) && shard[count].Key == shard[0].Key; count++ {
				shard[count].class = shard[count].getClass()
			}
			classifyReads(shard[:count])
			shard = shard[count:]
		}
	})
}

// classifyReads finds the contended and the cold reads among one key's samples.
func classifyReads(samples []Sample) {
	type interval struct{ start, end time.Duration }
	type siteVersion struct {
		site    uint8
		version uint32
	}
	var writes []interval
	firstEnds := map[siteVersion]time.Duration{}
	for _, sample := range samples {
		if sample.has(IsWrite) {
			writes = append(writes, interval{sample.Start, sample.End})
		} else if sample.has(IsRead) && sample.Outcome == history.Succeeded {
			if end, isFound := firstEnds[siteVersion{sample.Site, sample.Version}]; !isFound || sample.End < end {
				firstEnds[siteVersion{sample.Site, sample.Version}] = sample.End
			}
		}
	}
	slices.SortFunc(writes, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for index := 1; index < len(writes); index++ {
		writes[index].end = max(writes[index].end, writes[index-1].end)
	}
	for index := range samples {
		read := &samples[index]
		if read.class != warmRead {
			continue
		}
		startedCount := sort.Search(len(writes), func(index int) bool { return writes[index].start > read.End })
		if startedCount > 0 && writes[startedCount-1].end >= read.Start-contentionWindow {
			read.class = contendedRead
		} else if firstEnds[siteVersion{read.Site, read.Version}] > read.Start {
			read.class = coldRead
		}
	}
}
