package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// A block's file name holds its ID, its length and the format version, so the
	// index is rebuilt from one directory listing.
	fileNameFormat  = "%016x%016x-%d.v%d"
	formatVersion   = 1
	temporarySuffix = ".tmp"
	// generationSeparator precedes a localBlock.generation above zero at the end of a file name.
	generationSeparator = "+"
	maxOpenBlocks       = 1024
)

// disk is this node's directory of blocks.
type disk struct {
	fs        vfs.FS
	directory string
	files     *FileCache[BlockInfo]
	// nameMutexes make a rename or an unlink atomic with its index update.
	nameMutexes  [64]sync.Mutex
	verification verificationState
	// isUnwritable holds from a failure to store a block until a success outside the reserve.
	isUnwritable atomic.Bool
	// mayHaveLostBlocks is Status.MayHaveLostBlocks.
	mayHaveLostBlocks atomic.Bool
	stalls            StallMonitor

	mutex  sync.RWMutex
	blocks map[object.BlockID]localBlock
	// unsettled holds the blocks whose settledHash is zero.
	unsettled    map[object.BlockID]struct{}
	byteCount    int64
	damagedCount int
	// changeCount rises whenever a block is stored or found damaged.
	changeCount uint64
}

func openDisk(fileSystem vfs.FS, directory string) (*disk, error) {
	d := &disk{fs: fileSystem, directory: directory, blocks: make(map[object.BlockID]localBlock), unsettled: make(map[object.BlockID]struct{})}
	d.verification.requests = make(chan struct{}, 1)
	d.files = NewFileCache(fileSystem, maxOpenBlocks, d.openFile)
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			_ = fileSystem.Remove(fileSystem.PathJoin(directory, name)) // A damaged inode cannot be unlinked.
			continue
		}
		name, generation := splitGeneration(name)
		info, version, isBlock := parseFileName(name)
		if !isBlock {
			continue
		}
		if version != formatVersion {
			return nil, fmt.Errorf("file %q has block format %d, this build reads format %d: %w", name, version, formatVersion, object.ErrInvalid)
		}
		d.setEntry(localBlock{BlockInfo: info, generation: max(generation, d.blocks[info.ID].generation)})
	}
	d.loadVerificationState()
	// The previous process may have died between a rename and the directory sync.
	return d, d.syncPath()
}

// syncPath syncs the directory and the two ancestors in which MkdirAll may have created an entry.
func (d *disk) syncPath() error {
	parent := d.fs.PathDir(d.directory)
	return errors.Join(diskio.SyncDirectory(d.fs, d.directory), diskio.SyncDirectory(d.fs, parent),
		diskio.SyncDirectory(d.fs, d.fs.PathDir(parent)))
}

func splitGeneration(name string) (baseName string, generation uint16) {
	baseName, suffix, _ := strings.Cut(name, generationSeparator)
	number, err := strconv.ParseUint(suffix, 10, 16)
	if err != nil {
		return name, 0
	}
	return baseName, uint16(number)
}

func parseFileName(name string) (info BlockInfo, version int, isBlock bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &info.ID.Deadline, &info.ID.Random, &info.Length, &version)
	return info, version, err == nil && info.Length <= MaxBlockSize && name == formatFileName(info, version)
}

func formatFileName(info BlockInfo, version int) string {
	return fmt.Sprintf(fileNameFormat, uint64(info.ID.Deadline), info.ID.Random, info.Length, version)
}

// getPath returns the path of the indexed generation of a block. It locks d.mutex.
func (d *disk) getPath(info BlockInfo) string {
	block, _ := d.getBlock(info.ID)
	return d.getGenerationPath(info, block.generation)
}

func (d *disk) getGenerationPath(info BlockInfo, generation uint16) string {
	return d.fs.PathJoin(d.directory, formatGenerationName(info, generation))
}

func formatGenerationName(info BlockInfo, generation uint16) string {
	name := formatFileName(info, formatVersion)
	if generation > 0 {
		name += generationSeparator + strconv.Itoa(int(generation))
	}
	return name
}

func (d *disk) openFile(info BlockInfo) (vfs.File, error) {
	file, err := d.fs.Open(d.getPath(info))
	if err == nil && info.isDirect() {
		diskio.BypassPageCache(file)
	}
	return file, err
}

// storeBlock verifies frames and makes them durable, replacing a damaged copy.
func (d *disk) storeBlock(info BlockInfo, frames []byte, origin Origin) error {
	if err := verifyFrames(info.getRange(), frames); err != nil {
		return err
	}
	if d.hasWholeBlock(info) {
		return nil
	}
	err := d.writeBlock(info, frames, origin)
	if err != nil || origin.getMaxFullness() == diskio.NotFull {
		d.isUnwritable.Store(err != nil)
	}
	return err
}

func (d *disk) writeBlock(info BlockInfo, frames []byte, origin Origin) error {
	defer d.stalls.StartOperation(writeStallTimeout)()
	if space := diskio.GetSpace(d.fs, d.directory); space.GetFullness(0) > origin.getMaxFullness() {
		return fmt.Errorf("store block %v: the disk has %d bytes free and a reserve of %d: %w",
			info.ID, space.FreeBytes, space.ReserveBytes, object.ErrNoSpace)
	}
	temporaryPath := fmt.Sprintf("%s.%x%s", d.getPath(info), rand.Uint64(), temporarySuffix)
	isDirect := info.isDirect() || origin == OriginUpload && info.Length >= minDirectWriteLength
	err := d.writeFile(temporaryPath, frames, isDirect)
	if errors.Is(err, fs.ErrNotExist) && d.recreateDirectory() == nil {
		err = d.writeFile(temporaryPath, frames, isDirect)
	}
	if err == nil {
		err = d.publishFile(temporaryPath, info)
	}
	if err != nil {
		_ = d.fs.Remove(temporaryPath) // The next start removes it otherwise.
		sentinel := object.ErrUnavailable
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			sentinel = object.ErrNoSpace
		}
		return fmt.Errorf("store block %v: %w: %w", info.ID, err, sentinel)
	}
	return nil
}

// recreateDirectory fails if the parent is missing too, as on a disk that was unmounted.
func (d *disk) recreateDirectory() error {
	if _, err := d.fs.Stat(d.fs.PathDir(d.directory)); err != nil {
		return err
	}
	return errors.Join(d.fs.MkdirAll(d.directory, 0o700), d.syncPath())
}

func (d *disk) writeFile(path string, frames []byte, isDirect bool) error {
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

func (d *disk) lockName(id object.BlockID) *sync.Mutex {
	mutex := &d.nameMutexes[id.Random%uint64(len(d.nameMutexes))]
	mutex.Lock()
	return mutex
}

func (d *disk) publishFile(temporaryPath string, info BlockInfo) error {
	defer d.lockName(info.ID).Unlock()
	previous, isReplacement := d.getBlock(info.ID)
	generation := previous.generation
	err := d.fs.Rename(temporaryPath, d.getGenerationPath(info, generation))
	if err != nil && (isReplacement || diskio.IsDamage(err)) {
		generation++
		err = d.fs.Rename(temporaryPath, d.getGenerationPath(info, generation))
	}
	if err != nil {
		return err
	}
	if isReplacement && previous.Length != info.Length {
		_ = d.fs.Remove(d.getGenerationPath(previous.BlockInfo, previous.generation)) // A damaged inode cannot be unlinked.
		d.files.Forget(previous.BlockInfo)
	}
	if err := diskio.SyncDirectory(d.fs, d.directory); err != nil {
		return err
	}
	d.files.Forget(info)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.setEntry(localBlock{BlockInfo: info, storedAt: time.Now(), generation: generation, isLengthKnown: true})
	return nil
}

// deleteBlock removes a copy. The unlink is not synced: a copy that returns
// after a power loss is surplus or garbage again, and is deleted again.
func (d *disk) deleteBlock(id object.BlockID) error {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(id).Unlock()
	block, found := d.getBlock(id)
	if !found {
		return nil
	}
	d.mutex.Lock()
	d.deleteEntry(id)
	d.mutex.Unlock()
	for generation := range block.generation {
		_ = d.fs.Remove(d.getGenerationPath(block.BlockInfo, generation)) // A damaged inode cannot be unlinked.
	}
	err := d.fs.Remove(d.getGenerationPath(block.BlockInfo, block.generation))
	d.files.Forget(block.BlockInfo)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("delete block %v: %w", id, err)
	}
	return nil
}

// readFrames passes the verified frames of r to use, which must not retain them.
// It fails with ErrNotFound without a copy, and marks the copy if it is corrupt.
func (d *disk) readFrames(r Range, use func(frames []byte)) error {
	return d.readFramesFrom(false, r, use)
}

// readDevice is FileCache.ReadAtLeast past the page cache, which would hide damage, and
// past the open descriptors, which would hide that the file was deleted or replaced.
func (d *disk) readDevice(info BlockInfo, buffer []byte, offset int64, minLength int) error {
	file, err := d.fs.Open(d.getPath(info))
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

// readFramesFrom is readFrames, with readDevice if isDevice.
func (d *disk) readFramesFrom(isDevice bool, r Range, use func(frames []byte)) error {
	read := d.files.ReadAtLeast
	if isDevice {
		read = d.readDevice
	}
	block, found := d.getBlock(r.Block)
	if !found {
		return object.ErrNotFound
	}
	if r.Offset+r.Length > block.Length {
		// A copy that stays too short fails the read.
		_, _, _ = d.checkLength(r.Block)
		block, _ = d.getBlock(r.Block)
	}
	if r.Offset+r.Length > block.Length {
		return fmt.Errorf("read %v: the block has %d bytes: %w", r, block.Length, object.ErrInvalid)
	}
	first, count := r.getFrameSpan()
	offset, skip, length := first*frameSize, 0, count*frameSize
	if isDevice || block.isDirect() {
		skip = offset % diskio.Alignment
		length = diskio.AlignUp(skip + length)
	}
	content := acquireBuffer(length)
	defer content.release()
	frames := content.data[skip:][:count*frameSize]
	finish := d.stalls.StartOperation(readStallTimeout)
	err := read(block.BlockInfo, content.data[:length], int64(offset-skip), skip+len(frames))
	finish()
	switch {
	case err == nil:
		err = verifyFrames(r, frames)
		if err == nil {
			use(frames)
			return nil
		}
	case !isTransient(err):
		err = fmt.Errorf("read %v: %w: %w", r, err, object.ErrCorrupt)
	default:
		return fmt.Errorf("read %v: %w: %w", r, err, object.ErrUnavailable)
	}
	if !d.markDamaged(block) {
		return object.ErrNotFound
	}
	return err
}

// isTransient reports whether readErr describes the process and not the file.
func isTransient(readErr error) bool {
	causes := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN, fs.ErrClosed}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(readErr, cause) })
}

// tryReadFrames is readFrames from the page cache alone, and reports whether it
// called use. It leaves every failure to readFrames.
func (d *disk) tryReadFrames(r Range, use func(frames []byte)) bool {
	block, found := d.getBlock(r.Block)
	first, count := r.getFrameSpan()
	if !found || block.isDirect() || r.Offset+r.Length > block.Length || count*frameSize > bufferSizes[0] {
		return false
	}
	content := acquireBuffer(count * frameSize)
	defer content.release()
	frames := content.data[:count*frameSize]
	if !d.files.TryReadAt(block.BlockInfo, frames, int64(first*frameSize)) || verifyFrames(r, frames) != nil {
		return false
	}
	use(frames)
	return true
}

// verifyBlock reads the whole copy of block id from the device and reports whether it is intact.
func (d *disk) verifyBlock(id object.BlockID) bool {
	block, found := d.getBlock(id)
	if !found || block.isDamaged {
		return false
	}
	return d.readFramesFrom(true, block.getRange(), func([]byte) {}) == nil
}
