package history

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// DefaultTimeout bounds a check unless Options says otherwise.
const DefaultTimeout = 10 * time.Minute

// Options describes the state before the history. The zero Options means an
// empty store.
type Options struct {
	// InitialKeys, sorted, start with InitialValue. All others start as Absent.
	InitialKeys  []KeyRange
	InitialValue Value
	// FormatKey names a key in messages.
	FormatKey func(Key) string
	// Timeout bounds the check. A check that times out is a violation.
	Timeout time.Duration
}

// GetInitialValue returns the value of key before the history.
func (o *Options) GetInitialValue(key Key) Value {
	if containsKey(o.InitialKeys, key) {
		return o.InitialValue
	}
	return Absent
}

// Result is the verdict on a history. Err is nil if it is correct.
type Result struct {
	Findings
	// AccessCount and RegisterCount are the accesses, keys and seats checked.
	AccessCount, RegisterCount int
	// IsUndecided says that every other check passed, but that the search for a serial
	// order reached its limit. That takes hundreds of concurrent transactions that
	// delete and blindly write the same keys.
	IsUndecided bool
}

type checker struct {
	history  *History
	options  Options
	deadline time.Time

	mutex  sync.Mutex
	result Result
}

// Check verifies that each key and seat is linearizable, that no read returned
// an uncommitted value, that listings are right, and that the operations have a
// serial order that agrees with real time. It consumes h.
func (h *History) Check(options Options) Result {
	if options.FormatKey == nil {
		options.FormatKey = func(key Key) string { return fmt.Sprintf("key %d", key) }
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	c := &checker{history: h, options: options, deadline: time.Now().Add(options.Timeout), result: Result{Findings: h.findings}}
	h.flushSeatViews()
	c.expandListings()
	c.resolveUnknownOutcomes()
	seatMapReads := map[Key][]SeatMapRead{}
	for _, read := range h.seatMapReads {
		seatMapReads[read.Key] = append(seatMapReads[read.Key], read)
	}
	search := newSearch(h.groupCount.Load())
	c.visitRegisters(func(entries []Entry) {
		c.checkRegister(entries, seatMapReads[entries[0].Key], search)
	})
	if c.result.ViolationCount == 0 && !c.isExpired() {
		c.report(search.findViolation(c))
	}
	if c.isExpired() {
		c.report(newViolation(CheckerTimeout, "the check did not finish within timeout=%v", options.Timeout))
	}
	return c.result
}

func (c *checker) checkRegister(entries []Entry, seatMapReads []SeatMapRead, search *search) {
	first, initialValue := entries[0], Absent
	if first.Seat == 0 {
		initialValue = c.options.GetInitialValue(first.Key)
	} else {
		entries = appendUnchangedSeatReads(slices.Clip(entries), seatMapReads, first.Seat)
	}
	c.mutex.Lock()
	c.result.AccessCount += len(entries)
	c.result.RegisterCount++
	c.mutex.Unlock()
	if !slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Kind != Read || entry.Value != initialValue }) {
		return
	}
	register, violation := newRegister(entries, initialValue)
	if violation == nil {
		violation = register.linearize()
	}
	if violation == nil {
		violation = cmp.Or(register.checkExistence(), register.verifyWithPorcupine(time.Until(c.deadline)))
	}
	if violation != nil {
		violation.Message = c.formatRegister(&first) + ": " + violation.Message
		c.report(violation)
		return
	}
	search.addRegister(register)
}

func (c *checker) formatRegister(entry *Entry) string {
	if entry.Seat != 0 {
		return fmt.Sprintf("%s seat %d", c.options.FormatKey(entry.Key), entry.Seat)
	}
	return c.options.FormatKey(entry.Key)
}

func (c *checker) isExpired() bool { return time.Now().After(c.deadline) }

func (c *checker) report(violation *Violation) {
	if violation != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.result.add(*violation)
	}
}

// visitRegisters calls visit in parallel with the entries of each register. The
// read of an operation comes immediately before its write.
func (c *checker) visitRegisters(visit func(entries []Entry)) {
	c.history.entries.VisitShards(func(entries []Entry) {
		slices.SortFunc(entries, func(a, b Entry) int {
			if a.Key != b.Key {
				return cmp.Compare(a.Key, b.Key)
			}
			return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Kind, b.Kind))
		})
		for len(entries) > 0 && !c.isExpired() {
			count := 1
			for count < len(entries) && entries[count].Key == entries[0].Key && entries[count].Seat == entries[0].Seat {
				count++
			}
			visit(entries[:count])
			entries = entries[count:]
		}
	})
}
