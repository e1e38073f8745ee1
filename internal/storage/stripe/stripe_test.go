package stripe

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

var testCodes = []Code{Narrow, Wide}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func encodeRandomData(t testing.TB, code Code, length int, seed uint64) (ID, []byte, *Shards) {
	t.Helper()
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	id := NewID(code, length, object.NewTimestamp(1e9), newRandom(seed).Uint64())
	shards, err := id.Encode(bytes.Clone(data))
	if err != nil {
		t.Fatalf("Encode(%v, %d bytes) = %v", code, length, err)
	}
	return id, data, shards
}

func selectShards(shards *Shards, selected Set) *Shards {
	var subset Shards
	for index := range selected.Iterate() {
		subset[index] = shards[index]
	}
	return &subset
}

// iterateMaximalLosses yields each loss of one site and of as many shards in both others as a row has parities.
func iterateMaximalLosses(code Code) iter.Seq[Set] {
	var rowLosses []Set
	for loss := range code.GetRow(0) {
		if loss.Count() == code.getParityCount() {
			rowLosses = append(rowLosses, loss)
		}
	}
	return func(yield func(Set) bool) {
		for site := range cluster.SiteCount {
			for _, first := range rowLosses {
				for _, second := range rowLosses {
					if !yield(code.GetRow(site) | first<<NewIndex((site+1)%cluster.SiteCount, 0) | second<<NewIndex((site+2)%cluster.SiteCount, 0)) {
						return
					}
				}
			}
		}
	}
}

func TestEveryLossOfASiteAndItsParityCountOfNodesDecodes(t *testing.T) {
	for code, expectedCount := range map[Code]int{Narrow: 27, Wide: 24843} {
		_, _, shards := encodeRandomData(t, code, 1000*code.GetDataShardCount(), 1)
		for index := range code.GetAll().Iterate() {
			shards[index] = shards[index][:64]
		}
		patternCount := 0
		for loss := range iterateMaximalLosses(code) {
			remaining := selectShards(shards, code.GetAll()&^loss)
			for index := range loss.Iterate() {
				if err := code.Recover(remaining, index); err != nil || !bytes.Equal(remaining[index], shards[index]) {
					t.Fatalf("Recover(%v, shard %d) after the loss of %#x = %v, expected the original bytes", code, index, loss, err)
				}
			}
			patternCount++
		}
		if patternCount != expectedCount {
			t.Errorf("%v has %d maximal loss patterns, expected %d", code, patternCount, expectedCount)
		}
	}
}

func TestRecoverAgreesWithGetRecoverable(t *testing.T) {
	for _, code := range testCodes {
		_, _, shards := encodeRandomData(t, code, 5000, 2)
		for seed := range uint64(300) {
			available := drawSubset(newRandom(seed), code)
			for index := range code.GetAll().Iterate() {
				remaining := selectShards(shards, available)
				err, expected := code.Recover(remaining, index), code.GetRecoverable(available).Contains(index)
				if (err == nil) != expected || expected && !bytes.Equal(remaining[index], shards[index]) {
					t.Fatalf("seed %d: Recover(%v, shard %d) from %#x = %v, expected the original bytes: %t", seed, code, index, available, err, expected)
				}
			}
		}
	}
}

func drawSubset(random *rand.Rand, code Code) (subset Set) {
	share := 0.3 + 0.7*random.Float64()
	for index := range code.GetAll().Iterate() {
		if random.Float64() < share {
			subset |= NewSet(index)
		}
	}
	return subset
}

// Stored stripes depend on these values, including the matrix that the library chooses.
func TestFormatVersion1(t *testing.T) {
	for code, expected := range map[Code]string{Narrow: "00000001819cd001ec1abb701861ba97 7d3a93f2", Wide: "00000001819cd001ec1abb7004a1ba97 e1645972"} {
		id, _, shards := encodeRandomData(t, code, 100_000, 3)
		if actual := fmt.Sprintf("%v %08x", id.GetShard(NewIndex(2, 1)), crc32.ChecksumIEEE(bytes.Join(shards[:], nil))); actual != expected {
			t.Errorf("a %v stripe has the shard ID and checksum %q, expected %q", code, actual, expected)
		}
	}
}

func TestExtentsLocateTheData(t *testing.T) {
	for seed := range uint64(40) {
		random := newRandom(seed)
		code := testCodes[seed%2]
		id, data, shards := encodeRandomData(t, code, 1+random.IntN(200_000), seed)
		offset := random.IntN(len(data))
		expected := data[offset:][:1+random.IntN(len(data)-offset)]
		var actual []byte
		for _, extent := range id.GetExtents(int64(offset), int64(len(expected))) {
			stripeID, index := SplitID(extent.Block)
			if !IsShard(extent.Block) || stripeID != id || !id.GetDataShards().Contains(index) {
				t.Fatalf("seed %d: extent %+v is not in a data shard of stripe %v", seed, extent, id)
			}
			actual = append(actual, shards[index][extent.Offset:][:extent.Length]...)
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("seed %d: the extents of %d bytes at offset %d have other bytes", seed, len(expected), offset)
		}
	}
}

func TestNewIDCoversEveryLength(t *testing.T) {
	for _, code := range testCodes {
		unit := code.GetDataShardCount() * LengthUnit
		for length, expected := range map[int]int{1: LengthUnit, unit: LengthUnit, unit + 1: 2 * LengthUnit, code.GetCapacity(): MaxShardLength} {
			id := NewID(code, length, 1, ^uint64(0))
			if id.GetShardLength() != expected || id.GetCode() != code || id.GetMinDataLength() > length {
				t.Errorf("NewID(%v, %d bytes) has code %v and shards of %d bytes, expected %d", code, length, id.GetCode(), id.GetShardLength(), expected)
			}
		}
	}
}

func FuzzShardID(f *testing.F) {
	shard := NewID(Wide, 1<<20, 1<<40, 7).GetShard(NewIndex(2, 13))
	f.Add(uint64(shard.Deadline), shard.Random)
	f.Add(uint64(shard.Deadline), shard.Random|indexMask<<indexShift)
	f.Fuzz(func(t *testing.T, deadline, random uint64) {
		block := object.BlockID{Deadline: object.Timestamp(deadline), Random: random}
		if IsShard(object.BlockID{Deadline: block.Deadline.Add(0), Random: random}) {
			t.Errorf("block %v is a shard with the deadline of an upload", block)
		}
		if id, index := SplitID(block); IsShard(block) && (id.GetShard(index) != block || !id.GetCode().GetAll().Contains(index) || GetKind(block) == 0) {
			t.Errorf("SplitID(%v) = %v, %d, which is no shard with that ID", block, id, index)
		}
	})
}

func TestIsDurableNeedsANodeForEachShard(t *testing.T) {
	m := newTestMap(4)
	for _, testCase := range []struct {
		name     string
		firstRow [3][]int
		expected bool
	}{
		{"distinct nodes", [3][]int{{0}, {1}, {2}}, true},
		{"a shard is missing", [3][]int{{0}, {1}, {}}, false},
		{"a node has the only copy of two", [3][]int{{0}, {1}, {1}}, false},
		{"a node has a surplus copy", [3][]int{{0}, {1}, {1, 3}}, true},
	} {
		var holders Holders
		for index := range Narrow.GetAll().Iterate() {
			holders[index] = []*cluster.Node{&m.Nodes[4*index.GetSite()+index.GetPosition()]}
		}
		for position, numbers := range testCase.firstRow {
			holders[position] = nil
			for _, number := range numbers {
				holders[position] = append(holders[position], &m.Nodes[number])
			}
		}
		if actual := Narrow.IsDurable(&holders); actual != testCase.expected {
			t.Errorf("%s: IsDurable = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	for _, code := range testCodes {
		b.Run(code.String(), func(b *testing.B) {
			id, data, _ := encodeRandomData(b, code, code.GetCapacity(), 1)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _ = id.Encode(data)
			}
		})
	}
}

func BenchmarkRecover(b *testing.B) {
	for _, code := range testCodes {
		_, _, shards := encodeRandomData(b, code, code.GetDataShardCount()<<20, 1)
		for name, sources := range map[string]Set{"row": code.GetRow(0) &^ NewSet(0), "column": NewSet(Index(0).getColumnPeers())} {
			b.Run(code.String()+"/"+name, func(b *testing.B) {
				b.SetBytes(1 << 20)
				for b.Loop() {
					_ = code.Recover(selectShards(shards, sources), 0)
				}
			})
		}
	}
}
