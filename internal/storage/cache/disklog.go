package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// A cache file is a sequence of batches. A batch is a 4-byte header length, an
// encoded batchHeader, and the bytes of its segments in order. The index is
// rebuilt from the headers alone. A damaged header cannot yield wrong bytes,
// because each checksum is seeded with its range.
const (
	// cacheFileFormat holds the sequence and the class. Its suffix is the format
	// version; files of other versions are deleted, as they can be fetched again.
	cacheFileFormat = "%08x-%d.v1"
	maxBatchLength  = 1024
	maxHeaderSize   = 64 * maxBatchLength
	// A file holds about 1/fileCountGoal of the limit, which is the unit of eviction.
	fileCountGoal = 64
	maxFileSize   = 256 << 20
)

type batchEntry struct {
	blockstore.Range
	checksum uint32
}

func (e *batchEntry) Code(c *codec.Coder) {
	e.Range.Code(c)
	codec.Uint(c, &e.checksum)
}

type batchHeader struct{ entries []batchEntry }

func (h *batchHeader) Code(c *codec.Coder) { codec.Messages(c, &h.entries) }

type cacheFile struct {
	id     fileID
	size   int64
	ranges []blockstore.Range
}

// diskLog is the state of the cache's files. Its mutex is held during disk I/O,
// and is taken before diskCache.mutex.
type diskLog struct {
	mutex sync.Mutex
	// files holds the files of each class, oldest first.
	files      [diskClassCount][]*cacheFile
	classSizes [diskClassCount]int64
	// writers holds the open descriptor of each class's newest file, or nil.
	writers      [diskClassCount]vfs.File
	lastSequence uint32
	buffer       []byte
}

func (d *diskCache) getPath(id fileID) string {
	return d.fs.PathJoin(d.directory, fmt.Sprintf(cacheFileFormat, id.sequence, id.class))
}

func (d *diskCache) loadFiles(ctx context.Context) {
	names, err := d.fs.List(d.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("listing the disk cache failed", "error", err)
	}
	var ids []fileID
	for _, name := range names {
		var id fileID
		path := d.fs.PathJoin(d.directory, name)
		if _, err := fmt.Sscanf(name, cacheFileFormat, &id.sequence, &id.class); err == nil && id.class < diskClassCount && path == d.getPath(id) {
			ids = append(ids, id)
			d.log.lastSequence = max(d.log.lastSequence, id.sequence)
		} else {
			d.logger.Info("deleting a cache file of an unknown format", "path", path, "error", d.fs.Remove(path))
		}
	}
	slices.SortFunc(ids, func(a, b fileID) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, id := range ids {
		file := &cacheFile{id: id}
		d.log.files[id.class] = append(d.log.files[id.class], file)
		info, err := d.fs.Stat(d.getPath(id))
		if err == nil {
			d.growFile(file, info.Size())
		}
		for offset := int64(0); offset < file.size && ctx.Err() == nil; {
			header, dataOffset, err := d.readHeader(file, offset)
			if err != nil {
				d.corruptCount.Add(1)
				break
			}
			offset = d.indexBatch(file, header, dataOffset)
		}
	}
	d.makeRoom(0)
}

func (d *diskCache) readHeader(file *cacheFile, offset int64) (header batchHeader, dataOffset int64, err error) {
	var prefix [4]byte
	if err := d.files.ReadAt(file.id, prefix[:], offset); err != nil {
		return header, 0, err
	}
	size := binary.LittleEndian.Uint32(prefix[:])
	if size > maxHeaderSize {
		return header, 0, codec.ErrMalformed
	}
	encoded := make([]byte, size)
	if err := d.files.ReadAt(file.id, encoded, offset+4); err != nil {
		return header, 0, err
	}
	return header, offset + 4 + int64(size), codec.Decode(encoded, &header)
}

// indexBatch adds the segments that start at offset and returns where they end.
func (d *diskCache) indexBatch(file *cacheFile, header batchHeader, offset int64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range header.entries {
		if offset+int64(entry.Length) <= file.size {
			d.index[entry.Range] = location{file: file.id, offset: uint32(offset), checksum: entry.checksum}
			file.ranges = append(file.ranges, entry.Range)
		}
		offset += int64(entry.Length)
	}
	return offset
}

func (d *diskCache) growFile(file *cacheFile, size int64) {
	file.size += size
	d.log.classSizes[file.id.class] += size
	d.byteCount.Add(size)
}

func (d *diskCache) getFileSize() int64 { return min(d.limit/fileCountGoal, maxFileSize) }

// flush writes the pending segments.
func (d *diskCache) flush() {
	d.log.mutex.Lock()
	defer d.log.mutex.Unlock()
	var entries [diskClassCount][]batchEntry
	var contents [diskClassCount][][]byte
	d.mutex.RLock()
	for r, pending := range d.pending {
		entries[pending.class] = append(entries[pending.class], batchEntry{r, pending.checksum})
		contents[pending.class] = append(contents[pending.class], pending.data)
	}
	d.mutex.RUnlock()
	for class := range diskClassCount {
		for entries, contents := entries[class], contents[class]; len(entries) > 0; {
			count, size := 0, 0
			for ; count < min(len(entries), maxBatchLength) && int64(size) <= min(d.getFileSize(), 2*flushSize); count++ {
				size += len(contents[count])
			}
			finish := d.stalls.StartOperation(timeouts.DiskFailure)
			err := d.writeBatch(class, batchHeader{entries[:count]}, contents[:count])
			finish()
			if previous := d.writeErr.Swap(&err); err != nil && (previous == nil || *previous == nil) {
				d.logger.Warn("writing to the disk cache failed; reads continue without it", "error", err)
			}
			d.mutex.Lock()
			for _, entry := range entries[:count] {
				delete(d.pending, entry.Range)
			}
			d.pendingSize -= size
			d.mutex.Unlock()
			entries, contents = entries[count:], contents[count:]
		}
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if len(d.pending) > 0 {
		d.wakeWriter()
	}
}

func (d *diskCache) writeBatch(class diskClass, header batchHeader, contents [][]byte) error {
	batch := codec.Append(append(d.log.buffer[:0], 0, 0, 0, 0), &header)
	headerSize := int64(len(batch))
	binary.LittleEndian.PutUint32(batch, uint32(headerSize-4))
	for _, data := range contents {
		batch = append(batch, data...)
	}
	d.log.buffer = batch
	if space := diskio.GetSpace(d.fs, d.directory); space.FreeBytes < 2*space.ReserveBytes || space.GetFullness(0) != diskio.NotFull {
		// Cached bytes give way to blocks before the block store refuses writes.
		d.evictFile()
		return fmt.Errorf("the file system of %q is nearly full", d.directory)
	}
	if !d.makeRoom(int64(len(batch))) {
		return nil
	}
	if d.log.writers[class] == nil {
		if err := d.createFile(class); err != nil {
			return err
		}
	}
	file := d.log.files[class][len(d.log.files[class])-1]
	offset := file.size
	d.growFile(file, int64(len(batch)))
	count, err := d.log.writers[class].Write(batch)
	if err == nil && count < len(batch) {
		err = io.ErrShortWrite
	}
	if err == nil {
		d.indexBatch(file, header, offset+headerSize)
	}
	if err != nil || file.size >= d.getFileSize() {
		d.closeWriter(class)
	}
	return err
}

func (d *diskCache) createFile(class diskClass) error {
	// The cache must not fill the file system below a disk that is unmounted.
	if _, err := d.fs.Stat(d.fs.PathDir(d.directory)); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.directory, 0o700); err != nil {
		return err
	}
	d.log.lastSequence++
	id := fileID{d.log.lastSequence, class}
	writer, err := d.fs.Create(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.log.writers[class], d.log.files[class] = writer, append(d.log.files[class], &cacheFile{id: id})
	return nil
}

func (d *diskCache) closeWriter(class diskClass) {
	if writer := d.log.writers[class]; writer != nil {
		_ = writer.Close() // Bytes that did not reach the disk fail their checksums.
		d.log.writers[class] = nil
	}
}

// makeRoom evicts files until size more bytes fit, and reports whether they do.
func (d *diskCache) makeRoom(size int64) bool {
	if size > d.limit {
		return false
	}
	for d.byteCount.Load()+size > d.limit {
		d.evictFile()
	}
	return true
}

func (d *diskCache) evictFile() {
	victim := diskClassCount
	for class, size := range d.log.classSizes {
		if len(d.log.files[class]) > 0 && (victim == diskClassCount || size*classShares[victim] > d.log.classSizes[victim]*classShares[class]) {
			victim = diskClass(class)
		}
	}
	if victim == diskClassCount {
		return
	}
	_ = d.deleteOldestFile(victim) // The next start indexes and evicts a file that stays.
	if files := d.log.files[victim]; len(files) > 0 {
		d.refreshBelow[victim].Store(files[len(files)/4].id.sequence)
	}
}

func (d *diskCache) deleteOldestFile(class diskClass) error {
	file := d.log.files[class][0]
	d.log.files[class] = slices.Delete(d.log.files[class], 0, 1)
	if len(d.log.files[class]) == 0 {
		d.closeWriter(class)
	}
	for batch := range slices.Chunk(file.ranges, maxBatchLength) {
		d.mutex.Lock()
		for _, r := range batch {
			if d.index[r].file == file.id {
				delete(d.index, r)
			}
		}
		d.mutex.Unlock()
	}
	d.growFile(file, -file.size)
	defer d.files.Forget(file.id)
	if err := d.fs.Remove(d.getPath(file.id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// clear deletes every cached segment.
func (d *diskCache) clear() (err error) {
	d.log.mutex.Lock()
	defer d.log.mutex.Unlock()
	d.mutex.Lock()
	clear(d.pending)
	d.pendingSize = 0
	d.mutex.Unlock()
	for class := range diskClassCount {
		for len(d.log.files[class]) > 0 {
			err = errors.Join(err, d.deleteOldestFile(class))
		}
	}
	return err
}
