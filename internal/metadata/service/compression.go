package service

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Each link between voters carries the whole log, so its bandwidth limits the
// cluster's writes. Keys repeat, and so do most values' field names. See
// journal/log-bandwidth.md.
const (
	minCompressedSize = 4 << 10
	// maxCompressedSize bounds the memory that a message can claim of its receiver.
	maxCompressedSize = 2 << 20
	// incompressiblePause is the time for which nothing is compressed for a node
	// after a message that shrank by less than a fifth.
	incompressiblePause = 250 * time.Millisecond
)

// messageBuffers holds both forms of a message.
type messageBuffers struct{ plain, compressed transport.Encoded }

// compressor compresses the messages of the log traffic class where that pays.
type compressor struct {
	buffers sync.Pool
	// resumeAt holds the end of each node's pause, by node ID modulo its length.
	resumeAt [256]atomic.Int64
}

// sendMessage calls send once, with the encoding of message or its compressed form.
func (c *compressor) sendMessage(
	now time.Duration, to cluster.NodeID, message codec.Message, version protocol.Version,
	send func(transport.Method, *transport.Encoded),
) {
	buffers, _ := c.buffers.Get().(*messageBuffers)
	if buffers == nil {
		buffers = new(messageBuffers)
	}
	defer c.buffers.Put(buffers)
	buffers.plain = codec.AppendVersion(buffers.plain[:0], message, version)
	resumeAt, size := &c.resumeAt[int(to)%len(c.resumeAt)], len(buffers.plain)
	if size >= minCompressedSize && size <= maxCompressedSize && now >= time.Duration(resumeAt.Load()) {
		buffers.compressed = s2.Encode(buffers.compressed[:cap(buffers.compressed)], buffers.plain)
		if 5*len(buffers.compressed) <= 4*size {
			send(transport.MethodCompressedReplicaMessage, &buffers.compressed)
			return
		}
		resumeAt.Store(int64(now + incompressiblePause))
	}
	send(transport.MethodReplicaMessage, &buffers.plain)
}

func decompressMessage(payload []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(payload); err == nil && size > maxCompressedSize {
		return nil, fmt.Errorf("compressed message has %d bytes, limit %d: %w", size, maxCompressedSize, codec.ErrMalformed)
	}
	return s2.Decode(nil, payload)
}
