package kernelcache

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
)

// recentFileCount bounds Table.recentFiles. A collision costs one acquisition of the mutex.
const recentFileCount = 4096

// OpenFile is a file handle of the kernel.
type OpenFile struct {
	fstree.Descriptor
	ID    uint64
	Node  *Node
	Flags uint32
	// handle and the three fields that follow it are zero unless the descriptor is of the volume.
	handle         Handle
	openerThreadID uint32
	pass           *readpass.Pass
	pageState      *PageState
	sizeWatch      sizeWatch
	// openedAt is a clock time, or zero for a descriptor of the previous worker.
	openedAt time.Duration
	// CountedUntil is the clock time until which LargeFileLimiter counts the requests, or zero.
	CountedUntil time.Duration
	// refreshedSize is the size in the latest reply to refreshSize.
	refreshedSize atomic.Int64
	// forcedSize is nil unless lowerKernelSize is running.
	forcedSize atomic.Pointer[int64]
	// listStorage backs node.openFiles while that has one element.
	listStorage [1]*OpenFile
}

// FindDescriptor returns an open file of n if the request cannot have come by
// path. The kernel sends the same request for stat and for fstat.
func (t *Table) FindDescriptor(n *Node, threadID uint32) *OpenFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(n.openFiles) == 0 || n.parent != nil && n.isCached {
		return nil
	}
	for _, open := range slices.Backward(n.openFiles) {
		if open.handle != nil && open.openerThreadID == threadID {
			return open
		}
	}
	return n.openFiles[len(n.openFiles)-1]
}

// AddFile returns ESTALE if the kernel must look the path up again first. It admits every open with O_TRUNC,
// which has already changed the file: BeginTruncation makes the refusals of those.
func (t *Table) AddFile(threadID uint32, n *Node, opened fstree.Descriptor, found *fstree.Entry, flags uint32) (*OpenFile, error) {
	open := &OpenFile{Descriptor: opened, Node: n, Flags: flags, openedAt: clock.Now()}
	open.bind(t.trees.AdaptHandle)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The kernel maps a program by the size that it has cached.
	if flags&unix.O_TRUNC == 0 && n.IsMappedTo(found) || flags&fstree.OpenForExecution != 0 && n.size > found.Size {
		t.Selector.redirectOpen(n, threadID, flags)
		return nil, unix.ESTALE
	}
	if open.handle != nil && !t.Selector.admitOpen(open) {
		return nil, unix.ESTALE
	}
	t.Selector.redirections.remove(threadID)
	t.lastID++
	if n.parent != nil {
		n.parent.History.recordOpen(flags)
		if fstree.CanChangeFile(flags) {
			n.parent.Directory.Lock.RecordChange(0)
		}
	}
	open.ID, n.reservedThreadID = t.lastID, 0
	if t.trees.IsControlFile(opened) {
		open.ID |= controlHandleBit
	}
	open.CountedUntil = throttle.GetCountingDeadline(n.size)
	if len(n.openFiles) == 0 {
		n.generation = found.Generation
	}
	if flags&unix.O_TRUNC != 0 {
		n.setCertainSize(0)
	}
	if pages := n.pages.Load(); pages != nil {
		pages.dropCount.Add(1)
	}
	t.files[open.ID], n.openFiles = open, fstree.AppendWithStorage(n.openFiles, open, &open.listStorage)
	t.recentFiles[open.ID%recentFileCount].Store(open)
	return open, nil
}

// GetFile returns an error for a handle that a crash of the worker has lost.
func (t *Table) GetFile(id uint64) (*OpenFile, error) {
	if open := t.recentFiles[id%recentFileCount].Load(); open != nil && open.ID == id {
		return open, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open := t.files[id]; open != nil {
		return open, nil
	} else if id&controlHandleBit != 0 {
		return nil, errLostControlFile
	}
	return nil, unix.ESTALE
}

// RemoveFile returns nil for an unknown handle.
func (t *Table) RemoveFile(id uint64) *OpenFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.files[id]
	if open != nil {
		delete(t.files, id)
		t.recentFiles[id%recentFileCount].CompareAndSwap(open, nil)
		index := slices.Index(open.Node.openFiles, open)
		open.Node.openFiles = slices.Delete(open.Node.openFiles, index, index+1)
		if len(open.Node.openFiles) == 0 {
			open.Node.openFiles = nil
		}
		t.Selector.noteRelease(open)
	}
	return open
}

// GetOpenFiles returns the open files in no order.
func (t *Table) GetOpenFiles() []*OpenFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.files))
}

// HasDivergentDescriptors reports whether the descriptors of n may see different attributes.
func (t *Table) HasDivergentDescriptors(n *Node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool { return open.getContent() != n.openFiles[0].getContent() })
}

// GetOpenCount returns the number of open files of n.
func (t *Table) GetOpenCount(n *Node) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(n.openFiles)
}

// ListPasses implements iter.Seq.
func (t *Table) ListPasses(yield func(*readpass.Pass) bool) {
	for _, open := range t.GetOpenFiles() {
		if open.handle != nil && !yield(open.pass) {
			return
		}
	}
}

// GetRecentReaders returns the read-only descriptors of the volume that were opened after the clock time since.
func (t *Table) GetRecentReaders(since time.Duration) (readers []*OpenFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.files {
		if open.openedAt > since && open.Flags&unix.O_ACCMODE == unix.O_RDONLY && open.handle != nil {
			readers = append(readers, open)
		}
	}
	return readers
}

// controlHandleBit marks the handle ID of the control file of a view, which the next worker has no record of.
const controlHandleBit = 1 << 63

// errLostControlFile does not deny the commit, because a runtime repeats a failed write at its close.
var errLostControlFile = fmt.Errorf("the descriptor of a control file predates a crash of the worker: %w", clientcore.ErrUnknownOutcome)

// FindOpenFiles returns the descriptors of the volume on n whose flags match.
func (t *Table) FindOpenFiles(n *Node, isMatch func(flags uint32) bool) (found []*OpenFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range n.openFiles {
		if open.handle != nil && isMatch(open.Flags) {
			found = append(found, open)
		}
	}
	return found
}

// NewHandleID returns the ID of a handle that the table does not keep.
func (t *Table) NewHandleID() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	return t.lastID
}

// RestoreFile adds a descriptor of a worker that has crashed, whose file was at at.
func (t *Table) RestoreFile(id, nodeID uint64, at fstree.Address, flags uint32, opened fstree.Descriptor) *Node {
	n := t.nodes[nodeID]
	if n == nil {
		n = t.restoreNode(nodeID, unix.S_IFREG, at)
	}
	t.skipIDsOfWorker(id &^ controlHandleBit)
	open := &OpenFile{Descriptor: opened, ID: id, Node: n, Flags: flags}
	open.bind(t.trees.AdaptHandle)
	t.files[id], n.openFiles, n.size = open, append(n.openFiles, open), unknownSize
	return n
}

// bind completes a descriptor of the volume.
func (open *OpenFile) bind(adapt func(fstree.Descriptor) Handle) {
	if open.handle = adapt(open.Descriptor); open.handle != nil {
		open.openerThreadID, open.pass, open.pageState = open.handle.GetOpenerThreadID(), open.handle.GetPass(), open.handle.GetPageState()
	}
}

// getContent returns nil unless open, which may be nil, is a descriptor of the volume.
func (open *OpenFile) getContent() Content {
	if open == nil || open.handle == nil {
		return nil
	}
	return open.handle.GetContent()
}

// IsDirty reports whether open, which may be nil, sees uncommitted changes.
func (open *OpenFile) IsDirty() bool {
	content := open.getContent()
	return content != nil && content.IsDirty()
}

// markReplacement clears the generation of info if uncommitted changes of content, which may be nil, have replaced it.
func markReplacement(content Content, info clientcore.Info) clientcore.Info {
	if content == nil {
		return info
	}
	info.Generation = content.ApplyChanges(info).Generation
	return info
}

func (t *Table) hasRewrite(n *Node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.hasRewrite()
}
