package client

import (
	"tierstore.example/tierstore/internal/clientcore"
)

// Value is immutable content for a mutation: any concatenation of bytes,
// zeros, uploads and ranges of existing objects. The zero Value is empty.
type Value clientcore.Value

// Bytes returns a value that aliases data, which must not change until the
// commit returns. Commit uploads large data by itself.
func Bytes(data []byte) Value { return Value(clientcore.Bytes(data)) }

// Zeros returns a hole of length bytes, which takes no space.
func Zeros(length int64) Value { return Value(clientcore.Zeros(length)) }

// CopyOf returns the content of the version of key that info describes. No
// bytes move. A commit that uses it fails with ErrConflict unless that version
// is still current. An empty value implies no such condition.
func CopyOf(key string, info Info) Value {
	return Value(clientcore.CopyOf(key, convert[clientcore.Info](info)))
}

// Concat returns the values one after another.
func Concat(values ...Value) Value {
	return Value(clientcore.Concat(convert[[]clientcore.Value](values)...))
}

// GetSize returns the length of the content, or math.MaxInt64 if it is longer.
func (v Value) GetSize() int64 { return clientcore.Value(v).GetSize() }

// Slice returns the part of [offset, offset+length) that lies inside v.
func (v Value) Slice(offset, length int64) Value {
	return Value(clientcore.Value(v).Slice(offset, length))
}

// Mutation is a change to one key. Put, Append and Add create a missing key and
// its missing parent directories; Patch, Truncate and SetAttributes fail the
// transaction with ErrNotFound instead.
type Mutation clientcore.Mutation

// Put replaces the content and the extended attributes of key. An existing file or
// directory keeps its FileID, owner and mode, except that a file loses its set-user-ID
// and set-group-ID bits. A symbolic link or special file is replaced by a new object.
func Put(key string, value Value) Mutation {
	return Mutation(clientcore.NewExplicitPut(key, clientcore.Value(value)))
}

// Delete removes key if it exists. The marker of a directory that still has keys loses its content
// and extended attributes and is no longer listed. It disappears when a Client deletes the last of them.
func Delete(key string) Mutation { return Mutation(clientcore.Delete(key).WithDirectoryCheck()) }

// Patch writes value at offset. A gap after the end becomes a hole.
func Patch(key string, offset int64, value Value) Mutation {
	return Mutation(clientcore.Patch(key, offset, clientcore.Value(value)))
}

// Append writes value at the end. Its result is the offset written at.
func Append(key string, value Value) Mutation {
	return Mutation(clientcore.Append(key, clientcore.Value(value)))
}

// Truncate cuts or extends the object to size bytes.
func Truncate(key string, size int64) Mutation { return Mutation(clientcore.Truncate(key, size)) }

// Add adds delta to a counter. Its result is the new count.
func Add(key string, delta int64) Mutation { return Mutation(clientcore.Add(key, delta)) }

// SetAttributes changes attributes only. See Mutation.WithAttributes.
func SetAttributes(key string, attributes Attributes, mask AttributeMask) Mutation {
	return Mutation(clientcore.SetAttributes(key, convert[clientcore.Attributes](attributes), mask))
}

// Move returns the mutations that rename the version of source that info
// describes, keeping its FileID, Generation, TTL and attributes. No bytes move. The
// transaction needs the condition IfVersion(source, info.Version). The descriptors of
// mounts follow the file, for which Commit adds an internal record.
func Move(source, destination string, info Info) []Mutation {
	mutations := clientcore.Move(source, destination, convert[clientcore.Info](info))
	mutations[0] = mutations[0].WithDirectoryCheck()
	return convert[[]Mutation](mutations)
}

// GetKey returns the key that the mutation changes.
func (m Mutation) GetKey() string { return clientcore.Mutation(m).GetKey() }

// WithAttributes also sets the fields of attributes in mask, and sets or removes
// attributes.Extended. An object that the mutation creates takes Mode, UID and
// GID from attributes whatever the mask, and so does any Put for those that are not zero.
func (m Mutation) WithAttributes(attributes Attributes, mask AttributeMask) Mutation {
	return Mutation(clientcore.Mutation(m).WithAttributes(convert[clientcore.Attributes](attributes), mask))
}

// WithFileID sets the identity of an object that the mutation creates. It makes a Put
// create a new object even if the key exists. On a Delete it says that the transaction
// puts the file with fileID under another key.
func (m Mutation) WithFileID(fileID uint64) Mutation {
	return Mutation(clientcore.Mutation(m).WithFileID(fileID))
}

// WithSameIdentity makes a Put on an existing key keep its FileID and all attributes,
// including the extended ones, whatever its file type.
func (m Mutation) WithSameIdentity() Mutation {
	return Mutation(clientcore.Mutation(m).WithSameIdentity())
}
