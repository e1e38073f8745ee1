package executor

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A record has a checksum from its creation or loading, which each use and each checkpoint verifies (I9).
// In the store, records and pages have a header with a checksum of their encoding, because the store's
// own checksums cover neither its write buffer nor its cache.

// seal accompanies a record in memory.
type seal struct {
	checksum uint64
	// isHashed says that summary.Hash covers checksum. It is false for a record that was written under the
	// rules before protocol.First, because replicas may have applied that write with either release.
	isHashed bool
}

// verifyRecord returns an error unless the record of key still matches s. The error also stops the executor.
func (e *Executor) verifyRecord(key string, record *object.Record, s seal) error {
	if record.ComputeChecksum() == s.checksum {
		return nil
	}
	return e.wrapReadError(fmt.Errorf("record of %q: %w", key, object.ErrMemoryDamaged))
}

func computeKeyChecksum(key string) uint32 { return uint32(xxh3.HashString(key)) }

// verifyKey returns an error unless the key of n still matches its checksum.
func (n *entry) verifyKey() error {
	if computeKeyChecksum(n.key) == n.keyChecksum {
		return nil
	}
	return fmt.Errorf("key %q: %w", n.key, object.ErrMemoryDamaged)
}

// verifyMiss returns an error if table.entries lacks key because the key of its modified entry
// is damaged, so that the store's record is outdated. The caller holds mutex.
func (e *Executor) verifyMiss(key string) error {
	if n := e.table.modifiedByChecksum[computeKeyChecksum(key)]; n != nil {
		if err := n.verifyKey(); err != nil {
			return e.wrapReadError(err)
		}
	}
	return nil
}

// readRevision returns the verified revision of n at timestamp at. The caller holds mutex.
func (e *Executor) readRevision(n *entry, at object.Timestamp) (revision, error) {
	if err := n.verifyKey(); err != nil {
		return revision{}, e.wrapReadError(err)
	}
	found := n.findRevision(at)
	if err := e.verifyRecord(n.key, found.record, found.seal); err != nil {
		return revision{}, err
	}
	return found, nil
}

// computeChecksum covers the operations of a transaction, or the directories of a summary. meter may be nil.
func (o *Ordered) computeChecksum(meter object.CostMeter) uint64 {
	checksum := o.ComputeChecksum(meter)
	if o.parents != nil {
		for index, creators := range o.parents.creators {
			checksum = xxh3.HashSeed(creators, xxh3.HashStringSeed(o.Creations[index].Directory, checksum))
		}
	}
	return checksum
}

// verify returns an error if o has changed since its decoding. It follows the use of o, and precedes every effect of that.
func (o *Ordered) verify(meter object.CostMeter) error {
	if o.checksum == 0 || o.computeChecksum(meter) == o.checksum {
		return nil
	}
	return fmt.Errorf("transaction at version %d: %w", o.Version, object.ErrMemoryDamaged)
}

// writeSeal holds the checksums of a write from its evaluation, since its task may then wait for verdicts.
type writeSeal struct {
	recordChecksum uint64
	keyChecksum    uint32
}

func (t *task) sealWrites(writes []object.KeyedRecord) {
	t.writes, t.writeSeals = writes, slices.Grow(t.writeSeals[:0], len(writes))
	for _, write := range writes {
		t.spendKeyCost(write.Key)
		t.writeSeals = append(t.writeSeals, writeSeal{write.Record.ComputeChecksum(), computeKeyChecksum(write.Key)})
	}
}

// checkKey returns the key of n, which a search is about to rely on. If that is damaged, the executor fails, and the search with it.
func (e *Executor) checkKey(n *entry) string {
	if err := n.verifyKey(); err != nil {
		_ = e.wrapReadError(err)
	}
	return n.key
}

// A stored value starts with storedMagic, an overlong varint with which no record of format 2 starts. Then
// come the checksum of the rest, a byte for seal.isHashed, and the encoding.
const (
	storedMagic          = "\x80\x00"
	storedChecksumOffset = len(storedMagic)
	storedFlagOffset     = storedChecksumOffset + 8
	storedHeaderSize     = storedFlagOffset + 1
)

// encodeStoredValue overwrites buffer with the stored form of a record or page.
func encodeStoredValue(buffer []byte, message codec.Message, isHashed bool) []byte {
	var header [storedHeaderSize]byte
	copy(header[:], storedMagic)
	if isHashed {
		header[storedFlagOffset] = 1
	}
	buffer = codec.Append(append(buffer[:0], header[:]...), message)
	binary.LittleEndian.PutUint64(buffer[storedChecksumOffset:], xxh3.Hash(buffer[storedFlagOffset:]))
	return buffer
}

// decodeStoredValue verifies and decodes a result of encodeStoredValue, or a value without a header.
func decodeStoredValue(data []byte, message codec.Message) (isHashed bool, err error) {
	if len(data) >= storedHeaderSize && string(data[:storedChecksumOffset]) == storedMagic {
		if binary.LittleEndian.Uint64(data[storedChecksumOffset:]) != xxh3.Hash(data[storedFlagOffset:]) {
			return false, fmt.Errorf("a stored value of %d bytes does not match its checksum: %w", len(data), object.ErrCorrupt)
		}
		data, isHashed = data[storedHeaderSize:], data[storedFlagOffset] != 0
	}
	return isHashed, decodeStored(data, message)
}
