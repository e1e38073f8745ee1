package clientcore

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// Condition is a predicate on the state immediately before a transaction.
type Condition = object.Condition

// IfVersion holds if key has version; zero means that key is absent.
func IfVersion(key string, version Version) Condition {
	return Condition{Kind: object.IfVersion, Key: key, Version: version}
}

// IfAbsent holds if key does not exist.
func IfAbsent(key string) Condition { return IfVersion(key, 0) }

// IfExists holds if key exists.
func IfExists(key string) Condition { return Condition{Kind: object.IfExists, Key: key} }

// IfBytes holds if the object has exactly data at offset.
func IfBytes(key string, offset int64, data []byte) Condition {
	return Condition{Kind: object.IfBytes, Key: key, Number: offset, Data: data}
}

// IfCounterAtLeast holds if the counter at key is at least minimum. A counter
// is a decimal integer in text; an absent or empty object counts as zero.
func IfCounterAtLeast(key string, minimum int64) Condition {
	return Condition{Kind: object.IfCounterAtLeast, Key: key, Number: minimum}
}

// IfPrefixUnchanged holds if no key that starts with prefix changed after
// since, which is a ListPage.Timestamp at most 30 seconds old.
func IfPrefixUnchanged(prefix string, since Version) Condition {
	return Condition{Kind: object.IfPrefixUnchanged, Key: prefix, Version: since}
}

// IfFileID holds if key exists and has fileID.
func IfFileID(key string, fileID uint64) Condition {
	return Condition{Kind: object.IfFileID, Key: key, Number: int64(fileID)}
}

// IfAccess holds if key exists and has the FileID, mode and owner of info.
func IfAccess(key string, info Info) Condition {
	access := info.EncodeAccess()
	return Condition{Kind: object.IfAccess, Key: key, Number: int64(info.FileID), Data: access[:]}
}

// IfSize holds if key exists and has size bytes.
func IfSize(key string, size int64) Condition {
	return Condition{Kind: object.IfSize, Key: key, Number: size}
}

// IfGeneration holds if key exists and has generation.
func IfGeneration(key string, generation Version) Condition {
	return Condition{Kind: object.IfGeneration, Key: key, Version: generation}
}

// Mutation is a change to one key. Put, Append and Add create a missing key and
// its missing parent directories; Patch, Truncate and SetAttributes fail the
// transaction with ErrNotFound instead.
type Mutation struct {
	wire clientwire.Mutation
	// isMoveTarget marks the Put of a Move, and isMoveRecord a result of RecordMove.
	isMoveTarget, isMoveRecord bool
	// checksDirectory marks a result of WithDirectoryCheck.
	checksDirectory bool
	// isExplicit marks a result of NewExplicitPut for a directory.
	isExplicit bool
}

func newMutation(kind object.MutationKind, key string, number int64, value Value) Mutation {
	mutation := object.Mutation{Kind: kind, Key: key, Number: number}
	return Mutation{wire: clientwire.Mutation{Mutation: mutation, Value: value.segments}}
}

// Put replaces the content and the extended attributes of key. An existing file or
// directory keeps its FileID, owner and mode, except that a file loses its set-user-ID
// and set-group-ID bits. A symbolic link or special file is replaced by a new object.
func Put(key string, value Value) Mutation {
	put := newMutation(object.Put, key, 0, value)
	put.wire.Overwrite = object.KeepAccess
	return put
}

// Delete removes key if it exists.
func Delete(key string) Mutation { return newMutation(object.Delete, key, 0, Value{}) }

// Patch writes value at offset. A gap after the end becomes a hole.
func Patch(key string, offset int64, value Value) Mutation {
	return newMutation(object.Patch, key, offset, value)
}

// Append writes value at the end. Its result is the offset written at.
func Append(key string, value Value) Mutation { return newMutation(object.Append, key, 0, value) }

// Truncate cuts or extends the object to size bytes.
func Truncate(key string, size int64) Mutation {
	return newMutation(object.Truncate, key, size, Value{})
}

// Add adds delta to a counter. Its result is the new count.
func Add(key string, delta int64) Mutation { return newMutation(object.Add, key, delta, Value{}) }

// SetAttributes changes attributes only. See Mutation.WithAttributes.
func SetAttributes(key string, attributes Attributes, mask AttributeMask) Mutation {
	return newMutation(object.SetAttributes, key, 0, Value{}).WithAttributes(attributes, mask)
}

// Move returns the mutations that rename the version of source that info
// describes, keeping its FileID, Generation, TTL and attributes. No bytes move. The
// transaction needs the condition IfVersion(source, info.Version). The descriptors of
// mounts follow the file, for which CommitGuarded adds an internal record.
func Move(source, destination string, info Info) []Mutation {
	put := Put(destination, CopyOf(source, info)).WithAttributes(info.Attributes, info.GetCopyMask()).WithFileID(info.FileID).WithGeneration(info.Generation)
	put.isMoveTarget = true
	return []Mutation{Delete(source).WithFileID(info.FileID), put.WithExpiryOf(&info)}
}

// WithAttributes also sets the fields of attributes in mask, and sets or removes
// attributes.Extended. An object that the mutation creates takes Mode, UID and
// GID from attributes whatever the mask, and so does any Put for those that are not zero.
func (m Mutation) WithAttributes(attributes Attributes, mask AttributeMask) Mutation {
	attributes.KeepExpiryChange(&m.wire.Attributes)
	if m.isExplicit {
		addExplicitMark(&attributes)
	}
	m.wire.Attributes, m.wire.Mask = attributes, mask
	return m
}

// WithFileID sets the identity of an object that the mutation creates. It makes a Put
// create a new object even if the key exists. On a Delete it says that the transaction
// puts the file with fileID under another key.
func (m Mutation) WithFileID(fileID uint64) Mutation {
	m.wire.FileID = fileID
	return m
}

// WithoutDependency says that the bytes of a Put or Patch do not depend on those that they replace, and
// when the last of them was written. It needs cluster version 5.
func (m Mutation) WithoutDependency(written object.WriteTime) Mutation {
	m.wire.MarkUnconditional(written)
	return m
}

// WithGeneration makes a Put keep the generation of a moved file whose content is unchanged. Zero starts a new one.
func (m Mutation) WithGeneration(generation Version) Mutation {
	m.wire.Generation = generation
	return m
}

// WithSameIdentity makes a Put on an existing key keep its FileID and all attributes,
// including the extended ones, whatever its file type.
func (m Mutation) WithSameIdentity() Mutation {
	m.wire.Overwrite = object.KeepAttributes
	return m
}

// WithKey returns the same change of another key.
func (m Mutation) WithKey(key string) Mutation {
	m.wire.Key = key
	return m
}

// GetKey returns the key that the mutation changes.
func (m Mutation) GetKey() string { return m.wire.Key }

// Transaction applies all of its mutations, in order, if all of its conditions
// hold, and otherwise none.
type Transaction struct {
	Conditions []Condition
	Mutations  []Mutation
	// WallTime, in nanoseconds since 1970, becomes the keys' ChangeTime. Zero
	// means the client's current time.
	WallTime int64
}

// CommitResult describes an applied transaction.
type CommitResult struct {
	// Version is the new version of every mutated key.
	Version Version
	// WallTime, in nanoseconds since 1970, is the keys' new ChangeTime.
	WallTime int64
	results  []object.Result
}

// GetNumber returns the result of the Append or Add at mutationIndex.
func (r CommitResult) GetNumber(mutationIndex int) int64 {
	for _, result := range r.results {
		if result.MutationIndex == mutationIndex {
			return result.Number
		}
	}
	return 0
}
