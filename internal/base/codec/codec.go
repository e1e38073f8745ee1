// Package codec is the binary encoding of the log, the state store and the
// network protocols. A type lists its fields once, in a Code method that both
// encodes and decodes, so the two directions cannot disagree.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/protocol"
)

// ErrMalformed reports input that is not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// Message is a value with a binary encoding.
type Message interface {
	// Code passes each field to coder, in encoding order. It must not write to
	// the receiver unless coder is decoding.
	Code(coder *Coder)
}

// Coder holds the state of one encoding or decoding.
type Coder struct {
	buffer   []byte
	decoding bool
	err      error
	// version selects the fields of an encoding.
	version protocol.Version
	// omitsFields leaves out every Fields list, for a reader from before protocol.V5.
	omitsFields bool
	// isHashing replaces long byte strings and lists by their hashes, for ComputeChecksum.
	isHashing bool
	// memoryLimit, unless it is zero, bounds memorySize: the bytes of the decoded slices.
	memoryLimit, memorySize uint64
}

var coderPool = sync.Pool{New: func() any { return new(Coder) }}

func runCoder(initial Coder, message Message) ([]byte, error) {
	coder, _ := coderPool.Get().(*Coder)
	*coder = initial
	message.Code(coder)
	buffer, err := coder.buffer, coder.err
	*coder = Coder{}
	coderPool.Put(coder)
	return buffer, err
}

// Append appends the encoding of message to destination, in a form that every node of the cluster decodes.
// It omits what Includes guards, and keeps every Fields list, which only a finalized cluster admits.
func Append(destination []byte, message Message) []byte {
	buffer, _ := runCoder(Coder{buffer: destination, version: protocol.Oldest}, message)
	return buffer
}

// AppendVersion is Append for a reader that supports version. For bytes that are stored,
// relayed or forwarded, version must not exceed the cluster version.
func AppendVersion(destination []byte, message Message, version protocol.Version) []byte {
	buffer, _ := runCoder(Coder{buffer: destination, version: max(version, protocol.Oldest), omitsFields: version < protocol.V5}, message)
	return buffer
}

var sizeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// GetSize returns the length of the result of AppendVersion, without keeping memory for it.
func GetSize(message Message, version protocol.Version) int {
	buffer, _ := sizeBuffers.Get().(*[]byte)
	defer sizeBuffers.Put(buffer)
	*buffer = AppendVersion((*buffer)[:0], message, version)
	return len(*buffer)
}

// Decode fills message from data. Byte slices in message alias data.
func Decode(data []byte, message Message) error {
	remainder, err := runCoder(Coder{buffer: data, decoding: true}, message)
	if err == nil && len(remainder) > 0 {
		err = fmt.Errorf("%d trailing bytes: %w", len(remainder), ErrMalformed)
	}
	if err != nil {
		return fmt.Errorf("decode %T from %d bytes: %w", message, len(data), err)
	}
	return nil
}

// IsDecoding reports whether Code is filling its receiver.
func (c *Coder) IsDecoding() bool { return c.decoding }

// IsAtEnd reports whether a decoding has consumed all of its input.
func (c *Coder) IsAtEnd() bool { return len(c.buffer) == 0 }

// Includes reports whether the encoding has the fields that version added. They must end the
// outermost message, so that a decoder needs no version and bytes can pass between connections.
func (c *Coder) Includes(version protocol.Version) bool {
	if c.decoding {
		return !c.IsAtEnd()
	}
	return c.version >= version
}

// LimitMemory makes the decoding fail before its slices exceed limit bytes. An element
// can be 30 times as large as its encoding.
func (c *Coder) LimitMemory(limit uint64) { c.memoryLimit = limit }

func (c *Coder) chargeMemory(count, elementSize uint64) {
	c.memorySize += min(count, c.memoryLimit) * elementSize
	if c.memorySize > c.memoryLimit {
		c.Fail(fmt.Sprintf("a list of %d elements exceeds the limit of %d bytes in memory", count, c.memoryLimit))
	}
}

// Fail makes the decoding fail with reason. The first failure is kept.
func (c *Coder) Fail(reason string) {
	if c.err == nil {
		c.err = fmt.Errorf("%s: %w", reason, ErrMalformed)
	}
	c.buffer = nil
}

// HasFailed reports whether the decoding has failed, so that the decoded values may be incomplete.
func (c *Coder) HasFailed() bool { return c.err != nil }

func (c *Coder) readUvarint() uint64 {
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 {
		c.Fail("invalid varint")
		return 0
	}
	c.buffer = c.buffer[size:]
	return value
}

func (c *Coder) readBytes(length uint64) []byte {
	if length > uint64(len(c.buffer)) {
		c.Fail("length exceeds the input")
		return nil
	}
	if length == 0 {
		return nil
	}
	data := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return data
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded := c.readUvarint()
	*value = T(decoded)
	if uint64(*value) != decoded {
		c.Fail("integer overflows its field")
	}
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*value))
		return
	}
	decoded := c.readUvarint()
	*value = T(int64(decoded>>1) ^ -int64(decoded&1))
}

// Fixed64 codes an integer in 8 bytes, which suits random values.
func Fixed64[T ~uint64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
	} else {
		data := c.readBytes(8)
		if data != nil {
			*value = T(binary.LittleEndian.Uint64(data))
		}
	}
}

// Bool codes a boolean in one byte.
func Bool(c *Coder, value *bool) {
	switch {
	case c.decoding:
		*value = c.readUvarint() != 0
	case *value:
		c.buffer = append(c.buffer, 1)
	default:
		c.buffer = append(c.buffer, 0)
	}
}

// Bytes codes a byte slice. An empty slice decodes as nil.
func Bytes(c *Coder, value *[]byte) {
	if c.decoding {
		*value = c.readBytes(c.readUvarint())
		return
	}
	if c.isHashing && len(*value) > maxCopiedSize {
		c.appendHash(*value)
		return
	}
	c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
}

// Remainder codes the bytes through the end of the message, without their length.
func Remainder(c *Coder, value *[]byte) {
	if c.decoding {
		*value = c.readBytes(uint64(len(c.buffer)))
		return
	}
	c.buffer = append(c.buffer, *value...)
}

// String codes a string.
func String(c *Coder, value *string) {
	if c.decoding {
		*value = string(c.readBytes(c.readUvarint()))
		return
	}
	c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
}

// maxPreallocatedElements limits the memory that a forged length can claim.
const maxPreallocatedElements = 1024

// Slice codes a slice with codeElement, which must use at least one byte. An
// empty slice with enough capacity is decoded in place.
func Slice[S ~[]T, T any](c *Coder, values *S, codeElement func(*Coder, *T)) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*values)))
		for index := range *values {
			codeElement(c, &(*values)[index])
			if c.isHashing && len(c.buffer) > maxUnhashedSize {
				c.buffer = binary.LittleEndian.AppendUint64(c.buffer[:0], xxh3.Hash(c.buffer))
			}
		}
		return
	}
	count := c.readUvarint()
	c.chargeMemory(count, uint64(unsafe.Sizeof(*new(T))))
	if count == 0 {
		*values = nil
	} else if len(*values) > 0 || uint64(cap(*values)) < count {
		*values = make(S, 0, min(count, maxPreallocatedElements))
	}
	for index := uint64(0); index < count && c.err == nil; index++ {
		var zero T
		if len(*values) == cap(*values) {
			// append alone would copy a long slice five times.
			*values = slices.Grow(*values, int(min(count-index, 3*index)))
		}
		*values = append(*values, zero)
		codeElement(c, &(*values)[index])
	}
}

// MessagePointer is satisfied by *T when T has a Code method.
type MessagePointer[T any] interface {
	*T
	Message
}

// Messages codes a slice of messages.
func Messages[S ~[]T, T any, P MessagePointer[T]](c *Coder, values *S) {
	Slice(c, values, func(c *Coder, element *T) { P(element).Code(c) })
}

// Optional codes a pointer to a message, which may be nil.
func Optional[T any, P MessagePointer[T]](c *Coder, value **T) {
	present := *value != nil
	Bool(c, &present)
	if c.decoding {
		*value = nil
		if present {
			*value = new(T)
		}
	}
	if present {
		P(*value).Code(c)
	}
}

// FormatVersion codes the version of the format formatName, and refuses any other.
// The versions in compatible decode in the same way as expected.
func FormatVersion(c *Coder, formatName string, expected uint8, compatible ...uint8) {
	version := expected
	Uint(c, &version)
	if version != expected && !slices.Contains(compatible, version) {
		c.Fail(fmt.Sprintf("%s has format version %d, expected %d", formatName, version, expected))
	}
}

// Empty is a message without fields.
type Empty struct{}

// Code implements Message.
func (*Empty) Code(*Coder) {}
