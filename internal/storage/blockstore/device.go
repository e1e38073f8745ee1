package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

const maxOpenBlocks = 1024

// Device is one directory of blocks, with its health and its queues. It knows nothing of other
// devices, other nodes or placement, and no descriptor or path of a block leaves it.
type Device struct {
	attachmentState
	disk           Disk
	fs             vfs.FS
	directory      string
	subdirectories subdirectoryState
	// permitsSubdirectories reports whether the cluster version allows that layout.
	permitsSubdirectories func() bool
	index                 deviceIndex
	// discardReplaced removes a file of another device.
	discardReplaced func(localBlock)
	files           *FileCache[BlockInfo]
	// nameMutexes make a rename or an unlink atomic with its index update.
	nameMutexes  [64]sync.Mutex
	verification verificationState
	// startupSample is verified before the device is trusted.
	startupSample []localBlock
	pacer         *devicePacer
	// isUnwritable holds from a failure to store a block until a success outside the reserve.
	isUnwritable atomic.Bool
	// mayHaveLostBlocks is Status.MayHaveLostBlocks.
	mayHaveLostBlocks atomic.Bool
	stalls            StallMonitor
	// sampleStalls has a shorter timeout than stalls, and affects only the status.
	sampleStalls StallMonitor
	// The admissions bound the requests that use this device.
	reads, writes     *Admission
	pendingWriteCount atomic.Int32
	// Each of the requests carries a channel that runProber closes.
	listRequests, sampleRequests, identityRequests chan chan struct{}
	// nextListedSubdirectory belongs to findDeletedFiles, and wraps at subdirectoryCount.
	nextListedSubdirectory uint8
	background             sync.WaitGroup
}

// newDevice returns a detached device for directory, which is on disk.
func newDevice(disk Disk, directory string, index deviceIndex, tuning Tuning, permitsSubdirectories func() bool) *Device {
	d := &Device{
		disk: disk, fs: disk.FS, directory: directory, index: index, permitsSubdirectories: permitsSubdirectories, pacer: newDevicePacer(),
		reads: NewAdmission("read block", tuning.MaxRunningReads, tuning.MaxQueuedReads), writes: NewAdmission("write block", 16, 64),
		listRequests: make(chan chan struct{}), sampleRequests: make(chan chan struct{}), identityRequests: make(chan chan struct{}),
	}
	d.verification.requests = make(chan struct{}, 1)
	d.files = NewFileCache(disk.FS, maxOpenBlocks, d.openFile)
	d.detachedAt = time.Now()
	d.detachCause.Store(&errLoading)
	return d
}

func (d *Device) usesSubdirectories() bool {
	return d.subdirectories.isEnabled.Load() || d.permitsSubdirectories()
}

func (d *Device) isFull() bool {
	if d.needsIdentity {
		// The caller must not wait for one of several disks.
		return d.usableBytes.Load() < 0
	}
	return diskio.GetSpace(d.fs, d.directory).GetFullness(0) != diskio.NotFull
}

func (d *Device) openFile(info BlockInfo) (vfs.File, error) {
	block, _ := d.index.getBlock(info.ID)
	block.ID, block.Length = info.ID, info.Length
	file, err := d.fs.Open(d.getPath(block))
	if err == nil && info.isDirect() {
		diskio.BypassPageCache(file)
	}
	return file, err
}

// storeBlock verifies frames and makes them durable, replacing a damaged copy.
func (d *Device) storeBlock(info BlockInfo, frames []byte, origin Origin) error {
	if err := verifyFrames(info.getRange(), frames); err != nil {
		return err
	}
	if d.index.hasWholeBlock(info) {
		return nil
	}
	d.pendingWriteCount.Add(1)
	previous, err := d.writeBlock(info, frames, origin)
	d.pendingWriteCount.Add(-1)
	d.discardIfOnOtherDevice(previous)
	if err != nil || origin.getMaxFullness() == diskio.NotFull {
		d.isUnwritable.Store(err != nil)
	}
	return err
}

// writeBlock returns the entry that the new one has replaced, or zero.
func (d *Device) writeBlock(info BlockInfo, frames []byte, origin Origin) (previous localBlock, _ error) {
	defer d.stalls.StartOperation(writeStallTimeout)()
	if space := diskio.GetSpace(d.fs, d.directory); space.GetFullness(0) > origin.getMaxFullness() {
		return previous, fmt.Errorf("store block %v: the disk has %v: %w", info.ID, space, object.ErrNoSpace)
	}
	block := localBlock{ID: info.ID, Length: info.Length, flags: flagLengthKnown}
	if !d.usesSubdirectories() || d.subdirectories.isDamaged[getSubdirectory(block.ID)].Load() {
		block.flags |= flagFlat
	}
	isDirect := info.isDirect() || origin == OriginUpload && info.Length >= minDirectWriteLength
	previous, err := d.createFile(block, frames, isDirect)
	if !block.hasFlag(flagFlat) && isSubdirectoryDamage(err) {
		block.flags |= flagFlat
		previous, err = d.createFile(block, frames, isDirect)
	}
	return previous, err
}

// createFile writes and publishes the file of block, and returns the result of writeBlock.
func (d *Device) createFile(block localBlock, frames []byte, isDirect bool) (previous localBlock, _ error) {
	temporaryPath := fmt.Sprintf("%s.%x%s", d.getPath(block), rand.Uint64(), temporarySuffix)
	err := d.checkIdentity()
	if err == nil {
		err = d.createParent(block, false)
	}
	if err == nil {
		err = d.writeFile(temporaryPath, frames, isDirect)
	}
	if errors.Is(err, fs.ErrNotExist) && d.createParent(block, true) == nil {
		err = d.writeFile(temporaryPath, frames, isDirect)
	}
	if err == nil {
		previous, err = d.publishFile(temporaryPath, block)
	}
	if err != nil {
		_ = d.fs.Remove(temporaryPath) // The next start removes it otherwise.
		sentinel := object.ErrUnavailable
		if isLackOfSpace(err) {
			sentinel = object.ErrNoSpace
		}
		return previous, fmt.Errorf("store block %v: %w: %w", block.ID, err, sentinel)
	}
	return previous, nil
}

func (d *Device) writeFile(path string, frames []byte, isDirect bool) error {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if isDirect {
		// Readers ignore the zeros that pad the file.
		aligned := acquireBuffer(len(frames))
		defer aligned.release()
		padded := aligned.data[:diskio.AlignUp(len(frames))]
		clear(padded[copy(padded, frames):])
		frames = padded
		diskio.BypassPageCache(file)
	}
	_, err = file.Write(frames)
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (d *Device) lockName(id object.BlockID) *sync.Mutex {
	mutex := &d.nameMutexes[id.Random/cluster.GroupCount%uint64(len(d.nameMutexes))]
	mutex.Lock()
	return mutex
}

// waitForNameChanges returns once the renames and unlinks that had started have ended.
func (d *Device) waitForNameChanges() {
	for index := range d.nameMutexes {
		d.nameMutexes[index].Lock()
		d.nameMutexes[index].Unlock() //nolint:staticcheck,gocritic // Only the wait matters.
	}
}

func (d *Device) publishFile(temporaryPath string, block localBlock) (replaced localBlock, _ error) {
	defer d.lockName(block.ID).Unlock()
	previous, isReplacement := d.index.getBlock(block.ID)
	block.generation = previous.generation
	err := d.fs.Rename(temporaryPath, d.getPath(block))
	if err != nil && (isReplacement || diskio.IsDamage(err)) {
		block.generation++
		err = d.fs.Rename(temporaryPath, d.getPath(block))
	}
	if err == nil {
		err = diskio.SyncDirectory(d.fs, d.getParent(block))
	}
	if err != nil {
		return replaced, err
	}
	d.files.Forget(block.getInfo())
	replaced, isPut := d.index.putBlock(block, true)
	if !isPut {
		return replaced, d.newUnavailableError()
	}
	if isReplacement && d.getPath(previous) != d.getPath(block) {
		_ = d.fs.Remove(d.getPath(previous)) // A damaged inode cannot be unlinked.
		d.files.Forget(previous.getInfo())
	}
	return replaced, nil
}

// deleteUnconditionally is the argument of deleteBlockIf for a block that nothing refers to.
func deleteUnconditionally(removeEntry func()) { removeEntry() }

// deleteBlockIf removes a copy if commit calls removeEntry, which does no I/O. The unlink is not
// synced: a copy that returns after a power loss is surplus or garbage again, and is deleted again.
func (d *Device) deleteBlockIf(id object.BlockID, commit func(removeEntry func())) (isDeleted bool, _ error) {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(id).Unlock()
	block, found := d.index.getBlock(id)
	if found {
		commit(func() {
			d.index.deleteBlock(id)
			isDeleted = true
		})
	}
	if !isDeleted {
		return false, nil
	}
	return true, d.removeFiles(block)
}

// removeFiles unlinks each generation of block. It needs the name's mutex.
func (d *Device) removeFiles(block localBlock) error {
	defer d.files.Forget(block.getInfo())
	err := d.checkIdentity()
	if err == nil {
		for older := block; older.generation > 0; {
			older.generation--
			_ = d.fs.Remove(d.getPath(older)) // A damaged inode cannot be unlinked.
		}
		err = d.fs.Remove(d.getPath(block))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("delete block %v: %w", block.ID, err)
	}
	return nil
}

// readMode says where a read takes its bytes from, and what its failure means.
type readMode uint8

const (
	// readCached may use the page cache and the open descriptors.
	readCached readMode = iota
	// readUncached bypasses the page cache, which would hide damage, and the open
	// descriptors, which would hide that the file was deleted or replaced.
	readUncached
	// readForVerification is readUncached by the verification of the whole device, whose own finds do not restart it.
	readForVerification
)

// readFrames passes the verified frames of r to use, which must not retain them.
// It fails with ErrNotFound without a copy, and marks the copy if it is corrupt.
func (d *Device) readFrames(r Range, use func(frames []byte)) error {
	block, found := d.index.getBlock(r.Block)
	if found && r.Offset+r.Length > block.Length {
		// A copy that stays too short fails the read.
		_, _, _ = d.checkLength(r.Block)
	}
	return d.readFramesWith(readCached, r, use)
}

// readFileUncached fills at least minLength bytes of buffer from offset of the file of block.
func (d *Device) readFileUncached(block localBlock, buffer []byte, offset int64, minLength int) error {
	file, err := d.fs.Open(d.getPath(block))
	if err != nil {
		return err
	}
	defer file.Close()
	diskio.BypassPageCache(file)
	count, err := file.ReadAt(buffer, offset)
	if count >= minLength {
		return nil
	}
	return err
}

func (d *Device) readFramesWith(mode readMode, r Range, use func(frames []byte)) error {
	for {
		block, found := d.index.getBlock(r.Block)
		if !found {
			return object.ErrNotFound
		}
		// A file that was replaced or moved during the read is read again.
		if err := d.readEntry(mode, block, r, use); !errors.Is(err, object.ErrCorrupt) || d.markDamaged(block, mode != readForVerification) {
			return err
		}
	}
}

func (d *Device) readEntry(mode readMode, block localBlock, r Range, use func(frames []byte)) (err error) {
	if r.Offset+r.Length > block.Length {
		return fmt.Errorf("read %v: the block has %d bytes: %w", r, block.Length, object.ErrInvalid)
	}
	first, count := r.getFrameSpan()
	offset, skip, length := first*frameSize, 0, count*frameSize
	if mode != readCached || block.getInfo().isDirect() {
		skip = offset % diskio.Alignment
		length = diskio.AlignUp(skip + length)
	}
	content := acquireBuffer(length)
	defer content.release()
	frames := content.data[skip:][:count*frameSize]
	finish := d.stalls.StartOperation(readStallTimeout)
	if mode == readCached {
		err = d.files.ReadAtLeast(block.getInfo(), content.data[:length], int64(offset-skip), skip+len(frames))
	} else {
		err = d.readFileUncached(block, content.data[:length], int64(offset-skip), skip+len(frames))
	}
	finish()
	switch {
	case diskio.IsTransient(err) || err != nil && d.checkIdentity() != nil:
		return fmt.Errorf("read %v: %w: %w", r, err, object.ErrUnavailable)
	case err != nil:
		return fmt.Errorf("read %v: %w: %w", r, err, object.ErrCorrupt)
	}
	if err := verifyFrames(r, frames); err != nil {
		return err
	}
	use(frames)
	return nil
}

// tryReadFrames is readFrames from the page cache alone, and reports whether it
// called use. It leaves every failure to readFrames.
func (d *Device) tryReadFrames(r Range, use func(frames []byte)) bool {
	block, found := d.index.getBlock(r.Block)
	first, count := r.getFrameSpan()
	if !found || block.getInfo().isDirect() || r.Offset+r.Length > block.Length || count*frameSize > bufferSizes[0] {
		return false
	}
	content := acquireBuffer(count * frameSize)
	defer content.release()
	frames := content.data[:count*frameSize]
	if !d.files.TryReadAt(block.getInfo(), frames, int64(first*frameSize)) || verifyFrames(r, frames) != nil {
		return false
	}
	use(frames)
	return true
}

// verifyBlock reads the whole copy of block id from the device and reports whether it is intact.
func (d *Device) verifyBlock(id object.BlockID) bool { return d.verifyBlockWith(readUncached, id) }

func (d *Device) verifyBlockWith(mode readMode, id object.BlockID) bool {
	block, found := d.index.getBlock(id)
	return found && !block.isDamaged() && d.readFramesWith(mode, block.getInfo().getRange(), func([]byte) {}) == nil
}

// verifyForDrop is verifyBlock for a node that drops its own copy under mapVersion. After the
// return of a site two nodes do, and the second one costs no read.
func (d *Device) verifyForDrop(ctx context.Context, id object.BlockID, mapVersion uint64) (isIntact bool) {
	block, found := d.index.shared.startVerification(id, mapVersion)
	if found = found && block.device == d.index.number; !found || block.hasFlag(flagVerified) {
		return found && !block.isDamaged()
	}
	// An error leaves isIntact false.
	_ = d.runInBackground(ctx, block.Length, func() error {
		isIntact = d.verifyBlock(id)
		return nil
	})
	if isIntact {
		d.index.setFlag(block, flagVerified)
	}
	return isIntact
}
