package service

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/keyfilter"
)

// tableKeysPerWord gives a table's filter about 0.6% false positives.
const tableKeysPerWord = 4

// tableFilterPolicy replaces Pebble's Bloom filter, in which a flipped bit denies a key. A release reads
// a table with another policy's filter as if it had none. A filter block is its own length and a keyfilter.Filter.
type tableFilterPolicy struct{}

func (tableFilterPolicy) Name() string { return "tierstore.ParityFilter" }

func (tableFilterPolicy) MayContain(_ pebble.FilterType, block, key []byte) bool {
	return len(block) < 2*keyfilter.WordSize || binary.LittleEndian.Uint64(block) != uint64(len(block)) ||
		!keyfilter.Filter(block[keyfilter.WordSize:]).ExcludesKey(xxh3.Hash(key))
}

func (tableFilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return new(tableFilterWriter)
}

type tableFilterWriter struct{ hashes []uint64 }

func (w *tableFilterWriter) AddKey(key []byte) { w.hashes = append(w.hashes, xxh3.Hash(key)) }

func (w *tableFilterWriter) Finish(buffer []byte) []byte {
	filter := keyfilter.New(len(w.hashes)/tableKeysPerWord + 1)
	for _, hash := range w.hashes {
		filter.AddKey(hash)
	}
	w.hashes = w.hashes[:0]
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(keyfilter.WordSize+len(filter))), filter...)
}
