package service

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

const seatCount = 12000

func getSeatKey(index int) []byte { return fmt.Appendf(nil, "seat%05d", index) }

func writeSeats(t testing.TB, store executor.Store, state string) {
	pairs := make([]executor.Pair, seatCount)
	for index := range pairs {
		pairs[index] = executor.Pair{Key: getSeatKey(index), Value: []byte(state + strings.Repeat(" ", 300))}
	}
	require.NoError(t, store.Write(pairs))
}

// seatReaders require that each seat that they read without an error is sold.
var seatReaders = map[string]func(*testing.T, executor.Store) error{
	"lookup": func(t *testing.T, store executor.Store) error {
		for index := range seatCount {
			value, err := store.Get(getSeatKey(index))
			if err != nil {
				return err
			}
			require.True(t, bytes.HasPrefix(value, []byte("sold")), "seat %d is %.4q", index, value)
		}
		return nil
	},
	"listing": func(t *testing.T, store executor.Store) error {
		snapshot, err := store.NewSnapshot()
		require.NoError(t, err)
		defer snapshot.Close()
		for index := 0; index < seatCount; index += 10 {
			soldCount := 0
			// Under the race detector Pebble would panic when damage takes it past an upper bound.
			err := snapshot.Read(nil, nil, func(iterator executor.Iterator) error {
				for isValid := iterator.SeekGE(getSeatKey(index)); isValid && bytes.Compare(iterator.Key(), getSeatKey(index+10)) < 0; isValid = iterator.Next() {
					soldCount += bytes.Count(iterator.Value(), []byte("sold"))
				}
				return nil
			})
			if err != nil {
				return err
			}
			require.Equal(t, 10, soldCount, "from seat %d", index)
		}
		return nil
	},
}

// getNewestTable returns the table of the last write and its layout.
func getNewestTable(t *testing.T, store *pebbleStore) (table *tableSeal, layout *sstable.Layout) {
	tables, err := store.listTables()
	require.NoError(t, err)
	table = tables[len(tables)-1]
	file, err := store.stores.fs.Open(table.path)
	require.NoError(t, err)
	require.NoError(t, store.readTable(file, func(reader *sstable.Reader) (err error) {
		layout, err = reader.Layout()
		return err
	}))
	return table, layout
}

func getCachedBlock(t *testing.T, store *pebbleStore, table *tableSeal, handle block.Handle) []byte {
	value := getCachedValue(getCacheHandle(store.database, store.stores.cache.NewHandle).Get, table.number, handle.Offset)
	require.NotNil(t, value, "the block at offset %d is not cached", handle.Offset)
	defer value.Release()
	return block.CacheBufferHandle(value).BlockData()
}

// Without the checks each damage gives absent seats, or the free ones of the older table.
func TestDamagedIndexFilterOrBoundGivesNoWrongAnswer(t *testing.T) {
	lowerSeparator := func(data []byte) { data[bytes.Index(data, []byte("seat"))+3] ^= 4 }
	for name, testCase := range map[string]struct {
		damage   func(*testing.T, *pebbleStore, *tableSeal, *sstable.Layout)
		expected error
	}{
		"top index": {func(t *testing.T, store *pebbleStore, table *tableSeal, layout *sstable.Layout) {
			lowerSeparator(getCachedBlock(t, store, table, layout.TopIndex))
		}, object.ErrMemoryDamaged},
		"second index": {func(t *testing.T, store *pebbleStore, table *tableSeal, layout *sstable.Layout) {
			lowerSeparator(getCachedBlock(t, store, table, layout.Index[1]))
		}, object.ErrMemoryDamaged},
		"bound": {func(_ *testing.T, _ *pebbleStore, table *tableSeal, _ *sstable.Layout) {
			table.usedLargest[len("seat")] ^= 1
		}, object.ErrMemoryDamaged},
		"filter": {func(t *testing.T, store *pebbleStore, table *tableSeal, layout *sstable.Layout) {
			filter := getCachedBlock(t, store, table, layout.Filter[0].Handle)
			for offset := 8; offset < len(filter); offset += 8 {
				filter[offset+1] ^= 1
			}
		}, nil},
	} {
		for readerName, read := range seatReaders {
			for _, hasOlderVersion := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/older version %t", name, readerName, hasOlderVersion), func(t *testing.T) {
					t.Parallel()
					stores := createStores(t, vfs.NewMem(), 64<<20)
					store, err := stores.Open(0)
					require.NoError(t, err)
					if hasOlderVersion {
						writeSeats(t, store, "free")
					}
					writeSeats(t, store, "sold")
					for index := 0; index < seatCount; index += 500 {
						_, err := store.Get(getSeatKey(index))
						require.NoError(t, err)
					}
					table, layout := getNewestTable(t, store.(*pebbleStore))
					testCase.damage(t, store.(*pebbleStore), table, layout)
					require.ErrorIs(t, read(t, store), testCase.expected)
					require.NoError(t, store.Close())
					store, err = stores.Open(0)
					require.NoError(t, err)
					require.NoError(t, seatReaders["listing"](t, store))
					require.NoError(t, store.Close())
				})
			}
		}
	}
}

func TestDamagedBoundStaysOutOfCompaction(t *testing.T) {
	stores := createStores(t, vfs.NewMem(), 1<<20)
	opened, err := stores.Open(0)
	require.NoError(t, err)
	store := opened.(*pebbleStore)
	writeSeats(t, store, "sold")
	table, _ := getNewestTable(t, store)
	table.usedLargest[len("seat")] ^= 1
	// Pebble moves the table to the last level, and would record its bounds.
	_ = store.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
	require.ErrorIs(t, store.Flush(), object.ErrMemoryDamaged)
	require.NoError(t, store.Close())
	opened, err = stores.Open(0)
	require.NoError(t, err)
	require.NoError(t, seatReaders["listing"](t, opened))
	require.NoError(t, opened.Close())
}

// flushHookFS calls a function when a flush has copied its first key and creates its table.
type flushHookFS struct {
	vfs.FS
	hook atomic.Pointer[func()]
}

func (f *flushHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if hook := f.hook.Load(); hook != nil && strings.HasSuffix(name, ".sst") {
		f.hook.Store(nil)
		(*hook)()
	}
	return f.FS.Create(name, category)
}

// writeDamagedSeat writes keys, and turns seat1 into seat3 in the memtable.
func writeDamagedSeat(t *testing.T, keys ...string) (*pebbleStores, error) {
	fileSystem := &flushHookFS{FS: vfs.NewMem()}
	stores := createStores(t, fileSystem, 1<<20)
	store, err := stores.Open(0)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, writeDurably(store, "seat3", []byte("free")))
	var valueDuringFlush []byte
	fileSystem.hook.Store(new(func() {
		damageKey(t, store, "seat1", len("seat1"))
		valueDuringFlush, _ = store.Get([]byte("seat3"))
	}))
	var pairs []executor.Pair
	for _, key := range keys {
		pairs = append(pairs, executor.Pair{Key: []byte(key), Value: []byte("sold")})
	}
	err = store.Write(pairs)
	require.Equal(t, "free", string(valueDuringFlush))
	return stores, err
}

func TestKeyDamagedInWriteBufferIsNotReportedAbsent(t *testing.T) {
	stores, err := writeDamagedSeat(t, "a", "b", "seat1", "z")
	require.ErrorIs(t, err, object.ErrCorrupt)
	_, err = stores.Open(0)
	require.ErrorIs(t, err, object.ErrCorrupt, "the damaged table is on the disk")
}

func TestKeyDamagedOutOfOrderInWriteBufferFailsWrite(t *testing.T) {
	stores, err := writeDamagedSeat(t, "a", "b", "seat1", "seat2")
	require.ErrorIs(t, err, object.ErrUnavailable)
	store, err := stores.Open(0)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

// BenchmarkStoreLookup reads keys that are spread over 11 tables of level 0.
func BenchmarkStoreLookup(b *testing.B) {
	const tableCount, keysPerTable = levelZeroDepth - 1, 50000
	stores := createStores(b, vfs.Default, 256<<20)
	store, err := stores.Open(0)
	require.NoError(b, err)
	defer store.Close()
	getKey := func(index int) []byte { return fmt.Appendf(nil, "rbookings/2027/%012d", index) }
	for table := range tableCount {
		pairs := make([]executor.Pair, keysPerTable)
		for index := range pairs {
			pairs[index] = executor.Pair{Key: getKey(index*tableCount + table), Value: make([]byte, 150)}
		}
		require.NoError(b, errors.Join(store.Write(pairs), store.Flush()))
	}
	writeDuration := b.Elapsed()
	for index := 0; b.Loop(); index += 7919 {
		if value, err := store.Get(getKey(index % (tableCount * keysPerTable))); value == nil {
			b.Fatalf("key %d is absent: %v", index, err)
		}
	}
	b.ReportMetric(float64(writeDuration.Nanoseconds())/(tableCount*keysPerTable), "ns/write")
}
