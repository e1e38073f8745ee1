package view

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// viewTimes is the result of a view's latest change of a directory's entries or mtime.
type viewTimes struct{ modifyTime, changeTime int64 }

// setDirectoryTime requires t.mutex.
func (t *Transaction) setDirectoryTime(key string, modifyTime int64) {
	if t.directoryTimes == nil {
		t.directoryTimes = make(map[string]viewTimes)
	}
	t.directoryTimes[key] = viewTimes{modifyTime, time.Now().UnixNano()}
}

// noteEntryChange requires t.mutex.
func (t *Transaction) noteEntryChange(key string) {
	parentKey, now := object.GetParent(key), time.Now().UnixNano()
	t.setDirectoryTime(parentKey, now)
	parent := t.objects[parentKey]
	if parent != nil && parent.writeBuffer != nil && parent.writeBuffer.Mask&clientcore.SetModifyTime != 0 {
		parent.writeBuffer.Attributes.ModifyTime = now
	}
}

// ApplyDirectoryTimes gives directory the times of the view's latest change of it, or else the committed ones. The view's root
// and a new directory have their own.
func (t *Transaction) ApplyDirectoryTimes(r *request, directory *fstree.Entry) error {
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
	if !t.isOnPathOfShell(r.Pid, directory.Key) {
		t.observeDirectoryTimes(observed, &times[0])
	}
	return nil
}

// isOnPathOfShell reports whether the thread is a shell that starts in the directory key, or below it. Each shell calls stat
// on those at its start, to check $PWD. If that were a condition, no script could commit beside other creates.
func (t *Transaction) isOnPathOfShell(threadID uint32, key string) bool {
	fileID := callers.GetStartingShellDirectory(threadID)
	if fileID == 0 {
		return false
	}
	for _, o := range t.objects {
		if o.getBase().FileID == fileID && fstree.IsAtOrUnder(o.key, key) {
			return true
		}
	}
	return false
}
