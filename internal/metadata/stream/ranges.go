package stream

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

// A range is a run of opaque bytes with the slot groups that need them. Its encoding is one
// byte for each group, with hasMoreGroups in all but the last, then the length and the content.
// A relay selects ranges without knowing what they hold. See journal/ordering-voters.md.
const hasMoreGroups = 0x80

var errMalformedRange = fmt.Errorf("range exceeds its batch: %w", codec.ErrMalformed)

// AppendRange appends a range with the encoding of content. slots must not be empty.
func AppendRange(buffer []byte, slots cluster.SlotSet, content codec.Message) []byte {
	for remainder := uint64(slots); remainder != 0; remainder &= remainder - 1 {
		buffer = append(buffer, byte(bits.TrailingZeros64(remainder))|hasMoreGroups)
	}
	buffer[len(buffer)-1] &^= hasMoreGroups
	start := len(buffer)
	buffer = codec.Append(append(buffer, 0), content)
	var length [binary.MaxVarintLen32]byte
	lengthSize := binary.PutUvarint(length[:], uint64(len(buffer)-start-1))
	return slices.Replace(buffer, start, start+1, length[:lengthSize]...)
}

// ReadRange returns the slots and the content of the first of ranges, and the ranges after it.
func ReadRange(ranges []byte) (slots cluster.SlotSet, content, remainder []byte, err error) {
	for index, group := range ranges {
		slots |= 1 << (group &^ hasMoreGroups)
		if group&hasMoreGroups != 0 {
			continue
		}
		length, lengthSize := binary.Uvarint(ranges[index+1:])
		start := index + 1 + lengthSize
		if lengthSize <= 0 || length > uint64(len(ranges)-start) || slots == 0 {
			break
		}
		end := start + int(length)
		return slots, ranges[start:end:end], ranges[end:], nil
	}
	return 0, nil, nil, errMalformedRange
}

// AppendFilteredBatch appends the data of an entry with only the ranges that slots need. It appends all of a batch
// that has no ranges, is damaged or cannot be read, so the receiver applies that, refuses it or stops (H32).
func AppendFilteredBatch(buffer, data []byte, slots cluster.SlotSet) []byte {
	start := len(buffer)
	filtered, ok := appendRanges(buffer, trimChecksum(data), slots)
	if ok {
		filtered = appendBatchChecksum(filtered, start, hashBody(filtered[start:]))
	}
	if !ok || isBatchDamaged(data) {
		return append(buffer, data...)
	}
	return filtered
}

// appendRanges appends the encoded Batch data with only the ranges that slots need, or returns false.
func appendRanges(buffer, data []byte, slots cluster.SlotSet) (_ []byte, ok bool) {
	var batch Batch
	err := codec.Decode(data, &batch)
	if err != nil || len(batch.Ranges) == 0 {
		return nil, false
	}
	filtered := append(buffer, data[:len(data)-len(batch.Ranges)]...) //nolint:gocritic // An empty batch starts from buffer again.
	prefixEnd := len(filtered)
	for ranges := batch.Ranges; len(ranges) > 0; {
		rangeSlots, _, remainder, err := ReadRange(ranges)
		if err != nil {
			return nil, false
		}
		if rangeSlots.Overlaps(slots) {
			filtered = append(filtered, ranges[:len(ranges)-len(remainder)]...)
		}
		ranges = remainder
	}
	if len(filtered) == prefixEnd {
		return codec.Append(buffer, &Batch{Header: batch.Header}), true
	}
	return filtered, true
}
