package mount

import (
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// isConditionalChange reports whether r changes an extended attribute only if that is present, or absent.
func isConditionalChange(r *request) bool {
	return r.Opcode == fusedevice.OpRemoveXattr ||
		r.Opcode == fusedevice.OpSetXattr && fusedevice.GetInput[attributeInput](r).flags != 0
}

// updateConditionally commits the change of edit by itself, on the version that edit has seen. The
// commit of a write buffer has no such condition.
func (f *file) updateConditionally(r *request, edit fstree.Editor) (fstree.Entry, error) {
	current, err := f.stat(r)
	if err == nil {
		// A call that fails commits nothing.
		_, err = edit(&current)
	}
	if err == nil {
		err = f.commitBeforeCondition(r)
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	err = f.volume.retryConflicts(func() error {
		committed, err := f.getCommittedEntry(r)
		if err != nil {
			return err
		}
		update, err := edit(&committed)
		if err == nil {
			current, err = f.volume.updateCommitted(r, committed, update)
		}
		return err
	})
	return current, err
}

// commitBeforeCondition commits the write buffer, unless that is a rewrite of an existing file which
// changes no extended attribute. Its later commit keeps those of the committed version.
func (f *file) commitBeforeCondition(r *request) error {
	f, err := f.lock(r)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	if d := f.writeBuffer; d != nil && d.isReplacement() && d.rewrite.Base.Version != 0 && len(d.attributes.Extended) == 0 {
		return nil
	}
	return f.commitOrKeep(r)
}
