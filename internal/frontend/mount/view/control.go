package view

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// ControlName is the file that commits or aborts its view.
const ControlName = ".ctl"

// ControlFile accepts "commit", "abort", "strict" and "relaxed", and reads as the transaction's state.
type ControlFile struct{ bufferedDescriptor }

// TakeChangedFiles returns, once, the existing files that the view's commit has changed.
func (f *ControlFile) TakeChangedFiles() []fstree.Address {
	changed := f.view.changedFiles.Swap(nil)
	if changed == nil {
		return nil
	}
	return *changed
}

// IsControlKey reports whether key is that of the control file, which hides a stored object.
func (t *Transaction) IsControlKey(key string) bool {
	name, isInside := strings.CutPrefix(key, t.volume.Store.Prefix)
	return isInside && name == ControlName
}

// isControl tells the control file from a stored object of its name, which has an alias.
func (t *Transaction) isControl(at fstree.Address) bool {
	return t.IsControlKey(at.Key) && at.FileID == t.getControlEntry().FileID
}

func (t *Transaction) getControlEntry() fstree.Entry {
	info := t.root
	info.FileID, info.Mode = info.FileID+1, unix.S_IFREG|0o600
	return fstree.Entry{Tree: t, Key: t.volume.Store.Prefix + ControlName, Info: info}
}

// isOutcomeUnknown reports whether the commit has failed and may have applied. It requires t.mutex.
func (t *Transaction) isOutcomeUnknown() bool {
	return errors.Is(t.outcome, clientcore.ErrUnknownOutcome)
}

// describeConflict returns outcome, or for a conflict on a key of the volume an error that has its path.
func (t *Transaction) describeConflict(outcome error) error {
	conflict, isConflict := errors.AsType[*clientcore.ConflictError](outcome)
	if !isConflict || strings.HasPrefix(conflict.Key, clientcore.ReservedPrefix) {
		return outcome
	}
	path := strings.TrimSuffix(strings.TrimPrefix(conflict.Key, t.volume.Store.Prefix), "/")
	return fmt.Errorf("%w: %q", clientcore.ErrConflict, cmp.Or(path, "."))
}

// Stat implements fstree.Descriptor.
func (f *ControlFile) Stat(*request) (fstree.Entry, error) { return f.view.getControlEntry(), nil }

// Update implements fstree.Descriptor.
func (f *ControlFile) Update(r *request, _ fstree.Editor) (fstree.Entry, error) { return f.Stat(r) }

// Read implements fstree.Descriptor.
func (f *ControlFile) Read(r *request, input *fuse.ReadIn) error {
	t := f.view
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	state := "open\n"
	switch {
	case t.isOutcomeUnknown():
		state = fmt.Sprintf("unknown: %v\n", t.outcome)
	case t.outcome != nil:
		state = fmt.Sprintf("failed: %v\n", t.outcome)
	case t.isFinished:
		state = fmt.Sprintf("committed %d\n", t.version)
	}
	r.Data = fstree.GetRange([]byte(state), int64(input.Offset), int64(input.Size))
	return nil
}

// Write implements fstree.Descriptor.
func (f *ControlFile) Write(r *request, _ *fuse.WriteIn, data []byte) error {
	t := f.view
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	switch command := bytes.TrimSpace(data); {
	case bytes.EqualFold(command, []byte("commit")):
		return t.commit(r)
	case bytes.EqualFold(command, []byte("abort")) && t.isOutcomeUnknown():
		return t.outcome
	case bytes.EqualFold(command, []byte("abort")) && (!t.isFinished || t.outcome != nil):
		t.finish(unix.ECANCELED)
		return nil
	case bytes.EqualFold(command, []byte("strict")):
		t.mode.Store(uint32(strictMode))
		return nil
	case bytes.EqualFold(command, []byte("relaxed")):
		t.mode.Store(uint32(relaxedMode))
		return nil
	case len(command) == 0:
		return nil
	}
	return unix.EINVAL
}
