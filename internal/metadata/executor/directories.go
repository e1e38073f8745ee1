package executor

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// directoryUpdate is what the store lacks about one directory.
type directoryUpdate struct {
	times object.DirectoryTimes
	// replacesTimes says that the earlier times were deleted.
	replacesTimes bool
	// changesRemoval says that the directory enters the index of removed
	// directories if isRemoved, and otherwise leaves it.
	isRemoved, changesRemoval bool
}

// directoryTable buffers the partition's share of directory times. Execution never reads
// the store for it. A checkpoint stores all that is applied, even above its timestamp:
// replaying those transactions merges the same changes again, which alters nothing.
type directoryTable struct {
	mutex   sync.Mutex
	updates map[string]*directoryUpdate
	// checkpointed holds the updates of the checkpoint in progress.
	checkpointed map[string]*directoryUpdate
}

func (d *directoryTable) updateDirectory(directory string, change func(*directoryUpdate)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update := d.updates[directory]
	if update == nil {
		if d.updates == nil {
			d.updates = make(map[string]*directoryUpdate)
		}
		update = new(directoryUpdate)
		d.updates[strings.Clone(directory)] = update
	}
	change(update)
}

// RecordChange implements object.DirectoryRecorder.
func (d *directoryTable) RecordChange(directory string, change object.DirectoryTimes) {
	d.updateDirectory(directory, func(update *directoryUpdate) { update.times.Merge(change) })
}

// recordTask records the changes of a task that retires. Replicas replay different
// parts of an older release's log, so its entries record nothing (I2, H32).
func (d *directoryTable) recordTask(t *task) {
	if outcome := &t.tally.outcome; t.IsLegacy || outcome.Version != t.Version || outcome.Status != object.StatusApplied {
		return
	}
	for index := range t.Conditions {
		condition := t.Conditions[index]
		if isPrefixCondition(condition) && condition.Number == object.DeletesDirectoryTimes {
			d.updateDirectory(condition.Key, func(update *directoryUpdate) {
				*update = directoryUpdate{replacesTimes: true, changesRemoval: true}
			})
		}
	}
	t.recordEntryChanges()
	for index := range t.installed {
		item := &t.installed[index]
		if !item.isNewVersion {
			continue
		}
		t.spendKeyCost(item.entry.key)
		t.RecordWrite(d, t.Version, item.entry.key, item.changesEntry)
		directory, isMarker := object.GetMarkedDirectory(item.entry.key)
		if addedCount := item.delta.Usage.ObjectCount; isMarker && directory != "" && addedCount != 0 {
			d.updateDirectory(directory, func(update *directoryUpdate) {
				update.isRemoved, update.changesRemoval = addedCount < 0, true
			})
		}
	}
	t.RecordExplicitTimes(d, t.Version, t)
}

// getBufferedTimes returns the times in memory, and whether they replace those in the store.
func (d *directoryTable) getBufferedTimes(directory string) (times object.DirectoryTimes, isComplete bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, update := range []*directoryUpdate{d.updates[directory], d.checkpointed[directory]} {
		if update != nil && !isComplete {
			times.Merge(update.times)
			isComplete = update.replacesTimes
		}
	}
	return times, isComplete
}

func mergeStoredTimes(store Store, directory string, times *object.DirectoryTimes) error {
	data, err := store.Get(getStoreKey(timesPrefix, directory))
	if err != nil || data == nil {
		return err
	}
	var stored object.DirectoryTimes
	err = decodeStored(data, &stored)
	times.Merge(stored)
	return err
}

// appendWrites starts a checkpoint, and appends its writes in key order.
func (d *directoryTable) appendWrites(pairs []Pair, store Store) ([]Pair, error) {
	d.mutex.Lock()
	updates := d.updates
	d.updates, d.checkpointed = nil, updates
	d.mutex.Unlock()
	var removals []Pair
	for _, directory := range slices.Sorted(maps.Keys(updates)) {
		update := *updates[directory]
		if !update.replacesTimes {
			if err := mergeStoredTimes(store, directory, &update.times); err != nil {
				return nil, err
			}
		}
		pair := Pair{Key: getStoreKey(timesPrefix, directory)}
		if update.times.GetVersion() != 0 {
			pair.Value = codec.Append(nil, &update.times)
		}
		pairs = append(pairs, pair)
		if update.isRemoved {
			removals = append(removals, Pair{getStoreKey(removedPrefix, directory), []byte{1}})
		} else if update.changesRemoval {
			removals = append(removals, Pair{Key: getStoreKey(removedPrefix, directory)})
		}
	}
	return append(pairs, removals...), nil
}

// finishCheckpoint releases the updates that the store now has.
func (d *directoryTable) finishCheckpoint() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkpointed = nil
}

// getDirectoryBarrier returns the last reported batch that may change the times of directories.
func (e *Executor) getDirectoryBarrier(directories []string, reported object.Timestamp) object.Timestamp {
	isRequested := make(map[string]bool, len(directories))
	for _, directory := range directories {
		isRequested[directory] = true
	}
	return e.findBarrier(reported, func(change cachelease.Change) bool {
		directory, isMarker := object.GetMarkedDirectory(change.Key)
		return isMarker && isRequested[directory] || isRequested[object.GetParent(change.Key)]
	})
}

// GetDirectoryTimes calls done with the partition's share of the times of directories, which
// covers every change that is stable now. spawn runs the part that reads the store.
func (e *Executor) GetDirectoryTimes(
	directories []string, reported object.Timestamp, spawn func(func()), done func([]object.DirectoryTimes, error),
) {
	barrier := e.getDirectoryBarrier(directories, reported)
	e.applied.Wait(barrier, newStableRead(e, spawn, done, func() ([]object.DirectoryTimes, object.Timestamp, error) {
		var seen object.Timestamp
		results := make([]object.DirectoryTimes, len(directories))
		for index, directory := range directories {
			// Memory is read first, because a checkpoint moves updates from there to the store.
			times, isComplete := e.directories.getBufferedTimes(directory)
			if !isComplete {
				if err := mergeStoredTimes(e.config.Store, directory, &times); err != nil {
					return nil, 0, e.wrapReadError(err)
				}
			}
			results[index], seen = times, max(seen, times.GetVersion())
		}
		return results, seen, nil
	}))
}

// ListRemovedDirectories returns up to limit directories after the key after whose
// markers, as of the last checkpoint, were deleted and whose times were not.
func (e *Executor) ListRemovedDirectories(after string, limit int) (directories []string, err error) {
	err = readSnapshot(e.config.Store, func(snapshot Snapshot) error {
		return readKeys(snapshot, removedPrefix, after+"\x00", func(key []byte, _ Iterator) (bool, error) {
			directories = append(directories, string(key))
			return len(directories) < limit, nil
		})
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return directories, nil
}
