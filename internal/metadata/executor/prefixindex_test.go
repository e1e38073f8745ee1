package executor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestPrefixIndexMatchesLinearSearch(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() string {
			const alphabet = "\x00\x01/a\xff"
			key := make([]byte, random.IntN(6))
			for index := range key {
				key[index] = alphabet[random.IntN(len(alphabet))]
			}
			return string(key)
		}
		var index prefixIndex
		var version object.Timestamp
		versions := make(map[string]object.Timestamp)
		for range 1000 {
			version = version.Add(time.Duration(random.IntN(3)) * treeInterval / 100)
			key, prefix, after := drawKey(), drawKey(), version.Add(-time.Duration(random.Int64N(int64(3*treeInterval))))
			versions[key] = version
			index.addKey(key, version)
			index.dropThrough(version.Add(-3 * treeInterval))
			if seed%2 == 1 && random.IntN(4) != 0 {
				// The next query finds several keys pending.
				continue
			}
			var expected object.Timestamp
			for key, last := range versions {
				if last > after && strings.HasPrefix(key, prefix) {
					expected = max(expected, last)
				}
			}
			require.Equal(t, expected, index.findLastVersion(prefix, after), "seed %d, prefix %q", seed, prefix)
			index.dropThrough(version.Add(-3 * treeInterval))
			require.LessOrEqual(t, len(index.trees), 4, "trees after expiry")
		}
	}
}

// newChainIndex returns an index whose tree has one branch for each bit of keyLength bytes, on one path.
func newChainIndex(keyLength int) (index prefixIndex) {
	for position := range 8 * keyLength {
		index.addKey("a"+strings.Repeat("\x00", position/8)+string([]byte{0x80 >> (position % 8)}), 1)
	}
	index.insertPending()
	return index
}

func TestPrefixIndexFollowsNoBranchPastTheEndOfItsKey(t *testing.T) {
	index := newChainIndex(16)
	branches := index.trees[0].branches
	for number := range branches {
		if branches[number].position/symbolWidth > 2 {
			// Following this reference panics.
			branches[number].children[0] = math.MaxInt32
		}
	}
	require.NotPanics(t, func() {
		require.Zero(t, index.findLastVersion("b", 0))
		require.EqualValues(t, 1, index.findLastVersion("a", 0))
		index.addKey("b", 2)
		require.EqualValues(t, 2, index.findLastVersion("b", 0))
	})
}

func BenchmarkShortPrefixInDeepIndex(b *testing.B) {
	index := newChainIndex(1024)
	for b.Loop() {
		index.findLastVersion("b", 0)
	}
}

// Each benchmark adds 20,000 keys in a second of log time.
func BenchmarkPrefixIndex(b *testing.B) {
	const interval = time.Second / 20_000
	keys := make([]string, 1<<20)
	for index := range keys {
		keys[index] = fmt.Sprintf("bookings/%04d/%016x", rand.IntN(1000), rand.Uint64())
	}
	fillIndex := func(count int) (index prefixIndex) {
		for number := range count {
			version := object.NewTimestamp(time.Duration(number) * interval)
			index.addKey(keys[number%len(keys)], version)
			index.dropThrough(version.Add(-object.MaxTransactionLifetime))
		}
		return index
	}
	b.Run("add", func(b *testing.B) { fillIndex(b.N) })
	b.Run("find", func(b *testing.B) {
		index := fillIndex(600_000)
		for number := 0; b.Loop(); number++ {
			index.findLastVersion(keys[600_000+number%400_000], 0)
		}
	})
}
