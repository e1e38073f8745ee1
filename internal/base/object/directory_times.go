package object

import (
	"math"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// ReservedPrefix starts the keys of internal objects.
	ReservedPrefix = ".tierstore/"
	// RootKey holds the attributes of the root directory, which has no marker.
	RootKey = ReservedPrefix + "root/attributes"
	// DeletesDirectoryTimes is a Number of an IfPrefixUnchanged condition that makes every partition
	// delete the DirectoryTimes of its Key if the transaction is applied. It is reserved for nodes.
	DeletesDirectoryTimes = 1
	// CoversOnlyEntries is a Number of an IfPrefixUnchanged condition on a directory. Only a change that satisfies
	// ChangesEntry, of a key directly under it and outside ReservedPrefix, fails that. It needs protocol.V5.
	CoversOnlyEntries = 2
	// entryChangePrefix starts the results of GetEntryChangeKey.
	entryChangePrefix = "\x00entries\x00"
)

// changeClock is the time of the last of a set of changes. Both fields are maxima, so
// partitions combine their shares in any order and any number of times. The time rises
// with each change in a later batch, whatever wall times the writers gave.
type changeClock struct {
	version Timestamp
	// offset is the largest excess of a change's wall time over getSlowedTime of its version.
	offset int64
}

// getSlowedTime runs slower than any wall clock. So a changeClock follows correct
// wall clocks exactly, and returns to them after a writer whose clock was ahead.
func getSlowedTime(version Timestamp) int64 { return int64(version.GetLogTime()) / 8 * 7 }

func newChangeClock(version Timestamp, wallTime int64) changeClock {
	// The margin lets log time advance without an overflow.
	const maxWallTime = math.MaxInt64 - int64(100*365*24*time.Hour)
	return changeClock{version, min(max(wallTime, 0), maxWallTime) - getSlowedTime(version)}
}

func (k *changeClock) merge(other changeClock) {
	switch {
	case k.version == 0:
		*k = other
	case other.version != 0:
		*k = changeClock{max(k.version, other.version), max(k.offset, other.offset)}
	}
}

func (k *changeClock) getTime() int64 { return getSlowedTime(k.version) + k.offset }

func (k *changeClock) Code(c *codec.Coder) {
	codec.Uint(c, &k.version)
	codec.Int(c, &k.offset)
}

// DirectoryTimes summarizes changes to one directory. Each partition keeps those of its
// own keys, so that a create writes no shared key. See journal/directory-times.md.
type DirectoryTimes struct {
	// modified covers the entries, and changed also the attributes of the marker.
	modified, changed changeClock
	// explicitTime is the modification time that a writer set at explicitVersion.
	// It holds until a later change of the entries.
	explicitVersion Timestamp
	explicitTime    int64
}

// Code implements codec.Message.
func (d *DirectoryTimes) Code(c *codec.Coder) {
	d.modified.Code(c)
	d.changed.Code(c)
	codec.Uint(c, &d.explicitVersion)
	codec.Int(c, &d.explicitTime)
}

// Merge adds the changes of other. It is commutative, associative and idempotent.
func (d *DirectoryTimes) Merge(other DirectoryTimes) {
	d.modified.merge(other.modified)
	d.changed.merge(other.changed)
	// Of two mutations in one transaction, the later is merged last.
	if other.explicitVersion >= d.explicitVersion {
		d.explicitVersion, d.explicitTime = other.explicitVersion, other.explicitTime
	}
}

// GetVersion returns the position of the last change, or zero.
func (d *DirectoryTimes) GetVersion() Timestamp { return d.changed.version }

// ApplyTo sets ModifyTime and ChangeTime in the attributes of the directory's marker.
// A time for which no change is recorded keeps its value.
func (d *DirectoryTimes) ApplyTo(attributes *Attributes) {
	if d.changed.version != 0 {
		attributes.ChangeTime = d.changed.getTime()
	}
	if d.modified.version > d.explicitVersion {
		attributes.ModifyTime = d.modified.getTime()
	} else if d.explicitVersion != 0 {
		attributes.ModifyTime = d.explicitTime
	}
}

// DirectoryRecorder receives the changes that applied transactions make to directories.
type DirectoryRecorder interface {
	RecordChange(directory string, change DirectoryTimes)
}

// GetMarkedDirectory returns the directory whose attributes key holds. Internal directories have no times.
func GetMarkedDirectory(key string) (directory string, isMarker bool) {
	if strings.HasPrefix(key, ReservedPrefix) {
		return "", key == RootKey
	}
	return key, IsDirectory(key)
}

// ChangesEntry reports whether replacing before by after adds, removes or rebinds a name.
func ChangesEntry(before, after *Record) bool {
	return before == nil || after == nil || before.FileID != after.FileID
}

// GetEntryChangeKey returns a key that State.IsPrefixChanged must report as changed with each entry of directory. No object
// is stored under it. If one were, its changes would only fail more conditions.
func GetEntryChangeKey(directory string) string { return entryChangePrefix + directory + "\x00" }

// ParseEntryChangeKey reverses GetEntryChangeKey.
func ParseEntryChangeKey(key string) (directory string, isEntryChangeKey bool) {
	directory, isEntryChangeKey = strings.CutPrefix(key, entryChangePrefix)
	return strings.TrimSuffix(directory, "\x00"), isEntryChangeKey
}

// GetEntriesVersion returns the position of the last change of an entry, or zero.
func (d *DirectoryTimes) GetEntriesVersion() Timestamp { return d.modified.version }

// RecordWrite records the new version of key that the transaction wrote at version.
func (t *Transaction) RecordWrite(recorder DirectoryRecorder, version Timestamp, key string, changesEntry bool) {
	clock := newChangeClock(version, t.WallTime)
	change := DirectoryTimes{changed: clock}
	if changesEntry && !strings.HasPrefix(key, ReservedPrefix) {
		change.modified = clock
		recorder.RecordChange(GetParent(key), change)
	}
	if directory, isMarker := GetMarkedDirectory(key); isMarker {
		recorder.RecordChange(directory, change)
	}
}

// RecordExplicitTimes records the modification times that the applied transaction sets on the markers of state.
func (t *Transaction) RecordExplicitTimes(recorder DirectoryRecorder, version Timestamp, state State) {
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if mutation.Mask&SetModifyTime == 0 {
			continue
		}
		if directory, isMarker := GetMarkedDirectory(mutation.Key); isMarker && state.OwnsKey(mutation.Key) {
			// A moved directory brings its ChangeTime, from which its clock continues.
			clock := newChangeClock(version, max(t.WallTime, mutation.Attributes.ChangeTime))
			recorder.RecordChange(directory, DirectoryTimes{clock, clock, version, mutation.Attributes.ModifyTime})
		}
	}
}

// DirectoryTimesRequest names directories by their markers, and the root by "".
type DirectoryTimesRequest struct {
	Directories []string
}

// Code implements codec.Message.
func (r *DirectoryTimesRequest) Code(c *codec.Coder) { codec.Slice(c, &r.Directories, codec.String) }

// DirectoryTimesReply has one element for each directory of a request.
type DirectoryTimesReply struct {
	Times []DirectoryTimes
}

// Code implements codec.Message.
func (r *DirectoryTimesReply) Code(c *codec.Coder) { codec.Messages(c, &r.Times) }
