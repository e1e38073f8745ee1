// Package hotspot estimates the busiest keys, prefixes and clients from a bounded sample of the requests.
// See journal/diagnosis.md.
package hotspot

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

const (
	// WindowTime is the time between the calls of Tracker.Rotate. A report covers one to two windows.
	WindowTime = 5 * time.Second
	// sampleBudget is the number of samples of a window under constant traffic. Each further sampleBudget samples double the period.
	sampleBudget = 1024
	// maxTableSize bounds each table of a window. A name that finds its table full is counted from the next window on.
	maxTableSize = 4 * sampleBudget
	// MaxNameLength is the length from which names are truncated, and so counted together.
	MaxNameLength = 200
	// maxPrefixDepth is the number of directory levels that are counted.
	maxPrefixDepth = 4

	// A read has the cost 1. These weights decide the probability of a sample and the order of a report.
	writeCost    = 8
	bytesPerCost = 16 << 10
)

// Usage is an amount of traffic. In a Report it is per second.
type Usage struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
	// Failures counts errors and failed conditions.
	Failures float64 `json:"failures"`
	Bytes    float64 `json:"bytes"`
}

func (u Usage) getCost() float64 {
	return u.Reads + u.Failures + writeCost*u.Writes + u.Bytes/bytesPerCost
}

func (u Usage) addScaled(other Usage, factor float64) Usage {
	return Usage{u.Reads + factor*other.Reads, u.Writes + factor*other.Writes, u.Failures + factor*other.Failures, u.Bytes + factor*other.Bytes}
}

type table map[string]*Usage

func (t table) add(name string, usage Usage, factor float64) {
	total := t[name]
	if total == nil {
		total = new(Usage)
		t[strings.Clone(name)] = total
	}
	*total = total.addScaled(usage, factor)
}

func (t table) addIfRoom(name string, usage Usage, factor float64) {
	if name = TruncateName(name); len(t) < maxTableSize || t[name] != nil {
		t.add(name, usage, factor)
	}
}

// TruncateName returns at most MaxNameLength bytes of name, and marks an omission.
func TruncateName(name string) string {
	const marker = "..."
	if len(name) <= MaxNameLength {
		return name
	}
	return name[:MaxNameLength-len(marker)] + marker
}

type window struct {
	startedAt               time.Duration
	keys, prefixes, clients table
	sampleCount             int
	cost                    float64
}

func newWindow(now time.Duration) *window {
	return &window{startedAt: now, keys: make(table), prefixes: make(table), clients: make(table)}
}

// Tracker is safe for concurrent use. Times are those of one clock.
type Tracker struct {
	// period is the cost of which one sample is taken. Every request reads it, and few write it.
	period    atomic.Int64
	getRandom func() float64
	_         cpu.CacheLinePad

	mutex             sync.Mutex
	previous, current *window
}

// NewTracker returns a tracker whose first window starts at now.
func NewTracker(now time.Duration) *Tracker {
	tracker := &Tracker{getRandom: rand.Float64, previous: newWindow(now), current: newWindow(now)}
	tracker.period.Store(1)
	return tracker
}

// Sample returns the weight with which the caller is to pass usage to Add, or zero. It takes no lock.
func (t *Tracker) Sample(usage Usage) (weight float64) {
	cost, period := usage.getCost(), float64(t.period.Load())
	if t.getRandom()*period >= cost {
		return 0
	}
	return max(period/cost, 1)
}

// Add records a sample. An empty client or key is not counted.
func (t *Tracker) Add(client, key string, usage Usage, weight float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := t.current
	w.sampleCount, w.cost = w.sampleCount+1, w.cost+weight*usage.getCost()
	if w.sampleCount%sampleBudget == 0 {
		t.period.Store(2 * t.period.Load())
	}
	if client != "" {
		w.clients.addIfRoom(client, usage, weight)
	}
	if key == "" {
		return
	}
	w.keys.addIfRoom(key, usage, weight)
	for depth, end := 0, 0; depth < maxPrefixDepth; depth++ {
		length := strings.IndexByte(key[end:], '/') + 1
		if end += length; length == 0 || end == len(key) || end > MaxNameLength {
			break
		}
		w.prefixes.addIfRoom(key[:end], usage, weight)
	}
}

// Rotate starts a window, with the period at which the traffic of the last one would have filled sampleBudget.
func (t *Tracker) Rotate(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.previous, t.current = t.current, newWindow(now)
	t.period.Store(int64(t.previous.cost/sampleBudget) + 1)
}

// GetReport returns up to maxCount items of each kind.
func (t *Tracker) GetReport(now time.Duration, maxCount int) Report {
	t.mutex.Lock()
	// The previous window no longer changes, so requests wait only for the copy of the current one.
	previous, sum := t.previous, newWindow(0)
	factor := 1 / max(now-previous.startedAt, time.Second).Seconds()
	sum.addWindow(t.current, factor)
	t.mutex.Unlock()
	sum.addWindow(previous, factor)
	return sum.buildReport(maxCount)
}

func (w *window) addWindow(other *window, factor float64) {
	for _, pair := range [][2]table{{w.keys, other.keys}, {w.prefixes, other.prefixes}, {w.clients, other.clients}} {
		for name, usage := range pair[1] {
			pair[0].add(name, *usage, factor)
		}
	}
}
