package direct

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// addCounterCondition serves a record of kind IfCounterAtLeast. The executors test the value, so concurrent
// changes of the counter cause no conflict.
func (t *transaction) addCounterCondition(r *request, record *directformat.Record, counter *fstree.Entry) error {
	minimum := int64(record.Operand)
	t.Conditions = append(t.Conditions, clientcore.IfCounterAtLeast(counter.Key, minimum))
	var value int64
	if counter.FileID != 0 {
		err := permission.CheckAccess(&r.Caller, counter.Key, &counter.Info, unix.R_OK)
		if err != nil || t.conflictKey != counter.Key {
			return err
		}
		// The previous attempt has failed either this condition or the one on the file's identity.
		if value, err = t.server.readCounter(r, counter); err != nil {
			return err
		}
	}
	if value < minimum {
		return unix.ERANGE
	}
	return nil
}

// readCounter returns clientcore.ErrConflict if the key of counter has another file.
func (s *Server) readCounter(r *request, counter *fstree.Entry) (int64, error) {
	current, data, err := s.readRange(r, counter.Key, &directformat.Get{Length: object.MaxCounterSize + 1})
	if err != nil || current.FileID != counter.FileID {
		return 0, cmp.Or(err, clientcore.ErrConflict)
	}
	value, isCounter := object.ParseCounter(data)
	if !isCounter {
		return 0, unix.EINVAL
	}
	return value, nil
}

// findInvalidCounter returns the index of the first record whose committed file is no counter or would overflow, or directformat.NoRecord.
func (t *transaction) findInvalidCounter(r *request) int {
	for index := range t.records {
		record, delta := &t.records[index], int64(0)
		if record.Kind == directformat.Add {
			delta = record.GetDelta()
		} else if record.Kind != directformat.IfCounterAtLeast {
			continue
		}
		if counter := &t.targets[record.Path].committed; counter.FileID != 0 {
			value, err := t.server.readCounter(r, counter)
			if errors.Is(err, unix.EINVAL) || value+delta < value != (delta < 0) {
				return index
			}
		}
	}
	return directformat.NoRecord
}
