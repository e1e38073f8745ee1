package volume

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// MaxDescriptorRecords bounds the descriptors that can outlive a crash, and so those that can take a lock. A record
// takes memory only once it has been used. Only tests change the value.
var MaxDescriptorRecords = 1 << 17

// descriptorRecord lies in memory that the supervisor keeps, so that the next
// worker can continue a descriptor. Both run one executable, so the layout needs
// no version. Every field is written before the reply that depends on it.
type descriptorRecord struct {
	// handleID is zero while the record is free or being filled.
	handleID atomic.Uint64
	// isDirty says that a crash would lose changes that the caller has not been
	// told about, and isMoving that the address or locks is being written.
	isDirty, isMoving atomic.Bool
	// mayHaveApplied is handle.hasUnacknowledgedCommit, and is also set during a commit.
	mayHaveApplied atomic.Bool
	// hasDroppedWrites is that of a LostDescriptor.
	hasDroppedWrites bool
	locks            filelock.Record
	nodeID, fileID   uint64
	pass             readpass.Record
	openerThreadID   uint32
	flags, keyLength uint32
	ancestorCount    int
	ancestors        [object.MaxKeyDepth]uint64
	key              [clientcore.MaxKeyLength]byte
}

// descriptorRecords allocates records. Volume.mutex guards it. The zero value,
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
		record.hasDroppedWrites = false
		d.free = append(d.free, record)
	}
}

// RecordHandle gives h a record before the kernel learns its ID.
func (v *Volume) RecordHandle(h *Handle, handleID uint64, n *kernelcache.Node) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	h.Node = n
	h.record = v.records.allocate()
	if h.record != nil {
		h.record.nodeID, h.record.flags, h.record.openerThreadID = n.ID, h.flags, h.OpenerThreadID
		h.record.locks = *cmp.Or(h.locks, new(filelock.Record))
		h.Pass.SetRecord(&h.record.pass)
		f := h.File.Load()
		h.record.mayHaveApplied.Store(h.hasUnacknowledgedCommit.Load())
		h.recordFile(f, false)
		h.recordAddress(f.Address)
		h.record.handleID.Store(handleID)
	}
}

// CanRecordLocks reports whether the next worker would find the locks of h after a crash. Without a supervisor there is no next worker.
func (h *Handle) CanRecordLocks() bool {
	v := h.File.Load().volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return h.record != nil || cap(v.records.used) == 0
}

func releaseRecord(v *Volume, h *Handle) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.records.release(h.record)
	h.record = nil
}

// recordAddress requires Volume.mutex.
func (h *Handle) recordAddress(at fstree.Address) {
	if record := h.record; record != nil {
		record.isMoving.Store(true)
		record.fileID, record.keyLength = at.FileID, uint32(copy(record.key[:], at.Key))
		record.ancestorCount = copy(record.ancestors[:], at.Ancestors.AppendFileIDs(record.ancestors[:0]))
		record.isMoving.Store(false)
	}
}

// recordFile requires Volume.mutex.
func (h *Handle) recordFile(f *File, hasChanges bool) {
	if record := h.record; record != nil {
		record.isDirty.Store(hasChanges || f.isPending())
	}
}

// recordHandles follows a change of f.WriteBuffer. It requires f.mutex.
func (f *File) recordHandles() {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	for _, h := range f.Handles {
		h.recordFile(f, h.hasBufferedChanges.Load() || h.loss.Load() != nil || h.partial != nil)
	}
}

// RecordLocks implements filelock.Descriptor.
func (h *Handle) RecordLocks(locks *filelock.Record) {
	if h.locks != nil && *h.locks == *locks {
		return
	}
	// The descriptor's locks may be freed after its record.
	v := h.File.Load().volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	h.locks = locks
	if record := h.record; record != nil {
		record.isMoving.Store(true)
		record.locks = *locks
		record.isMoving.Store(false)
	}
}

// RestoreDescriptors adds the descriptors of the previous worker, and continues memory.
func (v *Volume) RestoreDescriptors(memory *os.File, nodes *kernelcache.Table) error {
	tableOffset := MaxDescriptorRecords * int(unsafe.Sizeof(descriptorRecord{}))
	attemptOffset := tableOffset + int(unsafe.Sizeof(unsyncedFileTable{}))
	size := attemptOffset + int(unsafe.Sizeof(backend.AttemptTable{}))
	if err := memory.Truncate(int64(size)); err != nil {
		return fmt.Errorf("resize the descriptor records to %d bytes: %w", size, err)
	}
	mapping, err := unix.Mmap(int(memory.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %d bytes of descriptor records: %w", size, err)
	}
	v.losses.restoreLosses((*unsyncedFileTable)(unsafe.Pointer(&mapping[tableOffset])))
	v.Store.RestoreAttempts((*backend.AttemptTable)(unsafe.Pointer(&mapping[attemptOffset])))
	records := &v.records
	records.used = unsafe.Slice((*descriptorRecord)(unsafe.Pointer(&mapping[0])), MaxDescriptorRecords)[:0]
	hasLostChanges := v.Store.Client.HasUnreportedDrop()
	// A record that has ever been used has a node.
	for count := 0; count < cap(records.used) && records.used[:count+1][count].nodeID != 0; count++ {
		records.used = records.used[:count+1]
		record := &records.used[count]
		hasLostChanges = hasLostChanges || record.handleID.Load() != 0 && record.isDirty.Load()
	}
	// Once every record has been used, a descriptor without one may have had changes.
	hasLostChanges = hasLostChanges || len(records.used) == cap(records.used)
	for index := range records.used {
		if record := &records.used[index]; record.handleID.Load() != 0 {
			restoreDescriptor(v, nodes, record, hasLostChanges)
		} else {
			records.release(record)
		}
	}
	v.Store.Locks.StartRecovery()
	return nil
}

// restoreDescriptor loses the descriptor's locks if hasLostChanges, because those may have been made under any of them.
func restoreDescriptor(v *Volume, nodes *kernelcache.Table, record *descriptorRecord, hasLostChanges bool) {
	ancestors := fstree.NewAncestry(record.ancestors[:record.ancestorCount], nil)
	at := fstree.Address{Key: string(record.key[:record.keyLength]), FileID: record.fileID, Ancestors: ancestors}
	restore := func(opened fstree.Descriptor) *kernelcache.Node {
		return nodes.RestoreFile(record.handleID.Load(), record.nodeID, at, record.flags, opened)
	}
	hasLocks := record.locks.RangeCount > 0
	record.hasDroppedWrites = record.hasDroppedWrites || hasLocks && hasLostChanges
	// The crash may have interrupted a synchronous write, which its caller must not repeat as if it had failed.
	hasLostChanges = hasLostChanges || record.mayHaveApplied.Load()
	hasLostLocks := hasLocks && (hasLostChanges || backend.IsUnlinkedKey(at.Key) || !v.Store.Locks.CanRestore(&record.locks))
	if hasLostLocks || record.isDirty.Load() || record.isMoving.Load() {
		lost := newLostDescriptor(v, record, &record.locks, record.fileID, record.openerThreadID)
		lost.mayHaveApplied, lost.hasDroppedWrites = record.mayHaveApplied.Load(), record.hasDroppedWrites
		restore(lost)
		return
	}
	f := v.shareFile(newCommittedFile(v, at, &clientcore.Info{FileID: record.fileID}))
	h := f.attachHandle(newHandle(record.openerThreadID, record.flags))
	h.Pass.Restore(&record.pass, at.Key)
	h.hasUnacknowledgedCommit.Store(record.mayHaveApplied.Load())
	h.record, h.Node = record, restore(h)
	if hasLocks {
		h.LockedFileID.Store(record.locks.Locker.FileID)
		v.Store.Locks.RestoreLocks(record.locks, h, object.GetParent(at.Key))
	}
}

// LostDescriptor had unacknowledged changes or locks when its worker crashed.
type LostDescriptor struct {
	volume *Volume
	record *descriptorRecord
	// Volume.mutex guards locks.
	locks          filelock.Record
	fileID         uint64
	openerThreadID uint32
	removeFence    func()
	// mayHaveApplied is that of the descriptorRecord.
	mayHaveApplied bool
	// hasDroppedWrites says that the crash has dropped changes that may have been made under locks.
	hasDroppedWrites bool
}

// newLostDescriptor takes the fields of a descriptorRecord. It runs before the worker serves.
func newLostDescriptor(v *Volume, record *descriptorRecord, locks *filelock.Record, fileID uint64, openerThreadID uint32) *LostDescriptor {
	d := &LostDescriptor{volume: v, record: record, fileID: fileID, openerThreadID: openerThreadID, removeFence: func() {}}
	if locks.RangeCount > 0 {
		d.locks = locks.AsLost()
		d.removeFence = sync.OnceFunc(v.Store.Locks.AddLostLock(locks.Locker))
	}
	if record != nil {
		// The next worker must not take the locks back.
		record.locks = d.locks
	}
	return d
}

// RecordState fills the empty journal and records of a worker that has decoded its predecessor's state.
func (v *Volume) RecordState(nodes *kernelcache.Table) {
	nodes.RewriteJournal()
	for _, open := range nodes.GetOpenFiles() {
		id := open.ID
		switch d := open.Descriptor.(type) {
		case *Handle:
			v.RecordHandle(d, id, open.Node)
			v.ReadMemory.Charge(&d.Pass)
		case *LostDescriptor:
			d.record = v.records.allocate()
			if d.record != nil {
				d.record.nodeID, d.record.flags, d.record.fileID = open.Node.ID, open.Flags, d.fileID
				d.record.openerThreadID, d.record.locks = d.openerThreadID, d.locks
				d.record.isDirty.Store(true)
				d.record.mayHaveApplied.Store(d.mayHaveApplied)
				d.record.handleID.Store(id)
			}
		}
	}
	for _, f := range v.GetOpenFiles() {
		f.recordHandles()
	}
	recordDecodedLosses(v)
}

// Read implements fstree.Descriptor.
func (*LostDescriptor) Read(*request, *fuse.ReadIn) error { return unix.ESTALE }

// Stat implements fstree.Descriptor.
func (*LostDescriptor) Stat(*request) (fstree.Entry, error) { return fstree.Entry{}, unix.ESTALE }

// Update implements fstree.Descriptor.
func (*LostDescriptor) Update(*request, fstree.Editor) (fstree.Entry, error) {
	return fstree.Entry{}, unix.ESTALE
}

// Flush implements fstree.Descriptor.
func (d *LostDescriptor) Flush(r *request, _ uint64) error { return d.Sync(r) }

// Write may repeat a call that the crash has interrupted, whose error the caller then discards.
func (d *LostDescriptor) Write(r *request, _ *fuse.WriteIn, _ []byte) error { return d.Sync(r) }

// Sync implements fstree.Descriptor.
func (d *LostDescriptor) Sync(r *request) error {
	if d.mayHaveApplied {
		d.volume.Store.WaitForCrashedCommits(r)
		return unix.EIO
	}
	return unix.ESTALE
}

// Unlock serves a lock request of type F_UNLCK. It ends the fence once none of the lost locks remains, also if it returns an error.
func (d *LostDescriptor) Unlock(input *fuse.LkIn) (err error) {
	d.volume.mutex.Lock()
	hadLocks := d.locks.RangeCount > 0
	d.locks.RemoveRange(input)
	hasLocks := d.locks.RangeCount > 0
	if d.hasDroppedWrites && hadLocks && (!hasLocks || !filelock.CanDeferUnlockError(input.Lk.Start)) {
		err = unix.EIO
	}
	if d.record != nil {
		d.record.locks = d.locks
		// Without locks, the next worker would continue the descriptor.
		d.record.isDirty.Store(true)
	}
	d.volume.mutex.Unlock()
	if !hasLocks {
		d.removeFence()
	}
	return err
}

// Release implements fstree.Descriptor.
func (d *LostDescriptor) Release() {
	d.removeFence()
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	d.volume.records.release(d.record)
}
