package codec

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// Tag identifies a field of a Fields list. A released tag keeps its meaning.
type Tag uint8

// Fields is an immutable list of optional values, which lets a nested message grow. A process
// that does not know a tag skips its value, and preserves it when it encodes the message again.
//
// Each field is a tag byte, a varint length and a value that is not empty. Tags ascend.
type Fields string

// MaxFieldsSize bounds the bytes of one list.
const MaxFieldsSize = 4 << 10

// fieldsMarker precedes a list that is not empty. It is an overlong varint, which no encoder writes.
const fieldsMarker = "\xff\x00"

// Code must be the first call of a message's Code method, and a varint must follow it. An empty
// list takes no byte, so the message is then encoded as it was before protocol.V5.
func (f *Fields) Code(c *Coder) {
	if c.decoding || *f != "" && !c.omitsFields {
		f.codeList(c)
	}
}

func (f *Fields) codeList(c *Coder) {
	if !c.decoding {
		c.buffer = append(c.buffer, fieldsMarker...)
		String(c, (*string)(f))
		return
	}
	*f = ""
	if len(c.buffer) < len(fieldsMarker) || string(c.buffer[:len(fieldsMarker)]) != fieldsMarker {
		return
	}
	c.buffer = c.buffer[len(fieldsMarker):]
	list := Fields(c.readBytes(c.readUvarint()))
	if list.isWellFormed() {
		*f = list
	} else {
		c.Fail(fmt.Sprintf("list of tagged fields with %d bytes is empty, too long, unsorted or truncated", len(list)))
	}
}

// splitFirst returns the first field of a list that is not empty. value is empty if the field is malformed.
func (f Fields) splitFirst() (tag Tag, value string, remainder Fields) {
	length, size := binary.Uvarint([]byte(f[1:min(len(f), 1+binary.MaxVarintLen16)]))
	if size <= 0 || length > uint64(len(f)-1-size) {
		return 0, "", ""
	}
	end := 1 + size + int(length)
	return Tag(f[0]), string(f[1+size : end]), f[end:]
}

func (f Fields) isWellFormed() bool {
	previous := -1
	for tag, value := range f.All() {
		if value == "" || int(tag) <= previous {
			return false
		}
		previous = int(tag)
	}
	return f != "" && len(f) <= MaxFieldsSize
}

// All iterates over the fields in the order of their tags.
func (f Fields) All() iter.Seq2[Tag, string] {
	return func(yield func(Tag, string) bool) {
		for remainder := f; remainder != ""; {
			var tag Tag
			var value string
			tag, value, remainder = remainder.splitFirst()
			if !yield(tag, value) {
				return
			}
		}
	}
}

// Get returns the value of tag, or "" if the list has none.
func (f Fields) Get(tag Tag) string {
	for other, value := range f.All() {
		if other == tag {
			return value
		}
	}
	return ""
}

// With returns the list with value for tag. An empty value removes the field.
func (f Fields) With(tag Tag, value string) Fields {
	list := make([]byte, 0, 64)
	for other, otherValue := range f.All() {
		if other >= tag {
			list, value = appendField(list, tag, value), ""
		}
		if other != tag {
			list = appendField(list, other, otherValue)
		}
	}
	return Fields(appendField(list, tag, value))
}

func appendField(list []byte, tag Tag, value string) []byte {
	if value == "" {
		return list
	}
	return append(binary.AppendUvarint(append(list, byte(tag)), uint64(len(value))), value...)
}
