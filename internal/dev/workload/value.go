package workload

import (
	"encoding/binary"
	"fmt"
	"io"

	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// WordSize is the alignment at which a range of a value names its writer.
	WordSize = 8
	// MinValueSize is one word for the writer and one for the checksum.
	MinValueSize = 2 * WordSize
	// PreloadWriter is the writer of the preloaded values.
	PreloadWriter = 1
	// MaxWriter is the largest writer. Bytes from another key or offset name a larger one.
	MaxWriter = 1<<48 - 1

	wordMultiplier = 0xd6e8feb86659fd93
	// wordInverse * wordMultiplier == 1 modulo 2^64.
	wordInverse = 0xcfee444d8b59a89b
)

// Value is the content that one writer stores under one key. Every word is an
// invertible hash of the key, the writer and the offset. So any word names the
// writer, each other word is a checksum, and the bytes are incompressible. The
// size is a function of the key and the writer too.
type Value struct {
	Writer uint64
	Size   int64
	// base is the input of the hash at offset 0.
	base uint64
}

func (d *Dataset) getSalt(index int64) uint64 {
	return cluster.MixBits(d.seed + uint64(index)*goldenRatio)
}

// GetValue returns the value that writer stores under key index.
func (d *Dataset) GetValue(index int64, writer uint64) Value {
	base := d.getSalt(index) ^ writer*wordMultiplier
	return Value{Writer: writer, Size: d.Size.drawSize(Random(cluster.MixBits(base))), base: base}
}

// IdentifyValue returns the value of key index that has data[:WordSize] at
// offset, a multiple of WordSize.
func (d *Dataset) IdentifyValue(index, offset int64, data []byte) Value {
	x := binary.LittleEndian.Uint64(data)
	x = (x ^ x>>32) * wordInverse
	base := (x ^ x>>32) - uint64(offset/WordSize)*goldenRatio
	return d.GetValue(index, (base^d.getSalt(index))*wordInverse)
}

func hashWord(x uint64) uint64 {
	x = (x ^ x>>32) * wordMultiplier
	return x ^ x>>32
}

func (v Value) getByte(offset int64) byte {
	return byte(hashWord(v.base+uint64(offset/WordSize)*goldenRatio) >> (offset % WordSize * 8))
}

// Mask XORs data with the value's bytes at offset.
func (v Value) Mask(data []byte, offset int64) {
	for len(data) > 0 {
		if offset%WordSize != 0 || len(data) < WordSize {
			data[0] ^= v.getByte(offset)
			data, offset = data[1:], offset+1
			continue
		}
		x := v.base + uint64(offset/WordSize)*goldenRatio
		offset += int64(len(data) &^ (WordSize - 1))
		for ; len(data) >= WordSize; data, x = data[WordSize:], x+goldenRatio {
			binary.LittleEndian.PutUint64(data, binary.LittleEndian.Uint64(data)^hashWord(x))
		}
	}
}

// Matches reports whether data is what the value has at offset.
func (v Value) Matches(data []byte, offset int64) bool {
	var difference uint64
	for len(data) > 0 {
		if offset%WordSize != 0 || len(data) < WordSize {
			difference |= uint64(data[0] ^ v.getByte(offset))
			data, offset = data[1:], offset+1
			continue
		}
		x := v.base + uint64(offset/WordSize)*goldenRatio
		offset += int64(len(data) &^ (WordSize - 1))
		for ; len(data) >= WordSize; data, x = data[WordSize:], x+goldenRatio {
			difference |= binary.LittleEndian.Uint64(data) ^ hashWord(x)
		}
	}
	return difference == 0
}

// GetBytes returns the whole content in a new slice.
func (v Value) GetBytes() []byte {
	data := make([]byte, v.Size)
	v.Mask(data, 0)
	return data
}

// ReadAt implements io.ReaderAt.
func (v Value) ReadAt(buffer []byte, offset int64) (int, error) {
	data := buffer[:min(int64(len(buffer)), max(v.Size-offset, 0))]
	clear(data)
	v.Mask(data, offset)
	if len(data) < len(buffer) {
		return len(data), io.EOF
	}
	return len(data), nil
}

// Verifier is an io.Writer that checks the answer to one read as it streams in.
type Verifier struct {
	dataset               *Dataset
	index, offset, length int64
	receivedCount         int64
	firstWord             [WordSize]byte
	value                 Value
	isTorn                bool
}

// NewVerifier returns a verifier for a read of up to length bytes of key index
// at offset. Offset is a multiple of WordSize, and length at least MinValueSize.
func (d *Dataset) NewVerifier(index, offset, length int64) Verifier {
	return Verifier{dataset: d, index: index, offset: offset, length: length}
}

// Write implements io.Writer and never fails.
func (v *Verifier) Write(data []byte) (int, error) {
	count := len(data)
	if v.receivedCount < WordSize {
		copiedCount := copy(v.firstWord[v.receivedCount:], data)
		data, v.receivedCount = data[copiedCount:], v.receivedCount+int64(copiedCount)
		if v.receivedCount < WordSize {
			return count, nil
		}
		v.value = v.dataset.IdentifyValue(v.index, v.offset, v.firstWord[:])
	}
	v.isTorn = v.isTorn || !v.value.Matches(data, v.offset+v.receivedCount)
	v.receivedCount += int64(len(data))
	return count, nil
}

// GetResult returns the value that was read, or an error if the bytes are not
// exactly the requested range of one value. The value is zero if the range
// starts within a word of the object's end, or past it, and so names no writer.
func (v *Verifier) GetResult() (Value, error) {
	if v.receivedCount < WordSize {
		if v.offset+v.receivedCount < int64(v.dataset.Size.Min) {
			return Value{}, fmt.Errorf("the object ends at %d bytes, below the smallest size %d", v.offset+v.receivedCount, v.dataset.Size.Min)
		}
		return Value{}, nil
	}
	if v.isTorn || v.value.Writer > MaxWriter {
		return v.value, fmt.Errorf("the %d bytes at offset %d fail their checksum (first word names writer %d)", v.receivedCount, v.offset, v.value.Writer)
	}
	if expected := min(v.length, v.value.Size-v.offset); v.receivedCount != expected {
		return v.value, fmt.Errorf("received %d bytes at offset %d of the value of writer %d, expected %d", v.receivedCount, v.offset, v.value.Writer, expected)
	}
	return v.value, nil
}
