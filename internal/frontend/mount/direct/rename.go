package direct

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// errCommitted says that a record has committed the transaction by itself.
var errCommitted = errors.New("the transaction has been committed")

// addRename serves a record of kind Rename, with the checks of rename(2).
func (t *transaction) addRename(r *request, record *directformat.Record, source *commitTarget) error {
	target, isExclusive := t.targets[string(record.Data)], record.Operand&directformat.NoReplace != 0
	if source.current.FileID == 0 {
		return unix.ENOENT
	}
	parent, err := t.findParent(target)
	switch {
	case err != nil:
		return err
	case isExclusive && target.current.FileID != 0:
		return unix.EEXIST
	case source == target:
		t.pinTarget(source)
		return nil
	case strings.HasPrefix(target.name, source.name+"/"):
		return unix.EINVAL
	case strings.HasPrefix(source.name, target.name+"/"):
		return unix.ENOTEMPTY
	}
	if err := t.checkRename(r, source, target, parent); err != nil {
		return err
	}
	if source.isDirectory() {
		return t.renameDirectory(r, source, target, parent)
	}
	if isExclusive || parent.Mode&unix.S_ISVTX != 0 || t.conflictKey == target.path.key+"/" {
		t.pinTarget(target)
	} else {
		// The result does not depend on the file that has the name, so concurrent renames onto it do not conflict.
		t.pinDirectory(&target.path.directory)
		t.Conditions = append(t.Conditions, clientcore.IfAbsent(target.path.key+"/"))
	}
	return t.moveFile(r, source, target, parent)
}

func (t *transaction) checkRename(r *request, source, target *commitTarget, parent *fstree.Entry) error {
	if err := t.checkRemoval(r, source); err != nil {
		return err
	} else if target.current.FileID == 0 {
		return permission.CheckAccess(&r.Caller, parent.Key, &parent.Info, unix.W_OK|unix.X_OK)
	}
	err := t.checkRemoval(r, target)
	switch {
	case err != nil || source.isDirectory() == target.isDirectory():
		return err
	case source.isDirectory():
		return unix.ENOTDIR
	}
	return unix.EISDIR
}

// renameDirectory commits a transaction that has no other record.
func (t *transaction) renameDirectory(r *request, source, target *commitTarget, parent *fstree.Entry) error {
	if len(t.records) > 1 {
		return unix.EXDEV
	}
	if parent.Key != source.path.directory.Key {
		if err := permission.CheckAccess(&r.Caller, source.current.Key, &source.current.Info, unix.W_OK); err != nil {
			return err
		}
	}
	if target.current.FileID == 0 {
		t.placeEntry(target, parent, target.path.key+"/", clientcore.Info{})
	}
	if err := t.server.config.Volume.Rename(r, &source.current, &target.current, &t.contention); err != nil {
		return err
	}
	return errCommitted
}

// moveFile deletes both keys, and repeats under that of target the mutations that lead to the file of source.
func (t *transaction) moveFile(r *request, source, target *commitTarget, parent *fstree.Entry) error {
	info, history, origin := source.current.Info, source.history, source.origin
	if committed := &source.committed; origin == nil && info.Version != 0 {
		if t.conflictKey == committed.Key {
			t.contention.SourceConflictCount++
		}
		// The condition of a pin would wait for the reservation.
		if t.conflictKey == committed.Key && t.contention.SourceConflictCount >= backend.UnreservedAttemptCount && t.isOnlyRenamed(source) {
			if err := t.server.config.Volume.Store.ReserveFile(r, committed); err != nil {
				return err
			}
		}
		t.Conditions = append(t.Conditions, clientcore.IfVersion(committed.Key, committed.Version))
		origin, source.deletionIndex = source, len(t.Mutations)
		history = slices.Insert(history, 0, backend.MoveObject(committed.Key, target.path.key, committed.Info)[1])
	}
	if len(t.Mutations)+len(history) > clientcore.MaxOperationCount {
		return unix.E2BIG
	}
	t.clearTarget(source)
	t.clearTarget(target)
	t.placeEntry(target, parent, target.path.key, info)
	target.origin = origin
	for _, mutation := range history {
		t.addMutation(target, mutation.WithKey(target.path.key))
	}
	return nil
}

// isOnlyRenamed reports whether the transaction has one record for source.
func (t *transaction) isOnlyRenamed(source *commitTarget) bool {
	recordCount := 0
	for index := range t.records {
		if t.records[index].Path == source.name {
			recordCount++
		}
	}
	return recordCount == 1
}

// recordMoves lets the descriptors of all mounts follow the committed files that the transaction has renamed and kept.
func (t *transaction) recordMoves() {
	for _, target := range t.targets {
		if origin := target.origin; origin != nil {
			t.Mutations[origin.deletionIndex] = t.Mutations[origin.deletionIndex].WithFileID(target.current.FileID)
			t.Mutations = append(t.Mutations, t.server.config.Volume.Store.RecordMove(target.current.GetAddress()))
		}
	}
}
