package mount

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// findCallersDescriptor returns the open file of n that serves r, which names no descriptor, or
// nil. A replacement that is not yet committed is visible to another process only through the
// descriptor that it has inherited.
func (fs *attributeServer) findCallersDescriptor(r *request, n *kernelcache.Node) (*kernelcache.OpenFile, error) {
	open := fs.nodes.FindDescriptor(n, r.Pid)
	if open == nil {
		return nil, nil
	}
	if fs.nodes.HasDivergentDescriptors(n) {
		identified, err := fs.identifyDescriptor(r, n)
		if identified != nil || err != nil {
			return identified, err
		}
	}
	h, isHandle := open.Descriptor.(*volume.Handle)
	if isHandle && open.Flags&unix.O_TRUNC != 0 {
		reader, err := fs.findStatingReader(r, n)
		if reader != nil || err != nil {
			return reader, err
		}
	}
	if !isHandle || h.OpenerThreadID == r.Pid {
		return open, nil
	}
	var hidden *kernelcache.OpenFile
	writers := fs.nodes.FindOpenFiles(n, fstree.CanChangeFile)
	for _, writer := range writers {
		if writer.Flags&unix.O_TRUNC != 0 && !writer.Descriptor.(*volume.Handle).File.Load().IsVisibleTo(r.Pid) {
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
		if callers.IsSameProcess(r.Pid, writer.Descriptor.(*volume.Handle).OpenerThreadID) {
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
func (fs *attributeServer) findStatingReader(r *request, n *kernelcache.Node) (*kernelcache.OpenFile, error) {
	readers := fs.nodes.FindOpenFiles(n, func(flags uint32) bool { return !fstree.CanChangeFile(flags) })
	if len(readers) == 0 {
		return nil, nil
	}
	call, err := callers.Inspect(r)
	if err != nil || !call.StatsDescriptor() || call.StatsWritableDescriptor() {
		return nil, err
	}
	return readers[len(readers)-1], nil
}
