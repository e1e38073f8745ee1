package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
)

var (
	errSyncFailed  = errors.New("injected sync failure")
	errStoreFailed = errors.New("injected store failure")
)

// store is an executor's store that can fail.
type store struct {
	*executortest.Store
	disk *disk
	// isCorrupt fails every access until the store is removed.
	isCorrupt bool
	// hasCorruptRecords fails only the reads of single records, so that the scrub finds nothing.
	hasCorruptRecords bool
}

func (s *store) getError() error {
	switch {
	case s.isCorrupt:
		return fmt.Errorf("injected checksum mismatch: %w", object.ErrCorrupt)
	case s.disk.storeFailureCount > 0:
		return errStoreFailed
	}
	return nil
}

// Get implements executor.Store.
func (s *store) Get(key []byte) ([]byte, error) {
	if err := s.getError(); err != nil {
		return nil, err
	}
	if s.hasCorruptRecords && key[0] == 'r' {
		return nil, fmt.Errorf("injected checksum mismatch of a record: %w", object.ErrCorrupt)
	}
	return s.Store.Get(key)
}

// Write implements executor.Store.
func (s *store) Write(pairs []executor.Pair) error {
	if err := s.getError(); err != nil {
		return err
	}
	return s.Store.Write(pairs)
}

// Flush implements executor.Store.
func (s *store) Flush() error {
	if err := s.getError(); err != nil {
		return err
	}
	return s.Store.Flush()
}

// NewSnapshot implements executor.Store.
func (s *store) NewSnapshot() (executor.Snapshot, error) {
	if err := s.getError(); err != nil {
		return nil, err
	}
	return s.Store.NewSnapshot()
}

// disk holds a node's write-ahead log and stores. It implements replica.Stores.
type disk struct {
	log    *vfs.MemFS
	stores map[int]*store
	// failsNextSync fails the next frame of the log at failingOperation. A failed sync
	// leaves the frame for a later sync, and a failed write leaves nothing on the device.
	failsNextSync    bool
	failingOperation errorfs.OpKind
	// fullCount counts the faults that fill the disk.
	fullCount int
	// storeFailureCount counts the faults that fail every access to a store.
	storeFailureCount int
	// hangCount counts the faults under which no spawned work finishes.
	hangCount int
	// fileIdentity changes when files are copied, and not when the device is.
	fileIdentity uint64
}

func newDisk() *disk {
	d := &disk{stores: make(map[int]*store), fileIdentity: 1}
	d.discardLog()
	return d
}

func (d *disk) discardLog() { d.log = vfs.NewCrashableMem() }

// identityFS implements wal.IdentityFS.
type identityFS struct {
	vfs.FS
	fileIdentity uint64
}

func (f identityFS) GetFileIdentity() uint64 { return f.fileIdentity }

func (d *disk) getFS() vfs.FS {
	return identityFS{errorfs.Wrap(d.log, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !d.failsNextSync || operation.Kind != d.failingOperation {
			return nil
		}
		d.failsNextSync = false
		return errSyncFailed
	})), d.fileIdentity}
}

func (d *disk) getSpace() diskio.Space { return diskio.Space{ReserveBytes: int64(d.fullCount) << 20} }

// Open implements replica.Stores.
func (d *disk) Open(partition int) (executor.Store, error) {
	if d.stores[partition] == nil {
		d.stores[partition] = &store{Store: executortest.NewStore(), disk: d}
	}
	d.stores[partition].Reopen()
	return d.stores[partition], nil
}

// Remove implements replica.Stores.
func (d *disk) Remove(partition int) error {
	delete(d.stores, partition)
	return nil
}

// List implements replica.Stores.
func (d *disk) List() ([]int, error) { return slices.Sorted(maps.Keys(d.stores)), nil }

// losePower drops the unsynced writes of the log and of most stores.
func (d *disk) losePower(random *rand.Rand) {
	// A partial crash would draw random numbers in map order.
	d.log = d.log.CrashClone(vfs.CrashCloneCfg{})
	for _, partition := range slices.Sorted(maps.Keys(d.stores)) {
		if random.IntN(4) > 0 {
			d.stores[partition].Crash()
		}
	}
}

func (d *disk) clone() *disk {
	copied := &disk{log: d.log.CrashClone(vfs.CrashCloneCfg{}), stores: make(map[int]*store), fileIdentity: d.fileIdentity}
	for partition, original := range d.stores {
		copied.stores[partition] = &store{Store: original.Clone(), disk: copied, isCorrupt: original.isCorrupt}
	}
	return copied
}
