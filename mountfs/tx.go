package mountfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// Tx is one attempt of a serializable transaction. Its reads become conditions and see its own
// writes, which are buffered until Commit. It is not safe for concurrent use.
type Tx struct {
	fs                  *FS
	conditions, changes []directformat.Record
	// counters has the result of each change of kind Add.
	counters []*Counter
	// err is the first invalid change or failed listing, which Commit returns.
	err error
	// conflictName, unless empty, is a file that changed during a read, which therefore has no condition.
	conflictName string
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
	data, _, err := tx.readChanged(tx.changes, name, offset, min(length, math.MaxInt64-offset))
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
		if errors.Is(err, ErrConflict) {
			tx.conflictName = name
		}
		return nil, 0, err
	}
	tx.conditions = append(tx.conditions, condition)
	return data, file.Size, err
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

// SetTTL makes an existing file expire ttl after the commit. WriteFile clears the TTL, so call this after it.
func (tx *Tx) SetTTL(name string, ttl time.Duration) {
	if ttl <= 0 {
		tx.err = newPathError("write", name, fmt.Errorf("ttl %v is not positive: %w", ttl, fs.ErrInvalid))
		return
	}
	tx.addChange(directformat.SetTTL, name, uint64(ttl), nil)
}

// ClearTTL keeps an existing file from expiring.
func (tx *Tx) ClearTTL(name string) { tx.addChange(directformat.SetTTL, name, 0, nil) }

// Rename moves a file, and replaces any file at newName. A directory can be renamed only by a
// transaction that does nothing else; otherwise Commit fails with EXDEV.
func (tx *Tx) Rename(oldName, newName string) { tx.addRename(oldName, newName, 0) }

// RenameNoReplace is Rename, except that Commit fails with fs.ErrExist if newName exists.
func (tx *Tx) RenameNoReplace(oldName, newName string) {
	tx.addRename(oldName, newName, directformat.NoReplace)
}

func (tx *Tx) addRename(oldName, newName string, flags uint64) {
	if tx.err == nil {
		tx.err = newPathError("rename", newName, validateName(newName))
	}
	tx.addChange(directformat.Rename, oldName, flags, []byte(newName))
}

// Mkdir creates a directory with permissions less the umask. Commit fails with fs.ErrExist if name exists.
func (tx *Tx) Mkdir(name string, permissions fs.FileMode) {
	tx.addChange(directformat.MakeDirectory, name, tx.getDirectoryMode(permissions), nil)
}

// MkdirAll creates those directories of name that do not exist.
func (tx *Tx) MkdirAll(name string, permissions fs.FileMode) {
	for end := range len(name) + 1 {
		if name != "." && (end == len(name) || name[end] == '/') {
			tx.addChange(directformat.MakeDirectory, name[:end], tx.getDirectoryMode(permissions)|directformat.MayExist, nil)
		}
	}
}

func (tx *Tx) getDirectoryMode(permissions fs.FileMode) uint64 {
	mode := uint64(permissions.Perm() &^ tx.fs.umask)
	if permissions&fs.ModeSticky != 0 {
		mode |= unix.S_ISVTX
	}
	return mode
}

// RemoveDirectory removes a directory if it exists. Commit fails with ENOTEMPTY unless the earlier changes have left it empty.
func (tx *Tx) RemoveDirectory(name string) { tx.addChange(directformat.RemoveDirectory, name, 0, nil) }

// Commit applies all changes durably if nothing that was read has changed, and otherwise
// returns ErrConflict. A second call returns fs.ErrClosed.
func (tx *Tx) Commit() error {
	err := tx.err
	tx.err = fs.ErrClosed
	if err == nil && tx.conflictName != "" {
		return newPathError("commit", tx.conflictName, ErrConflict)
	}
	records := slices.Concat(tx.conditions, tx.changes)
	isListing := func(record directformat.Record) bool { return record.Kind == directformat.IfListed }
	if err != nil || len(tx.changes) == 0 && len(records) <= 1 && !slices.ContainsFunc(records, isListing) {
		// One read of a file is consistent by itself.
		return err
	}
	report, err := tx.fs.commit(records, len(tx.counters))
	isRefusal := func(record directformat.Record) bool { return record.Kind == directformat.IfRefused }
	isLaterKind := func(record directformat.Record) bool { return record.Kind > directformat.IfRefused }
	if errors.Is(err, unix.EINVAL) && slices.ContainsFunc(records, isRefusal) && !slices.ContainsFunc(records, isLaterKind) {
		// The mount runs the previous release, which lacks that condition.
		records = slices.DeleteFunc(records, isRefusal)
		report, err = tx.fs.commit(records, 0)
	}
	for index, value := range report.Counters {
		tx.counters[index].value, tx.counters[index].isKnown = value, true
	}
	if report.FailedIndex == directformat.NoRecord {
		return newPathError("commit", tx.fs.path, tx.fs.explainInvalid(err))
	}
	failed := &records[report.FailedIndex]
	if failed.Kind == directformat.Rename {
		return &os.LinkError{Op: "commit", Old: failed.Path, New: string(failed.Data), Err: err}
	}
	return newPathError("commit", cmp.Or(failed.Path, "."), err)
}
