package cachelease

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSizeTable returns a table whose records are their own sizes.
func newSizeTable(maxBytes int64) *MemoryTable[int] {
	return NewTable(maxBytes, func(size int) int { return size })
}

func TestTableReturnsTheLastEntryWithinItsLimit(t *testing.T) {
	for _, maxBytes := range []int64{1 << 10, 1 << 16, 1 << 30} {
		table, expected, random := newSizeTable(maxBytes), make(map[string]int), rand.New(rand.NewPCG(1, 2))
		for step := range 4000 {
			key := fmt.Sprint(random.IntN(1000))
			switch actual, isPresent := table.GetIfPresent(key); {
			case isPresent && actual.Record != expected[key], !isPresent && expected[key] != 0 && maxBytes == 1<<30:
				t.Fatalf("step %d with %d bytes: key %s has %d, expected %d", step, maxBytes, key, actual.Record, expected[key])
			case step == 1000:
				table.InvalidateAll()
				clear(expected)
			case random.IntN(4) == 0:
				table.Invalidate(key)
				delete(expected, key)
			default:
				expected[key] = 1 + random.IntN(1000)
				table.Set(key, Entry[int]{Record: expected[key]})
			}
		}
		var size int64
		for key := range expected {
			if entry, isPresent := table.GetIfPresent(key); isPresent {
				size += int64(entryOverheadBytes + len(key) + entry.Record)
			}
		}
		require.Equal(t, table.byteCount, size)
		require.LessOrEqual(t, size, maxBytes)
	}
}

func TestTableKeepsHotKeysDuringAScanAndFollowsAShift(t *testing.T) {
	const capacity, hotCount = 2000, 500
	table := newSizeTable(capacity * (entryOverheadBytes + 8))
	readKey := func(key string) (isHit bool) {
		_, isHit = table.GetIfPresent(key)
		if !isHit {
			table.Set(key, Entry[int]{})
		}
		return isHit
	}
	for shift := range 8 {
		hitCount := 0
		for round := range 20 {
			hitCount = 0
			for index := range hotCount {
				if readKey(fmt.Sprintf("h%d/%05d", shift, index)) {
					hitCount++
				}
				readKey(fmt.Sprintf("%d/%02d/%03d", shift, round, index))
			}
		}
		require.Greater(t, hitCount, hotCount*9/10, "hits after shift %d", shift)
	}
}

func TestTableMissesNoKeyWhileOthersChange(t *testing.T) {
	const keyCount = 1000
	table, keys := newSizeTable(1<<30), make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("kept/", index)
		table.Set(keys[index], Entry[int]{})
	}
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		defer isDone.Store(true)
		for index := range 30_000 {
			table.Set(fmt.Sprint("other/", index), Entry[int]{})
			table.Set(keys[index%keyCount], Entry[int]{})
			table.Invalidate(fmt.Sprint("other/", index/2))
		}
	})
	defer group.Wait()
	for index := 0; !isDone.Load(); index++ {
		if _, isPresent := table.GetIfPresent(keys[index%keyCount]); !isPresent {
			t.Fatalf("key %s is missing", keys[index%keyCount])
		}
	}
}
