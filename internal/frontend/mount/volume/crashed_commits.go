package volume

import (
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A commit that is in flight at a crash of the worker may still apply. The next worker cancels it before
// it tells the writers of the crash, and before its own next commit of the file.

// recordAttempt follows recordSubmission, and may run without File.mutex.
func (f *File) recordAttempt(attempt clientcore.Submission) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	for _, h := range f.Handles {
		if record := h.record; record != nil && record.mayHaveApplied.Load() {
			record.attempt = attempt
		}
	}
}

// clearAttempt follows a commit whose outcome is known. It requires Volume.mutex.
func (f *File) clearAttempt() {
	for _, h := range f.Handles {
		if h.record != nil {
			h.record.attempt = clientcore.Submission{}
		}
	}
}

// restoreAttempt takes the record of a descriptor of the previous worker, whose file was at at.
func (v *Volume) restoreAttempt(record *descriptorRecord, at fstree.Address) {
	if record.attempt != (clientcore.Submission{}) && !record.isMoving.Load() {
		v.Store.Undecided.RecordCommit(clientcore.NewUndecidedCommit(record.attempt, at.Key),
			backend.CommitTarget{FileID: at.FileID}, backend.CommitTarget{Key: at.Key})
	}
}

// endAttempt returns once the commit that was in flight at the crash cannot follow a later one, or r has ended.
func (d *LostDescriptor) endAttempt(r *request) {
	store := d.volume.Store
	expiresAt := d.restoredAt + store.Timeout
	if clock.Now() < expiresAt && store.CancelUndecidedCommits(r, backend.CommitTarget{FileID: d.fileID}) != nil {
		_ = clock.Sleep(r.GetContext(), expiresAt-clock.Now())
	}
}
