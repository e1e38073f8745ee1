package object

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

// RetainedPrefix starts the keys of the replaced and deleted versions that policies need. Each is an
// ordinary record in the slot of its object's key. So destaging, collection, compaction, the replicas' hash
// and the copies of a partition need no rule for it. Only executors create such a record.
const RetainedPrefix = ReservedPrefix + "admin/retained/"

// A retained key is RetainedPrefix, the escaped key, keyTerminator, and the complement of the version
// in hexadecimal. Retained keys sort by key, and then from the newest version to the oldest.
const (
	keyTerminator, escapedZero = "\x00\x01", "\x00\x02"
	retainedSuffixLength       = len(keyTerminator) + 16
)

// MaxRestoreCount bounds the restores of one transaction, each of which reads a record (I10).
const MaxRestoreCount = 1024

// IsRetainedKey reports whether key starts with RetainedPrefix.
func IsRetainedKey(key string) bool { return strings.HasPrefix(key, RetainedPrefix) }

// GetRetainedPrefix returns the prefix of the retained versions of the keys under prefix.
// The versions of the keys below prefix sort below it.
func GetRetainedPrefix(prefix string) string {
	return RetainedPrefix + strings.ReplaceAll(prefix, "\x00", escapedZero)
}

// GetRetainedVersionsPrefix returns the prefix of the retained versions of key alone.
func GetRetainedVersionsPrefix(key string) string { return GetRetainedPrefix(key) + keyTerminator }

// GetRetainedKey returns the key under which version of key is retained.
func GetRetainedKey(key string, version Timestamp) string {
	return GetRetainedVersionsPrefix(key) + hex.EncodeToString(binary.BigEndian.AppendUint64(nil, ^uint64(version)))
}

// GetObjectKey returns the key whose version a result of GetRetainedKey names, and any other key unchanged.
func GetObjectKey(key string) string {
	end := len(key) - retainedSuffixLength
	if end <= len(RetainedPrefix) || !IsRetainedKey(key) || !strings.HasPrefix(key[end:], keyTerminator) {
		return key
	}
	return strings.ReplaceAll(key[len(RetainedPrefix):end], escapedZero, "\x00")
}

func encodeTimestamp(timestamp Timestamp) string {
	return string(binary.AppendUvarint(nil, uint64(timestamp)))
}

// decodeTimestamp returns zero if encoded is empty or malformed.
func decodeTimestamp(encoded string) (_ Timestamp, remainder string) {
	value, length := binary.Uvarint([]byte(encoded))
	return Timestamp(value), encoded[max(length, 0):]
}

// NewRetainedRecord returns the record that keeps replaced, which a write at version end has replaced or deleted.
func NewRetainedRecord(replaced *Record, end Timestamp) *Record {
	retained := *replaced
	retained.Revision, retained.Fields = end, retained.Fields.With(tagRetainedEnd, encodeTimestamp(end))
	return allocateRecord(retained)
}

// GetRetainedEnd returns the version of the write that ended a retained version, and zero for any other.
func (i *Info) GetRetainedEnd() Timestamp {
	end, _ := decodeTimestamp(i.Fields.Get(tagRetainedEnd))
	return end
}

// GetPastRecord returns the retained record r as its readers see it. Its Revision is zero, so
// that no cache takes it for the current record of its key.
func (r *Record) GetPastRecord() *Record {
	past := *r
	past.Revision, past.Fields = 0, past.Fields.With(tagRetainedEnd, "")
	return &past
}

// MarkRestore makes m, a Put without a value, give its key the content and the attributes of the
// retained version. It then applies its own attributes. It needs protocol.V6.
func (m *Mutation) MarkRestore(version Timestamp) {
	m.Fields = m.Fields.With(tagRestore, encodeTimestamp(version))
}

// GetRestoredVersion returns the argument of MarkRestore, or zero.
func (m *Mutation) GetRestoredVersion() Timestamp {
	if m.Fields == "" || m.Kind != Put {
		return 0
	}
	version, _ := decodeTimestamp(m.Fields.Get(tagRestore))
	return version
}

// GetOriginalVersion returns the version of which this one is an unchanged restore, or else Version.
func (i *Info) GetOriginalVersion() Timestamp {
	version, _ := i.getOrigin()
	return version
}

// GetOriginalFileID returns the FileID that the result of GetOriginalVersion had.
func (i *Info) GetOriginalFileID() uint64 {
	_, fileID := i.getOrigin()
	return fileID
}

func (i *Info) getOrigin() (_ Timestamp, fileID uint64) {
	restoredAt, remainder := decodeTimestamp(i.Fields.Get(tagOriginalVersion))
	if restoredAt == 0 || restoredAt != i.Version {
		return i.Version, i.FileID
	}
	original, remainder := decodeTimestamp(remainder)
	fileID, _ = binary.Uvarint([]byte(remainder))
	return original, fileID
}

// findRestoreSource returns the record that mutation restores over previous. It is nil if mutation
// is no restore, or with isDone if status is already the mutation's result.
func (e *evaluation) findRestoreSource(mutation *Mutation, previous *Record) (source *Record, status Status, isDone bool) {
	version := mutation.GetRestoredVersion()
	if version == 0 || version == previous.GetVersion() {
		return nil, StatusApplied, version != 0
	}
	source = e.state.GetRecord(GetRetainedKey(mutation.Key, version))
	switch {
	case source == nil:
		return nil, StatusNotFound, true
	case previous != nil && previous.GetOriginalVersion() == source.GetOriginalVersion():
		return nil, StatusApplied, true
	}
	return source, StatusApplied, false
}

// restoreRecord gives record, which a Put has made in place of previous, the state of source.
// It is a rewrite of the file that has the key, because the file of source may now have another.
func restoreRecord(record, previous, source *Record) {
	changeTime := record.ChangeTime
	record.Size, record.Value, record.Tree, record.Attributes = source.Size, source.Value, source.Tree, source.Attributes
	record.ChangeTime = changeTime
	origin := encodeTimestamp(source.GetOriginalVersion()) + string(binary.AppendUvarint(nil, source.GetOriginalFileID()))
	record.Fields = record.Fields.With(tagOriginalVersion, encodeTimestamp(record.Version)+origin)
	if previous != nil && !isSpecialFile(previous.Mode) && !isSpecialFile(source.Mode) {
		record.FileID = previous.FileID
	}
}

// isRetainedByPolicy reports whether record, which has key, is a retained version that a policy needs.
// No deletion removes one, whatever its submitter knew of the policies.
func (e *evaluation) isRetainedByPolicy(key string, record *Record) bool {
	return IsRetainedKey(key) && e.getPolicies().RetainsVersion(GetObjectKey(key), record.Version, record.GetRetainedEnd())
}

// validateRetention returns an error if m writes a retained version, or is a malformed restore.
func (m *Mutation) validateRetention() error {
	if IsRetainedKey(m.Key) && m.Kind != Delete && m.Kind != Relayout {
		return fmt.Errorf("key %.100q is under %s, which only snapshots write: %w", m.Key, RetainedPrefix, ErrInvalid)
	}
	if m.Fields.Get(tagRestore) != "" && (m.GetRestoredVersion() == 0 || len(m.Value) > 0 || m.Overwrite != KeepNothing) {
		return fmt.Errorf("restore of key %.100q is not a Put of a version without a value: %w", m.Key, ErrInvalid)
	}
	return nil
}
