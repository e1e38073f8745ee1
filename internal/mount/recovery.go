package mount

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// maxDescriptorRecords bounds the descriptors that can outlive a crash. A record
// takes memory only once it has been used.
const maxDescriptorRecords = 1 << 16

// descriptorRecord lies in memory that the supervisor keeps, so that the next
// worker can continue a descriptor. Both run one executable, so the layout needs
// no version. Every field is written before the reply that depends on it.
type descriptorRecord struct {
	// handleID is zero while the record is free or being filled.
	handleID atomic.Uint64
	// isDirty says that a crash would lose changes that the caller has not been
	// told about, or that the location is being changed.
	isDirty atomic.Bool
	// lockGroup is 1 + the process group that holds locks through the descriptor, or zero.
	lockGroup      atomic.Int64
	nodeID, fileID uint64
	// content, reportedContent and reportedSize are those of the readPass.
	content, reportedContent contentID
	reportedSize             int64
	flags, keyLength         uint32
	key                      [client.MaxKeyLength]byte
}

// descriptorRecords allocates records. volume.mutex guards it. The zero value,
// for a mount without a supervisor, has none.
type descriptorRecords struct {
	// used is a prefix of the mapping, and free lists the free records in it.
	used []descriptorRecord
	free []*descriptorRecord
}

func (d *descriptorRecords) allocate() (record *descriptorRecord) {
	if last := len(d.free) - 1; last >= 0 {
		record, d.free = d.free[last], d.free[:last]
	} else if count := len(d.used); count < cap(d.used) {
		d.used = d.used[:count+1]
		record = &d.used[count]
	}
	return record
}

func (d *descriptorRecords) release(record *descriptorRecord) {
	if record != nil {
		record.handleID.Store(0)
		d.free = append(d.free, record)
	}
}

// recordHandle gives h a record before the kernel learns its ID.
func (v *volume) recordHandle(h *handle, handleID, nodeID uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if h.record = v.records.allocate(); h.record != nil {
		h.record.nodeID, h.record.flags = nodeID, h.flags
		h.record.lockGroup.Store(0)
		h.recordPass()
		f := h.file.Load()
		h.recordFile(f, f.isDirty.Load())
		h.record.handleID.Store(handleID)
	}
}

func (v *volume) releaseRecord(h *handle) {
	if h.lockedFileID.Load() != 0 {
		// The descriptor's locks may be freed after its release.
		v.locks.mutex.Lock()
		defer v.locks.mutex.Unlock()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.records.release(h.record)
	h.record = nil
}

// recordPass requires h.passMutex.
func (h *handle) recordPass() {
	if p := &h.pass; h.record != nil {
		if h.record.reportedContent, h.record.reportedSize, h.record.content = p.reportedContent, p.reportedSize, (contentID{}); p.version != nil {
			h.record.content = getContentID(&p.version.Info)
		}
	}
}

// recordFile requires volume.mutex.
func (h *handle) recordFile(f *file, isDirty bool) {
	if record := h.record; record != nil {
		record.isDirty.Store(true)
		record.fileID, record.keyLength = f.id, uint32(copy(record.key[:], f.key))
		record.isDirty.Store(isDirty && (canChangeFile(h.flags) || f.committedGeneration == 0 && f.sealed != nil))
	}
}

// recordHandles follows a change of f.draft. It requires f.mutex.
func (f *file) recordHandles() {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	for _, h := range f.handles {
		h.recordFile(f, f.isDirty.Load() || f.failure != nil)
	}
}

// addLockCount requires lockManager.mutex.
func (h *handle) addLockCount(delta, groupID int) {
	if h.lockCount += delta; h.record != nil && h.lockCount > 0 {
		h.record.lockGroup.Store(int64(groupID) + 1)
	} else if h.record != nil {
		h.record.lockGroup.Store(0)
	}
}

// restoreDescriptors adds the descriptors of the previous worker, and continues memory.
func (fs *fileSystem) restoreDescriptors(memory *os.File) error {
	const size = maxDescriptorRecords * int(unsafe.Sizeof(descriptorRecord{}))
	if err := memory.Truncate(int64(size)); err != nil {
		return fmt.Errorf("resize the descriptor records to %d bytes: %w", size, err)
	}
	mapping, err := unix.Mmap(int(memory.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %d bytes of descriptor records: %w", size, err)
	}
	records := &fs.volume.records
	records.used = unsafe.Slice((*descriptorRecord)(unsafe.Pointer(&mapping[0])), maxDescriptorRecords)[:0]
	// A record that has ever been used has a node.
	for count := 0; count < cap(records.used) && records.used[:count+1][count].nodeID != 0; count++ {
		records.used = records.used[:count+1]
		if record := &records.used[count]; record.handleID.Load() != 0 {
			fs.restoreDescriptor(record)
		} else {
			records.release(record)
		}
	}
	return nil
}

func (fs *fileSystem) restoreDescriptor(record *descriptorRecord) {
	v, key := fs.volume, string(record.key[:record.keyLength])
	n := fs.nodes.nodes[record.nodeID]
	if n == nil {
		n = fs.nodes.restoreNode(record.nodeID, unix.S_IFREG, key)
	}
	open := &openFile{id: record.handleID.Load(), node: n, flags: record.flags}
	fs.nodes.files[open.id], n.openFiles = open, append(n.openFiles, open)
	if lockGroup := record.lockGroup.Load(); lockGroup != 0 {
		open.descriptor = &lostDescriptor{v, record, v.locks.addLostFence(int(lockGroup - 1))}
		return
	} else if record.isDirty.Load() {
		open.descriptor = &lostDescriptor{v, record, func() {}}
		return
	}
	// The size marks the version as one whose content is not in memory.
	version := &snapshot{Object: client.Object{Info: client.Info{FileID: record.content.fileID, Generation: record.content.generation, Size: 1}}}
	h := v.attachHandle(0, v.getOpenFile(key, &client.Info{FileID: record.fileID}), record.flags)
	h.pass = readPass{version: version, end: unknownPassEnd, isActive: true, reportedSize: record.reportedSize, reportedContent: record.reportedContent}
	h.record, open.descriptor = record, h
}

// lostDescriptor had unacknowledged changes or locks when its worker crashed.
type lostDescriptor struct {
	volume      *volume
	record      *descriptorRecord
	removeFence func()
}

func (*lostDescriptor) read(*request, *fuse.ReadIn) error           { return unix.ESTALE }
func (*lostDescriptor) write(*request, *fuse.WriteIn, []byte) error { return unix.ESTALE }
func (*lostDescriptor) stat(*request) (entry, error)                { return entry{}, unix.ESTALE }
func (*lostDescriptor) update(*request, editor) (entry, error)      { return entry{}, unix.ESTALE }
func (*lostDescriptor) flush(*request, uint64) error                { return unix.ESTALE }
func (*lostDescriptor) sync(*request) error                         { return unix.ESTALE }

func (d *lostDescriptor) release() {
	d.removeFence()
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	d.volume.records.release(d.record)
}
