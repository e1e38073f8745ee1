package direct

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func (s *Server) serveCommit(r *request, payload []byte) error {
	commit, err := directformat.DecodeCommit(slices.Clone(payload))
	if err != nil {
		return err
	}
	isChange := func(record directformat.Record) bool { return !record.Kind.IsCondition() }
	if r.Opcode != fusedevice.OpWrite && slices.ContainsFunc(commit.Records, isChange) {
		// Only a write shows that the descriptor is writable, and so the caller's bind mount.
		return unix.EROFS
	}
	return s.outcomes.runOnce(r, commit.Epoch, commitID{commit.ID, r.Uid}, func() error {
		report, err := s.commitRecords(r, commit.Records)
		if isPathRefusal(err) || slices.Contains(stateRefusals, fstree.ToErrno(err)) {
			// The caller may have chosen the record by an outdated read, so a false condition takes precedence.
			if failedIndex, readErr := s.validateReads(r, commit.Records); readErr != nil {
				report.FailedIndex, err = failedIndex, readErr
			}
		}
		if report.ID = commit.ID; report.FailedIndex != directformat.NoRecord || len(report.Counters) > 0 {
			s.reports.addReport(r.Uid, &report)
		}
		return err
	})
}

// stateRefusals are the errors, other than those of isPathRefusal, that depend on the state of a path.
var stateRefusals = []unix.Errno{unix.EEXIST, unix.ENOTEMPTY, unix.ERANGE, unix.EINVAL}

func isPathRefusal(err error) bool {
	return slices.Contains([]unix.Errno{unix.ENOENT, unix.EACCES, unix.EPERM, unix.EISDIR, unix.ENOTDIR, unix.EXDEV}, fstree.ToErrno(err))
}

// isRead reports whether a record of kind stands for something that the caller has read.
func isRead(kind directformat.RecordKind) bool {
	return kind.IsCondition() && kind != directformat.IfCounterAtLeast
}

// validateReads commits the records that satisfy isRead.
func (s *Server) validateReads(r *request, records []directformat.Record) (failedIndex int, _ error) {
	var reads []directformat.Record
	var indexes []int
	for index, record := range records {
		if isRead(record.Kind) {
			reads, indexes = append(reads, record), append(indexes, index)
		}
	}
	report, err := s.commitRecords(r, reads)
	if report.FailedIndex == directformat.NoRecord {
		return directformat.NoRecord, err
	}
	return indexes[report.FailedIndex], err
}

func (s *Server) commitRecords(r *request, records []directformat.Record) (directformat.Report, error) {
	t := transaction{server: s, records: records, report: directformat.Report{FailedIndex: directformat.NoRecord}}
	if len(records) == 0 {
		return t.report, nil
	}
	t.hasRename = slices.ContainsFunc(records, func(record directformat.Record) bool { return record.Kind == directformat.Rename })
	err := s.config.Volume.Store.RetryConflicts(func() error { return t.attempt(r) })
	return t.report, err
}

// transaction translates the records of a commit, with the checks of the equivalent calls.
type transaction struct {
	server    *Server
	records   []directformat.Record
	hasRename bool
	// settledFileIDs lists the files whose writes from before the call have been committed.
	settledFileIDs []uint64
	// conflictKey is the key of the condition that the latest attempt has failed.
	conflictKey string
	contention  fstree.Contention

	// The other fields belong to one attempt.
	clientcore.Transaction
	// targets is indexed by commitTarget.name.
	targets map[string]*commitTarget
	// listedKeys has the directory of each record of kind IfListed, by its index.
	listedKeys map[int]string
	// counterIndexes has the index in Mutations of each record of kind Add.
	counterIndexes []int
	report         directformat.Report
}

// attempt returns clientcore.ErrConflict if the state that it has read is outdated.
func (t *transaction) attempt(r *request) error {
	t.Transaction, t.listedKeys, t.counterIndexes = clientcore.Transaction{}, nil, nil
	t.report.FailedIndex = directformat.NoRecord
	if err := t.resolveTargets(r); err != nil {
		return err
	}
	t.WallTime = time.Now().UnixNano()
	for index := range t.records {
		if err := t.addRecord(r, index); errors.Is(err, errCommitted) {
			return nil
		} else if err != nil {
			return t.failRecord(index, err)
		}
	}
	if t.hasRename {
		t.recordMoves()
	}
	result, err := t.server.config.Volume.Store.CommitForCaller(r, t.Transaction)
	if err == nil {
		t.finishCommit(r, result)
		return nil
	}
	t.conflictKey = backend.GetConflictKey(err)
	switch {
	case errors.Is(err, clientcore.ErrConflict):
		for index := range t.records {
			if key, isRead := t.getReadKey(index); isRead && key == t.conflictKey {
				return t.failRecord(index, unix.ECANCELED)
			}
		}
	case errors.Is(err, clientcore.ErrNotFound):
		return clientcore.ErrConflict
	case errors.Is(err, clientcore.ErrInvalid):
		t.report.FailedIndex = t.findInvalidCounter(r)
	}
	return err
}

func (t *transaction) getReadKey(index int) (key string, isRead bool) {
	if record := &t.records[index]; record.Kind == directformat.IfVersion || record.Kind == directformat.IfBytes {
		return t.targets[record.Path].path.key, true
	}
	key, isRead = t.listedKeys[index]
	return key, isRead
}

// failRecord returns err, and reports the record at index as its cause unless the attempt is to be repeated.
func (t *transaction) failRecord(index int, err error) error {
	if !errors.Is(err, clientcore.ErrConflict) {
		t.report.FailedIndex = index
	}
	return err
}

func (t *transaction) finishCommit(r *request, result clientcore.CommitResult) {
	sizes := volume.NodeSizes{Volume: t.server.config.Volume, Cache: t.server.config.Cache}
	sizes.Volume.NoteTransaction(t.Mutations, func(key string) uint64 {
		for _, target := range t.targets {
			if target.path.key == key {
				return target.current.FileID
			}
		}
		return 0
	})
	for _, target := range t.targets {
		if target.origin != nil {
			sizes.Volume.MoveOpenFiles(target.origin.committed.GetAddress(), target.current.GetAddress())
		}
		sizes.SyncCommittedFile(r, target.path.key, target.current.FileID)
	}
	for _, index := range t.counterIndexes {
		t.report.Counters = append(t.report.Counters, result.GetNumber(index))
	}
}
