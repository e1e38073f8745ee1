package mount

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// MaxRenameEntries is the largest number of objects that the rename of a
// directory moves. Above it the result is EXDEV, and mv copies.
const MaxRenameEntries = 8000

// commitOpenFiles commits what a rename of source must carry along. It returns
// clientcore.ErrConflict if that made source outdated.
func (v *volume) commitOpenFiles(r *request, source *entry) error {
	files := v.findUncommittedFiles(source.getAddress())
	v.mutex.Lock()
	files = append(files, v.files[source.FileID]...)
	v.mutex.Unlock()
	files = slices.DeleteFunc(files, func(open *file) bool { return !open.isDirty.Load() })
	for _, open := range files {
		if err := open.lockAndCommit(r); err != nil {
			return err
		}
	}
	if len(files) == 0 || isDirectoryKey(source.key) {
		return nil
	}
	return v.refreshEntry(r, source)
}

func (v *volume) rename(r *request, source, target *entry, c *contention) error {
	if err := v.commitOpenFiles(r, source); err != nil {
		return err
	}
	if source.Version == 0 {
		return clientcore.ErrConflict
	}
	var err error
	isContended := c.sourceConflictCount >= unreservedAttemptCount
	if isContended && isDirectoryKey(source.key) {
		err = v.reserveSubtree(r, source.key)
	} else if isContended {
		err = v.reserveFile(r, source)
	}
	if err != nil {
		return err
	}
	moved := address{target.key, source.FileID, target.ancestors}
	replacedFiles := v.findUncommittedFiles(target.getAddress())
	transaction := clientcore.Transaction{
		Conditions: requireFreeName(moved), Mutations: []clientcore.Mutation{v.recordMove(moved)},
	}
	if target.Version != 0 && !isDirectoryKey(target.key) {
		// The name exists already, possibly beside a directory that another interface has created.
		transaction.Conditions = moved.requireParent()
	}
	if isDirectoryKey(source.key) {
		err = v.renameDirectory(r, source, target, transaction)
	} else {
		err = v.renameFile(r, source, target, transaction, c)
	}
	if isAtOrUnder(getConflictKey(err), source.key) {
		c.sourceConflictCount++
	}
	if errors.Is(err, clientcore.ErrTooLarge) {
		return unix.EXDEV
	} else if err != nil {
		return err
	}
	v.unlinkPendingFiles(replacedFiles)
	v.moveOpenFiles(source.getAddress(), moved)
	return nil
}

func (v *volume) renameFile(r *request, source, target *entry, transaction clientcore.Transaction, c *contention) error {
	transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(source.key, source.Version))
	transaction.Mutations = append(transaction.Mutations, moveObject(source.key, target.key, source.Info)...)
	if target.Version == 0 {
		transaction.Conditions = append(transaction.Conditions, clientcore.IfAbsent(target.key))
	}
	if target.Version == 0 {
		_, err := v.commitForCaller(r, transaction)
		return err
	}
	err := v.awaitTarget(r, target, c)
	if err != nil {
		return err
	}
	err = v.removeFile(r, target, transaction)
	// A conflict names no key if the target's name has another file.
	c.isTargetContended = c.isTargetContended || getConflictKey(err) == ""
	return err
}

func (v *volume) renameDirectory(r *request, source, target *entry, transaction clientcore.Transaction) error {
	removal, err := v.newDirectoryRemoval(r, target)
	if err != nil {
		return err
	}
	objects, timestamp, err := v.listSubtree(r, source.key)
	if err != nil {
		return err
	}
	if len(objects) == 0 || objects[0].Key != source.key || objects[0].FileID != source.FileID {
		return clientcore.ErrConflict
	}
	if object.GetParent(source.key) != object.GetParent(target.key) {
		err = v.inheritAccess(r, source.getAddress(), &objects[0].Attributes)
	}
	if err != nil {
		return err
	}
	transaction = joinTransactions(removal, transaction)
	transaction.Conditions = append(transaction.Conditions, clientcore.IfPrefixUnchanged(source.key, timestamp))
	for _, child := range objects {
		move := moveObject(child.Key, target.key+child.Key[len(source.key):], child.Info)
		transaction.Mutations = append(transaction.Mutations, move...)
	}
	_, err = v.commitForCaller(r, transaction)
	return err
}

// listSubtree returns the objects at and under the directory key, and the timestamp of the first page.
func (v *volume) listSubtree(r *request, key string) (objects []clientcore.ListEntry, timestamp clientcore.Version, _ error) {
	query := clientcore.ListRequest{Prefix: key, Limit: MaxRenameEntries + 1}
	for {
		page, err := v.client.List(r.GetContext(), query)
		if err == nil {
			err = v.applyDirectoryTimes(r, page.Entries)
		}
		if err != nil {
			return nil, 0, err
		}
		if timestamp == 0 {
			timestamp = page.Timestamp
		}
		objects = append(objects, page.Entries...)
		switch {
		case len(objects) > MaxRenameEntries:
			return nil, 0, unix.EXDEV
		case !page.HasMore:
			return objects, timestamp, nil
		case len(objects) > 0:
			query.After = objects[len(objects)-1].Key
		}
	}
}
