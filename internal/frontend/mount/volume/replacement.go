package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// This file commits a write buffer that replaces the content. openfile.Ordering has the rules.

// submitReplacement is submitChanges for a write buffer that replaces the content.
func (s *submission) submitReplacement() error {
	v, d := s.volume, s.buffer
	s.ordering = d.Rewrite.StartCommit(s.startedAt, clock.GetID(), d.Size, &v.Store.CommitHistory)
	var reservedVersion clientcore.Version
	for attemptCount := 1; ; attemptCount++ {
		current, err := fstree.RequireExisting(s.file.resolve(s.waiter, v.Store.Fetch))
		if err != nil {
			return fstree.StaleIfAbsent(err)
		}
		s.known = s.file.getPublishedEntry()
		s.known.Key, s.known.Info = current.Key, current.Info
		// A success would tell the writer that its rewrite has replaced the old TTL in time.
		_, hadTTL := d.Rewrite.Base.GetExpiry()
		if backend.IsFrozen(&s.known) || hadTTL && object.IsRemovedKey(s.known.Key) {
			return unix.ESTALE
		}
		if v.Store.Client.HasDiverged(&d.Rewrite.Base, d.Rewrite.GetTruncationTime()) {
			// The appends that followed the truncation cannot be told from the truncated bytes.
			return unix.ESTALE
		}
		condition := fstree.RequireUnreserved(s.known.Key, s.known.FileID)
		if current.Version == reservedVersion {
			condition = clientcore.IfFileID(s.known.Key, s.known.FileID)
		}
		action := s.ordering.Decide(&current.Info)
		switch action {
		case openfile.Replace:
			err = s.submitContent(clientcore.Value{}, nil, condition)
		case openfile.KeepAppends:
			err = s.submitWithAppends(condition)
		case openfile.KeepContent:
			d.RaiseTimes(&current.Info)
			err = s.submitAttributes(condition)
		case openfile.AwaitBarrier:
			err = cmp.Or(s.awaitBarrier(), clientcore.ErrConflict)
		case openfile.Refuse:
			err = unix.ESTALE
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
		if action == openfile.KeepAppends && attemptCount >= backend.UnreservedAttemptCount && !current.IsReserved(current.Version) {
			// Steady appends would defeat every attempt.
			result, err := v.Store.CommitFenced(s.waiter, clientcore.Transaction{
				Conditions: []clientcore.Condition{fstree.RequireUnreserved(s.known.Key, s.known.FileID)},
				Mutations:  []clientcore.Mutation{backend.NewReservation(s.known.Key, s.known.Version)},
			}, d.Fence)
			if err != nil && !errors.Is(err, clientcore.ErrConflict) {
				return err
			}
			reservedVersion = result.Version
		}
	}
}

// awaitBarrier serves openfile.AwaitBarrier.
func (s *submission) awaitBarrier() error {
	if s.volume.Store.HasWriteBehind() {
		// A provisional version is below the log time of its write, so only the versions of the file can be compared with it.
		s.ordering.RecordBarrier(clock.Now(), s.known.Version)
		return nil
	}
	result, err := s.volume.Store.Commit(s.waiter, clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfFileID(s.known.Key, s.known.FileID)}})
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		// Nothing can have been applied.
		return fmt.Errorf("order the rewrite of key %q: %s: %w", s.known.Key, err.Error(), clientcore.ErrUnavailable)
	} else if err == nil {
		s.ordering.RecordBarrier(clock.Now(), result.Version)
	}
	return err
}

// submitAttributes commits the write buffer without its content.
func (s *submission) submitAttributes(condition clientcore.Condition) error {
	d := s.buffer
	// The rewrite is ordered before the other writer's change. A later rewrite has decided the TTL, and a change in place has not.
	_, isTTLLater := d.Rewrite.FindLaterExpiry(&s.known.Info)
	if s.known.Generation != d.Rewrite.Base.Generation {
		d.Attributes.DropExpiryChange()
	} else if _, hasTTL := s.known.GetExpiry(); hasTTL && !isTTLLater && !d.Attributes.ChangesExpiry() {
		d.Attributes.ClearExpiry()
	}
	info := s.known.Info
	info.Merge(&d.Attributes, d.Mask)
	return s.submitMutations(info, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition},
		Mutations:  []clientcore.Mutation{clientcore.SetAttributes(s.known.Key, d.Attributes, d.Mask)},
	})
}

// submitWithAppends serves openfile.KeepAppends.
func (s *submission) submitWithAppends(condition clientcore.Condition) error {
	s.dropOvertakenAccess()
	var appended clientcore.Value
	if offset, _ := s.buffer.Rewrite.FindAppends(&s.known.Info); offset < s.known.Size {
		s.buffer.RaiseTimes(&s.known.Info)
		appended = clientcore.CopyOf(s.known.Key, s.known.Info).Slice(offset, s.known.Size-offset)
		if object.IsRemovedKey(s.known.Key) {
			// Nodes refuse a removed file as the source of a copy.
			var err error
			if appended, err = uploadSuffix(s.waiter, s.volume, &s.known, offset); err != nil {
				return err
			}
		}
	}
	// The condition on the version keeps a TTL that has been cleared meanwhile from returning.
	var keptExpiry *object.Expiry
	if expiry, isLater := s.buffer.Rewrite.FindLaterExpiry(&s.known.Info); isLater && !s.buffer.Attributes.ChangesExpiry() {
		keptExpiry = &expiry
	}
	return s.submitContent(appended, keptExpiry, condition, clientcore.IfVersion(s.known.Key, s.known.Version))
}

// dropOvertakenAccess drops each buffered change of the mode or owner that another caller's has followed.
// See recordReplacedAccess.
func (s *submission) dropOvertakenAccess() {
	d, current := s.buffer, &s.known
	if base := &d.Rewrite.Base; base.Version != 0 {
		// A write clears the set-ID bits, which is no chmod.
		if current.Mode != base.Mode && current.Mode != object.DropPrivileges(base.Mode) {
			d.Mask &^= clientcore.SetMode
		}
		if current.UID != base.UID {
			d.Mask &^= clientcore.SetUID
		}
		if current.GID != base.GID {
			d.Mask &^= clientcore.SetGID
		}
	}
}

// uploadSuffix stores a copy of the bytes of known from offset on. It returns clientcore.ErrConflict if known is outdated.
func uploadSuffix(w waiter, v *Volume, known *fstree.Entry, offset int64) (clientcore.Value, error) {
	current, err := v.Store.FetchForReading(w, known.Key)
	if err != nil || current.Version != known.Version {
		return clientcore.Value{}, cmp.Or(err, clientcore.ErrConflict)
	}
	reader, uploader := v.Store.Client.NewReader(w.GetContext(), *current.GetObject()), v.Store.Client.NewUploader(w.GetContext())
	defer reader.Close()
	defer uploader.Close()
	if _, err := uploader.ReadFrom(io.NewSectionReader(reader, offset, known.Size-offset)); err != nil {
		return clientcore.Value{}, err
	}
	return uploader.Flush()
}

// submitContent replaces the content of the file by that of the write buffer, followed by appended. keptExpiry may be nil.
func (s *submission) submitContent(appended clientcore.Value, keptExpiry *object.Expiry, conditions ...clientcore.Condition) error {
	d := s.buffer
	err := d.FinishUpload(s.waiter)
	if err != nil {
		return err
	}
	content, attributes := d.GetValue(clientcore.Value{}), d.Attributes
	info := d.GetInfo(s.known.Info)
	if keptExpiry != nil {
		attributes.SetExpiry(*keptExpiry)
		info.SetExpiry(*keptExpiry)
	}
	var mutations []clientcore.Mutation
	if s.known.IsReserved(s.known.Version) {
		// A reservation would defer the Put, so an expired one replaces it first.
		expired := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{object.NewReservation(0)}}
		mutations = append(mutations, clientcore.SetAttributes(s.known.Key, expired, 0))
		attributes.Extended = append([]clientcore.ExtendedAttribute{{Name: object.ReservationAttribute, Remove: true}},
			attributes.Extended...)
	}
	put := clientcore.Put(s.known.Key, content).WithAttributes(attributes, d.Mask).WithSameIdentity()
	if appended.GetSize() == 0 && isHistoryRecorded(s.waiter, s.volume.Store.Client.Client) {
		put = put.WithoutDependency(d.Rewrite.GetWriteTime(s.startedAt, clock.GetID()))
	}
	mutations = append(mutations, put)
	if appended.GetSize() > 0 {
		// The record then tells an overlapping rewrite that these bytes are the appends of others.
		mutations = append(mutations, clientcore.Append(s.known.Key, appended).
			WithAttributes(clientcore.Attributes{ModifyTime: info.ModifyTime}, clientcore.SetModifyTime))
	}
	info.Size, info.Generation = content.GetSize()+appended.GetSize(), 0
	return s.submitMutations(info, clientcore.Transaction{Conditions: conditions, Mutations: mutations})
}
