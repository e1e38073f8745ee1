package mount

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const controlName = ".ctl"

// controlFile accepts "commit" and "abort", and reads as the transaction's state.
type controlFile struct{ bufferedDescriptor }

func (t *view) isControlKey(key string) bool {
	name, isInside := strings.CutPrefix(key, t.volume.prefix)
	return isInside && name == controlName
}

func (t *view) getControlEntry() entry {
	info := t.root
	info.FileID, info.Mode = info.FileID+1, unix.S_IFREG|0o600
	return entry{tree: t, key: t.volume.prefix + controlName, Info: info}
}

func (f *controlFile) read(r *request, input *fuse.ReadIn) error {
	t := f.view
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.unlock()
	state := "open\n"
	if t.outcome != nil {
		state = fmt.Sprintf("failed: %v\n", t.outcome)
	} else if t.isFinished {
		state = fmt.Sprintf("committed %d\n", t.version)
	}
	r.Data = getRange([]byte(state), int64(input.Offset), int64(input.Size))
	return nil
}

func (f *controlFile) write(r *request, input *fuse.WriteIn, data []byte) error {
	t := f.view
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.unlock()
	switch command := bytes.TrimSpace(data); {
	case bytes.EqualFold(command, []byte("commit")):
		return adaptConflict(t.commit(r), input.Flags)
	case bytes.EqualFold(command, []byte("abort")) && (!t.isFinished || t.outcome != nil):
		t.finish(unix.ECANCELED)
		return nil
	case len(command) == 0:
		return nil
	}
	return unix.EINVAL
}
