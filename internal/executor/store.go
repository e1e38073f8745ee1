package executor

import (
	"encoding/binary"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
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
	// Write applies pairs atomically. A crash keeps a prefix of the writes.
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
	// headerKey holds the storeHeader.
	headerKey = "h"
	// inlinePrefix, followed by a key, marks a record that has inline bytes.
	inlinePrefix = "i"
	// journalPrefix, followed by a big-endian timestamp, holds a journal chunk.
	journalPrefix = "j"
	// recordPrefix, followed by a key, holds an object.Record.
	recordPrefix = "r"
	// importKey exists while a copy from another replica is incomplete.
	importKey = "x"

	formatVersion = 1
)

func getStoreKey(prefix, key string) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(key)), prefix...), key...)
}

func getJournalKey(timestamp object.Timestamp) []byte {
	return binary.BigEndian.AppendUint64([]byte(journalPrefix), uint64(timestamp))
}

// readPrefix visits the pairs under prefix from start until visit returns false.
func readPrefix(snapshot Snapshot, prefix, start string, visit func(key, value []byte) (bool, error)) error {
	var upper []byte
	if prefix != "" {
		upper = []byte(object.GetPrefixEnd(prefix))
	}
	return snapshot.Read([]byte(prefix), upper, func(iterator Iterator) error {
		for isValid := iterator.SeekGE(getStoreKey(prefix, start)); isValid; isValid = iterator.Next() {
			if continues, err := visit(iterator.Key()[len(prefix):], iterator.Value()); !continues || err != nil {
				return err
			}
		}
		return nil
	})
}

// storeHeader describes the state in a Store.
type storeHeader struct {
	Format uint64
	// Timestamp is the position in the merged log that the records reflect.
	Timestamp object.Timestamp
	// VerdictsAfter is the position after which the journal has every verdict.
	VerdictsAfter object.Timestamp
	Usage         object.Usage
	// Hash is a running hash of all writes.
	Hash uint64
}

func (h *storeHeader) Code(c *codec.Coder) {
	codec.Uint(c, &h.Format)
	codec.Uint(c, &h.Timestamp)
	codec.Uint(c, &h.VerdictsAfter)
	h.Usage.Code(c)
	codec.Fixed64(c, &h.Hash)
}
