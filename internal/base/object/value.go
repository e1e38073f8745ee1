package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
)

// BlockID names an immutable block. IDs are never reused.
type BlockID struct {
	// Deadline is the last log position at which a transaction may introduce
	// the block. Garbage collection considers the block only after it.
	Deadline Timestamp
	Random   uint64
}

// Code implements codec.Message.
func (b *BlockID) Code(c *codec.Coder) {
	codec.Uint(c, &b.Deadline)
	if b.Deadline != 0 {
		codec.Fixed64(c, &b.Random)
	}
}

// String returns the ID as 32 hexadecimal digits.
func (b BlockID) String() string { return fmt.Sprintf("%016x%016x", uint64(b.Deadline), b.Random) }

// Extent is a run of an object's bytes: inline data, a range of a block, or a
// hole that reads as zeros.
type Extent struct {
	Length int64
	// Data holds all Length bytes of an inline extent, and is nil otherwise.
	Data []byte
	// Block and Offset locate a stored extent.
	Block  BlockID
	Offset int64
	// Fields describes a stored extent, and every part of it.
	Fields codec.Fields
}

// IsInline reports whether the extent carries its bytes.
func (e *Extent) IsInline() bool { return e.Data != nil }

// IsStored reports whether the bytes are in the block store.
func (e *Extent) IsStored() bool { return e.Block.Deadline != 0 }

// clip returns the part of e inside [start, end), which must overlap [0, e.Length).
func (e *Extent) clip(start, end int64) Extent {
	start, end = max(start, 0), min(end, e.Length)
	part := *e
	part.Length = end - start
	if e.IsInline() {
		part.Data = e.Data[start:end]
	} else if e.IsStored() {
		part.Offset += start
	}
	return part
}

// Code implements codec.Message.
func (e *Extent) Code(c *codec.Coder) {
	e.Fields.Code(c)
	codec.Bytes(c, &e.Data)
	if len(e.Data) > 0 {
		if c.IsDecoding() {
			e.Length = int64(len(e.Data))
		}
		return
	}
	codec.Int(c, &e.Length)
	e.Block.Code(c)
	codec.Int(c, &e.Offset)
	if c.IsDecoding() && (e.Length <= 0 || e.Length > MaxObjectSize || e.Offset < 0 || e.Offset > MaxObjectSize-e.Length) {
		c.Fail("extent length or offset is out of range")
	}
}

// Value is an object's content as a sequence of non-empty extents. Values and
// the bytes that they refer to are immutable.
type Value []Extent

// NewInlineValue returns a value that aliases data.
func NewInlineValue(data []byte) Value {
	if len(data) == 0 {
		return nil
	}
	return Value{{Length: int64(len(data)), Data: data}}
}

// Code implements codec.Message.
func (v *Value) Code(c *codec.Coder) { codec.Messages(c, v) }

// GetSize returns the length of the content.
func (v Value) GetSize() (size int64) {
	for index := range v {
		size += v[index].Length
	}
	return size
}

// GetInlineSize returns the number of bytes held inline.
func (v Value) GetInlineSize() (size int64) {
	for index := range v {
		size += int64(len(v[index].Data))
	}
	return size
}

func (v Value) getMemorySize() int { return extentOverhead*len(v) + int(v.GetInlineSize()) }

// Slice returns the part of [offset, offset+length) that lies inside v.
func (v Value) Slice(offset, length int64) Value { return v.appendSlice(nil, offset, length) }

func (v Value) appendSlice(result Value, offset, length int64) Value {
	for _, extent := range v {
		if length <= 0 {
			break
		}
		if offset >= extent.Length {
			offset -= extent.Length
			continue
		}
		extent = extent.clip(offset, offset+min(extent.Length-offset, length))
		result = append(result, extent)
		offset, length = 0, length-extent.Length
	}
	return result
}

// Resize returns v cut or extended with a hole to size bytes.
func (v Value) Resize(size int64) Value { return v.appendResized(nil, size) }

func (v Value) appendResized(result Value, size int64) Value {
	result = v.appendSlice(result, 0, size)
	if missing := size - v.GetSize(); missing > 0 {
		result = append(result, Extent{Length: missing})
	}
	return result
}

// Splice returns v with replacement written at offset. A gap becomes a hole.
func (v Value) Splice(offset int64, replacement Value) Value {
	if len(replacement) == 0 {
		return v
	}
	// Destaging usually replaces a whole value, and its record then needs no spare extents.
	if offset == 0 && len(replacement) == 1 && replacement[0].Length >= v.GetSize() {
		return replacement
	}
	return v.replaceRange(offset, offset+replacement.GetSize(), replacement).mergeInlineRuns()
}

// replaceRange returns a new array that holds v with replacement in place of [start, end).
func (v Value) replaceRange(start, end int64, replacement Value) Value {
	result := v.appendResized(make(Value, 0, len(v)+len(replacement)+1), start)
	return v.appendSlice(append(result, replacement...), end, MaxObjectSize)
}

// splitLongExtents returns v without inline extents above MaxInlineSize, which bounds a Page.
func (v Value) splitLongExtents() (result Value) {
	if !slices.ContainsFunc(v, func(extent Extent) bool { return len(extent.Data) > MaxInlineSize }) {
		return v
	}
	for _, extent := range v {
		for len(extent.Data) > MaxInlineSize {
			result = append(result, extent.clip(0, MaxInlineSize))
			extent = extent.clip(MaxInlineSize, extent.Length)
		}
		result = append(result, extent)
	}
	return result
}

// maxInlineRunLength is the number of adjacent inline extents that are kept
// apart. Merging copies the bytes, so doing it on every patch would cost the
// size of the object rather than the size of the patch.
const maxInlineRunLength = 16

func (v Value) countInlineRun() (count int) {
	for count < len(v) && v[count].IsInline() {
		count++
	}
	return count
}

// mergeInlineRuns replaces each long run of small inline extents by one extent.
// It reuses the array of v.
func (v Value) mergeInlineRuns() Value {
	result := v[:0]
	for len(v) > 0 {
		count := 0
		for count < len(v) && v[count].IsInline() && v[count].Length <= MaxInlineSize {
			count++
		}
		if count > maxInlineRunLength {
			data, _ := v[:count].GetBytes()
			result = append(result, NewInlineValue(data)...)
		} else {
			count = max(count, 1)
			result = append(result, v[:count]...)
		}
		v = v[count:]
	}
	return result
}

// GetBytes returns the content, or false if part of it is in the block store.
// The result may alias v.
func (v Value) GetBytes() ([]byte, bool) {
	if len(v) == 1 && v[0].IsInline() {
		return v[0].Data, true
	}
	for index := range v {
		if v[index].IsStored() {
			return nil, false
		}
	}
	data := make([]byte, v.GetSize())
	remainder := data
	for _, extent := range v {
		copy(remainder, extent.Data)
		remainder = remainder[extent.Length:]
	}
	return data, true
}

// GetDigest identifies the content without reading blocks: equal digests imply
// equal bytes. How inline bytes are split into extents does not affect it.
func (v Value) GetDigest() []byte {
	hash := sha256.New()
	var scratch [64]byte
	for len(v) > 0 {
		count := v.countInlineRun()
		if count == 0 {
			hash.Write(codec.Append(scratch[:0], &v[0]))
			v = v[1:]
			continue
		}
		hash.Write(binary.AppendUvarint(scratch[:0], uint64(v[:count].GetSize())))
		for _, extent := range v[:count] {
			hash.Write(extent.Data)
		}
		v = v[count:]
	}
	return hash.Sum(nil)[:16]
}
