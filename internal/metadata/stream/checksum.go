package stream

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// A submission, and from protocol.V5 a batch, ends with a checksum (I9). Code that builds one from the other, or
// filters a batch, first computes the result's checksum and then verifies its input. See journal/request-checksums.md.
const (
	// ChecksumSize is the length of a checksum in bytes.
	ChecksumSize = 8
	// checksumFlag, in the byte at checksumFlagOffset of a batch, says that it has a checksum.
	// The cluster version says so too, so that one flipped bit cannot hide it.
	checksumFlag, checksumFlagOffset = 0x80, HeaderSize - 2
)

// AppendSubmissionChecksum returns an encoded submission followed by its checksum.
func AppendSubmissionChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

// VerifySubmission returns a result of AppendSubmissionChecksum without its checksum, or nil if it is damaged.
func VerifySubmission(submission []byte) []byte {
	end := len(submission) - ChecksumSize
	if end < 0 || xxh3.Hash(submission[:end]) != binary.LittleEndian.Uint64(submission[end:]) {
		return nil
	}
	return submission[:end:end]
}

func hasChecksum(data []byte) bool {
	return len(data) >= HeaderSize+ChecksumSize && data[checksumFlagOffset]&checksumFlag != 0
}

// trimChecksum returns the data of an entry as an encoded Batch.
func trimChecksum(data []byte) []byte {
	if hasChecksum(data) {
		return data[: len(data)-ChecksumSize : len(data)-ChecksumSize]
	}
	return data
}

// hashBody returns the part of a batch's checksum that is known before its header.
func hashBody(batch []byte) uint64 { return xxh3.Hash(batch[HeaderSize:]) }

// appendBatchChecksum appends the checksum of the batch at buffer[start:], if its cluster version has one.
func appendBatchChecksum(buffer []byte, start int, bodyHash uint64) []byte {
	header := buffer[start : start+HeaderSize]
	if ReadHeader(header).ClusterVersion < protocol.V5 {
		return buffer
	}
	header[checksumFlagOffset] |= checksumFlag
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(header)^bodyHash)
}

// newEmptyBatch returns the data of an entry without transactions.
func newEmptyBatch(header Header) []byte {
	batch := codec.Append(nil, &Batch{Header: header})
	return appendBatchChecksum(batch, 0, hashBody(batch))
}

// IsDamaged reports whether a stream's entry, which may be nil, holds a batch that does not match its checksum.
func IsDamaged(entry *raftpb.Entry) bool { return IsBatch(entry) && isBatchDamaged(entry.GetData()) }

func isBatchDamaged(data []byte) bool {
	if !hasChecksum(data) {
		return ReadHeader(data).ClusterVersion >= protocol.V5
	}
	batch := trimChecksum(data)
	return xxh3.Hash(batch[:HeaderSize])^hashBody(batch) != binary.LittleEndian.Uint64(data[len(batch):])
}
