package snapshotfs

import (
	"context"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// maxDirectFileSize is the largest file whose ranges are read without a reader.
	maxDirectFileSize = 256 << 10
	// memoryPerReader is twice the read-ahead of a reader, which leaves room for the garbage collector and the nodes.
	memoryPerReader   = 32 << 20
	readerIdleTimeout = 5 * time.Second
)

// pooledReader reads ahead in one large file. The kernel sends no open or release, so an idle one is closed.
type pooledReader struct {
	*clientcore.Reader
	useCount int
	usedAt   time.Time
}

// readerPool holds up to maxCount readers. Further files are read without read-ahead.
type readerPool struct {
	maxCount int
	mutex    sync.Mutex
	readers  map[*node]*pooledReader
}

// acquireReader returns the reader of n, or nil. If the pool has none, it takes added, which may be nil.
// hasRoom is false if a reader should not be added.
func (p *readerPool) acquireReader(n *node, added *clientcore.Reader) (_ *pooledReader, hasRoom bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.readers[n]
	switch {
	case r == nil && added == nil:
		return nil, len(p.readers) < p.maxCount
	case r == nil:
		r = &pooledReader{Reader: added}
		p.readers[n] = r
	case added != nil:
		// Close never fails.
		_ = added.Close()
	}
	r.useCount++
	return r, true
}

func (p *readerPool) releaseReader(r *pooledReader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.useCount, r.usedAt = r.useCount-1, time.Now()
}

func (p *readerPool) closeIdleReaders(timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for n, r := range p.readers {
		if r.useCount == 0 && time.Since(r.usedAt) >= timeout {
			_ = r.Close()
			delete(p.readers, n)
		}
	}
}

// readRange returns the len(buffer) bytes at offset, which lie inside the file n. It may use buffer.
func (fs *fileSystem) readRange(ctx context.Context, n *node, buffer []byte, offset int64) ([]byte, error) {
	r, hasRoom := fs.readers.acquireReader(n, nil)
	if !hasRoom {
		fs.readers.closeIdleReaders(pollInterval)
	}
	if r == nil {
		request := clientcore.ReadRequest{Key: n.key, Offset: offset, Length: int64(len(buffer))}
		request.Pin, request.IsPinLazy = hasRoom && n.status.Size > maxDirectFileSize, true
		read, err := fs.snapshot.Read(ctx, request)
		if err == nil && request.Pin {
			r, _ = fs.readers.acquireReader(n, fs.config.Client.NewReader(context.Background(), read))
			fs.readers.releaseReader(r)
		}
		return read.Data, err
	}
	defer fs.readers.releaseReader(r)
	_, err := r.ReadAtContext(ctx, buffer, offset)
	return buffer, err
}
