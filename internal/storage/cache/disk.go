package cache

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

// diskClass says why a segment is on this node's disk. Each class is a FIFO of
// files, and eviction takes from the class that is furthest above its share. Any
// class may fill an otherwise empty cache, but neither a scan nor copies of other
// homes' segments can displace what this node is the home of.
type diskClass uint8

const (
	classHome diskClass = iota
	// classReusedBulk holds the bulk segments that were read more than once.
	classReusedBulk
	// classMirror holds the segments of other homes that this node's clients read.
	classMirror
	// classScan holds the bulk segments that were read once.
	classScan
	diskClassCount
	// classNone stands for a segment that is not written.
	classNone
)

var classShares = [diskClassCount]int64{classHome: 10, classReusedBulk: 3, classMirror: 2, classScan: 1}

const (
	maxOpenCacheFiles = 256
	// Segments are written in batches, once flushSize bytes wait or after flushDelay.
	flushSize  = 512 << 10
	flushDelay = 200 * time.Millisecond
	// maxPendingSize bounds the bytes that wait for the disk; more are not cached.
	maxPendingSize = 16 << 20
	// maxScanRate bounds the bytes per second of classScan that a full cache takes. A
	// faster stream would evict its own bytes before anybody read them again.
	maxScanRate = 32 << 20
	// An overloaded node caches nothing for writePause. Pauses are minWritePeriod apart,
	// so that a cache whose misses cause the overload still fills.
	writePause, minWritePeriod = time.Second, 100 * time.Millisecond
	// After slowReadCount consecutive reads slower than slowReadLatency, the disk is
	// bypassed, because a neighbor or the durable tier answers sooner.
	slowReadLatency   = 20 * time.Millisecond
	slowReadCount     = 4
	slowProbeInterval = 250 * time.Millisecond
	// A read is a miss after diskReadTimeout, and the disk is bypassed until that read returns.
	diskReadTimeout = 500 * time.Millisecond
)

// fileID names a cache file. Sequences rise and are unique across classes.
type fileID struct {
	sequence uint32
	class    diskClass
}

// location holds no pointer, so the garbage collector skips the index.
type location struct {
	file             fileID
	offset, checksum uint32
}

type pendingSegment struct {
	segment
	class diskClass
}

// diskCache is the local disk tier: append-only files and an index in memory. It
// holds only immutable bytes, so it has no say in freshness. Nothing is fsynced;
// a torn or damaged entry fails its checksum and is a miss.
type diskCache struct {
	fs          vfs.FS
	directory   string
	limit       int64
	logger      *slog.Logger
	files       *blockstore.FileCache[fileID]
	log         diskLog
	scanLimiter *rate.Limiter

	byteCount, corruptCount atomic.Int64
	// refreshBelow holds, per class, the sequence below which a file is about to be
	// evicted. A segment read from such a file is written again, which gives the
	// FIFO the effect of an LRU.
	refreshBelow  [diskClassCount]atomic.Uint32
	slowReadCount atomic.Int32
	isProbing     atomic.Bool
	stalls        blockstore.StallMonitor
	// writeErr is the result of the latest write.
	writeErr atomic.Pointer[error]

	mutex       sync.RWMutex
	index       map[blockstore.Range]location
	pending     map[blockstore.Range]pendingSegment
	pendingSize int
	pausedUntil time.Time

	wake       chan struct{}
	stop       context.CancelFunc
	background sync.WaitGroup
}

// openDiskCache returns at once and loads the index in the background.
func openDiskCache(fs vfs.FS, directory string, limit int64, logger *slog.Logger) *diskCache {
	d := &diskCache{
		fs: fs, directory: directory, limit: limit, logger: logger, wake: make(chan struct{}, 1),
		scanLimiter: rate.NewLimiter(maxScanRate, maxPendingSize),
		index:       make(map[blockstore.Range]location), pending: make(map[blockstore.Range]pendingSegment),
	}
	d.files = blockstore.NewFileCache(fs, maxOpenCacheFiles, func(id fileID) (vfs.File, error) { return fs.Open(d.getPath(id)) })
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	d.log.mutex.Lock()
	d.background.Go(func() {
		d.loadFiles(ctx)
		d.log.mutex.Unlock()
		d.runWriter(ctx)
	})
	return d
}

// describeProblem returns why the cache does not work, or "".
func (d *diskCache) describeProblem() string {
	if d.stalls.IsStalled() {
		return d.directory + " is stalled"
	}
	if err := d.writeErr.Load(); err != nil && *err != nil {
		return (*err).Error()
	}
	return ""
}

func (d *diskCache) close() {
	d.stop()
	d.background.Wait()
	d.files.Close()
}

// find returns where r is written, or else its content if that waits to be.
func (d *diskCache) find(r blockstore.Range) (where location, isWritten bool, content segment) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if pending, isPending := d.pending[r]; isPending {
		return where, false, pending.segment
	}
	where, isWritten = d.index[r]
	return where, isWritten, segment{}
}

// tryGet is get from the page cache alone. It never blocks.
func (d *diskCache) tryGet(r blockstore.Range) (segment, bool) {
	where, isWritten, content := d.find(r)
	if !isWritten {
		return content, content.data != nil
	}
	content = segment{data: make([]byte, r.Length), checksum: where.checksum}
	if !d.files.TryReadAt(where.file, content.data, int64(where.offset)) || content.verify(r) != nil {
		return segment{}, false
	}
	d.recordUse(r, where, content)
	return content, true
}

func (d *diskCache) get(r blockstore.Range) (segment, bool) {
	where, isWritten, content := d.find(r)
	if !isWritten {
		return content, content.data != nil
	}
	if d.stalls.IsStalled() {
		return segment{}, false
	}
	if d.slowReadCount.Load() >= slowReadCount {
		if d.isProbing.CompareAndSwap(false, true) {
			go func() {
				d.readSegment(r, where)
				time.AfterFunc(slowProbeInterval, func() { d.isProbing.Store(false) })
			}()
		}
		return segment{}, false
	}
	if content, found := d.tryGet(r); found {
		return content, true
	}
	results := make(chan segment, 1)
	go func() {
		defer d.stalls.StartOperation(diskReadTimeout)()
		content, found := d.readSegment(r, where)
		if found {
			d.recordUse(r, where, content)
		}
		results <- content
	}()
	select {
	case content = <-results:
	case <-time.After(diskReadTimeout):
	}
	return content, content.data != nil
}

// recordUse writes a segment again if it would otherwise soon be evicted.
func (d *diskCache) recordUse(r blockstore.Range, where location, content segment) {
	if class := where.file.class; class == classScan {
		d.enqueue(r, content, classReusedBulk, true)
	} else if where.file.sequence < d.refreshBelow[class].Load() {
		d.enqueue(r, content, class, true)
	}
}

func (d *diskCache) readSegment(r blockstore.Range, where location) (segment, bool) {
	content := segment{data: make([]byte, r.Length), checksum: where.checksum}
	start := time.Now()
	err := d.files.ReadAt(where.file, content.data, int64(where.offset))
	if time.Since(start) > slowReadLatency {
		d.slowReadCount.Add(1)
	} else if d.slowReadCount.Load() > 0 {
		d.slowReadCount.Store(0)
	}
	if err == nil && content.verify(r) == nil {
		return content, true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.index[r] == where {
		delete(d.index, r)
		d.corruptCount.Add(1)
	}
	return segment{}, false
}

func (d *diskCache) contains(r blockstore.Range) bool {
	_, isWritten, content := d.find(r)
	return isWritten || content.data != nil
}

// put queues a segment for writing unless the cache has it. It never blocks.
func (d *diskCache) put(r blockstore.Range, content segment, class diskClass) {
	isFull := d.byteCount.Load() > d.limit-2*d.getFileSize()
	if d.limit > 0 && (class != classScan || !isFull || d.scanLimiter.AllowN(time.Now(), len(content.data))) {
		d.enqueue(r, content, class, false)
	}
}

func (d *diskCache) enqueue(r blockstore.Range, content segment, class diskClass, isRewrite bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isRewrite && time.Now().Before(d.pausedUntil) {
		return
	}
	_, isWritten := d.index[r]
	if _, isPending := d.pending[r]; isPending || isWritten && !isRewrite || d.pendingSize >= maxPendingSize {
		return
	}
	d.pending[r] = pendingSegment{content, class}
	d.pendingSize += len(content.data)
	if len(d.pending) == 1 || d.pendingSize >= flushSize {
		d.wakeWriter()
	}
}

// PauseDiskWrites keeps new segments out of the disk tier for a second. Writing them takes a fifth
// of the processor time of a node that is overloaded by large reads. See journal/overload-recovery.md.
func (c *Cache) PauseDiskWrites() {
	c.disk.pauseWrites()
	c.memory.enlargeStreamBuffer()
}

func (d *diskCache) pauseWrites() {
	now := time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.pausedUntil) >= minWritePeriod {
		d.pausedUntil = now.Add(writePause)
	}
}

func (d *diskCache) wakeWriter() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

func (d *diskCache) runWriter(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-d.wake:
		case <-ctx.Done():
		}
		d.mutex.RLock()
		isFull := d.pendingSize >= flushSize
		d.mutex.RUnlock()
		if !isFull {
			select {
			case <-time.After(flushDelay):
			case <-d.wake:
			case <-ctx.Done():
			}
		}
		d.flush()
	}
	d.flush()
	d.log.mutex.Lock()
	defer d.log.mutex.Unlock()
	for class := range diskClassCount {
		d.closeWriter(class)
	}
}
