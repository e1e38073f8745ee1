package backend

import (
	"context"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A commit that is in flight at a crash of the worker may still apply. The next worker cancels it before
// it tells a caller of the crash, and before its own next commit of the key or the file.

const (
	// maxRecordedAttempts is above the number of requests that can block. A record takes memory only once it has been used.
	maxRecordedAttempts      = 1 << 14
	maxParallelCancellations = 64
)

// AttemptTable lies in memory that the supervisor keeps. It has the latest attempt of each change that is being committed.
type AttemptTable struct {
	usedCount atomic.Int64
	records   [maxRecordedAttempts]attemptRecord
}

type attemptRecord struct {
	// isUsed is false while the record is free or being filled.
	isUsed     atomic.Bool
	submission clientcore.Submission
	fileID     uint64
	keyLength  int
	key        [clientcore.MaxKeyLength]byte
}

// attemptRecords allocates the records of table, which is nil without a supervisor.
type attemptRecords struct {
	mutex sync.Mutex
	table *AttemptTable
	free  []*attemptRecord
	// ended is closed once no attempt of the previous worker can follow a later commit. It is nil if there were none.
	ended chan struct{}
}

// allocate returns nil if no record is left.
func (a *attemptRecords) allocate() (record *attemptRecord) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if last := len(a.free) - 1; last >= 0 {
		record, a.free = a.free[last], a.free[:last]
	} else if a.table != nil && a.table.usedCount.Load() < maxRecordedAttempts {
		record = &a.table.records[a.table.usedCount.Add(1)-1]
	}
	return record
}

func (a *attemptRecords) release(record *attemptRecord) {
	record.isUsed.Store(false)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.free = append(a.free, record)
}

// BeginChange returns the context for the commit of transaction, a change of the volume, and a function that must follow that.
// fileID is that of the changed file, or zero.
func (s *Store) BeginChange(w waiter, transaction clientcore.Transaction, fileID uint64) (_ context.Context, end func()) {
	var control clientcore.CommitControl
	if r, isRequest := w.(*request); isRequest {
		control.EndsAt = r.GetDeadline()
	}
	end = func() {}
	if len(transaction.Mutations) == 0 {
		return w.GetContext(), end
	}
	if record := s.attempts.allocate(); record != nil {
		record.fileID, record.keyLength = fileID, copy(record.key[:], transaction.Mutations[0].GetKey())
		control.OnSubmit = func(submission clientcore.Submission) {
			record.isUsed.Store(false)
			record.submission = submission
			record.isUsed.Store(true)
		}
		end = func() { s.attempts.release(record) }
	}
	return clientcore.WithCommitControl(w.GetContext(), control), end
}

// RestoreAttempts continues table, and starts to cancel the attempts of the previous worker. It precedes the first request.
func (s *Store) RestoreAttempts(table *AttemptTable) {
	var records []*attemptRecord
	var commits []*undecidedCommit
	s.attempts.table = table
	for index := range table.usedCount.Load() {
		record := &table.records[index]
		if !record.isUsed.Load() {
			s.attempts.release(record)
			continue
		}
		key := string(record.key[:record.keyLength])
		commit, targets := clientcore.NewUndecidedCommit(record.submission, key), []CommitTarget{{Key: key}}
		if record.fileID != 0 {
			targets = append(targets, CommitTarget{FileID: record.fileID})
		}
		s.Undecided.RecordCommit(commit, targets...)
		records, commits = append(records, record), append(commits, commit)
	}
	if len(commits) == 0 {
		return
	}
	s.attempts.ended = make(chan struct{})
	go func() {
		defer close(s.attempts.ended)
		s.endAttempts(commits)
		for _, record := range records {
			s.attempts.release(record)
		}
	}()
}

// endAttempts returns once each of commits has been cancelled, or is past its deadline.
func (s *Store) endAttempts(commits []*undecidedCommit) {
	ctx, cancel := context.WithTimeout(s.Context, min(s.Timeout, clientwire.TransactionLifetime+clientwire.MaxClockError))
	defer cancel()
	// The end of ctx is the only error.
	_ = workerpool.ForEach(ctx, len(commits), maxParallelCancellations, func(ctx context.Context, index int) error {
		for s.Client.CancelCommit(ctx, commits[index]) != nil {
			if err := clock.Sleep(ctx, s.Timeout/100); err != nil {
				return err
			}
		}
		return nil
	})
}

// WaitForCrashedCommits precedes a reply that tells the caller of r of a crash. It also returns at the end of r.
func (s *Store) WaitForCrashedCommits(r *request) {
	ended := s.attempts.ended
	if ended == nil {
		return
	}
	select {
	case <-ended:
		return
	default:
	}
	r.IgnoreHandledSignals()
	select {
	case <-ended:
	case <-r.GetContext().Done():
	}
}
