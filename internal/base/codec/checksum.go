package codec

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/protocol"
)

// maxCopiedSize is the longest byte string that ComputeChecksum hashes with the other fields.
const maxCopiedSize = 128

// maxUnhashedSize is the size from which ComputeChecksum replaces the encoding so far by its hash, after an element of a list.
const maxUnhashedSize = 16 << 10

var checksumBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ComputeChecksum returns a nonzero checksum of the fields that Append encodes. It is part of the wire protocol.
func ComputeChecksum(message Message) uint64 {
	const maxPooledSize = 64 << 10
	buffer, _ := checksumBuffers.Get().(*[]byte)
	encoded, _ := runCoder(Coder{buffer: (*buffer)[:0], version: protocol.First, isHashing: true}, message)
	checksum := xxh3.Hash(encoded) | 1
	if cap(encoded) <= maxPooledSize {
		*buffer = encoded
	}
	checksumBuffers.Put(buffer)
	return checksum
}

func (c *Coder) appendHash(data []byte) {
	c.buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(c.buffer, uint64(len(data))), xxh3.Hash(data))
}
