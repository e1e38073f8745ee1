package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// validatePath ends the transaction with a conflict if observed or a directory above it has
// another identity, mode or owner by now. The kernel caches the names in a view, so the
// permissions on a path are not checked again. It requires t.mutex.
func (t *transactionTree) validatePath(r *request, observed *viewObject) error {
	v := t.volume
	key := observed.key
	if !fstree.IsDirectoryKey(key) && clock.Now()-observed.observedAt < maxViewFileAge {
		key = object.GetParent(key)
	}
	var missingKeys []string
	for ; len(key) > len(v.Store.Prefix); key = object.GetParent(key) {
		if onPath := t.objects[key]; onPath == nil || onPath.created != nil {
			continue
		}
		recent, isFresh := v.Store.GetFresh(r, key)
		if !isFresh {
			missingKeys = append(missingKeys, key)
			continue
		}
		err := t.validateAccess(t.objects[key], &recent.Info)
		if err != nil {
			return err
		}
	}
	if len(missingKeys) > 0 {
		results, err := v.Store.PrefetchAll(r, missingKeys...)
		for index := 0; err == nil && index < len(results); index++ {
			err = t.validateAccess(t.objects[missingKeys[index]], &results[index].Info)
		}
		if err != nil {
			return err
		}
	}
	root, err := getEffectiveDirectory(r, v, fstree.Address{Key: v.Store.Prefix})
	if err != nil {
		return err
	}
	return permission.CheckAccess(&r.Caller, root.Key, &root.Info, unix.X_OK)
}

// validateAccess compares observed with current, a later state of its key.
func (t *transactionTree) validateAccess(observed *viewObject, current *clientcore.Info) error {
	base := &observed.base
	if current.FileID != base.FileID || current.Mode != base.Mode || current.UID != base.UID || current.GID != base.GID {
		return t.checkWrite(clientcore.ErrConflict)
	}
	observed.observedAt = clock.Now()
	return nil
}

// observeTarget is observe for the subject of a request. The view's root and its control file have no committed state.
func (t *transactionTree) observeTarget(r *request, subject *target, call viewCall) error {
	if subject.address.Key == t.volume.Store.Prefix || t.isControl(subject.address) {
		return nil
	}
	if err := t.lockUnfinished(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	observed := t.objects[subject.address.Key]
	if subject.open != nil {
		if opened, isFile := subject.open.Descriptor.(*viewFile); isFile {
			observed = opened.object
		}
	}
	if observed != nil {
		t.observe(observed, call)
	}
	return nil
}

// observeExtendedAttributes conditions the transaction on the version of subject.
func (t *transactionTree) observeExtendedAttributes(r *request, subject *target) error {
	if subject.address.Key == t.volume.Store.Prefix {
		// The view's root does not show the attributes of the volume's root.
		return unix.EOPNOTSUPP
	}
	return t.observeTarget(r, subject, useVersion)
}

// statForCaller answers a GETATTR request.
func (t *transactionTree) statForCaller(r *request, subject *target) (fstree.Entry, error) {
	if subject.node.Directory == nil {
		call := statFile
		if fusedevice.GetInput[fuse.GetAttrIn](r).Flags()&fuse.FUSE_GETATTR_FH != 0 {
			call = useSize
		}
		// After the observation no read can advance the state that stat shows.
		if err := t.observeTarget(r, subject, call); err != nil {
			return fstree.Entry{}, err
		}
		return subject.stat(r)
	}
	found, err := subject.stat(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	return found, t.applyDirectoryTimes(r, &found)
}

// viewTimes is the result of a view's latest change of a directory's entries or mtime.
type viewTimes struct{ modifyTime, changeTime int64 }

// setDirectoryTime requires t.mutex.
func (t *transactionTree) setDirectoryTime(key string, modifyTime int64) {
	if t.directoryTimes == nil {
		t.directoryTimes = make(map[string]viewTimes)
	}
	t.directoryTimes[key] = viewTimes{modifyTime, time.Now().UnixNano()}
}

// noteEntryChange requires t.mutex.
func (t *transactionTree) noteEntryChange(key string) {
	parentKey, now := object.GetParent(key), time.Now().UnixNano()
	t.setDirectoryTime(parentKey, now)
	parent := t.objects[parentKey]
	if parent != nil && parent.writeBuffer != nil && parent.writeBuffer.Mask&clientcore.SetModifyTime != 0 {
		parent.writeBuffer.Attributes.ModifyTime = now
	}
}

// applyDirectoryTimes gives directory the times of the view's latest change of it, or else the committed ones. The view's root
// and a new directory have their own.
func (t *transactionTree) applyDirectoryTimes(r *request, directory *fstree.Entry) error {
	if err := t.mutex.Lock(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	observed := t.objects[directory.Key]
	if times, isChanged := t.directoryTimes[directory.Key]; isChanged {
		directory.ModifyTime, directory.ChangeTime = times.modifyTime, max(times.changeTime, directory.ChangeTime)
		return nil
	} else if observed == nil || !observed.exists() || observed.created != nil {
		return nil
	}
	times, err := t.volume.Store.Client.GetDirectoryTimes(r.GetContext(), directory.Key)
	if err != nil {
		return err
	}
	changeTime := directory.ChangeTime
	times[0].ApplyTo(&directory.Attributes)
	if observed.writeBuffer != nil {
		directory.ChangeTime = max(directory.ChangeTime, changeTime)
	}
	t.observeDirectoryTimes(observed, &times[0])
	return nil
}

// observeIoctl precedes the reply to an IOCTL request.
func (fs *fileSystem) observeIoctl(r *request) {
	input := fusedevice.GetInput[fuse.IoctlIn](r)
	if input.Cmd != unix.TCGETS && input.Cmd != unix.TCGETS2 {
		return
	}
	if subject, err := fs.getTarget(r, true, input.Fh); err == nil && subject.open != nil {
		if t, isView := subject.node.Tree.(*transactionTree); isView {
			// After a failure the view keeps a condition that it does not need.
			_ = t.observeTarget(r, &subject, testTerminal)
		}
	}
}
