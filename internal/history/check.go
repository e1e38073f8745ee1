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
}

type checker struct {
	history  *History
	options  Options
	deadline time.Time

	mutex  sync.Mutex
	result Result
}

// Check verifies that each key and seat is linearizable, that no read returned
// an uncommitted value, that listings are right, and that transactions have no
// dependency cycle with each other or with real time. It consumes h.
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
	graph := newDependencyGraph(h.groupCount.Load())
	c.visitRegisters(func(entries []Entry) {
		c.checkRegister(entries, seatMapReads[entries[0].Key], graph)
	})
	if c.result.ViolationCount == 0 && !c.isExpired() {
		c.report(graph.findCycle(c.formatRegister))
	}
	if c.isExpired() {
		c.report(newViolation(CheckerTimeout, "the check did not finish within timeout=%v", options.Timeout))
	}
	return c.result
}

func (c *checker) checkRegister(entries []Entry, seatMapReads []SeatMapRead, graph *dependencyGraph) {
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
	graph.addRegister(register)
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

// resolveUnknownOutcomes makes an operation Succeeded if some read returned one
// of its values. It took effect, on all its keys, before that read returned.
// An operation that stays Unknown wrote nothing that was seen, so the history
// is correct with it only if it is correct without it, except for its deletes
// and for what an Exists saw.
func (c *checker) resolveUnknownOutcomes() {
	var mutex sync.Mutex
	groupReturns := map[uint32]time.Duration{}
	resolve := func(entry *Entry, returnTime time.Duration) {
		entry.Outcome, entry.Return = Succeeded, max(returnTime, entry.Call)
	}
	c.history.entries.VisitShards(func(entries []Entry) {
		writes := map[Access]*Entry{}
		for index := range entries {
			if entry := &entries[index]; entry.Outcome == Unknown && entry.Kind == Write && entry.Value != Absent {
				writes[Access{Key: entry.Key, Seat: entry.Seat, Value: entry.Value}] = entry
			}
		}
		for index := 0; index < len(entries) && len(writes) > 0; index++ {
			read := &entries[index]
			if write := writes[Access{read.Key, read.Seat, read.Kind, read.Value}]; write != nil {
				if resolve(write, min(write.Return, read.Return)); write.Group != 0 {
					mutex.Lock()
					if previous, isFound := groupReturns[write.Group]; !isFound || write.Return < previous {
						groupReturns[write.Group] = write.Return
					}
					mutex.Unlock()
				}
			}
		}
	})
	c.history.entries.VisitShards(func(entries []Entry) {
		for index := 0; index < len(entries) && len(groupReturns) > 0; index++ {
			if returnTime, isResolved := groupReturns[entries[index].Group]; isResolved {
				resolve(&entries[index], returnTime)
			}
		}
	})
}
