package service

import (
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
)

// Pebble verifies a block when it reads it from the disk, and then trusts its cache. A key that is damaged there would be
// reported absent, and a compaction would write it back. A key schema is called at both moments, so it can verify each use (I9).

var errDamagedMemory = fmt.Errorf("a block in the store's cache, or the bounds of a table: %w", object.ErrMemoryDamaged)

// blockSeal takes the end of a block's colblk.KeySeekerMetadata, which the default key schema leaves unused.
type blockSeal struct {
	// decoder is in the same allocation.
	decoder  *colblk.DataBlockDecoder
	checksum uint64
}

const blockSealOffset = colblk.KeySeekerMetadataSize - unsafe.Sizeof(blockSeal{})

func getBlockSeal(metadata *colblk.KeySeekerMetadata) *blockSeal {
	return (*blockSeal)(unsafe.Pointer(&metadata[blockSealOffset]))
}

func (s *blockSeal) computeChecksum() uint64 { return xxh3.Hash(s.decoder.BlockDecoder().Data()) }

// newDefaultKeySchema returns the schema that Pebble selects by itself. Tables record its name.
func newDefaultKeySchema() colblk.KeySchema {
	const bundleSize = 16
	return colblk.DefaultKeySchema(pebble.DefaultComparer, bundleSize)
}

// verifyCachedBlocks makes each iterator of the store, those of compactions included, verify the data blocks that it enters.
func (s *pebbleStore) verifyCachedBlocks(options *pebble.Options) {
	base := newDefaultKeySchema()
	schema := base
	schema.InitKeySeekerMetadata = func(metadata *colblk.KeySeekerMetadata, decoder *colblk.DataBlockDecoder) {
		base.InitKeySeekerMetadata(metadata, decoder)
		// A write barrier would take stale bytes for a pointer.
		clear(metadata[blockSealOffset:])
		seal := getBlockSeal(metadata)
		seal.decoder = decoder
		seal.checksum = seal.computeChecksum()
	}
	schema.KeySeeker = func(metadata *colblk.KeySeekerMetadata) colblk.KeySeeker {
		if seal := getBlockSeal(metadata); seal.computeChecksum() != seal.checksum {
			s.recordMemoryDamage()
		}
		return base.KeySeeker(metadata)
	}
	options.KeySchema, options.KeySchemas = schema.Name, sstable.MakeKeySchemas(&schema)
}

func (s *pebbleStore) recordMemoryDamage() {
	s.isMemoryDamaged.Store(true)
	// The fence keeps a compaction's output from the disk.
	_ = s.files.applyChange(func() error { return errDamagedMemory })
}

// reportMemoryDamage replaces the error of a read that has ended, if that may have used damaged memory.
func (s *pebbleStore) reportMemoryDamage(err *error) {
	if s.isMemoryDamaged.Load() {
		*err = errDamagedMemory
	}
}
