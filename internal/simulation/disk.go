package simulation

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/executor/executortest"
)

var errSyncFailed = errors.New("injected sync failure")

// disk holds a node's write-ahead log and stores. It implements replica.Stores.
type disk struct {
	log    *vfs.MemFS
	stores map[int]*executortest.Store
	// failsNextSync leaves the next frame of the log written but not durable.
	failsNextSync bool
}

func newDisk() *disk {
	d := &disk{stores: make(map[int]*executortest.Store)}
	d.discardLog()
	return d
}

func (d *disk) discardLog() { d.log = vfs.NewCrashableMem() }

func (d *disk) getFS() vfs.FS {
	return errorfs.Wrap(d.log, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !d.failsNextSync || operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		d.failsNextSync = false
		return errSyncFailed
	}))
}

// Open implements replica.Stores.
func (d *disk) Open(partition int) (executor.Store, error) {
	if d.stores[partition] == nil {
		d.stores[partition] = executortest.NewStore()
	}
	return d.stores[partition].Reopen(), nil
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
	copied := &disk{log: d.log.CrashClone(vfs.CrashCloneCfg{}), stores: make(map[int]*executortest.Store)}
	for partition, store := range d.stores {
		copied.stores[partition] = store.Clone()
	}
	return copied
}
