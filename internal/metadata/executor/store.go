package executor

import (
	"encoding/binary"
	"errors"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// Pair is an entry of a Store. In a write, an empty Value deletes Key.
type Pair struct {
	Key, Value []byte
}

// Code implements codec.Message.
func (p *Pair) Code(c *codec.Coder) {
	codec.Bytes(c, &p.Key)
	codec.Bytes(c, &p.Value)
}

// Store is an ordered map on disk, safe for concurrent use. After Close its
// methods and those of its snapshots return errors.
type Store interface {
	// Get returns a copy of the value of key, or nil.
	Get(key []byte) ([]byte, error)
	// Write applies pairs atomically and in order. A crash keeps a prefix of the writes.
	Write(pairs []Pair) error
	// Flush makes all writes durable.
	Flush() error
	NewSnapshot() (Snapshot, error)
	Close() error
}

// Snapshot is an unchanging view of a Store.
type Snapshot interface {
	// Read calls read with an iterator over [lower, upper). A nil upper is unbounded.
	Read(lower, upper []byte, read func(Iterator) error) error
	Close()
}

// Iterator walks a Snapshot. Its slices are valid until it moves.
type Iterator interface {
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
}

// The first byte of a store key says what it holds.
const (
	// journalPrefixes holds a prefix for each log of the journal. Followed by a
	// big-endian timestamp, it holds the segment that ends there.
	journalPrefixes = "cdv"
	// deadlinePrefix, followed by a big-endian deadline and a key, holds the object.Expiry of that key.
	deadlinePrefix = "y"
	// storedEventsKey holds the storedEvents.
	storedEventsKey = "e"
	// groupsKey holds the groupSummaries.
	groupsKey = "g"
	// headerKey holds the storeHeader.
	headerKey = "h"
	// inlinePrefix, followed by a key, marks a record that has inline bytes.
	inlinePrefix = "i"
	// policiesKey holds the object.PolicySet, once there has been a policy.
	policiesKey = "l"
	// retainedUsageKey holds the retainedUsage, once there has been a policy.
	retainedUsageKey = "o"
	// shareCountPrefix, followed by an object.PageID, holds the references to that page beyond the first.
	shareCountPrefix = "q"
	// pagePrefix, followed by an object.PageID, holds an object.Page.
	pagePrefix = "p"
	// recordPrefix, followed by a key, holds an object.Record.
	recordPrefix = "r"
	// timesPrefix, followed by a directory, holds the partition's object.DirectoryTimes of it.
	timesPrefix = "t"
	// removedPrefix, followed by a deleted marker, says that partitions may still hold its times.
	removedPrefix = "u"
	// eventPrefix, followed by a big-endian timestamp, holds the segment of the eventLog that ends there.
	eventPrefix = "w"
	// importKey exists while a copy from another replica is incomplete.
	importKey = "x"

	formatVersion = 3
	// A store of previousFormatVersion is a valid one of formatVersion.
	previousFormatVersion = 2
)

func getStoreKey(prefix, key string) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(key)), prefix...), key...)
}

func getJournalKey(log int, timestamp object.Timestamp) []byte {
	return binary.BigEndian.AppendUint64([]byte{journalPrefixes[log]}, uint64(timestamp))
}

// readPrefix visits the pairs under prefix from start until visit returns false.
func readPrefix(snapshot Snapshot, prefix, start string, visit func(key, value []byte) (bool, error)) error {
	return readKeys(snapshot, prefix, start, func(key []byte, iterator Iterator) (bool, error) { return visit(key, iterator.Value()) })
}

// readKeys is readPrefix without the cost of fetching each value.
func readKeys(snapshot Snapshot, prefix, start string, visit func([]byte, Iterator) (bool, error)) error {
	var upper []byte
	if prefix != "" {
		upper = []byte(object.GetPrefixEnd(prefix))
	} else if start == "" {
		// No key is empty, and Pebble's checks under the race detector panic on a seek to one.
		start = "\x00"
	}
	return snapshot.Read([]byte(prefix), upper, func(iterator Iterator) error {
		for isValid := iterator.SeekGE(getStoreKey(prefix, start)); isValid; isValid = iterator.Next() {
			continues, err := visit(iterator.Key()[len(prefix):], iterator)
			if !continues || err != nil {
				return err
			}
		}
		return nil
	})
}

func decodeStored(data []byte, message codec.Message) error {
	if err := codec.Decode(data, message); err != nil {
		return errors.Join(err, object.ErrCorrupt)
	}
	return nil
}

// decodeRecord returns a record that aliases data, and its seal.isHashed.
func decodeRecord(data []byte) (record *object.Record, isHashed bool, err error) {
	record = object.NewSingleExtentRecord()
	isHashed, err = decodeStoredValue(data, record)
	if err == nil && len(record.Value) > 0 {
		// Formats 1 and 2 have no trees.
		record.SetContent(record.Value)
	}
	return record, isHashed, err
}

// storeHeader describes the state in a Store.
type storeHeader struct {
	Format uint64
	// Timestamp is the position in the merged log that the records reflect.
	Timestamp object.Timestamp
	// VerdictsAfter is the position after which the journal has every verdict.
	VerdictsAfter object.Timestamp
	summary
	// Slots are the groups that summary covers. After a copy from the partition
	// that is being split they exceed the store's until its next checkpoint. In
	// format 1 they are zero.
	Slots cluster.SlotSet
}

func (h *storeHeader) Code(c *codec.Coder) {
	codec.Uint(c, &h.Format)
	codec.Uint(c, &h.Timestamp)
	codec.Uint(c, &h.VerdictsAfter)
	h.summary.Code(c)
	if h.Format != legacyFormatVersion {
		codec.Uint(c, &h.Slots)
	}
}
