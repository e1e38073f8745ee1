package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A truncation to zero commits together with the writes that follow it. That commit is conditioned
// on the version that was truncated, so that it erases nothing which others have committed since:
//
//   - Their appends are kept after the new content.
//   - Of two replacements of an existing file, the one with the later write stays, as on a local disk.
//   - Their in-place writes cannot be told from the truncated content, so the commit fails with ESTALE.

// creationRaceTime is how long after its open a new file may replace that of another creator, whatever
// has been written to that. Such a creator may need several commits, as with O_EXCL.
const creationRaceTime = time.Second

// fetchTruncated is the fetchFunction for a version that is about to be truncated.
func (v *volume) fetchTruncated(w waiter, key string) (*cachedRecord, error) {
	current, err := v.fetchForReading(w, key)
	if err != nil {
		// Unreadable content must not prevent its replacement.
		return v.fetch(w, key)
	}
	return current, nil
}

// submitReplacement is submitChanges for a write buffer that replaces the content. It requires f.mutex.
func (f *file) submitReplacement(w waiter, known *entry) error {
	if truncated := f.writeBuffer.truncated; truncated != nil {
		err := f.submit(w, known, nil,
			requireUnreserved(known.key, known.FileID), clientcore.IfVersion(known.key, truncated.Version))
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	var reservedVersion clientcore.Version
	for attemptCount := 1; ; attemptCount++ {
		current, err := requireExisting(f.resolve(w, f.volume.fetchTruncated))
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
		truncated := f.writeBuffer.truncated
		isReplaced := truncated == nil || truncated.isReplacedBy(current)
		if isReplaced {
			err = f.submitAfterReplacement(w, known, condition)
		} else {
			err = f.submitAfterChanges(w, known, current, condition)
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
		if !isReplaced && attemptCount >= unreservedAttemptCount && !current.IsReserved(current.Version) {
			// Steady appends would defeat every attempt.
			result, err := f.volume.commitFenced(w, clientcore.Transaction{
				Conditions: []clientcore.Condition{requireUnreserved(known.key, known.FileID)},
				Mutations:  []clientcore.Mutation{newReservation(known.key, known.Version)},
			}, f.writeBuffer.fence)
			if err != nil && !errors.Is(err, clientcore.ErrConflict) {
				return err
			}
			reservedVersion = result.Version
		}
	}
}

// submitAfterReplacement takes the file that another writer has created or replaced since the truncation.
// Either order of the two is linearizable, so clock skew affects only which is chosen.
func (f *file) submitAfterReplacement(w waiter, known *entry, condition clientcore.Condition) error {
	d := f.writeBuffer
	isSuperseded := d.truncated != nil && known.ModifyTime > d.modifiedAt && known.ModifyTime <= time.Now().UnixNano()
	if f.isNew && d.truncated == nil && known.Version != known.Generation && clock.Now()-d.createdAt > creationRaceTime {
		// The other creator may have appended to a log that both share.
		if d.size > 0 {
			return unix.ESTALE
		}
		isSuperseded = true
	}
	if !isSuperseded {
		return f.submit(w, known, nil, condition)
	}
	info, mask := known.Info, d.mask&^clientcore.SetModifyTime
	info.Merge(&d.attributes, mask)
	return f.submitMutations(w, info, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition},
		Mutations:  []clientcore.Mutation{clientcore.SetAttributes(known.key, d.attributes, mask)},
	})
}

// submitAfterChanges takes current, a later version of the truncated content.
func (f *file) submitAfterChanges(w waiter, known *entry, current *cachedRecord, condition clientcore.Condition) error {
	d := f.writeBuffer
	isAppendOnly, err := d.hasOnlyAppends(w, current)
	if err == nil && !isAppendOnly {
		return unix.ESTALE
	} else if err == nil {
		err = d.finishUpload(w)
	}
	if err != nil {
		return err
	}
	appended := clientcore.CopyOf(known.key, current.Info).Slice(d.truncated.Size, current.Size-d.truncated.Size)
	content := clientcore.Concat(d.getValue(clientcore.Value{}), appended)
	attributes, expired := d.attributes, []clientcore.ExtendedAttribute{object.NewReservation(0)}
	attributes.Extended = append([]clientcore.ExtendedAttribute{{Name: object.ReservationAttribute, Remove: true}},
		attributes.Extended...)
	info := d.getInfo(known.Info)
	info.Size, info.Generation = content.GetSize(), 0
	return f.submitMutations(w, info, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition, clientcore.IfVersion(known.key, current.Version)},
		Mutations: []clientcore.Mutation{
			// A reservation would defer the Put, so an expired one replaces it first.
			clientcore.SetAttributes(known.key, clientcore.Attributes{Extended: expired}, 0),
			clientcore.Put(known.key, content).WithAttributes(attributes, d.mask).WithSameIdentity(),
		},
	})
}

// hasOnlyAppends reports whether current is d.truncated followed by zero or more appends.
func (d *writeBuffer) hasOnlyAppends(w waiter, current *cachedRecord) (bool, error) {
	client, truncated := d.volume.client, d.truncated
	if current.Size == truncated.Size && current.ModifyTime == truncated.ModifyTime {
		return true, nil
	}
	if current.Size > truncated.Size && truncated.Size != d.size {
		// The new bytes would move, which is wrong for a write at offset zero or after a hole.
		if truncated.Size == 0 {
			return false, nil
		}
		reader, first := client.NewReader(w.GetContext(), *current.getObject()), make([]byte, 1)
		defer reader.Close()
		if _, err := reader.ReadAt(first, truncated.Size); err != nil || first[0] == 0 {
			return false, err
		}
	}
	return client.HasPrefix(w.GetContext(), current.getObject(), truncated.getObject())
}
