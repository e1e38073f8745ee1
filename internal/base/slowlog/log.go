// Package slowlog reports the requests that exceed a threshold, with the time of each stage.
//
// Under overload every request is slow, so a Log keeps only the slowest of each operation in each
// FlushInterval, and counts the others. A request never waits for the output. See journal/diagnosis.md.
package slowlog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// DefaultThreshold is twice the latency objective of a commit or a cold read.
	DefaultThreshold = 200 * time.Millisecond
	// FlushInterval is the least time between two lines of one operation.
	FlushInterval = time.Second
	// RetentionTime is how long ListSlowest returns an entry.
	RetentionTime = time.Minute
)

// Stage is a part of a request's duration.
type Stage struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
}

// Entry describes one slow request. Its strings must not refer to a reused buffer.
type Entry struct {
	Operation string        `json:"operation"`
	Duration  time.Duration `json:"duration_ns"`
	Stages    []Stage       `json:"stages"`
	// Key is empty if the request names none.
	Key    string `json:"key,omitempty"`
	Client string `json:"client,omitempty"`
	// Node served the request. A node's own entries leave it empty.
	Node string `json:"node,omitempty"`
	// Result is the class of an error, whose text could name other keys, or the tier that supplied a read.
	Result string `json:"result,omitempty"`
	// Count is the number of slow requests of the operation in the same interval, this one included.
	Count uint64 `json:"count"`
	// Age is set by ListSlowest.
	Age time.Duration `json:"age_ns"`

	flushedAt time.Duration
}

// FormatStages lists the stages that took at least 0.05 ms, in their order.
func (e *Entry) FormatStages() string {
	var parts []string
	for _, stage := range e.Stages {
		if duration := RoundDuration(stage.Duration); duration > 0 {
			parts = append(parts, fmt.Sprintf("%s:%v", stage.Name, duration))
		}
	}
	return strings.Join(parts, ",")
}

// RoundDuration returns duration with the precision of a log line.
func RoundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}

// CheckThreshold accepts zero, which selects DefaultThreshold. name is that of the setting.
func CheckThreshold(name string, threshold time.Duration) error {
	if threshold < 0 {
		return fmt.Errorf("%s is %v, expected a positive duration: %w", name, threshold, object.ErrInvalid)
	}
	return nil
}

// Log collects the slow requests of one process.
type Log struct {
	logger    *slog.Logger
	threshold time.Duration

	mutex      sync.Mutex
	operations []*Operation
	// recent has at most RetentionTime/FlushInterval entries for each operation, oldest first.
	recent []*Entry
}

// New returns a log, which writes nothing until Run or Flush. A threshold of zero selects DefaultThreshold.
func New(logger *slog.Logger, threshold time.Duration) *Log {
	return &Log{logger: logger, threshold: cmp.Or(threshold, DefaultThreshold)}
}

// Operation is one kind of request.
type Operation struct {
	name      string
	threshold time.Duration
	slowCount atomic.Uint64
	// minDuration is what a request must exceed to replace slowest.
	minDuration atomic.Int64
	slowest     atomic.Pointer[Entry]
	// flushedCount is the part of slowCount that lines have reported. Log.mutex guards it.
	flushedCount uint64
}

// AddOperation registers a kind of request.
func (l *Log) AddOperation(name string) *Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	operation := &Operation{name: name, threshold: l.threshold}
	l.operations = append(l.operations, operation)
	return operation
}

// GetSlowCount returns the number of slow requests so far.
func (o *Operation) GetSlowCount() uint64 { return o.slowCount.Load() }

// Admit counts a finished request if it was slow, and reports whether the caller is to pass its entry to Record.
// A request must be a quarter slower than the previous one of the interval. So even durations
// that only rise, as in a growing queue, cost few entries: 21 from 200 ms to 20 s.
func (o *Operation) Admit(duration time.Duration) bool {
	if duration < o.threshold {
		return false
	}
	o.slowCount.Add(1)
	for {
		minDuration := o.minDuration.Load()
		if int64(duration) <= minDuration {
			return false
		}
		if o.minDuration.CompareAndSwap(minDuration, int64(duration+duration/4)) {
			return true
		}
	}
}

// Record takes entry, and sets its Operation and Count.
func (o *Operation) Record(entry *Entry) {
	for {
		current := o.slowest.Load()
		if current != nil && current.Duration >= entry.Duration || o.slowest.CompareAndSwap(current, entry) {
			return
		}
	}
}

// Run calls Flush until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for clock.Sleep(ctx, FlushInterval) == nil {
		l.Flush(clock.GetUptime())
	}
}

// Flush ends an interval at the uptime now, and writes a line for each operation that was slow in it.
func (l *Log) Flush(now time.Duration) {
	for _, entry := range l.takeEntries(now) {
		attributes := []any{"operation", entry.Operation, "duration", RoundDuration(entry.Duration), "stages", entry.FormatStages()}
		for _, field := range [][2]string{{"key", entry.Key}, {"client", entry.Client}, {"served_by", entry.Node}, {"result", entry.Result}} {
			if field[1] != "" {
				attributes = append(attributes, field[0], field[1])
			}
		}
		l.logger.Info("slow request", append(attributes, "count", entry.Count)...)
	}
}

func (l *Log) takeEntries(now time.Duration) (entries []*Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, operation := range l.operations {
		entry := operation.slowest.Swap(nil)
		operation.minDuration.Store(0)
		if entry != nil {
			count := operation.slowCount.Load()
			// The previous line may have counted a request that was between Admit and Record.
			entry.Operation, entry.Count, entry.flushedAt = operation.name, max(count-operation.flushedCount, 1), now
			operation.flushedCount, entries = count, append(entries, entry)
		}
	}
	l.recent = append(slices.DeleteFunc(l.recent, func(entry *Entry) bool { return now-entry.flushedAt >= RetentionTime }), entries...)
	return entries
}

// ListSlowest returns up to maxCount of the entries of the last RetentionTime before the uptime now.
func (l *Log) ListSlowest(now time.Duration, maxCount int) (entries []Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, recent := range l.recent {
		entry := *recent
		entry.Age = now - entry.flushedAt
		entries = append(entries, entry)
	}
	return SelectSlowest(entries, maxCount)
}

// SelectSlowest reorders entries and returns up to maxCount, slowest first. The operations take
// turns, so that large transfers do not displace every read.
func SelectSlowest(entries []Entry, maxCount int) (selected []Entry) {
	compareDurations := func(a, b Entry) int { return cmp.Compare(b.Duration, a.Duration) }
	slices.SortStableFunc(entries, compareDurations)
	for len(entries) > 0 && len(selected) < maxCount {
		roundStart := len(selected)
		entries = slices.DeleteFunc(entries, func(entry Entry) bool {
			hasOperation := func(other Entry) bool { return other.Operation == entry.Operation }
			if len(selected) == maxCount || slices.ContainsFunc(selected[roundStart:], hasOperation) {
				return false
			}
			selected = append(selected, entry)
			return true
		})
	}
	slices.SortStableFunc(selected, compareDurations)
	return selected
}
