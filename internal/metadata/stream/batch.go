// Package stream holds the Raft groups, the batches that they order, and the
// feeds from which a process merges them. It performs no I/O.
package stream

import (
	"encoding/binary"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// HeaderSize is the length of an encoded Header.
const HeaderSize = 16

// Header starts every batch. No field decreases along a stream.
type Header struct {
	// Timestamp closes the stream: every later batch has a higher one.
	Timestamp object.Timestamp
	// MapVersion is the cluster map that the leader knew. It is the command by
	// which that map's new members join the roster in the merged log (H9).
	MapVersion uint64
	// ClusterVersion is the highest that the leader knew, or zero in a batch from before protocol.First.
	ClusterVersion protocol.Version
}

// The highest byte of a header is ClusterVersion, and the bit below it is checksumFlag.
const mapVersionBits, clusterVersionShift = 55, 56

func (h *Header) setVersions(packed uint64) {
	h.MapVersion, h.ClusterVersion = packed&(1<<mapVersionBits-1), protocol.Version(packed>>clusterVersionShift)
}

// Code implements codec.Message.
func (h *Header) Code(c *codec.Coder) {
	codec.Fixed64(c, &h.Timestamp)
	packed := uint64(h.ClusterVersion)<<clusterVersionShift | h.MapVersion
	codec.Fixed64(c, &packed)
	if c.IsDecoding() {
		h.setVersions(packed)
	}
}

// NewAheadBatch returns an empty batch that closes its stream through a future
// timestamp. A cleared lowest bit marks it, so that no clock follows it.
func NewAheadBatch(header Header) []byte {
	header.Timestamp &^= 1
	return newEmptyBatch(header)
}

func isAhead(batch []byte) bool { return len(batch) == HeaderSize+1 && batch[0]&1 == 0 }

// ReadHeader returns the header of a batch or of a log's summary, or zero if data is empty.
func ReadHeader(data []byte) Header {
	if len(data) < HeaderSize {
		return Header{}
	}
	header := Header{Timestamp: object.Timestamp(binary.LittleEndian.Uint64(data)).Add(0)}
	header.setVersions(binary.LittleEndian.Uint64(data[8:]))
	return header
}

// batchFormatVersion follows the empty list of transactions of format 1, which had no version.
const batchFormatVersion = 2

// Batch is the data of one log entry, without its checksum. An empty one is the same in both formats.
type Batch struct {
	Header
	// LegacyTransactions holds the encoded transactions of a batch of format 1.
	LegacyTransactions [][]byte
	// Preamble goes to every process that gets a range. It is not empty in format 2.
	Preamble []byte
	// Ranges holds results of AppendRange, and ends the encoding.
	Ranges []byte
}

// Code implements codec.Message.
func (b *Batch) Code(c *codec.Coder) {
	b.Header.Code(c)
	codec.Slice(c, &b.LegacyTransactions, codec.Bytes)
	if len(b.LegacyTransactions) > 0 || c.IsDecoding() && c.IsAtEnd() || !c.IsDecoding() && len(b.Preamble) == 0 {
		return
	}
	codec.FormatVersion(c, "batch", batchFormatVersion)
	codec.Bytes(c, &b.Preamble)
	codec.Remainder(c, &b.Ranges)
	if len(b.Preamble) == 0 {
		c.Fail("batch has no preamble")
	}
}
