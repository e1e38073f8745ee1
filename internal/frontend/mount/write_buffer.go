package mount

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// uploadThreshold is the length from which a sequential write is streamed
	// to the block store instead of being kept in memory.
	uploadThreshold = 1 << 20
	// A write buffer that reaches one of these limits is committed.
	maxWriteBufferMemory, maxWriteBufferRanges = 64 << 20, 4096
	// maxAppendSize is the size at which buffered appends are committed.
	maxAppendSize = 16 << 20
	// While memory is low, a write buffer uploads or commits from reducedWriteBufferMemory on.
	reducedWriteBufferMemory = 256 << 10
	// uploadBufferSize is the memory of a clientcore.Uploader between writes.
	uploadBufferSize = clientwire.BlockSize
	// maxUnbufferedUploads bounds the concurrent writes of write buffers without such a buffer.
	maxUnbufferedUploads = 16
	notTruncated         = math.MaxInt64
)

// writeBuffer is the uncommitted changes of one object. From lowest to highest its
// layers are the committed bytes below keptSize, lower, ranges and appended.
type writeBuffer struct {
	volume *volume
	// keptSize is the smallest size that the object was truncated to. Zero makes
	// the write buffer a replacement of the whole content.
	keptSize int64
	// rewrite describes the latest truncation to zero, or the content of a new file.
	rewrite openfile.Rewrite
	// isImmediate says that the truncating call commits the replacement, which therefore follows all other commits.
	isImmediate bool
	// firstChangeAt is the clock time of the first change of the content, or zero.
	firstChangeAt time.Duration
	// size is the exact size if the object was truncated, and otherwise a minimum.
	size int64
	// lower, at lowerOffset, is the content of a renamed file or of uploader.
	lower        clientcore.Value
	lowerOffset  int64
	uploader     *clientcore.Uploader
	cancelUpload context.CancelFunc
	// uploadedSize is the length of lower while writes may continue uploader.
	uploadedSize int64
	isUploading  bool
	// hasUploadBuffer says that memorySize includes uploadBufferSize.
	hasUploadBuffer bool
	ranges          openfile.Ranges
	// appended goes to wherever the end is at commit. It is empty if the object
	// was truncated, and no positional change may follow it.
	appended   []byte
	attributes clientcore.Attributes
	mask       clientcore.AttributeMask
	memorySize int64
	// fence is the lock session that the commit depends on, if any.
	fence *filelock.Fence
	// writers have been told that their changes were accepted.
	writers []writer
}

func newWriteBuffer(v *volume) *writeBuffer {
	return &writeBuffer{volume: v, keptSize: notTruncated}
}

func (d *writeBuffer) isReplacement() bool { return d.keptSize == 0 }

func (d *writeBuffer) isFull() bool {
	return d.memorySize >= maxWriteBufferMemory || len(d.ranges) >= maxWriteBufferRanges ||
		len(d.appended) >= maxAppendSize
}

func (d *writeBuffer) isMemoryLow() bool {
	return d.volume.dirtyMemory.Load() > d.volume.limits.lowDirty
}

func (d *writeBuffer) addMemory(size int64) {
	d.memorySize += size
	d.volume.dirtyMemory.Add(size)
}

func (d *writeBuffer) discard() {
	d.addMemory(-d.memorySize)
	if d.uploader != nil {
		go d.uploader.Close() //nolint:errcheck // It may wait for the store, and always returns nil.
		d.cancelUpload()
	}
}

// getInfo returns base with the write buffer applied.
func (d *writeBuffer) getInfo(base clientcore.Info) clientcore.Info {
	base.Size = max(min(base.Size, d.keptSize), d.size) + int64(len(d.appended))
	base.Merge(&d.attributes, d.mask)
	if d.attributes.ChangeTime != 0 {
		base.ChangeTime = d.attributes.ChangeTime
	}
	return base
}

func (d *writeBuffer) markModified() {
	now := time.Now().UnixNano()
	d.attributes.ModifyTime, d.attributes.ChangeTime = now, now
	d.firstChangeAt = cmp.Or(d.firstChangeAt, clock.Now())
	d.mask |= clientcore.SetModifyTime
}

// getKeptGeneration returns the generation of base, or zero if d may have changed its content. d may be nil.
func (d *writeBuffer) getKeptGeneration(base *clientcore.Info) clientcore.Version {
	if d != nil && d.mask&clientcore.SetModifyTime != 0 {
		return 0
	}
	return base.Generation
}

func (d *writeBuffer) applyChange(w waiter, c *fstree.Change) error {
	if c.IsResize {
		if err := d.truncate(w, c.Size); err != nil {
			return err
		}
	}
	// Removals stay in the list, which is applied in order.
	extended := slices.DeleteFunc(slices.Clone(d.attributes.Extended), func(earlier clientcore.ExtendedAttribute) bool {
		return slices.ContainsFunc(c.Attributes.Extended,
			func(later clientcore.ExtendedAttribute) bool { return later.Name == earlier.Name })
	})
	d.attributes.Merge(&c.Attributes, c.Mask)
	d.attributes.Extended = slices.Concat(extended, c.Attributes.Extended)
	if c.Mask&clientcore.SetMode != 0 {
		d.mask &^= object.ClearPrivileges
	}
	d.mask |= c.Mask
	d.attributes.ChangeTime = time.Now().UnixNano()
	return nil
}

func (d *writeBuffer) truncate(w waiter, size int64) error {
	d.rewrite.BeginChange(clock.Now(), d.size, size, 0)
	if err := d.finishUpload(w); err != nil {
		return err
	}
	d.rewrite.EndChange(clock.Now())
	d.isUploading = d.isUploading && size >= d.lowerOffset+d.uploadedSize
	d.lower = d.lower.Slice(0, max(0, size-d.lowerOffset))
	d.addMemory(-d.ranges.Truncate(size))
	d.keptSize, d.size = min(d.keptSize, size), size
	d.markModified()
	return nil
}

func (d *writeBuffer) append(w waiter, data []byte) error {
	if d.keptSize != notTruncated {
		return d.write(w, d.size, data)
	}
	d.appended = append(d.appended, data...)
	d.addMemory(int64(len(data)))
	d.markModified()
	return nil
}

// write copies data. After an error the write buffer must be discarded.
func (d *writeBuffer) write(w waiter, offset int64, data []byte) error {
	d.rewrite.BeginChange(clock.Now(), d.size, offset, int64(len(data)))
	defer func() { d.rewrite.EndChange(clock.Now()) }()
	d.size = max(d.size, offset+int64(len(data)))
	d.markModified()
	if d.hasUploadBuffer && d.ranges.GetEnd() <= offset && d.continuesUpload(offset) {
		return d.upload(w, data)
	}
	index, addedSize := d.ranges.Write(offset, data)
	d.addMemory(addedSize)
	written := d.ranges[index]
	isLong := len(written.Data) >= uploadThreshold || len(written.Data) >= reducedWriteBufferMemory && d.isMemoryLow()
	startsUpload := d.uploader == nil && d.lower.GetSize() == 0
	if !isLong || !startsUpload && !d.continuesUpload(written.Offset) {
		return nil
	}
	if startsUpload {
		var ctx context.Context
		ctx, d.cancelUpload = context.WithCancel(d.volume.ctx)
		d.uploader, d.isUploading, d.lowerOffset = d.volume.client.NewUploader(ctx), true, written.Offset
	}
	d.ranges = slices.Delete(d.ranges, index, index+1)
	defer d.addMemory(-int64(len(written.Data)))
	if !d.hasUploadBuffer && d.isMemoryLow() {
		return d.uploadUnbuffered(w, written.Data)
	}
	if !d.hasUploadBuffer {
		d.hasUploadBuffer = true
		d.addMemory(uploadBufferSize)
	}
	return d.upload(w, written.Data)
}

func (d *writeBuffer) continuesUpload(offset int64) bool {
	return d.isUploading && offset == d.lowerOffset+d.uploadedSize
}

// uploadUnbuffered waits until data has been stored.
func (d *writeBuffer) uploadUnbuffered(w waiter, data []byte) error {
	err := d.volume.unbufferedUploads.Lock(w)
	if err != nil {
		return unix.EBUSY
	}
	defer d.volume.unbufferedUploads.Unlock()
	err = d.upload(w, data)
	if err != nil {
		return err
	}
	return d.finishUpload(w)
}

// abortUploadWith ends the upload, which outlives single requests, if w's
// context ends before the returned function is called.
func (d *writeBuffer) abortUploadWith(w waiter) (stop func() bool) {
	return context.AfterFunc(w.GetContext(), d.cancelUpload)
}

func (d *writeBuffer) upload(w waiter, data []byte) error {
	defer d.abortUploadWith(w)()
	d.uploadedSize += int64(len(data))
	_, err := d.uploader.Write(data)
	return err
}

// finishUpload makes lower current and renews its deadline.
func (d *writeBuffer) finishUpload(w waiter) error {
	if d.uploader == nil {
		return nil
	}
	defer d.abortUploadWith(w)()
	value, err := d.uploader.Flush()
	if err != nil {
		return err
	}
	if !d.isUploading {
		value = value.Slice(0, d.lower.GetSize())
	}
	d.lower = value
	return nil
}

// read returns up to length bytes at offset, given the committed size and a
// function that fills a buffer with the committed bytes at offset.
func (d *writeBuffer) read(r *request, offset, length, baseSize int64, readBase func([]byte) error) ([]byte, error) {
	size := d.getInfo(clientcore.Info{Size: baseSize}).Size
	buffer := r.GetBuffer(int(max(0, min(length, size-offset))))
	clear(buffer)
	if base := fstree.GetRange(buffer, 0, max(0, min(baseSize, d.keptSize)-offset)); len(base) > 0 {
		if err := readBase(base); err != nil {
			return nil, err
		}
	}
	end := offset + int64(len(buffer))
	if start := max(offset, d.lowerOffset); start < min(end, d.lowerOffset+max(d.uploadedSize, d.lower.GetSize())) {
		if err := d.finishUpload(r); err != nil {
			return nil, err
		}
		data, err := d.volume.client.ReadValue(r.GetContext(), d.lower.Slice(start-d.lowerOffset, end-start))
		if err != nil {
			return nil, err
		}
		copy(buffer[start-offset:], data)
	}
	d.ranges.CopyTo(buffer, offset)
	appended := openfile.Range{Offset: size - int64(len(d.appended)), Data: d.appended}
	appended.CopyTo(buffer, offset)
	return buffer, nil
}

// getValue returns the whole content on top of base. Call finishUpload first.
func (d *writeBuffer) getValue(base clientcore.Value) clientcore.Value {
	base = base.Slice(0, min(base.GetSize(), d.keptSize))
	size := max(base.GetSize(), d.size)
	base = clientcore.Concat(base, clientcore.Zeros(size-base.GetSize()))
	if lowerEnd := d.lowerOffset + d.lower.GetSize(); lowerEnd > d.lowerOffset {
		base = clientcore.Concat(base.Slice(0, d.lowerOffset), d.lower, base.Slice(lowerEnd, size-lowerEnd))
	}
	parts, position := make([]clientcore.Value, 0, 2*len(d.ranges)+2), int64(0)
	for _, written := range d.ranges {
		parts = append(parts, base.Slice(position, written.Offset-position), clientcore.Bytes(written.Data))
		position = written.GetEnd()
	}
	return clientcore.Concat(append(parts, base.Slice(position, size-position), clientcore.Bytes(d.appended))...)
}

// getMutations returns the changes of key. If the object is new, created
// describes it.
func (d *writeBuffer) getMutations(w waiter, key string, created *clientcore.Info) ([]clientcore.Mutation, error) {
	if err := d.finishUpload(w); err != nil {
		return nil, err
	}
	if created != nil {
		const allTimes = clientcore.SetAccessTime | clientcore.SetModifyTime
		info := d.getInfo(*created)
		return []clientcore.Mutation{clientcore.Put(key, d.getValue(clientcore.Value{})).WithAttributes(info.Attributes,
			allTimes).WithFileID(info.FileID).WithGeneration(d.getKeptGeneration(created))}, nil
	}
	if d.isReplacement() {
		return []clientcore.Mutation{
			clientcore.Put(key, d.getValue(clientcore.Value{})).WithAttributes(d.attributes, d.mask).WithSameIdentity(),
		}, nil
	}
	var mutations []clientcore.Mutation
	if d.keptSize != notTruncated {
		mutations = append(mutations, clientcore.Truncate(key, d.keptSize))
		if d.size > d.keptSize {
			mutations = append(mutations, clientcore.Truncate(key, d.size))
		}
	}
	if d.lower.GetSize() > 0 {
		mutations = append(mutations, clientcore.Patch(key, d.lowerOffset, d.lower))
	}
	for _, written := range d.ranges {
		mutations = append(mutations, clientcore.Patch(key, written.Offset, clientcore.Bytes(written.Data)))
	}
	if len(d.appended) > 0 {
		mutations = append(mutations, clientcore.Append(key, clientcore.Bytes(d.appended)))
	}
	if len(mutations) == 0 {
		return []clientcore.Mutation{clientcore.SetAttributes(key, d.attributes, d.mask)}, nil
	}
	mutations[len(mutations)-1] = mutations[len(mutations)-1].WithAttributes(d.attributes, d.mask)
	return mutations, nil
}

// recordTruncation follows a truncation of d to zero. truncated is the version that it erases, or nil.
func (d *writeBuffer) recordTruncation(truncated *fstree.Record) {
	var base clientcore.Info
	if truncated != nil {
		base = truncated.Info
	}
	d.rewrite = openfile.NewRewrite(clock.Now(), base)
}

// raiseTimes precedes a commit that keeps the changes of current, which may be later than those of d.
func (d *writeBuffer) raiseTimes(current *clientcore.Info) {
	if d.attributes.ModifyTime == d.attributes.ChangeTime {
		d.attributes.ModifyTime = max(d.attributes.ModifyTime, current.ModifyTime)
	}
	d.attributes.ChangeTime = max(d.attributes.ChangeTime, current.ChangeTime)
}

// dropPrivileges clears the bits that a write by caller clears in a file that has mode,
// or that gets them before the commit.
func (d *writeBuffer) dropPrivileges(caller *fuse.Caller, mode uint32) {
	keepsBits := caller.Uid == 0
	if object.DropPrivileges(mode) != mode {
		keepsBits = permission.HasCapability(caller, unix.CAP_FSETID, nil)
	}
	if !keepsBits {
		d.mask |= object.ClearPrivileges
	}
}

// canFlattenRanges reports whether flattenRanges would avoid a commit in the middle of a rewrite.
func (d *writeBuffer) canFlattenRanges() bool {
	return d.isReplacement() && len(d.ranges) >= maxWriteBufferRanges && d.size <= maxFlattenedSize && !d.isMemoryLow()
}

// flattenRanges stores the content of a replacement as one write. After an error the write buffer must be discarded.
func (d *writeBuffer) flattenRanges(w waiter) error {
	err := d.finishUpload(w)
	if err != nil {
		return err
	}
	content, err := d.volume.client.ReadValue(w.GetContext(), d.getValue(clientcore.Value{}))
	if err != nil {
		return err
	}
	rewrite := d.rewrite
	defer func() { d.rewrite = rewrite }()
	d.discard()
	d.ranges, d.lower, d.lowerOffset, d.uploader, d.uploadedSize = nil, clientcore.Value{}, 0, nil, 0
	d.isUploading, d.hasUploadBuffer = false, false
	return d.write(w, 0, content)
}

// maxFlattenedSize bounds the memory of flattenRanges.
const maxFlattenedSize = 16 << 20
