package writebehind

import (
	"context"
	"maps"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// The store gives a directory the time of the batch that changes it, and a reservation raises its ChangeTime. Programs
// take either for a concurrent change, so the mount keeps showing the times of its own calls until another writer changes them.

// maxDirectoryTimeCount bounds a directoryTimeTable.
const maxDirectoryTimeCount = 1 << 15

// shownTime is a time of a directory, and the commit through which it holds. The zero value never holds.
type shownTime struct {
	wallTime int64
	outcome  *outcome
	// entriesVersion, unless it is zero, is the latest change of the entries that wallTime covers. Otherwise that is outcome.version.
	entriesVersion clientcore.Version
}

func (t *shownTime) isPending() bool { return t.outcome != nil && t.outcome.version == 0 }

// isValid takes the version of the directory's last change that concerns t, and that of its entries.
func (t *shownTime) isValid(version, entriesVersion clientcore.Version) bool {
	if t.outcome == nil || t.outcome.version == 0 {
		return t.outcome != nil
	}
	return version <= t.outcome.version && (t.entriesVersion == 0 || entriesVersion <= t.entriesVersion)
}

type shownTimes struct{ modified, changed shownTime }

// directoryTimeTable is indexed by the directory. Queue.mutex guards it.
type directoryTimeTable map[string]shownTimes

func (t directoryTimeTable) evictEntries() {
	if len(t) > maxDirectoryTimeCount {
		maps.DeleteFunc(t, func(_ string, shown shownTimes) bool {
			return len(t) > maxDirectoryTimeCount*3/4 && shown.changed.outcome.version != 0
		})
	}
}

// recordDirectoryTimes follows the acceptance of added, which has replaced previous. It requires q.mutex.
func (q *Queue) recordDirectoryTimes(b *batch, e *evaluation, added *step, previous *state) {
	now := e.transaction.WallTime
	setTimes := func(directory string, modifyTime int64, isExplicit bool) {
		shown := q.times[directory]
		shown.changed = shownTime{wallTime: max(now, shown.changed.wallTime), outcome: b.outcome}
		if modifyTime != 0 || isExplicit {
			shown.modified = shownTime{wallTime: modifyTime, outcome: b.outcome}
			if change := b.changes[directory]; change != nil && (isExplicit || change.modifyTime != 0) {
				change.modifyTime = modifyTime
			}
		}
		q.times[directory] = shown
	}
	key, changesEntry := added.mutation.Key, added.result.object.FileID != previous.object.FileID
	if isInternalKey(key) {
		return
	}
	// A directory that moves with its entries keeps its time.
	if parent := object.GetParent(key); changesEntry && !e.claim.isMutated[parent] {
		setTimes(parent, now, false)
	}
	switch {
	case !object.IsDirectory(key):
	case added.mutation.Mask&clientcore.SetModifyTime != 0:
		setTimes(key, added.mutation.Attributes.ModifyTime, true)
	case changesEntry:
		b.changes[key].modifyTime = 0
		setTimes(key, now, false)
	default:
		setTimes(key, 0, false)
	}
}

// timeRecorder builds a value of clientcore.DirectoryTimes.
type timeRecorder struct{ times clientcore.DirectoryTimes }

// RecordChange implements object.DirectoryRecorder.
func (r *timeRecorder) RecordChange(_ string, change clientcore.DirectoryTimes) {
	r.times.Merge(change)
}

// applyShownTimes returns the times that the mount shows for directory, whose times in the store are stored. It requires q.mutex.
func (q *Queue) applyShownTimes(directory string, stored clientcore.DirectoryTimes) clientcore.DirectoryTimes {
	shown, entriesVersion := q.times[directory], stored.GetEntriesVersion()
	var attributes clientcore.Attributes
	stored.ApplyTo(&attributes)
	hasModifyTime := entriesVersion != 0
	isChanged, isModified := shown.changed.isValid(stored.GetVersion(), entriesVersion), shown.modified.isValid(entriesVersion, entriesVersion)
	if !isChanged && !isModified {
		return stored
	}
	if isChanged {
		attributes.ChangeTime = shown.changed.wallTime
	}
	if isModified {
		attributes.ModifyTime, hasModifyTime = shown.modified.wallTime, true
	}
	return newDirectoryTimes(max(stored.GetVersion(), 1), &attributes, hasModifyTime)
}

// findPendingTimes returns the times of directory if pending changes have set both. The store's answer would not change them,
// and would wait for the batch in flight.
func (q *Queue) findPendingTimes(directory string) (_ clientcore.DirectoryTimes, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shown := q.times[directory]
	if !shown.changed.isPending() || !shown.modified.isPending() || len(q.batches) == 0 || q.isStalled() {
		return clientcore.DirectoryTimes{}, false
	}
	return newDirectoryTimes(max(q.lastVersion, 1), &clientcore.Attributes{ModifyTime: shown.modified.wallTime, ChangeTime: shown.changed.wallTime}, true), true
}

// newDirectoryTimes returns times that have the ChangeTime of attributes, and with hasModifyTime also their ModifyTime.
func newDirectoryTimes(version clientcore.Version, attributes *clientcore.Attributes, hasModifyTime bool) clientcore.DirectoryTimes {
	// The key only has to be that of a marker.
	const marker = "/"
	var recorder timeRecorder
	synthetic := object.Transaction{WallTime: attributes.ChangeTime}
	synthetic.RecordWrite(&recorder, version, marker, false)
	if hasModifyTime {
		synthetic.Mutations = []object.Mutation{{Key: marker, Mask: object.SetModifyTime, Attributes: clientcore.Attributes{ModifyTime: attributes.ModifyTime}}}
		synthetic.RecordExplicitTimes(&recorder, version, new(evaluation))
	}
	return recorder.times
}

// commitKeepingTimes commits a change of the reservations of directories, and hides its effect on their ChangeTime.
func (q *Queue) commitKeepingTimes(ctx context.Context, transaction clientcore.Transaction, directories []string) (clientcore.Version, error) {
	stored, err := q.store.GetDirectoryTimes(ctx, directories...)
	if err != nil {
		return 0, err
	}
	hidden := &outcome{}
	q.mutex.Lock()
	for index, directory := range directories {
		if shown := q.times[directory]; shown.changed.outcome == nil || shown.changed.outcome.version != 0 {
			var attributes clientcore.Attributes
			new(q.applyShownTimes(directory, stored[index])).ApplyTo(&attributes)
			shown.changed = shownTime{attributes.ChangeTime, hidden, max(stored[index].GetEntriesVersion(), 1)}
			if attributes.ChangeTime != 0 {
				q.times[directory] = shown
			}
		}
	}
	q.mutex.Unlock()
	result, err := q.store.Commit(ctx, transaction)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// After a failure, no version of a directory is covered.
	hidden.version, q.lastVersion = max(result.Version, 1), max(q.lastVersion, result.Version)
	return result.Version, err
}
