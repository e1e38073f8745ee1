package mount

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// A mount does not know which files are open elsewhere. So unlink moves a file to
// the removed area, where descriptors find it. A mount that has it open adds a
// hold, and a file without one is deleted after a grace period.
const (
	removedArea = "removed"
	// holdAttributePrefix is followed by the ID of a mount.
	holdAttributePrefix = "tierstore.hold."
	// openFileCheckInterval is how often a mount looks for its open files in the
	// removed area. The grace period is graceCheckCount intervals.
	openFileCheckInterval, graceCheckCount = 5 * time.Second, 3
	// maxRemovalAttempts bounds the moves of a file that keeps changing.
	maxRemovalAttempts = 4
)

func (v *volume) getRemovedKey(key string, fileID uint64) string {
	return v.getInternalKey(removedArea, fmt.Sprintf("%x-%x", fileID, xxh3.HashString(key)))
}

func isRemovedKey(key string) bool {
	return strings.HasPrefix(key, client.ReservedPrefix+removedArea+"/")
}

func (v *volume) newHold(isRemoval bool) client.Attributes {
	return client.Attributes{Extended: []client.ExtendedAttribute{{Name: v.holdAttribute, Remove: isRemoval}}}
}

func isHeld(info *client.Info) bool {
	return slices.ContainsFunc(info.Extended, func(attribute client.ExtendedAttribute) bool {
		return strings.HasPrefix(attribute.Name, holdAttributePrefix)
	})
}

// removeFile unlinks a committed file in one commit.
func (v *volume) removeFile(r *request, target *entry) error {
	info, open := target.Info, v.findOpenFile(target.key, target.FileID)
	for attempt := 1; target.getMode()&unix.S_IFMT == unix.S_IFREG && (attempt <= maxRemovalAttempts || open != nil); attempt++ {
		removedKey := v.getRemovedKey(target.key, info.FileID)
		mutations := client.Move(target.key, removedKey, info)
		if open != nil {
			mutations = append(mutations, client.SetAttributes(removedKey, v.newHold(false), 0))
		}
		result, err := v.commitForCaller(r, client.Transaction{Conditions: []client.Condition{client.IfVersion(target.key, info.Version)}, Mutations: mutations})
		if err == nil {
			v.scheduleDeletion(result.Version)
			v.noteHold(open, removedKey)
		}
		if errors.Is(err, client.ErrTooLarge) {
			break
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
		current, err := v.fetch(r, target.key)
		if err != nil {
			return err
		} else if info = current.Info; info.FileID != target.FileID {
			return client.ErrConflict
		}
	}
	_, err := v.commitForCaller(r, client.Transaction{
		Conditions: []client.Condition{client.IfExists(target.key)}, Mutations: []client.Mutation{client.Delete(target.key)},
	})
	return err
}

// scheduleDeletion deletes the files that lost their name or their last hold at or
// before version, after the grace period.
func (v *volume) scheduleDeletion(version client.Version) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removalVersions[0] = max(v.removalVersions[0], version)
}

// noteHold records a committed hold for open, which may be nil.
func (v *volume) noteHold(open *file, removedKey string) {
	if open == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if open.isHeld = true; len(open.handles) > 0 {
		v.relocateFile(open, removedKey, open.id)
	} else {
		go v.releaseHold(removedKey)
	}
}

// commitHold adds, renews or removes this mount's hold.
func (v *volume) commitHold(w waiter, key string, isRemoval bool) error {
	result, err := v.client.Apply(w.GetContext(), client.SetAttributes(key, v.newHold(isRemoval), 0))
	if err == nil && isRemoval {
		v.scheduleDeletion(result.Version)
	}
	return err
}

func (v *volume) releaseHold(key string) {
	v.runInBackground("release unlinked file", func(w waiter) error { return v.commitHold(w, key, true) })
}

// holdRemovedFiles adds a hold to each open file that another mount has unlinked.
func (v *volume) holdRemovedFiles(w waiter) error {
	var reads []client.ReadRequest
	var files []*file
	v.mutex.Lock()
	for _, open := range v.files {
		if !open.isHeld && !open.isTemporary && !open.isGone {
			files, reads = append(files, open), append(reads, client.ReadRequest{Key: open.key})
		}
	}
	v.mutex.Unlock()
	results, err := v.client.ReadMany(w.GetContext(), reads...)
	for index := range results {
		if _, id := files[index].getLocation(); results[index].FileID != id || isRemovedKey(reads[index].Key) {
			err = errors.Join(err, v.holdIfRemoved(w, files[index]))
		}
	}
	return err
}

func (v *volume) holdIfRemoved(w waiter, open *file) error {
	current, isSameFile, err := open.resolveInfo(w)
	if err != nil || isSameFile && !isRemovedKey(current.Key) {
		return err
	}
	if isSameFile {
		if err = v.commitHold(w, current.Key, false); err == nil {
			v.noteHold(open, current.Key)
			return nil
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if open.isGone = !isSameFile || errors.Is(err, client.ErrPermission); open.isGone {
		return nil
	}
	return err
}

// deleteExpiredFiles advances the grace period by one check interval.
func (v *volume) deleteExpiredFiles(w waiter) error {
	v.mutex.Lock()
	expired := v.removalVersions[graceCheckCount]
	copy(v.removalVersions[1:], v.removalVersions[:])
	v.removalVersions[0] = 0
	v.mutex.Unlock()
	if expired == 0 {
		return nil
	}
	err := v.deleteUnheldFiles(w, expired)
	if err != nil {
		v.scheduleDeletion(expired)
	}
	if errors.Is(err, client.ErrConflict) {
		// Another mount has deleted or held one of the files.
		return nil
	}
	return err
}

func (v *volume) deleteUnheldFiles(w waiter, lastVersion client.Version) error {
	return v.deleteInternalObjects(w, removedArea, func(info *client.Info, _ time.Duration) bool {
		return info.Version <= lastVersion && !isHeld(info)
	})
}
