package direct

import (
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/namespace"
)

// findParent returns the directory of target after the records so far.
func (t *transaction) findParent(target *commitTarget) (*fstree.Entry, error) {
	parent := t.targets[strings.TrimSuffix(object.GetParent(target.name), "/")]
	switch {
	case parent == nil && target.path.hasParent():
		return &target.path.directory, nil
	case parent == nil || parent.current.FileID == 0:
		return nil, unix.ENOENT
	case !parent.isDirectory():
		return nil, unix.ENOTDIR
	}
	return &parent.current, nil
}

// placeEntry makes info the current state of target, under key in the directory parent.
func (t *transaction) placeEntry(target *commitTarget, parent *fstree.Entry, key string, info clientcore.Info) {
	at := target.path.getAddress(key)
	if parent != &target.path.directory {
		at.Ancestors = &fstree.Ancestry{FileID: parent.FileID, Parent: parent.Ancestors}
	}
	target.current = t.server.config.Volume.NewEntry(at, info)
}

func (t *transaction) addDirectory(r *request, record *directformat.Record, target *commitTarget) error {
	if target.isDirectory() && record.Operand&directformat.MayExist != 0 {
		return nil
	} else if target.current.FileID != 0 {
		return unix.EEXIST
	}
	mode := unix.S_IFDIR | uint32(record.Operand&^directformat.MayExist)
	return t.addCreation(r, target, clientcore.Put(target.path.key+"/", clientcore.Value{}), mode)
}

func (t *transaction) addDirectoryRemoval(r *request, target *commitTarget) error {
	directory, v := target.current, t.server.config.Volume
	if directory.FileID == 0 {
		return nil
	} else if err := t.checkRemoval(r, target); err != nil {
		return err
	} else if !target.isDirectory() {
		return unix.ENOTDIR
	}
	for _, other := range t.targets {
		if other != target && other.current.FileID != 0 && strings.HasPrefix(other.current.Key, directory.Key) {
			return unix.ENOTEMPTY
		}
	}
	t.clearTarget(target)
	if directory.Version == 0 {
		// The transaction has created the directory.
		return nil
	}
	baseLength := len(target.path.key) - len(target.name)
	listed, err := namespace.ReadDirectory(r.GetContext(), v.Store.Client, directory.Key, func(child *clientcore.ListEntry) bool {
		removed := t.targets[strings.TrimSuffix(child.Key[baseLength:], "/")]
		return removed != nil && removed.committed.Key == child.Key && removed.committed.FileID == child.FileID
	})
	switch {
	case err != nil:
		return err
	case listed.Marker.FileID != directory.FileID:
		return clientcore.ErrConflict
	case !listed.IsEmpty() || len(v.FindUncommittedFiles(directory.GetAddress())) > 0:
		return unix.ENOTEMPTY
	}
	t.Conditions = append(t.Conditions, listed.GetCondition())
	t.Mutations = append(t.Mutations, clientcore.Delete(v.Store.GetMoveKey(directory.GetAddress())))
	return nil
}
