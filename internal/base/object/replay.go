package object

import (
	"errors"
	"fmt"
)

// CheckExecutable returns an error unless executors can decode and execute the transaction.
// A coordinator checks it before appending, and an executor stops at an entry that fails
// it (H32). So it may never become stricter: a new limit belongs in Validate, which
// applies only at admission.
func (t *Transaction) CheckExecutable() error {
	if len(t.Conditions)+len(t.Mutations) == 0 {
		return errors.New("transaction has no operation")
	}
	for index := range t.Conditions {
		n := &t.Conditions[index]
		if n.Kind >= conditionKindCount || n.Kind == IfBytes && !isOffset(n.Number) {
			return fmt.Errorf("condition %d has kind %d and number %d", index, n.Kind, n.Number)
		}
	}
	for index := range t.Mutations {
		m := &t.Mutations[index]
		if m.Kind >= mutationKindCount || m.Kind != Add && !isOffset(m.Number) {
			return fmt.Errorf("mutation %d has kind %d and number %d", index, m.Kind, m.Number)
		}
		for _, extent := range m.Value {
			if len(extent.Data) == 0 && !extent.isInRange() {
				return fmt.Errorf("mutation %d has an extent of length %d at offset %d", index, extent.Length, extent.Offset)
			}
		}
	}
	for index, hint := range t.Hints {
		if !isOffset(hint.Offset) {
			return fmt.Errorf("hint %d has offset %d", index, hint.Offset)
		}
	}
	return nil
}

func isOffset(offset int64) bool { return offset >= 0 && offset <= MaxObjectSize }

// isInRange reports whether an extent that is not inline can be decoded.
func (e *Extent) isInRange() bool {
	return e.Length > 0 && e.Offset >= 0 && e.Offset <= MaxObjectSize-e.Length
}
