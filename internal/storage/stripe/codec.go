package stripe

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Shards holds, by Index, the same range of each shard of a stripe, or nil.
type Shards [IndexCount][]byte

// rowEncoders use the library's default matrix, which is part of the format.
var rowEncoders = [...]func() (reedsolomon.Encoder, error){Narrow: newRowEncoder(Narrow), Wide: newRowEncoder(Wide)}

func newRowEncoder(code Code) func() (reedsolomon.Encoder, error) {
	return sync.OnceValues(func() (reedsolomon.Encoder, error) {
		return reedsolomon.New(code.GetDataCount(), code.getParityCount(), reedsolomon.WithMaxGoroutines(1))
	})
}

func (s *Shards) getRow(code Code, site int) [][]byte { return s[NewIndex(site, 0):][:code.GetWidth()] }

func (s *Shards) getAvailable() (available Set) {
	for index := range Index(IndexCount) {
		if s[index] != nil {
			available |= NewSet(index)
		}
	}
	return available
}

// recoverFromColumn reports whether it has computed the missing shard index.
func (s *Shards) recoverFromColumn(index Index) bool {
	first, second := index.getColumnPeers()
	if s[index] != nil || s[first] == nil || s[second] == nil {
		return false
	}
	s[index] = make([]byte, len(s[first]))
	subtle.XORBytes(s[index], s[first], s[second])
	return true
}

// Encode returns the shards of stripe s with content data, after it has decoded a part of them as a test.
// The data shards alias data, whose spare capacity it overwrites with their padding.
func (s ID) Encode(data []byte) (*Shards, error) {
	code, shardLength := s.GetCode(), s.GetShardLength()
	paddedLength := shardLength * code.GetDataShardCount()
	if len(data) < s.GetMinDataLength() || len(data) > paddedLength {
		return nil, fmt.Errorf("encode %d bytes as stripe %v, expected %d to %d: %w", len(data), s, s.GetMinDataLength(), paddedLength, object.ErrInvalid)
	}
	data = append(data, make([]byte, paddedLength-len(data))...)
	shards := new(Shards)
	for number := range code.GetDataShardCount() {
		shards[s.getDataIndex(number)] = slices.Clip(data[number*shardLength:][:shardLength])
	}
	for step := range cluster.SiteCount {
		// The XOR row comes last.
		for index := range code.GetRow((s.getXORSite() + 1 + step) % cluster.SiteCount).Iterate() {
			if err := code.Recover(shards, index); err != nil {
				return nil, err
			}
		}
	}
	return shards, s.verifyShards(shards)
}

// verifyShards decodes the first shards of each row from all its others. Both data rows
// and their XOR are then codewords, which a wrong byte in any computed shard would prevent.
func (s ID) verifyShards(shards *Shards) error {
	code := s.GetCode()
	for site := range cluster.SiteCount {
		var remaining Shards
		copy(remaining.getRow(code, site)[code.getParityCount():], shards.getRow(code, site)[code.getParityCount():])
		for position := range code.getParityCount() {
			index := NewIndex(site, position)
			if err := code.Recover(&remaining, index); err != nil {
				return err
			}
			if !bytes.Equal(remaining[index], shards[index]) {
				return fmt.Errorf("the test decoding of shard %d of stripe %v gives other bytes: %w", index, s, object.ErrCorrupt)
			}
		}
	}
	return nil
}

// Recover computes shards[index] unless it is there, and may add other shards. It changes no existing one.
func (c Code) Recover(shards *Shards, index Index) error {
	encoder, err := rowEncoders[c]()
	if err != nil {
		return err
	}
	if available := shards.getAvailable(); !c.GetRecoverable(available).Contains(index) {
		return fmt.Errorf("shard %d of a %v stripe does not follow from the shards %#x: %w", index, c, available, object.ErrUnavailable)
	}
	for site := index.GetSite(); shards[index] == nil && !shards.recoverFromColumn(index); site = (site + 1) % cluster.SiteCount {
		row := c.GetRow(site)
		for other := range row.Iterate() {
			if (shards.getAvailable() & row).Count() < c.GetDataCount() {
				shards.recoverFromColumn(other)
			}
		}
		if (shards.getAvailable() & row).Count() >= c.GetDataCount() {
			if err := encoder.Reconstruct(shards.getRow(c, site)); err != nil {
				return fmt.Errorf("decode row %d of a %v stripe: %w", site, c, err)
			}
		}
	}
	return nil
}
