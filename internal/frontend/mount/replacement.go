package mount

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// This file commits a write buffer that replaces the content. openfile.Ordering has the rules.

// isHistoryRecorded reports whether the cluster records object.ContentHistory. It returns false after an error.
func isHistoryRecorded(w waiter, client *clientcore.Client) bool {
	clusterVersion, _ := client.GetClusterVersion(fstree.LazyContext{Waiter: w})
	return clusterVersion >= protocol.V5
}

// recordTruncation follows a truncation of d to zero. truncated is the version that it erases, or nil.
func (d *writeBuffer) recordTruncation(truncated *fstree.Record) {
	var base clientcore.Info
	if truncated != nil {
		base = truncated.Info
	}
	d.rewrite = openfile.NewRewrite(clock.Now(), base)
}

// resolveTruncated returns the version that a truncation to zero erases, or nil if no commit has
// created the file. It requires f.mutex.
func (f *file) resolveTruncated(w waiter) (*fstree.Record, error) {
	if f.isPending && f.writeBuffer != nil {
		if err := f.adoptExisting(w); err != nil || f.getPublishedInfo().Version == 0 {
			return nil, err
		}
	}
	return f.resolve(w, f.volume.fetch)
}

// submitReplacement is submitChanges for a write buffer that replaces the content, and whose
// commit began at the clock time startedAt. It requires f.mutex.
func (f *file) submitReplacement(w waiter, known *fstree.Entry, startedAt time.Duration) error {
	v, d := f.volume, f.writeBuffer
	ordering := d.rewrite.StartCommit(startedAt, d.size, &v.commitHistory)
	var reservedVersion clientcore.Version
	for attemptCount := 1; ; attemptCount++ {
		current, err := fstree.RequireExisting(f.resolve(w, v.fetch))
		if err != nil {
			return fstree.StaleIfAbsent(err)
		}
		*known = f.getPublishedEntry()
		known.Key, known.Info = current.Key, current.Info
		if isFrozen(known) {
			return unix.ESTALE
		}
		condition := fstree.RequireUnreserved(known.Key, known.FileID)
		if current.Version == reservedVersion {
			condition = clientcore.IfFileID(known.Key, known.FileID)
		}
		action := ordering.Decide(&current.Info)
		switch action {
		case openfile.Replace:
			err = f.submitContent(w, known, clientcore.Value{}, condition)
		case openfile.KeepAppends:
			err = f.submitWithAppends(w, known, condition)
		case openfile.KeepContent:
			d.raiseTimes(&current.Info)
			err = f.submitAttributes(w, known, condition)
		case openfile.AwaitBarrier:
			err = cmp.Or(f.awaitBarrier(w, known, &ordering), clientcore.ErrConflict)
		case openfile.Refuse:
			err = unix.ESTALE
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
		if action == openfile.KeepAppends && attemptCount >= unreservedAttemptCount && !current.IsReserved(current.Version) {
			// Steady appends would defeat every attempt.
			result, err := v.commitFenced(w, clientcore.Transaction{
				Conditions: []clientcore.Condition{fstree.RequireUnreserved(known.Key, known.FileID)},
				Mutations:  []clientcore.Mutation{newReservation(known.Key, known.Version)},
			}, d.fence)
			if err != nil && !errors.Is(err, clientcore.ErrConflict) {
				return err
			}
			reservedVersion = result.Version
		}
	}
}

// awaitBarrier serves openfile.AwaitBarrier.
func (f *file) awaitBarrier(w waiter, known *fstree.Entry, ordering *openfile.Ordering) error {
	result, err := f.volume.commit(w, clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfFileID(known.Key, known.FileID)}})
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		// Nothing can have been applied.
		return fmt.Errorf("order the rewrite of key %q: %s: %w", known.Key, err.Error(), clientcore.ErrUnavailable)
	} else if err == nil {
		ordering.RecordBarrier(clock.Now(), result.Version)
	}
	return err
}

// raiseTimes precedes a commit that keeps the changes of current, which may be later than those of d.
func (d *writeBuffer) raiseTimes(current *clientcore.Info) {
	if d.attributes.ModifyTime == d.attributes.ChangeTime {
		d.attributes.ModifyTime = max(d.attributes.ModifyTime, current.ModifyTime)
	}
	d.attributes.ChangeTime = max(d.attributes.ChangeTime, current.ChangeTime)
}

// submitAttributes commits the write buffer without its content.
func (f *file) submitAttributes(w waiter, known *fstree.Entry, condition clientcore.Condition) error {
	d := f.writeBuffer
	info := known.Info
	info.Merge(&d.attributes, d.mask)
	return f.submitMutations(w, info, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition},
		Mutations:  []clientcore.Mutation{clientcore.SetAttributes(known.Key, d.attributes, d.mask)},
	})
}

// submitWithAppends serves openfile.KeepAppends.
func (f *file) submitWithAppends(w waiter, known *fstree.Entry, condition clientcore.Condition) error {
	var appended clientcore.Value
	if offset, _ := f.writeBuffer.rewrite.FindAppends(&known.Info); offset < known.Size {
		f.writeBuffer.raiseTimes(&known.Info)
		appended = clientcore.CopyOf(known.Key, known.Info).Slice(offset, known.Size-offset)
		if object.IsRemovedKey(known.Key) {
			// Nodes refuse a removed file as the source of a copy.
			var err error
			if appended, err = uploadSuffix(w, f.volume, known, offset); err != nil {
				return err
			}
		}
	}
	return f.submitContent(w, known, appended, condition, clientcore.IfVersion(known.Key, known.Version))
}

// uploadSuffix stores a copy of the bytes of known from offset on. It returns clientcore.ErrConflict if known is outdated.
func uploadSuffix(w waiter, v *volume, known *fstree.Entry, offset int64) (clientcore.Value, error) {
	current, err := v.fetchForReading(w, known.Key)
	if err != nil || current.Version != known.Version {
		return clientcore.Value{}, cmp.Or(err, clientcore.ErrConflict)
	}
	reader, uploader := v.client.NewReader(w.GetContext(), *current.GetObject()), v.client.NewUploader(w.GetContext())
	defer reader.Close()
	defer uploader.Close()
	if _, err := uploader.ReadFrom(io.NewSectionReader(reader, offset, known.Size-offset)); err != nil {
		return clientcore.Value{}, err
	}
	return uploader.Flush()
}

// submitContent replaces the content of known by that of the write buffer, followed by appended.
func (f *file) submitContent(w waiter, known *fstree.Entry, appended clientcore.Value, conditions ...clientcore.Condition) error {
	d := f.writeBuffer
	err := d.finishUpload(w)
	if err != nil {
		return err
	}
	content, attributes := clientcore.Concat(d.getValue(clientcore.Value{}), appended), d.attributes
	var mutations []clientcore.Mutation
	if known.IsReserved(known.Version) {
		// A reservation would defer the Put, so an expired one replaces it first.
		expired := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{object.NewReservation(0)}}
		mutations = append(mutations, clientcore.SetAttributes(known.Key, expired, 0))
		attributes.Extended = append([]clientcore.ExtendedAttribute{{Name: object.ReservationAttribute, Remove: true}},
			attributes.Extended...)
	}
	put := clientcore.Put(known.Key, content).WithAttributes(attributes, d.mask).WithSameIdentity()
	if appended.GetSize() == 0 && isHistoryRecorded(w, f.volume.client) {
		put = put.WithoutDependency()
	}
	mutations = append(mutations, put)
	info := d.getInfo(known.Info)
	info.Size, info.Generation = content.GetSize(), 0
	return f.submitMutations(w, info, clientcore.Transaction{Conditions: conditions, Mutations: mutations})
}

// checkAdoptedContent returns ESTALE if the in-place changes of a new file would cut or overwrite
// bytes that another creator may have committed under key after them. It requires f.mutex.
func (f *file) checkAdoptedContent(w waiter, key string) error {
	d := f.writeBuffer
	if d.isReplacement() || d.firstChangeAt == 0 || clock.Now()-d.firstChangeAt <= openfile.MaxOverlapTime {
		return nil
	}
	current, err := f.volume.fetchForReading(w, key)
	if err != nil || !current.Exists() {
		return err
	} else if current.Size > d.keptSize {
		return unix.ESTALE
	}
	written := []byteRange{{d.lowerOffset, d.lowerOffset + max(d.uploadedSize, d.lower.GetSize())}}
	for _, dirty := range d.ranges {
		written = append(written, byteRange{dirty.offset, dirty.getEnd()})
	}
	reader := f.volume.client.NewReader(w.GetContext(), *current.GetObject())
	defer reader.Close()
	for _, overwritten := range written {
		end := min(overwritten.end, current.Size)
		for offset := overwritten.start; offset < end; offset += uploadBufferSize {
			data := make([]byte, min(end-offset, uploadBufferSize))
			if _, err := reader.ReadAt(data, offset); err != nil {
				return err
			}
			// Zeros are the holes that a writer of other ranges leaves.
			if slices.Max(data) != 0 {
				return unix.ESTALE
			}
		}
	}
	return nil
}
