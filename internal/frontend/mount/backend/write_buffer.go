package backend

import (
	"cmp"
	"context"
	"fmt"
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
	// UploadThreshold is the length from which a sequential write is streamed
	// to the block store instead of being kept in memory.
	UploadThreshold = 1 << 20
	// maxWriteBufferMemory is the size at which a write buffer is committed.
	maxWriteBufferMemory = 64 << 20
	// MaxAppendSize is the size at which buffered appends are committed.
	MaxAppendSize = 16 << 20
	// ReducedWriteBufferMemory is the size from which a write buffer uploads or commits while memory is low.
	ReducedWriteBufferMemory = 256 << 10
	// UploadBufferSize is the memory of a clientcore.Uploader between writes.
	UploadBufferSize = clientwire.BlockSize
	// MaxUnbufferedUploads bounds the concurrent writes of write buffers without such a buffer.
	MaxUnbufferedUploads = 16
	// NotTruncated is the KeptSize of a buffer without a truncation.
	NotTruncated = math.MaxInt64
)

// ErrWaitEnded says that a caller has stopped waiting for an upload or a commit, which goes on.
var ErrWaitEnded = fmt.Errorf("the wait for the file's upload or commit has ended: %w", clientcore.ErrUnavailable)

// WriteBuffer is the uncommitted changes of one object. From lowest to highest its
// layers are the committed bytes below KeptSize, Lower, Ranges and Appended.
type WriteBuffer struct {
	store *Store
	// KeptSize is the smallest size that the object was truncated to. Zero makes
	// the write buffer a replacement of the whole content.
	KeptSize int64
	// Rewrite describes the latest truncation to zero, or the content of a new file.
	Rewrite openfile.Rewrite
	// IsImmediate says that the truncating call commits the replacement, which therefore follows all other commits.
	IsImmediate bool
	// FirstChangeAt is the clock time of the first change of the content, or zero.
	FirstChangeAt time.Duration
	// Size is the exact size if the object was truncated, and otherwise a minimum.
	Size int64
	// If HasRequiredSize, the buffer applies only to an object of RequiredSize bytes.
	RequiredSize    int64
	HasRequiredSize bool
	// Lower, at LowerOffset, is the content of a renamed file or of Uploader.
	Lower        clientcore.Value
	LowerOffset  int64
	Uploader     *clientcore.Uploader
	cancelUpload context.CancelFunc
	// flushDone is closed at the end of a flush of Uploader that its caller has stopped waiting for. It may be nil.
	flushDone chan struct{}
	// UploadedSize is the length of Lower while writes may continue Uploader.
	UploadedSize int64
	isUploading  bool
	// HasUploadBuffer says that MemorySize includes UploadBufferSize.
	HasUploadBuffer bool
	Ranges          openfile.Ranges
	// Appended goes to wherever the end is at commit. It is empty if the object
	// was truncated, and no positional change may follow it.
	Appended   []byte
	Attributes clientcore.Attributes
	Mask       clientcore.AttributeMask
	MemorySize int64
	// Fence is the lock session that the commit depends on, if any.
	Fence *filelock.Fence
	// CommittedVersion is zero until a commit of the buffer has succeeded.
	CommittedVersion clientcore.Version
}

// NewWriteBuffer returns a buffer without changes.
func NewWriteBuffer(s *Store) *WriteBuffer {
	return &WriteBuffer{store: s, KeptSize: NotTruncated}
}

// IsReplacement reports whether the buffer keeps no committed byte.
func (d *WriteBuffer) IsReplacement() bool { return d.KeptSize == 0 }

// IsFull reports whether the buffer must commit before another change.
func (d *WriteBuffer) IsFull() bool {
	return d.MemorySize >= maxWriteBufferMemory || len(d.Ranges) >= openfile.MaxRangeCount ||
		len(d.Appended) >= MaxAppendSize
}

// IsMemoryLow reports whether all buffers together exceed MemoryLimits.LowDirty.
func (d *WriteBuffer) IsMemoryLow() bool {
	return d.store.DirtyMemory.Load() > d.store.Limits.LowDirty
}

// AddMemory charges size bytes, which may be negative, to the buffer and the mount.
func (d *WriteBuffer) AddMemory(size int64) {
	d.MemorySize += size
	d.store.DirtyMemory.Add(size)
}

// Discard frees the buffer's memory and ends its upload.
func (d *WriteBuffer) Discard() {
	d.AddMemory(-d.MemorySize)
	if d.Uploader != nil {
		go func(uploader *clientcore.Uploader, flushDone chan struct{}) {
			if flushDone != nil {
				<-flushDone
			}
			// It may wait for the store, and always returns nil.
			_ = uploader.Close()
		}(d.Uploader, d.flushDone)
		d.flushDone = nil
		d.cancelUpload()
	}
}

// GetInfo returns base with the write buffer applied.
func (d *WriteBuffer) GetInfo(base clientcore.Info) clientcore.Info {
	base.Size = max(min(base.Size, d.KeptSize), d.Size) + int64(len(d.Appended))
	if d.IsReplacement() {
		base.DropExpiry()
	}
	base.Merge(&d.Attributes, d.Mask)
	if d.Attributes.ChangeTime != 0 {
		base.ChangeTime = d.Attributes.ChangeTime
	}
	return base
}

// MarkModified sets the times for a change of the content.
func (d *WriteBuffer) MarkModified() {
	now := time.Now().UnixNano()
	d.Attributes.ModifyTime, d.Attributes.ChangeTime = now, now
	d.FirstChangeAt = cmp.Or(d.FirstChangeAt, clock.Now())
	d.Mask |= clientcore.SetModifyTime
}

// ApplyChange adds c. After an error the buffer must be discarded.
func (d *WriteBuffer) ApplyChange(w waiter, c *fstree.Change) error {
	if c.IsResize {
		if err := d.Truncate(w, c.Size); err != nil {
			return err
		}
	}
	// Removals stay in the list, which is applied in order.
	extended := slices.DeleteFunc(slices.Clone(d.Attributes.Extended), func(earlier clientcore.ExtendedAttribute) bool {
		return slices.ContainsFunc(c.Attributes.Extended,
			func(later clientcore.ExtendedAttribute) bool { return later.Name == earlier.Name })
	})
	d.Attributes.Merge(&c.Attributes, c.Mask)
	d.Attributes.Extended = slices.Concat(extended, c.Attributes.Extended)
	if c.Mask&clientcore.SetMode != 0 {
		d.Mask &^= object.ClearPrivileges
	}
	d.Mask |= c.Mask
	d.Attributes.ChangeTime = time.Now().UnixNano()
	return nil
}

// Truncate sets the size. After an error the buffer must be discarded.
func (d *WriteBuffer) Truncate(w waiter, size int64) error {
	d.Rewrite.BeginChange(clock.Now(), d.Size, size, 0)
	if size == 0 && d.Uploader != nil {
		// The next sequential writes start a new upload.
		d.dropWrites()
	}
	if err := d.FinishUpload(w); err != nil {
		return err
	}
	d.Rewrite.EndChange(clock.Now())
	d.isUploading = d.isUploading && size >= d.LowerOffset+d.UploadedSize
	d.Lower = d.Lower.Slice(0, max(0, size-d.LowerOffset))
	d.AddMemory(-d.Ranges.Truncate(size))
	d.KeptSize, d.Size = min(d.KeptSize, size), size
	if size == 0 {
		d.Attributes.DropExpiryChange()
	}
	d.MarkModified()
	return nil
}

// Append adds data at the end. After an error the buffer must be discarded.
func (d *WriteBuffer) Append(w waiter, data []byte) error {
	if d.KeptSize != NotTruncated {
		return d.Write(w, d.Size, data)
	}
	d.Appended = append(d.Appended, data...)
	d.AddMemory(int64(len(data)))
	d.MarkModified()
	return nil
}

// Write copies data. After an error the write buffer must be discarded.
func (d *WriteBuffer) Write(w waiter, offset int64, data []byte) error {
	d.Rewrite.BeginChange(clock.Now(), d.Size, offset, int64(len(data)))
	defer func() { d.Rewrite.EndChange(clock.Now()) }()
	d.Size = max(d.Size, offset+int64(len(data)))
	d.MarkModified()
	if d.HasUploadBuffer && d.Ranges.GetEnd() <= offset && d.continuesUpload(offset) {
		return d.upload(w, data)
	}
	index, addedSize := d.Ranges.Write(offset, data)
	d.AddMemory(addedSize)
	written := d.Ranges[index]
	isLong := len(written.Data) >= UploadThreshold || len(written.Data) >= ReducedWriteBufferMemory && d.IsMemoryLow()
	startsUpload := d.Uploader == nil && d.Lower.GetSize() == 0
	if !isLong || !startsUpload && !d.continuesUpload(written.Offset) {
		return nil
	}
	if startsUpload {
		d.startUploader()
		d.isUploading, d.LowerOffset = true, written.Offset
	}
	d.Ranges = slices.Delete(d.Ranges, index, index+1)
	defer d.AddMemory(-int64(len(written.Data)))
	if !d.HasUploadBuffer && d.IsMemoryLow() {
		return d.uploadUnbuffered(w, written.Data)
	}
	if !d.HasUploadBuffer {
		d.HasUploadBuffer = true
		d.AddMemory(UploadBufferSize)
	}
	return d.upload(w, written.Data)
}

func (d *WriteBuffer) startUploader() {
	var ctx context.Context
	ctx, d.cancelUpload = context.WithCancel(d.store.Context)
	d.Uploader = d.store.Client.NewUploader(ctx)
}

func (d *WriteBuffer) continuesUpload(offset int64) bool {
	return d.isUploading && offset == d.LowerOffset+d.UploadedSize
}

// uploadUnbuffered waits until data has been stored.
func (d *WriteBuffer) uploadUnbuffered(w waiter, data []byte) error {
	err := d.store.UnbufferedUploads.Lock(w)
	if err != nil {
		return unix.EBUSY
	}
	defer d.store.UnbufferedUploads.Unlock()
	err = d.upload(w, data)
	if err != nil {
		return err
	}
	return d.FinishUpload(w)
}

// abortUploadWith ends the upload, which outlives single requests, if w's
// context ends before the returned function is called.
func (d *WriteBuffer) abortUploadWith(w waiter) (stop func() bool) {
	return context.AfterFunc(w.GetContext(), d.cancelUpload)
}

func (d *WriteBuffer) upload(w waiter, data []byte) error {
	if err := d.awaitFlush(w); err != nil {
		return err
	}
	defer d.abortUploadWith(w)()
	d.UploadedSize += int64(len(data))
	_, err := d.Uploader.Write(data)
	return err
}

// awaitFlush precedes each use of d.Uploader.
func (d *WriteBuffer) awaitFlush(w waiter) error {
	if d.flushDone == nil {
		return nil
	}
	select {
	case <-d.flushDone:
		d.flushDone = nil
		return nil
	case <-w.GetContext().Done():
		return ErrWaitEnded
	}
}

// flushUploader leaves the upload running if w stops waiting, because that may be a reader or a write-back. The uploader
// fails by itself once the store makes no progress, and a writer that gives up discards the buffer.
func (d *WriteBuffer) flushUploader(w waiter) (clientcore.Value, error) {
	var value clientcore.Value
	var err error
	uploader, done := d.Uploader, make(chan struct{})
	d.flushDone = done
	d.store.BackgroundMutex.RLock()
	go func() {
		defer d.store.BackgroundMutex.RUnlock()
		defer close(done)
		value, err = uploader.Flush()
	}()
	if waitErr := d.awaitFlush(w); waitErr != nil {
		return clientcore.Value{}, waitErr
	}
	return value, err
}

// FinishUpload makes lower current and renews its deadline.
func (d *WriteBuffer) FinishUpload(w waiter) error {
	if d.Uploader == nil {
		return nil
	}
	if err := d.awaitFlush(w); err != nil {
		return err
	}
	value, err := d.flushUploader(w)
	if err != nil {
		return err
	}
	if !d.isUploading {
		value = value.Slice(0, d.Lower.GetSize())
	}
	d.Lower = value
	return nil
}

// Read returns up to length bytes at offset, given the committed size and a
// function that fills a buffer with the committed bytes at offset.
func (d *WriteBuffer) Read(r *request, offset, length, baseSize int64, readBase func([]byte) error) ([]byte, error) {
	size := d.GetInfo(clientcore.Info{Size: baseSize}).Size
	buffer := r.GetBuffer(int(max(0, min(length, size-offset))))
	clear(buffer)
	if base := fstree.GetRange(buffer, 0, max(0, min(baseSize, d.KeptSize)-offset)); len(base) > 0 {
		if err := readBase(base); err != nil {
			return nil, err
		}
	}
	end := offset + int64(len(buffer))
	if start := max(offset, d.LowerOffset); start < min(end, d.LowerOffset+max(d.UploadedSize, d.Lower.GetSize())) {
		if err := d.FinishUpload(r); err != nil {
			return nil, err
		}
		data, err := d.store.Client.ReadValue(r.GetContext(), d.Lower.Slice(start-d.LowerOffset, end-start))
		if err != nil {
			return nil, err
		}
		copy(buffer[start-offset:], data)
	}
	d.Ranges.CopyTo(buffer, offset)
	appended := openfile.Range{Offset: size - int64(len(d.Appended)), Data: d.Appended}
	appended.CopyTo(buffer, offset)
	return buffer, nil
}

// GetValue returns the whole content on top of base. Call FinishUpload first.
func (d *WriteBuffer) GetValue(base clientcore.Value) clientcore.Value {
	base = base.Slice(0, min(base.GetSize(), d.KeptSize))
	size := max(base.GetSize(), d.Size)
	base = clientcore.Concat(base, clientcore.Zeros(size-base.GetSize()))
	if lowerEnd := d.LowerOffset + d.Lower.GetSize(); lowerEnd > d.LowerOffset {
		base = clientcore.Concat(base.Slice(0, d.LowerOffset), d.Lower, base.Slice(lowerEnd, size-lowerEnd))
	}
	parts, position := make([]clientcore.Value, 0, 2*len(d.Ranges)+2), int64(0)
	for _, written := range d.Ranges {
		parts = append(parts, base.Slice(position, written.Offset-position), clientcore.Bytes(written.Data))
		position = written.GetEnd()
	}
	return clientcore.Concat(append(parts, base.Slice(position, size-position), clientcore.Bytes(d.Appended))...)
}

// GetMutations returns the changes of key. If the object is new, created
// describes it.
func (d *WriteBuffer) GetMutations(w waiter, key string, created *clientcore.Info) ([]clientcore.Mutation, error) {
	if err := d.FinishUpload(w); err != nil {
		return nil, err
	}
	if created != nil {
		const allTimes = clientcore.SetAccessTime | clientcore.SetModifyTime
		info := d.GetInfo(*created)
		return []clientcore.Mutation{clientcore.Put(key, d.GetValue(clientcore.Value{})).WithAttributes(info.Attributes,
			allTimes).WithFileID(info.FileID)}, nil
	}
	if d.IsReplacement() {
		return []clientcore.Mutation{
			clientcore.Put(key, d.GetValue(clientcore.Value{})).WithAttributes(d.Attributes, d.Mask).WithSameIdentity(),
		}, nil
	}
	var mutations []clientcore.Mutation
	if d.KeptSize != NotTruncated {
		mutations = append(mutations, clientcore.Truncate(key, d.KeptSize))
		if d.Size > d.KeptSize {
			mutations = append(mutations, clientcore.Truncate(key, d.Size))
		}
	}
	if d.Lower.GetSize() > 0 {
		mutations = append(mutations, clientcore.Patch(key, d.LowerOffset, d.Lower))
	}
	for _, written := range d.Ranges {
		mutations = append(mutations, clientcore.Patch(key, written.Offset, clientcore.Bytes(written.Data)))
	}
	if len(d.Appended) > 0 {
		mutations = append(mutations, clientcore.Append(key, clientcore.Bytes(d.Appended)))
	}
	if len(mutations) == 0 {
		return []clientcore.Mutation{clientcore.SetAttributes(key, d.Attributes, d.Mask)}, nil
	}
	mutations[len(mutations)-1] = mutations[len(mutations)-1].WithAttributes(d.Attributes, d.Mask)
	return mutations, nil
}

// RecordTruncation follows a truncation of d to zero. truncated is the version that it erases, or nil.
func (d *WriteBuffer) RecordTruncation(truncated *fstree.Record) {
	var base clientcore.Info
	if truncated != nil {
		base = truncated.Info
	}
	d.Rewrite = openfile.NewRewrite(clock.Now(), base)
}

// RaiseTimes precedes a commit that keeps the changes of current, which may be later than those of d.
func (d *WriteBuffer) RaiseTimes(current *clientcore.Info) {
	if d.Attributes.ModifyTime == d.Attributes.ChangeTime {
		d.Attributes.ModifyTime = max(d.Attributes.ModifyTime, current.ModifyTime)
	}
	d.Attributes.ChangeTime = max(d.Attributes.ChangeTime, current.ChangeTime)
}

// DropPrivileges clears the bits that a write by caller clears in a file that has mode,
// or that gets them before the commit.
func (d *WriteBuffer) DropPrivileges(caller *fuse.Caller, mode uint32) {
	keepsBits := caller.Uid == 0
	if object.DropPrivileges(mode) != mode {
		keepsBits = permission.HasCapability(caller, unix.CAP_FSETID, nil)
	}
	if !keepsBits {
		d.Mask |= object.ClearPrivileges
	}
}

// CanFlattenRanges reports whether FlattenRanges would avoid a commit in the middle of a rewrite.
func (d *WriteBuffer) CanFlattenRanges() bool {
	return d.IsReplacement() && len(d.Ranges) >= openfile.MaxRangeCount && d.Size <= MaxFlattenedSize && !d.IsMemoryLow()
}

// FlattenRanges stores the content of a replacement as one write. After an error the write buffer must be discarded.
func (d *WriteBuffer) FlattenRanges(w waiter) error {
	err := d.FinishUpload(w)
	if err != nil {
		return err
	}
	content, err := d.store.Client.ReadValue(w.GetContext(), d.GetValue(clientcore.Value{}))
	if err != nil {
		return err
	}
	rewrite := d.Rewrite
	defer func() { d.Rewrite = rewrite }()
	d.dropWrites()
	return d.Write(w, 0, content)
}

// dropWrites discards Lower and Ranges. Appended must be empty.
func (d *WriteBuffer) dropWrites() {
	d.Discard()
	d.Ranges, d.Lower, d.LowerOffset, d.Uploader, d.UploadedSize = nil, clientcore.Value{}, 0, nil, 0
	d.isUploading, d.HasUploadBuffer = false, false
}

// MaxFlattenedSize bounds the memory of FlattenRanges.
const MaxFlattenedSize = 16 << 20
