package stripe

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// LengthUnit divides the length of every shard.
	LengthUnit = 1 << 10
	// MaxShardLength is the size limit of a block.
	MaxShardLength = 4 << 20
)

// A shard is a block whose ID describes its stripe, so no table locates it. In format version 1,
// BlockID.Random holds from the lowest bit: the placement group (16 bits), the Index (6), the
// Code (2), the shards' length in units of LengthUnit less one (12), random bits (20) and idMagic (8).
// The bits of BlockID.Deadline below the microsecond hold the format version.
// They are all ones in the deadlines that object.Timestamp.Add returns.
const (
	formatVersion = 1
	versionMask   = object.MaxStreamCount*object.MaxBatchLength - 1
	idMagic       = 0xec

	indexShift, indexMask   = 16, 1<<6 - 1
	codeShift, codeMask     = 22, 1<<2 - 1
	lengthShift, lengthMask = 24, 1<<12 - 1
	randomShift, randomMask = 36, 1<<20 - 1
	magicShift              = 56
)

// ID names a stripe. Its shards have one length, one deadline and one placement group.
type ID struct {
	// first is the block ID of the shard with index zero.
	first object.BlockID
}

// NewID returns the ID of a new stripe for dataLength bytes, from 1 to code.GetCapacity().
// Up to about a second of random is added to deadline, for 56 random bits in all.
func NewID(code Code, dataLength int, deadline object.Timestamp, random uint64) ID {
	lengthField := uint64((dataLength - 1) / (code.GetDataShardCount() * LengthUnit))
	deadline = deadline.Add(time.Duration(random>>indexShift&randomMask) * time.Microsecond)
	return ID{object.BlockID{
		Deadline: deadline&^versionMask | formatVersion,
		Random: random&(randomMask<<randomShift|(cluster.GroupCount-1)) |
			uint64(code)<<codeShift | lengthField<<lengthShift | idMagic<<magicShift,
	}}
}

// IsShard reports whether block is a shard of a stripe, and not a replicated block.
func IsShard(block object.BlockID) bool {
	return block.Deadline&versionMask == formatVersion && hasShardFields(block.Random)
}

func hasShardFields(random uint64) bool {
	code := Code(random >> codeShift & codeMask)
	return random>>magicShift == idMagic && (code == Narrow || code == Wide) && code.GetAll().Contains(Index(random>>indexShift&indexMask))
}

// SplitID returns the stripe and the index of shard, which must satisfy IsShard.
func SplitID(shard object.BlockID) (ID, Index) {
	index := Index(shard.Random >> indexShift & indexMask)
	shard.Random &^= indexMask << indexShift
	return ID{shard}, index
}

// GetKind returns zero for a replicated block, and otherwise a number for the shard's code and index.
// The shards of one kind and placement group belong on the same node.
func GetKind(block object.BlockID) uint8 {
	if !IsShard(block) {
		return 0
	}
	return uint8(block.Random >> indexShift)
}

// GetShard returns the block ID of a shard.
func (s ID) GetShard(index Index) object.BlockID {
	return object.BlockID{Deadline: s.first.Deadline, Random: s.first.Random | uint64(index)<<indexShift}
}

// GetCode returns the shape of the stripe.
func (s ID) GetCode() Code { return Code(s.first.Random >> codeShift & codeMask) }

// GetShardLength returns the length of each shard.
func (s ID) GetShardLength() int { return int(s.first.Random>>lengthShift&lengthMask+1) * LengthUnit }

// GetMinDataLength returns the least dataLength for which NewID chooses the stripe's shard length.
func (s ID) GetMinDataLength() int {
	return (s.GetShardLength()-LengthUnit)*s.GetCode().GetDataShardCount() + 1
}

// getXORSite returns the site whose row holds no data. It differs among stripes, which spreads the reads.
func (s ID) getXORSite() int {
	return int(s.first.Random >> randomShift & randomMask % cluster.SiteCount)
}

// getDataIndex returns the shard that holds part number of the data.
func (s ID) getDataIndex(number int) Index {
	dataCount := s.GetCode().GetDataCount()
	return NewIndex((s.getXORSite()+1+number/dataCount)%cluster.SiteCount, number%dataCount)
}

// GetDataShards returns the shards that extents may refer to.
func (s ID) GetDataShards() (shards Set) {
	for number := range s.GetCode().GetDataShardCount() {
		shards |= NewSet(s.getDataIndex(number))
	}
	return shards
}

// GetExtents returns the extents of the bytes [offset, offset+length) of the stripe's data.
func (s ID) GetExtents(offset, length int64) (value object.Value) {
	shardLength := int64(s.GetShardLength())
	for length > 0 {
		extent := object.Extent{Block: s.GetShard(s.getDataIndex(int(offset / shardLength))), Offset: offset % shardLength}
		extent.Length = min(length, shardLength-extent.Offset)
		value, offset, length = append(value, extent), offset+extent.Length, length-extent.Length
	}
	return value
}

func (s ID) String() string { return s.first.String() }
