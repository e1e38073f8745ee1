package mountfs

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/directformat"
)

// This file lets the reads of a transaction see its buffered changes.

func changesContent(change *directformat.Record) bool {
	return !change.Kind.IsCondition() && change.Kind != directformat.SetTTL
}

// isRenamedAncestor reports whether change may rename a directory above name, or replace one.
func isRenamedAncestor(change *directformat.Record, name string) bool {
	return change.Kind == directformat.Rename && (strings.HasPrefix(name, change.Path+"/") || strings.HasPrefix(name, string(change.Data)+"/"))
}

// readChanged returns a range of a file after changes, and its size if the range is short.
func (tx *Tx) readChanged(changes []directformat.Record, name string, offset, length int64) (data []byte, size int64, err error) {
	// writes has the patches and appends that follow the change at index, the latest first.
	var writes []*directformat.Record
	index := len(changes) - 1
	for ; index >= 0; index-- {
		change := &changes[index]
		isTarget := change.Kind == directformat.Rename && string(change.Data) == name
		if isRenamedAncestor(change, name) {
			return nil, 0, unix.EXDEV
		}
		if (change.Path == name) == isTarget || !changesContent(change) {
			// The change is of another file, or renames this one onto itself.
			continue
		} else if change.Kind != directformat.Patch && change.Kind != directformat.Append {
			break
		}
		writes = append(writes, change)
	}
	if index < 0 {
		data, size, err = tx.readCommitted(name, offset, length)
	} else {
		data, size, err = tx.readReplaced(changes[:index], &changes[index], name, offset, length)
	}
	for _, write := range slices.Backward(writes) {
		position := int64(write.Operand)
		if write.Kind == directformat.Append && (err == nil || errors.Is(err, unix.ENOENT)) {
			position, err = size, nil
		} else if err != nil {
			continue
		}
		end := position + int64(len(write.Data))
		size = max(size, end)
		data = append(data, make([]byte, max(0, min(length, size-offset)-int64(len(data))))...)
		if start := max(position, offset); start < end && start-offset < int64(len(data)) {
			copy(data[start-offset:], write.Data[start-position:])
		}
	}
	return data, size, err
}

// readReplaced is readChanged for the changes earlier and last, which replaces the whole file name.
func (tx *Tx) readReplaced(earlier []directformat.Record, last *directformat.Record, name string, offset, length int64) ([]byte, int64, error) {
	content := last.Data
	switch {
	case last.Kind == directformat.Put:
	case last.Kind == directformat.Add:
		previous, _, err := tx.readChanged(earlier, name, 0, object.MaxCounterSize+1)
		if err != nil && !errors.Is(err, unix.ENOENT) {
			return nil, 0, err
		}
		value, isCounter := object.ParseCounter(previous)
		sum := value + last.GetDelta()
		if !isCounter || (sum > value) != (last.GetDelta() > 0) {
			return nil, 0, unix.EINVAL
		}
		content = strconv.AppendInt(nil, sum, 10)
	case last.Kind == directformat.MakeDirectory:
		return nil, 0, unix.EISDIR
	case last.Kind == directformat.Rename && last.Path != name:
		return tx.readChanged(earlier, last.Path, offset, length)
	default:
		return nil, 0, unix.ENOENT
	}
	size := int64(len(content))
	return append([]byte{}, content[min(offset, size):min(offset+length, size)]...), size, nil
}
