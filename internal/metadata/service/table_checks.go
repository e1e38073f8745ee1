package service

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// Pebble finds a key through the bounds of its tables and their cached index blocks. Damage there hides the key or its
// newest version, and Pebble has no hook for either. So each read ends by verifying those that it may have used (I9).

// indexBlockSize keeps the index blocks small that a lookup verifies.
const indexBlockSize = 2 << 10

// indexSeal is the checksum of an index block as it is on the disk.
type indexSeal struct {
	offset, checksum uint64
	// separator is the highest key that a block of the second level covers.
	separator []byte
}

// tableSeal describes one table independently of Pebble's memory.
type tableSeal struct {
	number uint64
	path   string
	// smallest and largest are copies of usedSmallest and usedLargest, which are the bytes that Pebble compares with.
	smallest, largest, usedSmallest, usedLargest []byte

	loadMutex sync.Mutex
	// indexes holds the top block and then those of the second level, from the first read.
	indexes atomic.Pointer[[]indexSeal]
}

// tableCatalog holds the seals of a store's current tables.
type tableCatalog struct {
	readerOptions sstable.ReaderOptions
	// hashCachedBlock returns the checksum of a block that is in the store's cache.
	hashCachedBlock func(table, offset uint64) (checksum uint64, isCached bool)
	// changeCount counts flushes and compactions, and listedCount those that tables reflects.
	changeCount, listedCount atomic.Uint64
	changed                  chan struct{}
	listMutex                sync.Mutex
	tables                   atomic.Pointer[[]*tableSeal]
}

// watchTables makes the catalog follow the tables, and keeps a damaged bound from a compaction and from the manifest.
func (s *pebbleStore) watchTables(options *pebble.Options) {
	c := &s.catalog
	c.changed = make(chan struct{}, 1)
	c.tables.Store(new([]*tableSeal))
	recordChange := func() {
		c.changeCount.Add(1)
		select {
		case c.changed <- struct{}{}:
		default:
		}
	}
	recordChange()
	options.AddEventListener(pebble.EventListener{
		FlushBegin:      func(pebble.FlushInfo) { s.verifyBounds(*c.tables.Load()) },
		CompactionBegin: func(pebble.CompactionInfo) { s.verifyBounds(*c.tables.Load()) },
		FlushEnd:        func(pebble.FlushInfo) { recordChange() },
		CompactionEnd:   func(pebble.CompactionInfo) { recordChange() },
	})
	c.readerOptions = sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(new(newDefaultKeySchema()))}
}

// getCacheHandle returns the handle under which database caches its blocks. Pebble exports
// neither the field nor its type, which the second parameter supplies.
func getCacheHandle[Handle any](database *pebble.DB, _ func() *Handle) *Handle {
	field := reflect.ValueOf(database).Elem().FieldByName("cacheHandle")
	return *reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(**Handle) //nolint:errcheck,forcetypeassert // Every test of the store would fail.
}

// getCachedValue calls get, whose type for table is not exported.
func getCachedValue[Number ~uint64, Value any](get func(Number, uint64) *Value, table, offset uint64) *Value {
	return get(Number(table), offset)
}

// startCatalog follows the opening of the database. It seals new tables at once, even if nothing reads them.
func (s *pebbleStore) startCatalog() {
	handle := getCacheHandle(s.database, s.stores.cache.NewHandle)
	s.catalog.hashCachedBlock = func(table, offset uint64) (uint64, bool) {
		value := getCachedValue(handle.Get, table, offset)
		if value == nil {
			return 0, false
		}
		defer value.Release()
		return xxh3.Hash(block.CacheBufferHandle(value).BlockData()), true
	}
	s.operations.Go(func() {
		for {
			select {
			case <-s.catalog.changed:
				_, _ = s.listTables() // The next read repeats it and reports the error.
			case <-s.writable.Done():
				return
			}
		}
	})
}

// listTables returns the seals of the current tables.
func (s *pebbleStore) listTables() ([]*tableSeal, error) {
	c := &s.catalog
	if c.listedCount.Load() == c.changeCount.Load() {
		return *c.tables.Load(), nil
	}
	c.listMutex.Lock()
	defer c.listMutex.Unlock()
	changeCount := c.changeCount.Load()
	if c.listedCount.Load() == changeCount {
		return *c.tables.Load(), nil
	}
	// This waits for Pebble's mutex, under which a compaction reports its end and then publishes its tables.
	s.database.DebugCurrentVersion()
	levels, err := s.database.SSTables()
	if err != nil {
		return nil, s.translateError(err)
	}
	known := make(map[uint64]*tableSeal)
	for _, table := range *c.tables.Load() {
		known[table.number] = table
	}
	var tables []*tableSeal
	for _, info := range slices.Concat(levels...) {
		table := known[uint64(info.BackingSSTNum)]
		if table == nil {
			table = &tableSeal{
				number: uint64(info.BackingSSTNum), path: s.stores.fs.PathJoin(s.path, info.BackingSSTNum.String()+".sst"),
				smallest: bytes.Clone(info.Smallest.UserKey), largest: bytes.Clone(info.Largest.UserKey),
				usedSmallest: info.Smallest.UserKey, usedLargest: info.Largest.UserKey,
			}
		}
		tables = append(tables, table)
	}
	c.tables.Store(&tables)
	c.listedCount.Store(changeCount)
	return tables, nil
}

// verifyBounds verifies all of tables, since a search may be misled by a table that is far from its key.
func (s *pebbleStore) verifyBounds(tables []*tableSeal) {
	for _, table := range tables {
		if !bytes.Equal(table.smallest, table.usedSmallest) || !bytes.Equal(table.largest, table.usedLargest) {
			s.recordMemoryDamage()
		}
	}
}

// verifyIndexes verifies the cached index blocks for the keys from first through last. A nil last is
// unbounded. It skips the blocks in verified, and adds the others unless that is nil.
func (s *pebbleStore) verifyIndexes(tables []*tableSeal, first, last []byte, verified map[*indexSeal]struct{}) error {
	verifyBlock := func(table *tableSeal, seal *indexSeal) {
		if _, isVerified := verified[seal]; isVerified {
			return
		}
		checksum, isCached := s.catalog.hashCachedBlock(table.number, seal.offset)
		if isCached && checksum != seal.checksum {
			s.recordMemoryDamage()
		}
		if verified != nil {
			verified[seal] = struct{}{}
		}
	}
	for _, table := range tables {
		if bytes.Compare(table.largest, first) < 0 || last != nil && bytes.Compare(table.smallest, last) > 0 {
			continue
		}
		seals, err := s.loadIndexSeals(table)
		if errors.Is(err, fs.ErrNotExist) {
			// A compaction has replaced the table. Pebble itself reports one that is lost.
			continue
		} else if err != nil {
			return s.translateError(err)
		}
		verifyBlock(table, &seals[0])
		seals = seals[1:]
		index, _ := slices.BinarySearchFunc(seals, first, func(seal indexSeal, key []byte) int { return bytes.Compare(seal.separator, key) })
		for ; index < len(seals); index++ {
			verifyBlock(table, &seals[index])
			if last != nil && bytes.Compare(seals[index].separator, last) >= 0 {
				break
			}
		}
	}
	return nil
}

func (s *pebbleStore) loadIndexSeals(table *tableSeal) ([]indexSeal, error) {
	if seals := table.indexes.Load(); seals != nil {
		return *seals, nil
	}
	table.loadMutex.Lock()
	defer table.loadMutex.Unlock()
	if seals := table.indexes.Load(); seals != nil {
		return *seals, nil
	}
	file, err := s.stores.fs.Open(table.path)
	if err != nil {
		return nil, err
	}
	var seals []indexSeal
	err = s.readTable(file, func(reader *sstable.Reader) (err error) {
		seals, err = readIndexSeals(reader)
		return err
	})
	if err == nil {
		table.indexes.Store(&seals)
	}
	return seals, err
}

// readTable calls read with a reader of file that bypasses the cache, and closes file.
func (s *pebbleStore) readTable(file vfs.File, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.catalog.readerOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

func readIndexSeals(reader *sstable.Reader) ([]indexSeal, error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	handles, hasTwoLevels := layout.Index, layout.TopIndex.Length > 0
	if hasTwoLevels {
		handles = append([]block.Handle{layout.TopIndex}, handles...)
	}
	seals := make([]indexSeal, len(handles))
	for index, handle := range handles {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		seals[index].offset, seals[index].checksum = handle.Offset, xxh3.Hash(buffer.BlockData())
		if hasTwoLevels && index == 0 {
			var top colblk.IndexIter
			err = top.Init(pebble.DefaultComparer, buffer.BlockData(), block.NoTransforms)
			for isValid := err == nil && top.First(); isValid; isValid = top.Next() {
				seals[1+top.RowIndex()].separator = bytes.Clone(top.Separator())
			}
		}
		buffer.Release()
		if err != nil {
			return nil, err
		}
	}
	return seals, nil
}
