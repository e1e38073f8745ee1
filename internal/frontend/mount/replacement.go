package mount

import (
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A truncation to zero commits together with the writes that follow it, so others may have changed
// the file in between. The commit is conditioned on the version that it has examined:
//
//   - Their appends are kept after the new content.
//   - If a local disk would have kept their other changes, the commit fails with ESTALE.
//   - Changes that are concurrent with the truncation or the close are ordered before the commit.
//
// A commit is never acknowledged without its content. Ordering it before another writer's commit
// would not be linearizable if that writer has read the truncated version.

const (
	// raceTime is the age from which a truncation is not concurrent with the commits that follow it.
	raceTime = time.Second
	// minIdleIntervalCount is the number of write-back intervals from which the same holds for the
	// latest write. Counting intervals excludes a pause of this process.
	minIdleIntervalCount = 3
	// minHoleSize is the number of leading zeros from which a truncation without content takes new bytes for a hole.
	minHoleSize = 512
)

// truncation describes the latest truncation of a write buffer to zero.
type truncation struct {
	// truncated is the version that was truncated, or nil if the file was new.
	truncated *cachedRecord
	// truncatedAt is a clock time.
	truncatedAt time.Duration
	// truncationTime is a wall time.
	truncationTime int64
	// idleIntervalCount is the number of write-back intervals since the latest change of the content.
	idleIntervalCount int
	// hasIdleContent says that it has reached minIdleIntervalCount while the content was not empty.
	hasIdleContent bool
	// isImmediate says that the truncating call commits the replacement, which therefore follows all other commits.
	isImmediate bool
}

func (t *truncation) recordTruncation(truncated *cachedRecord) {
	*t = truncation{truncated: truncated, truncatedAt: clock.Now(), truncationTime: time.Now().UnixNano()}
}

func (t *truncation) getTruncatedSize() int64 {
	if t.truncated == nil {
		return 0
	}
	return t.truncated.Size
}

// countIdleInterval follows a write-back interval of a replacement. It requires f.mutex.
func (f *file) countIdleInterval() {
	v, d := f.volume, f.writeBuffer
	if d.idleIntervalCount >= minIdleIntervalCount || v.overload.isActive() || v.pause.isActive() {
		return
	}
	// The writer's close may be waiting for the kernel's lock on the inode, or follow a slow call.
	if d.idleIntervalCount == 0 || !f.isPending || !hasBlockedThread(f.opener.Pid) {
		d.idleIntervalCount++
	}
	d.hasIdleContent = d.hasIdleContent || d.idleIntervalCount >= minIdleIntervalCount && d.size > 0
}

// fetchTruncated is the fetchFunction for a version that is about to be truncated.
func (v *volume) fetchTruncated(w waiter, key string) (*cachedRecord, error) {
	current, err := v.fetchForReading(w, key)
	if err != nil {
		// Unreadable content must not prevent its replacement.
		return v.fetch(w, key)
	}
	return current, nil
}

// resolveTruncated returns the version that a truncation to zero erases, or nil if no commit has
// created the file. It requires f.mutex.
func (f *file) resolveTruncated(w waiter) (*cachedRecord, error) {
	if f.isPending && f.writeBuffer != nil {
		if err := f.adoptExisting(w); err != nil || f.getPublishedInfo().Version == 0 {
			return nil, err
		}
	}
	return f.resolve(w, f.volume.fetchTruncated)
}

// submitReplacement is submitChanges for a write buffer that replaces the content. It requires f.mutex.
func (f *file) submitReplacement(w waiter, known *entry) error {
	d := f.writeBuffer
	isOld := clock.Now()-d.truncatedAt > raceTime
	var reservedVersion clientcore.Version
	for attemptCount := 1; ; attemptCount++ {
		current, err := requireExisting(f.resolve(w, f.fetchIfChanged))
		if err != nil {
			return staleIfAbsent(err)
		}
		*known = f.getPublishedEntry()
		known.key, known.Info = current.Key, current.Info
		if isFrozen(known) {
			return unix.ESTALE
		}
		condition := requireUnreserved(known.key, known.FileID)
		if current.Version == reservedVersion {
			condition = clientcore.IfFileID(known.key, known.FileID)
		}
		// Only the first attempt sees the commits that have preceded the call.
		isLater := isOld || attemptCount == 1 && current.ChangeTime > d.truncationTime
		err = f.submitOnVersion(w, known, current, condition, isLater)
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
		isSameContent := d.truncated != nil && !d.truncated.isReplacedBy(current)
		if isSameContent && attemptCount >= unreservedAttemptCount && !current.IsReserved(current.Version) {
			// Steady appends would defeat every attempt.
			result, err := f.volume.commitFenced(w, clientcore.Transaction{
				Conditions: []clientcore.Condition{requireUnreserved(known.key, known.FileID)},
				Mutations:  []clientcore.Mutation{newReservation(known.key, known.Version)},
			}, d.fence)
			if err != nil && !errors.Is(err, clientcore.ErrConflict) {
				return err
			}
			reservedVersion = result.Version
		}
	}
}

// fetchIfChanged is the fetchFunction of submitReplacement. Only a comparison with the truncated
// version needs content.
func (f *file) fetchIfChanged(w waiter, key string) (*cachedRecord, error) {
	current, err := f.volume.fetch(w, key)
	truncated := f.writeBuffer.truncated
	if err != nil || truncated == nil || !current.Exists() || current.Version == truncated.Version ||
		truncated.isReplacedBy(current) {
		return current, err
	}
	return f.volume.fetchTruncated(w, key)
}

// submitOnVersion commits the replacement over current. isLater says that the changes of others
// since the truncation are not concurrent with it.
func (f *file) submitOnVersion(
	w waiter, known *entry, current *cachedRecord, condition clientcore.Condition, isLater bool,
) error {
	d := f.writeBuffer
	isReplaced := d.truncated == nil || d.truncated.isReplacedBy(current)
	if !isReplaced {
		isAppendOnly, err := d.hasOnlyAppends(w, current)
		if err != nil {
			return err
		} else if isAppendOnly {
			return f.submitWithAppends(w, known, current, condition)
		}
	}
	switch {
	case d.size == 0 && d.getTruncatedSize() == 0:
		// The truncation of an empty file has changed no content.
		d.raiseTimes(current)
		return f.submitAttributes(w, known, condition)
	case d.erasesLaterChanges(current, isReplaced, isLater):
		return unix.ESTALE
	}
	return f.submitContent(w, known, d.getValue, condition)
}

// erasesLaterChanges reports whether a local disk would keep bytes of current, which others have
// replaced or changed in place since the truncation.
func (d *writeBuffer) erasesLaterChanges(current *cachedRecord, isReplaced, isLater bool) bool {
	hasUnwrittenBytes := current.Size > d.size || d.pattern.hasSeek
	switch {
	case current.Size == 0 && d.size == 0:
		return false
	case d.idleIntervalCount >= minIdleIntervalCount || d.hasIdleContent:
		return true
	case !isReplaced || d.size == 0:
		return isLater
	case current.Version != current.Generation:
		// The replacement may have been appended to, or changed in place.
		return isLater && hasUnwrittenBytes
	}
	// The first commit of a new log cannot be told from a rewrite.
	return d.truncated == nil && hasUnwrittenBytes && clock.Now()-d.truncatedAt > raceTime
}

// raiseTimes precedes a commit that keeps the changes of current, which may be later than those of d.
func (d *writeBuffer) raiseTimes(current *cachedRecord) {
	if d.attributes.ModifyTime == d.attributes.ChangeTime {
		d.attributes.ModifyTime = max(d.attributes.ModifyTime, current.ModifyTime)
	}
	d.attributes.ChangeTime = max(d.attributes.ChangeTime, current.ChangeTime)
}

// submitAttributes commits the write buffer without its content.
func (f *file) submitAttributes(w waiter, known *entry, condition clientcore.Condition) error {
	d := f.writeBuffer
	info := known.Info
	info.Merge(&d.attributes, d.mask)
	return f.submitMutations(w, info, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition},
		Mutations:  []clientcore.Mutation{clientcore.SetAttributes(known.key, d.attributes, d.mask)},
	})
}

// submitWithAppends takes current, which is the truncated version followed by zero or more appends.
func (f *file) submitWithAppends(w waiter, known *entry, current *cachedRecord, condition clientcore.Condition) error {
	d := f.writeBuffer
	getContent := d.getValue
	if appendedSize := current.Size - d.truncated.Size; appendedSize > 0 {
		d.raiseTimes(current)
		appended := clientcore.CopyOf(known.key, current.Info).Slice(d.truncated.Size, appendedSize)
		if object.IsRemovedKey(known.key) {
			// Nodes refuse a removed file as the source of a copy.
			client, ctx := f.volume.client, w.GetContext()
			reader, uploader := client.NewReader(ctx, *current.getObject()), client.NewUploader(ctx)
			defer reader.Close()
			defer uploader.Close()
			_, err := uploader.ReadFrom(io.NewSectionReader(reader, d.truncated.Size, appendedSize))
			if err == nil {
				appended, err = uploader.Flush()
			}
			if err != nil {
				return err
			}
		}
		getContent = func(base clientcore.Value) clientcore.Value { return clientcore.Concat(d.getValue(base), appended) }
	}
	return f.submitContent(w, known, getContent, condition, clientcore.IfVersion(known.key, current.Version))
}

// submitContent replaces the content of known by getContent of an empty value.
func (f *file) submitContent(
	w waiter, known *entry, getContent func(clientcore.Value) clientcore.Value, conditions ...clientcore.Condition,
) error {
	d := f.writeBuffer
	err := d.finishUpload(w)
	if err != nil {
		return err
	}
	content, attributes := getContent(clientcore.Value{}), d.attributes
	var mutations []clientcore.Mutation
	if known.IsReserved(known.Version) {
		// A reservation would defer the Put, so an expired one replaces it first.
		expired := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{object.NewReservation(0)}}
		mutations = append(mutations, clientcore.SetAttributes(known.key, expired, 0))
		attributes.Extended = append([]clientcore.ExtendedAttribute{{Name: object.ReservationAttribute, Remove: true}},
			attributes.Extended...)
	}
	mutations = append(mutations, clientcore.Put(known.key, content).WithAttributes(attributes, d.mask).WithSameIdentity())
	info := d.getInfo(known.Info)
	info.Size, info.Generation = content.GetSize(), 0
	return f.submitMutations(w, info, clientcore.Transaction{Conditions: conditions, Mutations: mutations})
}

// checkAdoptedContent returns ESTALE if the in-place changes of a new file would cut or overwrite
// bytes that another creator may have committed under key after them. It requires f.mutex.
func (f *file) checkAdoptedContent(w waiter, key string) error {
	d := f.writeBuffer
	if d.isReplacement() || d.firstChangeAt == 0 || clock.Now()-d.firstChangeAt <= raceTime {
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
	reader := f.volume.client.NewReader(w.GetContext(), *current.getObject())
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

// hasOnlyAppends reports whether current is d.truncated followed by zero or more appends.
func (d *writeBuffer) hasOnlyAppends(w waiter, current *cachedRecord) (bool, error) {
	client, truncated := d.volume.client, d.truncated
	if current.Version == truncated.Version || current.Size == truncated.Size && current.ModifyTime == truncated.ModifyTime {
		return true, nil
	}
	if current.Size > truncated.Size && truncated.Size != d.size {
		// The new bytes would move, which is wrong for a write at offset zero or after a hole.
		if truncated.Size == 0 {
			return false, nil
		}
		reader := client.NewReader(w.GetContext(), *current.getObject())
		defer reader.Close()
		head := make([]byte, min(minHoleSize, current.Size-truncated.Size))
		if _, err := reader.ReadAt(head, truncated.Size); err != nil {
			return false, err
		}
		if slices.Max(head) == 0 || head[0] == 0 && d.size > 0 {
			// Zeros may also begin an appended record, so the commit can neither move nor erase these bytes.
			return false, unix.ESTALE
		}
	}
	return client.HasPrefix(w.GetContext(), current.getObject(), truncated.getObject())
}
