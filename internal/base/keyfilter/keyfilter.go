// Package keyfilter is a Bloom filter that tests one 64-bit word for each key. Each word
// has even parity, so a flipped bit makes it match every key instead of denying one (I9).
package keyfilter

import (
	"encoding/binary"
	"math/bits"
)

// WordSize is the size in bytes of a Filter's words.
const WordSize = 8

// Filter is a nonempty array of little-endian words. Tables on disk hold this format.
type Filter []byte

// New returns an empty filter of wordCount words.
func New(wordCount int) Filter { return make(Filter, wordCount*WordSize) }

// locateKey returns the word and the bits of the key with hash. The low bits of hash select the key's
// slot, and so are nearly constant in a partition. Bit 0 of a word is its parity.
func (f Filter) locateKey(hash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/WordSize))
	return f[index*WordSize:], (1<<(hash>>14&63) | 1<<(hash>>20&63) | 1<<(hash>>26&63) | 1<<(hash>>32&63)) &^ 1
}

// AddKey adds the key with hash, and reports whether that has changed f. A damaged word keeps its odd parity.
func (f Filter) AddKey(hash uint64) bool {
	word, mask := f.locateKey(hash)
	value := binary.LittleEndian.Uint64(word)
	added := mask &^ value
	binary.LittleEndian.PutUint64(word, value^added^uint64(bits.OnesCount64(added)&1))
	return added != 0
}

// ExcludesKey reports whether the key with hash was never added.
func (f Filter) ExcludesKey(hash uint64) bool {
	word, mask := f.locateKey(hash)
	value := binary.LittleEndian.Uint64(word)
	return value&mask != mask && bits.OnesCount64(value)&1 == 0
}
