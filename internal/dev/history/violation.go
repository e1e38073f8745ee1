package history

import (
	"fmt"
	"time"
)

// ViolationKind classifies a violation.
type ViolationKind string

// The kinds of violation.
const (
	// NotLinearizable covers stale reads, lost writes and writes applied twice.
	NotLinearizable ViolationKind = "not_linearizable"
	// UncommittedValue is a read of a value whose write failed or was never sent.
	UncommittedValue ViolationKind = "uncommitted_value"
	// TornValue is an answer that is not a range of any one value.
	TornValue ViolationKind = "torn_value"
	// DependencyCycle is a set of transactions with no serial order in real time.
	DependencyCycle ViolationKind = "dependency_cycle"
	// WrongListing is a listing with a key that it cannot have, or without one that it must.
	WrongListing ViolationKind = "wrong_listing"
	// Unaccounted is an offered operation without exactly one outcome.
	Unaccounted ViolationKind = "unaccounted"
	// AuditFailed is a key that a live site could not read in the final audit.
	AuditFailed ViolationKind = "audit_failed"
	// CheckerTimeout is a check that did not finish.
	CheckerTimeout ViolationKind = "checker_timeout"
	// InvalidHistory is a history that breaks the rules of this package.
	InvalidHistory ViolationKind = "invalid_history"
)

// Violation is one wrong answer, or the first one on a key.
type Violation struct {
	Kind    ViolationKind `json:"kind"`
	Message string        `json:"message"`
}

func newViolation(kind ViolationKind, format string, arguments ...any) *Violation {
	return &Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

// maxExampleCount bounds the violations that are described.
const maxExampleCount = 20

// Findings counts violations and describes the first few.
type Findings struct {
	ViolationCount int
	Examples       []Violation
}

func (f *Findings) add(violation Violation) { f.merge(Findings{1, []Violation{violation}}) }

func (f *Findings) merge(other Findings) {
	f.ViolationCount += other.ViolationCount
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(f.Examples))]...)
}

// Err returns nil if there is no violation, and otherwise describes them.
func (f Findings) Err() error {
	if f.ViolationCount == 0 {
		return nil
	}
	text := ""
	for _, violation := range f.Examples {
		text += fmt.Sprintf("\n  %s: %s", violation.Kind, violation.Message)
	}
	return fmt.Errorf("the history has %d violations:%s", f.ViolationCount, text)
}

func formatInterval(callTime, returnTime time.Duration) string {
	if returnTime == never {
		return fmt.Sprintf("[%v, unknown outcome]", callTime)
	}
	return fmt.Sprintf("[%v, %v]", callTime, returnTime)
}

// String describes the access without its key.
func (e *Entry) String() string {
	action := fmt.Sprintf("%s of value %d", [...]string{"read", "write", ""}[e.Kind], e.Value)
	switch {
	case e.Kind == Exists:
		action = "existence check"
	case e.Value == Absent && e.Kind == Write:
		action = "delete"
	case e.Value == Absent:
		action = "read of absent"
	}
	if e.Call == -never {
		return fmt.Sprintf("initial value %d", e.Value)
	}
	return fmt.Sprintf("%s at site %d during %s", action, e.Site, formatInterval(e.Call, e.Return))
}
