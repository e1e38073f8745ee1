package clientcore

import "tierstore.example/tierstore/internal/rpc/clientwire"

// Value is immutable content for a mutation: any concatenation of bytes,
// zeros, uploads and ranges of existing objects. The zero Value is empty.
type Value struct {
	segments clientwire.Value
}

// Bytes returns a value that aliases data, which must not change until the
// commit returns. Commit uploads large data by itself.
func Bytes(data []byte) Value {
	if len(data) == 0 {
		return Value{}
	}
	return Value{clientwire.Value{{Data: data, Length: int64(len(data))}}}
}

// Zeros returns a hole of length bytes, which takes no space.
func Zeros(length int64) Value {
	if length <= 0 {
		return Value{}
	}
	return Value{clientwire.Value{{Length: length}}}
}

// CopyOf returns the content of the version of key that info describes. No
// bytes move. A commit that uses it fails with ErrConflict unless that version
// is still current. An empty value implies no such condition.
func CopyOf(key string, info Info) Value {
	if info.Size <= 0 {
		return Value{}
	}
	return Value{clientwire.Value{{Source: &clientwire.Source{Key: key, Version: info.Version}, Length: info.Size}}}
}

// Concat returns the values one after another.
func Concat(values ...Value) (result Value) {
	for _, value := range values {
		result.segments = append(result.segments, value.segments...)
	}
	return result
}

// GetSize returns the length of the content, or math.MaxInt64 if it is longer.
func (v Value) GetSize() int64 { return v.segments.GetSize() }

// Slice returns the part of [offset, offset+length) that lies inside v.
func (v Value) Slice(offset, length int64) Value {
	return Value{v.segments.Slice(max(offset, 0), length)}
}
