package mount

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// findCallersDescriptor returns the open file of n that serves r, which names no descriptor, or
// nil. A replacement that is not yet committed is visible to another process only through the
// descriptor that it has inherited.
func (fs *fileSystem) findCallersDescriptor(r *request, n *node) (*openFile, error) {
	open := fs.nodes.findDescriptor(n, r.Pid)
	if open == nil {
		return nil, nil
	}
	if fs.nodes.hasDivergentDescriptors(n) {
		identified, err := fs.identifyDescriptor(r, n)
		if identified != nil || err != nil {
			return identified, err
		}
	}
	h, isHandle := open.Descriptor.(*handle)
	if isHandle && open.flags&unix.O_TRUNC != 0 {
		reader, err := fs.findStatingReader(r, n)
		if reader != nil || err != nil {
			return reader, err
		}
	}
	if !isHandle || h.openerThreadID == r.Pid {
		return open, nil
	}
	var hidden *openFile
	writers := fs.nodes.getChangingFiles(n)
	for _, writer := range writers {
		if writer.flags&unix.O_TRUNC != 0 && !writer.Descriptor.(*handle).file.Load().isVisibleTo(r.Pid) {
			hidden = writer
			if writer == open {
				open = nil
			}
		}
	}
	if hidden == nil {
		return open, nil
	}
	for _, writer := range writers {
		if callers.IsSameProcess(r.Pid, writer.Descriptor.(*handle).openerThreadID) {
			return writer, nil
		}
	}
	call, err := callers.Inspect(r)
	if err == nil && (call.StatsWritableDescriptor() || call.UsesWritableDescriptor()) {
		return hidden, nil
	}
	return open, err
}

// findStatingReader returns a read-only open file of n if r is an fstat on such a descriptor.
// Its reads do not see another descriptor's uncommitted replacement, so its size must not.
func (fs *fileSystem) findStatingReader(r *request, n *node) (reader *openFile, _ error) {
	fs.nodes.mutex.Lock()
	for _, open := range n.openFiles {
		if !fstree.CanChangeFile(open.flags) {
			reader = open
		}
	}
	fs.nodes.mutex.Unlock()
	if reader == nil {
		return nil, nil
	}
	call, err := callers.Inspect(r)
	if err != nil || !call.StatsDescriptor() || call.StatsWritableDescriptor() {
		return nil, err
	}
	return reader, nil
}

// getChangingFiles returns the open files of n whose handle can change it.
func (t *nodeTable) getChangingFiles(n *node) (files []*openFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range n.openFiles {
		if _, isHandle := open.Descriptor.(*handle); isHandle && fstree.CanChangeFile(open.flags) {
			files = append(files, open)
		}
	}
	return files
}
