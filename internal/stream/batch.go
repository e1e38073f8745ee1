// Package stream holds the Raft groups, the batches that they order, and the
// feeds from which a process merges them. It performs no I/O.
package stream

import (
	"encoding/binary"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// HeaderSize is the length of an encoded Header.
const HeaderSize = 16

// Header starts every batch. Neither field decreases along a stream.
type Header struct {
	// Timestamp closes the stream: every later batch has a higher one.
	Timestamp object.Timestamp
	// MapVersion is the cluster map that the leader knew. It is the command by
	// which that map's new members join the roster in the merged log (H9).
	MapVersion uint64
}

// Code implements codec.Message.
func (h *Header) Code(c *codec.Coder) {
	codec.Fixed64(c, &h.Timestamp)
	codec.Fixed64(c, &h.MapVersion)
}

// NewAheadBatch returns an empty batch that closes its stream through a future
// timestamp. A cleared lowest bit marks it, so that no clock follows it.
func NewAheadBatch(header Header) []byte {
	header.Timestamp &^= 1
	return codec.Append(nil, &Batch{Header: header})
}

func isAhead(batch []byte) bool { return len(batch) == HeaderSize+1 && batch[0]&1 == 0 }

// ReadHeader returns the header of a batch or of a log's summary, or zero if data is empty.
func ReadHeader(data []byte) Header {
	if len(data) < HeaderSize {
		return Header{}
	}
	return Header{object.Timestamp(binary.LittleEndian.Uint64(data)).Add(0), binary.LittleEndian.Uint64(data[8:])}
}

// Batch is the data of one log entry.
type Batch struct {
	Header
	// Transactions holds at most object.MaxBatchLength encoded transactions.
	Transactions [][]byte
}

// Code implements codec.Message.
func (b *Batch) Code(c *codec.Coder) {
	b.Header.Code(c)
	codec.Slice(c, &b.Transactions, codec.Bytes)
}
