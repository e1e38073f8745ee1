package metadata

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/transport"
)

// Each link between voters carries the whole log, so its bandwidth limits the
// cluster's writes. Keys repeat, and so do most values' field names. See
// journal/log-bandwidth.md.
const (
	minCompressedSize = 4 << 10
	// maxCompressedSize bounds the time for which a replica's event compresses.
	maxCompressedSize = 2 << 20
	// incompressiblePause is the time for which nothing is compressed for a node
	// after a message that shrank by less than a fifth.
	incompressiblePause = 250 * time.Millisecond
)

// encodedMessage is a message that is encoded already, or compressed.
type encodedMessage struct {
	plain, compressed []byte
	isCompressed      bool
}

// Code implements codec.Message, for encoding only.
func (m *encodedMessage) Code(c *codec.Coder) {
	if m.isCompressed {
		codec.Remainder(c, &m.compressed)
	} else {
		codec.Remainder(c, &m.plain)
	}
}

// compressor compresses the messages of the log lane where that pays.
type compressor struct {
	buffers sync.Pool
	// resumeAt holds the end of each node's pause, by node ID modulo its length.
	resumeAt [256]atomic.Int64
}

// sendMessage calls send once, with message or its compressed form.
func (c *compressor) sendMessage(now time.Duration, to cluster.NodeID, message codec.Message, send func(transport.Method, codec.Message)) {
	resumeAt := &c.resumeAt[int(to)%len(c.resumeAt)]
	if now < time.Duration(resumeAt.Load()) {
		send(methodReplicaMessage, message)
		return
	}
	encoded, _ := c.buffers.Get().(*encodedMessage)
	if encoded == nil {
		encoded = new(encodedMessage)
	}
	encoded.plain, encoded.isCompressed = codec.Append(encoded.plain[:0], message), false
	if size := len(encoded.plain); size >= minCompressedSize && size <= maxCompressedSize {
		encoded.compressed = s2.Encode(encoded.compressed[:cap(encoded.compressed)], encoded.plain)
		if encoded.isCompressed = 5*len(encoded.compressed) <= 4*size; !encoded.isCompressed {
			resumeAt.Store(int64(now + incompressiblePause))
		}
	}
	if encoded.isCompressed {
		send(methodCompressedMessage, encoded)
	} else {
		send(methodReplicaMessage, encoded)
	}
	c.buffers.Put(encoded)
}

func decompressMessage(payload []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(payload); err == nil && size > maxCompressedSize {
		return nil, fmt.Errorf("compressed message has %d bytes, limit %d: %w", size, maxCompressedSize, codec.ErrMalformed)
	}
	return s2.Decode(nil, payload)
}
