package volume

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// submission is one commit of a file's write buffer, with all of its attempts. Its methods require File.mutex.
type submission struct {
	volume *Volume
	file   *File
	buffer *backend.WriteBuffer
	waiter waiter
	// known is the state of the file that the current attempt changes.
	known fstree.Entry
	// startedAt is a clock time.
	startedAt time.Duration
	// isDetachable says that the end of the waiter's context must not cancel the commit.
	isDetachable bool
	// ordering belongs to submitReplacement.
	ordering openfile.Ordering
}

// submitWriteBuffer requires f.mutex.
func submitWriteBuffer(w waiter, f *File, isOwner bool) error {
	s := submission{volume: f.volume, file: f, buffer: f.WriteBuffer, waiter: w, startedAt: clock.Now()}
	r, isRequest := w.(*request)
	s.isDetachable = isRequest && !isOwner && f.isChangedInPlace()
	if isRequest && !s.isDetachable {
		r.IgnoreHandledSignals()
	}
	if f.isPending() {
		s.volume.mutex.Lock()
		f.handleEvent(openfile.StartCommit)
		s.volume.mutex.Unlock()
	} else if !s.buffer.IsReplacement() {
		defer func() {
			f.rangeLimit.RecordCommit(len(s.buffer.Ranges), clock.Now()-s.startedAt, s.volume.Store.Timeout)
		}()
	}
	for {
		if f.isAbandoned.Load() {
			return errAbandoned
		}
		s.known = f.getPublishedEntry()
		var err error
		if f.isPending() && s.known.Version == 0 {
			err = s.submitCreation()
		} else {
			err = s.submitChanges()
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
}

// submitCreation creates the file. After clientcore.ErrConflict the caller must submit the write buffer again.
func (s *submission) submitCreation() error {
	conditions := append(backend.RequireFreeName(s.known.GetAddress()), clientcore.IfAbsent(s.known.Key))
	err := s.submit(&s.known.Info, conditions...)
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	switch backend.GetConflictKey(err) {
	case s.known.Key + "/":
		return unix.EISDIR
	case s.known.Key:
		err = s.file.adoptExisting(s.waiter)
	default:
		_, err = s.file.followParent(s.waiter)
	}
	return cmp.Or(err, clientcore.ErrConflict)
}

// submitChanges changes an existing file. After clientcore.ErrConflict the caller must repeat it.
func (s *submission) submitChanges() error {
	if backend.IsFrozen(&s.known) {
		return unix.ESTALE
	} else if s.buffer.IsReplacement() && !s.buffer.IsImmediate {
		return s.submitReplacement()
	}
	// H26: the condition keeps the changes from a file that replaced this one.
	conditions := []clientcore.Condition{fstree.RequireUnreserved(s.known.Key, s.known.FileID)}
	needsSize := s.buffer.HasRequiredSize && !s.buffer.IsReplacement()
	if needsSize {
		conditions = append(conditions, clientcore.IfSize(s.known.Key, s.buffer.RequiredSize))
	}
	err := s.submit(nil, conditions...)
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	current, err := fstree.RequireExisting(s.file.resolve(s.waiter, s.volume.Store.Fetch))
	if err == nil && needsSize && current.Size != s.buffer.RequiredSize {
		return unix.ESTALE
	}
	return cmp.Or(fstree.StaleIfAbsent(err), clientcore.ErrConflict)
}

// submit commits the write buffer to the file, which created describes if it is new.
func (s *submission) submit(created *clientcore.Info, conditions ...clientcore.Condition) error {
	mutations, err := s.buffer.GetMutations(s.waiter, s.known.Key, created)
	if err != nil {
		return err
	}
	if d := s.buffer; (created == nil || d.IsReplacement()) && isHistoryRecorded(s.waiter, s.volume.Store.Client.Client) {
		var written object.WriteTime
		if len(mutations) == 1 {
			written = d.Rewrite.GetWriteTime(s.startedAt, clock.GetID())
		}
		mutations[0] = mutations[0].WithoutDependency(written)
	} else if created != nil && d.Size == 0 && len(d.Appended) > 0 {
		// The record then tells a rewrite by another creator that it can keep these bytes.
		empty := *d
		empty.Appended = nil
		mutations, _ = empty.GetMutations(s.waiter, s.known.Key, created)
		mutations = append(mutations, clientcore.Append(s.known.Key, clientcore.Bytes(d.Appended)).
			WithAttributes(clientcore.Attributes{ModifyTime: d.Attributes.ModifyTime}, clientcore.SetModifyTime))
	}
	info := s.buffer.GetInfo(s.known.Info)
	if s.buffer.IsReplacement() {
		info.Generation = 0
	}
	return s.submitMutations(info, clientcore.Transaction{Conditions: conditions, Mutations: mutations})
}

// MaxChangeTimeAge is the resolution of S3's Last-Modified. An older ctime could precede that of
// another site's change, and a conditional GET would then miss the commit.
const MaxChangeTimeAge = time.Second

// submitMutations commits transaction, which stands for the write buffer, and publishes the resulting info.
// In that, Version is zero for a new file, and Generation for a new content.
func (s *submission) submitMutations(info clientcore.Info, transaction clientcore.Transaction) error {
	v, known := s.volume, s.file.getPublishedEntry()
	if now := time.Now(); now.Sub(time.Unix(0, s.buffer.Attributes.ChangeTime)) > MaxChangeTimeAge {
		s.buffer.Attributes.ChangeTime, info.ChangeTime = now.UnixNano(), now.UnixNano()
	}
	transaction.WallTime = s.buffer.Attributes.ChangeTime
	err := v.Store.CancelUndecidedCommits(s.waiter, backend.CommitTarget{FileID: known.FileID})
	if err != nil {
		return err
	}
	s.recordSubmission()
	dropCount, fence := v.getQueueDropCount(), s.buffer.Fence
	commit := func(w waiter) (clientcore.CommitResult, error) {
		result, err := v.Store.CommitFile(w, transaction, fence, known.FileID)
		v.Store.Undecided.RecordCommit(err, backend.CommitTarget{FileID: known.FileID})
		return result, err
	}
	finish := func(result clientcore.CommitResult, err error) error {
		s.recordOutcome(err)
		if err == nil {
			s.file.noteCommittedRanges(known.FileID, dropCount)
			s.publishCommit(&known, info, result)
		}
		return err
	}
	if s.isDetachable {
		return s.file.commitDetached(s.waiter, commit, finish)
	}
	return finish(commit(s.waiter))
}

// publishCommit takes the state before the commit, and the info of submitMutations.
func (s *submission) publishCommit(known *fstree.Entry, info clientcore.Info, result clientcore.CommitResult) {
	v, isCreation := s.volume, info.Version == 0
	info.Version, s.buffer.CommittedVersion = result.Version, result.Version
	isNewContent := info.Generation == 0 && (isCreation || s.buffer.IsReplacement())
	if isNewContent {
		info.Generation = result.Version
		s.noteCommittedRewrite(&info)
		if info.Size == s.buffer.Size {
			s.buffer.Rewrite.FinishCommit(&v.Store.CommitHistory, info.FileID, info.Version)
		}
	}
	if isCreation {
		v.noteCreation(known.GetAddress(), &info)
	}
	v.mutex.Lock()
	s.file.publishIfNewer(&info)
	if isNewContent {
		// The lost changes would have been replaced too.
		v.losses.removeUnseenLoss(s.file.FileID)
	}
	v.mutex.Unlock()
	if s.file.isPending() {
		s.file.endPending()
	}
}

// noteCommittedRewrite attributes the sizes that callers have seen of the write buffer of f to its commit.
func (s *submission) noteCommittedRewrite(committed *clientcore.Info) {
	_, fileID := s.file.GetLocation()
	s.volume.VisitReaders(fileID, func(h *Handle) { h.Pass.NoteCommit(s.buffer, committed) })
}

// getChangingHandles returns the descriptors whose changes the write buffer has, including the
// truncation of an open. It also requires Volume.mutex.
func (s *submission) getChangingHandles() (handles []*Handle) {
	if s.file.isPending() && s.buffer.Rewrite.Base.Size > 0 {
		handles = slices.DeleteFunc(slices.Clone(s.file.Handles), func(h *Handle) bool { return h.flags&unix.O_TRUNC == 0 })
	}
	for _, changing := range s.file.writers {
		handles = append(handles, changing.handle)
	}
	return handles
}

// recordSubmission precedes a commit of the write buffer.
func (s *submission) recordSubmission() {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	for _, h := range s.getChangingHandles() {
		if record := h.record; record != nil {
			record.mayHaveApplied.Store(true)
		}
	}
}

// recordOutcome follows a commit of the write buffer that has returned err.
func (s *submission) recordOutcome(err error) {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	for _, h := range s.getChangingHandles() {
		if err == nil || errors.Is(err, clientcore.ErrUnknownOutcome) {
			h.hasUnacknowledgedCommit.Store(true)
		}
		if h.record != nil {
			h.record.mayHaveApplied.Store(h.hasUnacknowledgedCommit.Load())
		}
	}
}

// isHistoryRecorded reports whether the cluster records object.ContentHistory. It returns false after an error.
func isHistoryRecorded(w waiter, client *clientcore.Client) bool {
	clusterVersion, _ := client.GetClusterVersion(fstree.LazyContext{Waiter: w})
	return clusterVersion >= protocol.V5
}
