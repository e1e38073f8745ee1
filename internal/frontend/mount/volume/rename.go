package volume

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// commitOpenFiles commits what a rename of source to target must carry along. It returns
// clientcore.ErrConflict if that made source outdated.
func (v *Volume) commitOpenFiles(r *request, source, target *fstree.Entry) error {
	files := v.FindUncommittedFiles(source.GetAddress())
	v.mutex.Lock()
	files = append(files, v.files[source.FileID]...)
	v.mutex.Unlock()
	files = slices.DeleteFunc(files, func(open *File) bool { return !open.isDirty.Load() })
	rename := renameCall{threadID: r.Pid, isSourceNew: source.Version == 0, hasTarget: target.Version != 0 && !fstree.IsDirectoryKey(target.Key)}
	deadline := clock.Now() + WriterWaitCount*WriterWaitInterval
	for _, open := range files {
		err := open.runInBackground(r, rename.prepareFile)
		if errors.Is(err, errRewriteIsOpen) {
			// The writer may have announced its file just before the close.
			if err = waitForSeal(r, open, r.Pid, deadline); err == nil {
				err = open.runInBackground(r, rename.prepareFile)
			}
		}
		if errors.Is(err, errRewriteIsOpen) {
			return unix.EBUSY
		} else if err != nil {
			return err
		}
	}
	if len(files) == 0 || fstree.IsDirectoryKey(source.Key) {
		return nil
	}
	return v.Store.RefreshEntry(r, source)
}

// errRewriteIsOpen refuses a rename that would replace a file by an empty one, or by a part of another process's content.
var errRewriteIsOpen = errors.New("another process has not closed the new file")

// renameCall has the facts of a rename that may outlast its request.
type renameCall struct {
	threadID uint32
	// isSourceNew says that the source has no committed version, and hasTarget that the target is a file with one.
	isSourceNew, hasTarget bool
}

// prepareFile commits f, except for the content of another process's rewrite. That follows the rename as it does
// that of another mount, unless the source has no committed version to rename. It requires f.mutex.
func (c renameCall) prepareFile(w waiter, f *File) error {
	switch {
	case !f.isRewrittenByOther(c.threadID):
		return f.commitOrKeep(w)
	case c.hasTarget && f.WriteBuffer.Size > 0 && (c.isSourceNew || f.IsNew && f.isPending()):
		return errRewriteIsOpen
	case !c.isSourceNew:
		return nil
	}
	return f.commitOrKeep(w)
}

// renameUncommitted changes the name that a new file will get at the close of its writer, if that is another process.
// It returns false if the rename needs a commit: to replace a file, or to decide that no other site has taken the name.
func (v *Volume) renameUncommitted(r *request, source, target *fstree.Entry) (isDone bool, _ error) {
	isExclusive := r.Opcode == fusedevice.OpRename2 && fusedevice.GetInput[fuse.RenameIn](r).Flags != 0
	if source.Version != 0 || target.FileID != 0 || isExclusive || fstree.IsDirectoryKey(source.Key) {
		return false, nil
	}
	files := v.FindUncommittedFiles(source.GetAddress())
	if len(files) != 1 {
		return false, nil
	}
	f, err := files[0].lock(r)
	if err != nil {
		return false, err
	}
	defer f.mutex.Unlock()
	known := f.getPublishedEntry()
	if known.Version != 0 || known.Key != source.Key || !f.isRewrittenByOther(r.Pid) {
		return false, nil
	} else if err := v.Store.Locks.CheckCaller(r); err != nil {
		return false, err
	}
	v.MoveOpenFiles(known.GetAddress(), fstree.Address{Key: target.Key, FileID: known.FileID, Ancestors: target.Ancestors})
	v.HideSharedFile(target.Key, known.FileID)
	return true, nil
}

// Rename implements fstree.Tree.
func (v *Volume) Rename(r *request, source, target *fstree.Entry, c *fstree.Contention) error {
	if isDone, err := v.renameUncommitted(r, source, target); isDone || err != nil {
		return err
	}
	if err := v.commitOpenFiles(r, source, target); err != nil {
		return err
	}
	if source.Version == 0 {
		return clientcore.ErrConflict
	}
	var err error
	isContended := c.SourceConflictCount >= backend.UnreservedAttemptCount
	if isContended && fstree.IsDirectoryKey(source.Key) {
		err = v.Store.ReserveSubtree(r, source.Key)
	} else if isContended {
		err = v.Store.ReserveFile(r, source)
	}
	if errors.Is(err, clientcore.ErrTooLarge) {
		return unix.EXDEV
	} else if err != nil {
		return err
	}
	moved := fstree.Address{Key: target.Key, FileID: source.FileID, Ancestors: target.Ancestors}
	replacedFiles := v.FindUncommittedFiles(target.GetAddress())
	transaction := clientcore.Transaction{
		Conditions: backend.RequireFreeName(moved), Mutations: []clientcore.Mutation{v.Store.RecordMove(moved)},
	}
	if target.Version != 0 && !fstree.IsDirectoryKey(target.Key) {
		// The name exists already, possibly beside a directory that another interface has created.
		transaction.Conditions = moved.RequireParent()
	}
	if fstree.IsDirectoryKey(source.Key) {
		err = v.renameDirectory(r, source, target, transaction)
	} else {
		err = v.renameFile(r, source, target, transaction, c)
	}
	if fstree.IsAtOrUnder(backend.GetConflictKey(err), source.Key) {
		c.SourceConflictCount++
	}
	if errors.Is(err, clientcore.ErrTooLarge) {
		return unix.EXDEV
	} else if err != nil {
		return err
	}
	v.unlinkPendingFiles(replacedFiles)
	v.MoveOpenFiles(source.GetAddress(), moved)
	return nil
}

func (v *Volume) renameFile(r *request, source, target *fstree.Entry, transaction clientcore.Transaction, c *fstree.Contention) error {
	transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(source.Key, source.Version))
	transaction.Mutations = append(transaction.Mutations, backend.MoveObject(source.Key, target.Key, source.Info)...)
	if target.Version == 0 {
		transaction.Conditions = append(transaction.Conditions, clientcore.IfAbsent(target.Key))
	}
	if target.Version == 0 {
		_, err := v.Store.CommitForCaller(r, transaction)
		return err
	}
	err := v.Store.AwaitTarget(r, target, c)
	if err != nil {
		return err
	}
	err = v.removeFile(r, target, transaction)
	// A conflict names no key if the target's name has another file.
	c.IsTargetContended = c.IsTargetContended || backend.GetConflictKey(err) == ""
	return err
}

func (v *Volume) renameDirectory(r *request, source, target *fstree.Entry, transaction clientcore.Transaction) error {
	removal, err := v.newDirectoryRemoval(r, target)
	if err != nil {
		return err
	}
	objects, timestamp, err := v.Store.ListSubtree(r, source.Key)
	if err != nil {
		return err
	}
	if len(objects) == 0 || objects[0].Key != source.Key || objects[0].FileID != source.FileID {
		return clientcore.ErrConflict
	}
	if object.GetParent(source.Key) != object.GetParent(target.Key) {
		err = v.Store.InheritAccess(r, source.GetAddress(), &objects[0].Attributes)
	}
	if err != nil {
		return err
	}
	transaction = backend.JoinTransactions(removal, transaction)
	transaction.Conditions = append(transaction.Conditions, clientcore.IfPrefixUnchanged(source.Key, timestamp))
	for _, child := range objects {
		move := backend.MoveObject(child.Key, target.Key+child.Key[len(source.Key):], child.Info)
		transaction.Mutations = append(transaction.Mutations, move...)
		if v.Store.HasWriteBehind() {
			// The timestamp does not cover the queued changes of a listed key.
			transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(child.Key, child.Version))
		}
	}
	_, err = v.Store.CommitForCaller(r, transaction)
	if len(objects) > backend.MaxBusyRenameEntries && fstree.ToErrno(err) == unix.EBUSY {
		return unix.EXDEV
	}
	return err
}
