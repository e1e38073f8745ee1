package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// temporaryName is the name that the kernel gives to the entry of an O_TMPFILE. No lookup can have it.
const temporaryName = "/"

// createTemporaryFile serves O_TMPFILE.
func (fs *fileServer) createTemporaryFile(r *request) error {
	input := fusedevice.GetInput[fuse.CreateIn](r)
	at, err := fs.names.locate(r, r.NodeId, temporaryName)
	if err != nil {
		return err
	} else if !at.Parent.IsVolumeDirectory() {
		return unix.EOPNOTSUPP
	}
	// The kernel itself refuses to link a file that was opened with O_EXCL.
	flags := input.Flags &^ (unix.O_TMPFILE | unix.O_EXCL | unix.O_TRUNC)
	opened, created, err := volume.CreateTemporary(r, fs.volume, getNewAttributes(r, &at, unix.S_IFREG|input.Mode&0o7777), flags)
	if err != nil {
		return err
	}
	n := fs.names.addEntry(r, &at, &created)
	fs.nodes.RemoveName(at.Parent, temporaryName)
	fs.nodes.Selector.NoteOpen(n, r.Pid)
	return fs.replyWithHandle(r, n, opened, &created, flags)
}

// linkTemporaryFile serves link, which can give only the file of an O_TMPFILE a name: an object has one key.
func (fs *fileServer) linkTemporaryFile(r *request) error {
	n, source, err := fs.nodes.GetNode(r.Pid, fusedevice.GetInput[fuse.LinkIn](r).Oldnodeid)
	if err != nil {
		return err
	}
	temporary := volume.FindTemporaryFile(fs.volume, source.FileID)
	if temporary == nil {
		return unix.EPERM
	}
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.LinkIn](r))
	at, err := fs.names.locate(r, r.NodeId, name)
	if err != nil {
		return err
	} else if !at.Parent.IsVolumeDirectory() {
		return unix.EXDEV
	}
	if current, err := temporary.Stat(r); err != nil {
		return err
	} else if isProtectedFromLink(&r.Caller, &current) {
		return unix.EPERM
	}
	linked, err := volume.LinkTemporaryFile(r, temporary, at.GetAddress())
	if err == nil {
		fs.nodes.NameNode(n, &at, &linked)
		fs.names.addEntry(r, &at, &linked)
	}
	return err
}
