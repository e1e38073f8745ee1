package mountfs

import (
	"errors"
	"io/fs"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// ErrValueUnknown says that a commit has not returned the value of a Counter. If the commit has
// succeeded, the serving process was replaced before the value could be read.
var ErrValueUnknown = errors.New("the commit has not returned the value of the counter")

// Counter is the result of a Tx.Add.
type Counter struct {
	value   int64
	isKnown bool
}

// GetValue returns the value that the addition has produced, once its transaction has committed.
func (c *Counter) GetValue() (int64, error) {
	if !c.isKnown {
		return 0, ErrValueUnknown
	}
	return c.value, nil
}

// Add adds delta to a counter, which is a file with a decimal integer. An absent one counts as zero, and is
// created as by WriteFile. Additions do not conflict. Commit fails with EINVAL for other content or an overflow.
func (tx *Tx) Add(name string, delta int64, permissions fs.FileMode) *Counter {
	tx.addChange(directformat.Add, name, uint64(permissions&^tx.fs.umask), directformat.EncodeDelta(delta))
	tx.counters = append(tx.counters, new(Counter))
	return tx.counters[len(tx.counters)-1]
}

// RequireAtLeast makes Commit fail with ErrCounterTooLow unless a counter is at least minimum before the
// transaction's changes. Unlike a read, it does not conflict with other additions.
func (tx *Tx) RequireAtLeast(name string, minimum int64) {
	tx.addChange(directformat.IfCounterAtLeast, name, uint64(minimum), nil)
}
