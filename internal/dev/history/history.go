// Package history records what clients sent and received, and decides whether a
// strictly serializable store could have answered so. It knows nothing of the
// store: keys and values are numbers, and times are readings of one clock.
//
// The caller gives every write of a key a different Value. That turns checking a
// key into sorting, which takes O(n log n) time at any concurrency. A search then
// orders what the values leave open among transactions.
package history

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Key identifies an object. Listings cover keys in numeric order.
type Key uint64

// Value identifies one write of a key. No two writes of a key may share one,
// whatever their outcome. Writes of different keys may.
type Value uint64

// Absent is the value of a key that does not exist and of an untouched seat.
const Absent Value = 0

// Outcome is what a client learned about an operation.
type Outcome uint8

// The outcomes.
const (
	// Succeeded means that the operation took effect between its call and return.
	Succeeded Outcome = iota
	// Failed means that it never takes effect.
	Failed
	// Unknown means that it takes effect at any time after its call, or never.
	Unknown
)

// AccessKind is what an operation did to one register.
type AccessKind uint8

// The kinds of access.
const (
	// Read returned Value, which is Absent for a missing key.
	Read AccessKind = iota
	// Write stored Value. Writing Absent deletes the key.
	Write
	// Exists learned only that the key existed.
	Exists
)

// Access is a read or a write of one register: a key, or a seat of a key.
type Access struct {
	Key Key
	// Seat, unless zero, selects a register that starts as Absent.
	Seat  uint32
	Kind  AccessKind
	Value Value
}

// Operation is one atomic request. It reads a register at most once and writes
// it at most once, and its reads precede its writes. A read-modify-write is a
// Read and a Write of one register.
//
// The reads of an operation that fails are ignored; record them separately if
// the store promises that they were linearizable.
type Operation struct {
	// Site appears in messages only.
	Site         int
	Call, Return time.Duration
	Outcome      Outcome
	Accesses     []Access
}

// never is the return time of an operation with an unknown outcome.
const never = time.Duration(math.MaxInt64 / 4)

// Entry is one access with the fields of its operation. It holds no pointer, so
// the garbage collector does not scan a history.
type Entry struct {
	Call, Return time.Duration
	Key          Key
	Value        Value
	Seat         uint32
	// Group numbers an operation with several accesses, and is otherwise zero.
	Group   uint32
	Kind    AccessKind
	Outcome Outcome
	Site    uint8
	// IsMultiKey says that the operation accesses more than one register.
	IsMultiKey bool
}

// GetShardKey implements Keyed.
func (e Entry) GetShardKey() uint64 { return uint64(e.Key) + uint64(e.Seat)<<32 }

// History is a record of operations. The zero History is empty. Its Record
// methods are safe for concurrent use, but not during Export or Check.
type History struct {
	entries    Log[Entry]
	groupCount atomic.Uint32
	seatViews  sync.Map // seatViewKey to *seatView

	mutex        sync.Mutex
	listings     []Listing
	seatMapReads []SeatMapRead
	findings     Findings
}

// Record adds an operation. It does not keep operation.Accesses.
func (h *History) Record(operation Operation) {
	entry := Entry{Call: operation.Call, Return: operation.Return, Outcome: operation.Outcome, Site: uint8(operation.Site)}
	if entry.Outcome == Unknown {
		entry.Return = never
	}
	accesses := operation.Accesses
	if len(accesses) > 1 {
		entry.Group = h.groupCount.Add(1)
		entry.IsMultiKey = len(accesses) > 2 || accesses[0].Key != accesses[1].Key || accesses[0].Seat != accesses[1].Seat
	}
	for _, access := range accesses {
		// A delete of a key that the operation read as Absent changes nothing.
		isRedundant := access.Kind == Write && access.Value == Absent &&
			slices.Contains(accesses, Access{access.Key, access.Seat, Read, Absent})
		if isRedundant || entry.Outcome == Failed && access.Kind != Write {
			continue
		}
		entry.Key, entry.Seat, entry.Kind, entry.Value = access.Key, access.Seat, access.Kind, access.Value
		h.entries.Append(entry)
	}
}

// RecordViolation adds a violation that the client saw for itself, such as a
// value that fails its checksum.
func (h *History) RecordViolation(kind ViolationKind, format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.findings.add(Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
}

// Export is a history in a form that encoding/gob can carry to another machine.
type Export struct {
	Entries      [][]Entry
	GroupCount   uint32
	Listings     []Listing
	SeatMapReads []SeatMapRead
	Findings     Findings
}

// Export moves everything recorded so far out of h.
func (h *History) Export() Export {
	h.flushSeatViews()
	export := Export{h.entries.TakeChunks(), h.groupCount.Load(), h.listings, h.seatMapReads, h.findings}
	h.listings, h.seatMapReads, h.findings = nil, nil, Findings{}
	return export
}

// Merge adds a history that was recorded on another clock. A reading t of that
// clock lies within clockError of t+clockOffset on this one. Each operation is
// widened by the error, so an inexact clock cannot cause a false violation.
func (h *History) Merge(export Export, clockOffset, clockError time.Duration) {
	convert := func(callTime, returnTime *time.Duration) {
		*callTime += clockOffset - clockError
		if *returnTime != never {
			*returnTime += clockOffset + clockError
		}
	}
	groupOffset := h.groupCount.Add(export.GroupCount) - export.GroupCount
	for _, chunk := range export.Entries {
		for _, entry := range chunk {
			convert(&entry.Call, &entry.Return)
			if entry.Group != 0 {
				entry.Group += groupOffset
			}
			h.entries.Append(entry)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, listing := range export.Listings {
		convert(&listing.Call, &listing.Return)
		h.listings = append(h.listings, listing)
	}
	for _, read := range export.SeatMapReads {
		convert(&read.Call, &read.Return)
		h.seatMapReads = append(h.seatMapReads, read)
	}
	h.findings.merge(export.Findings)
}
