package mountfs

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// Tx is one attempt of a serializable transaction. Its reads become conditions and see its own
// writes, which are buffered until Commit. It is not safe for concurrent use.
type Tx struct {
	fs                  *FS
	conditions, changes []directformat.Record
	// err is the first invalid change, which Commit returns.
	err error
	// hasConflict says that a file changed during a read, which therefore has no condition.
	hasConflict bool
}

// Begin starts an attempt, which holds no resource. Most callers need Update instead.
func (f *FS) Begin() *Tx { return &Tx{fs: f} }

func newRangeError(name string, offset, length int64) error {
	return newPathError("read", name, fmt.Errorf("offset %d or length %d is negative: %w", offset, length, fs.ErrInvalid))
}

// ReadFile conditions the transaction on the version of the file, or on its absence.
func (tx *Tx) ReadFile(name string) ([]byte, error) { return tx.ReadRange(name, 0, math.MaxInt64) }

// ReadRange returns the length bytes at offset, or as many as the file has. If they lie inside
// the file and are at most 4 KiB, a change of its other bytes causes no conflict.
func (tx *Tx) ReadRange(name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length < 0 {
		return nil, newRangeError(name, offset, length)
	}
	data, err := tx.readRange(name, offset, min(length, math.MaxInt64-offset))
	return data, newPathError("read", name, err)
}

// readCommitted returns a range of the committed file and its size. It records the condition under which the range, or the
// error, stays the same. That covers the size only if the range is short.
func (tx *Tx) readCommitted(name string, offset, length int64) (data []byte, size int64, _ error) {
	const maxConditionLength = 4 << 10
	request := directformat.Get{Path: name, Offset: offset, Length: length, IsCommitted: true}
	file, data, err := tx.fs.get([]byte{}, request)
	condition := directformat.Record{Kind: directformat.IfVersion, Path: name, Operand: file.Version}
	errno, _ := errors.AsType[unix.Errno](err)
	switch {
	case err == nil && length > 0 && length <= maxConditionLength && int64(len(data)) == length:
		condition.Kind, condition.Operand, condition.Data = directformat.IfBytes, uint64(offset), slices.Clone(data)
	case err == nil || errno == unix.ENOENT:
	case directformat.IsRefusal(errno) && validateName(name) == nil:
		condition.Kind, condition.Operand = directformat.IfRefused, uint64(errno)
	default:
		// No other error says anything about the file.
		tx.hasConflict = tx.hasConflict || errors.Is(err, ErrConflict)
		return nil, 0, err
	}
	tx.conditions = append(tx.conditions, condition)
	return data, file.Size, err
}

// readRange returns a range of a file after the buffered changes.
func (tx *Tx) readRange(name string, offset, length int64) (data []byte, err error) {
	var changes []directformat.Record
	isReplaced := false
	for _, change := range tx.changes {
		if change.Path == name {
			changes = append(changes, change)
			isReplaced = isReplaced || change.Kind == directformat.Put || change.Kind == directformat.Remove
		}
	}
	var size int64
	if !isReplaced {
		data, size, err = tx.readCommitted(name, offset, length)
		if err != nil && !errors.Is(err, unix.ENOENT) {
			return nil, err
		}
	}
	for _, change := range changes {
		position := int64(change.Operand)
		switch change.Kind {
		case directformat.Remove:
			data, size, err = nil, 0, unix.ENOENT
			continue
		case directformat.Put:
			data, size, position, err = []byte{}, 0, 0, nil
		case directformat.Append:
			position, err = size, nil
		}
		if err != nil {
			continue
		}
		end := position + int64(len(change.Data))
		size = max(size, end)
		data = append(data, make([]byte, max(0, min(length, size-offset)-int64(len(data))))...)
		if start := max(position, offset); start < end && start-offset < int64(len(data)) {
			copy(data[start-offset:], change.Data[start-position:])
		}
	}
	return data, err
}

func (tx *Tx) addChange(kind directformat.RecordKind, name string, operand uint64, data []byte) {
	if tx.err == nil {
		tx.err = newPathError("write", name, validateName(name))
	}
	tx.changes = append(tx.changes, directformat.Record{Kind: kind, Path: name, Operand: operand, Data: slices.Clone(data)})
}

// WriteFile replaces the content of a file, or creates it with permissions less the umask.
func (tx *Tx) WriteFile(name string, data []byte, permissions fs.FileMode) {
	tx.addChange(directformat.Put, name, uint64(permissions&^tx.fs.umask), data)
}

// Append writes data at the end of a file, or creates it as WriteFile does. Appends do not conflict.
func (tx *Tx) Append(name string, data []byte, permissions fs.FileMode) {
	tx.addChange(directformat.Append, name, uint64(permissions&^tx.fs.umask), data)
}

// WriteAt writes data at offset in an existing file.
func (tx *Tx) WriteAt(name string, data []byte, offset int64) {
	if offset < 0 {
		tx.err = newPathError("write", name, fmt.Errorf("offset %d is negative: %w", offset, fs.ErrInvalid))
	} else if len(data) > 0 {
		tx.addChange(directformat.Patch, name, uint64(offset), data)
	}
}

// Remove unlinks a file if it exists.
func (tx *Tx) Remove(name string) { tx.addChange(directformat.Remove, name, 0, nil) }

// Commit applies all changes durably if nothing that was read has changed, and otherwise
// returns ErrConflict. A second call returns fs.ErrClosed.
func (tx *Tx) Commit() error {
	err := tx.err
	tx.err = fs.ErrClosed
	if err == nil && tx.hasConflict {
		return newPathError("commit", tx.fs.path, ErrConflict)
	}
	if err != nil || len(tx.changes) == 0 && len(tx.conditions) <= 1 {
		return err
	}
	records := slices.Concat(tx.conditions, tx.changes)
	err = tx.fs.commit(records)
	isRefusal := func(record directformat.Record) bool { return record.Kind == directformat.IfRefused }
	if errors.Is(err, unix.EINVAL) && slices.ContainsFunc(records, isRefusal) {
		// The mount runs the previous release, which lacks that condition.
		err = tx.fs.commit(slices.DeleteFunc(records, isRefusal))
	}
	return newPathError("commit", tx.fs.path, err)
}
