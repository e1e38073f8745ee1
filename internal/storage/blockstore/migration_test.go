package blockstore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

const testDirectory = "/data/blocks"

func getTestContent(id object.BlockID) []byte { return bytes.Repeat([]byte{byte(id.Deadline)}, 1500) }

func storeTestBlock(t *testing.T, d *Device, id object.BlockID) {
	data := getTestContent(id)
	require.NoError(t, d.storeBlock(BlockInfo{id, uint32(len(data))}, encodeFrames(nil, id, data), OriginUpload))
}

// createFlatBlocks returns a file system with six flat blocks that belong in three subdirectories.
func createFlatBlocks(t *testing.T) (memory *vfs.MemFS, ids []object.BlockID) {
	memory = vfs.NewCrashableMem()
	d, err := openDevice(memory, testDirectory, func() bool { return false })
	require.NoError(t, err)
	defer d.files.Close()
	for number := range uint64(6) {
		ids = append(ids, object.BlockID{Deadline: object.Timestamp(1 + number), Random: number<<8 | number%3})
		storeTestBlock(t, d, ids[number])
	}
	require.EqualValues(t, len(ids), d.index.getTotals().flatCount)
	return memory, ids
}

// openHookedDevice calls *hook, unless it is nil, before each file operation. The hook does not see its own operations.
func openHookedDevice(t *testing.T, memory vfs.FS, hook *func(errorfs.Op) error) *Device {
	return openHookedDeviceAt(t, memory, testDirectory, hook)
}

func openHookedDeviceAt(t *testing.T, fileSystem vfs.FS, directory string, hook *func(errorfs.Op) error) *Device {
	d, err := openDevice(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		current := *hook
		if current == nil {
			return nil
		}
		*hook = nil
		defer func() { *hook = current }()
		return current(op)
	})), directory, permitSubdirectories)
	require.NoError(t, err)
	t.Cleanup(d.files.Close)
	return d
}

// checkMigrated finishes the migration of memory, and expects exactly one intact file for each of ids.
func checkMigrated(t *testing.T, memory vfs.FS, ids []object.BlockID) {
	t.Helper()
	d := openHookedDevice(t, memory, new(func(errorfs.Op) error))
	require.NoError(t, d.moveFlatFiles(t.Context()))
	names, err := memory.List(testDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"00", "01", "02"}, names)
	require.EqualValues(t, len(ids), d.index.getTotals().blockCount)
	for _, id := range ids {
		require.True(t, d.verifyBlock(id), "block %v is intact", id)
	}
}

func TestPowerLossAtEachStepOfTheMigration(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	var hook func(errorfs.Op) error
	d := openHookedDevice(t, memory, &hook)
	var images []*vfs.MemFS
	hook = newObserver(func(errorfs.Op) {
		for _, percent := range []int{0, 50, 50, 100} {
			images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(len(images)), 0))}))
		}
		// The worst case is that the removals from the block directory are durable, and nothing else.
		synced := memory.CrashClone(vfs.CrashCloneCfg{})
		for _, id := range ids {
			path := d.getPath(localBlock{ID: id, Length: 1500, flags: flagFlat})
			if _, err := memory.Stat(path); err != nil {
				_ = synced.Remove(path)
			}
		}
		images = append(images, synced)
	})
	require.NoError(t, d.moveFlatFiles(t.Context()))
	require.Zero(t, d.index.getTotals().flatCount)
	for _, image := range append(images, memory) {
		checkMigrated(t, image, ids)
	}
}

func TestBlocksAreReadReplacedAndDeletedDuringTheMigration(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	var hook func(errorfs.Op) error
	d := openHookedDevice(t, memory, &hook)
	deleted, replaced, isChanged := ids[0], ids[3], false
	hook = newObserver(func(op errorfs.Op) {
		// Both blocks have their second name when their subdirectory is synced.
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, "/00") && !isChanged {
			isChanged = true
			require.NoError(t, d.deleteBlock(deleted))
			block, _ := d.index.getBlock(replaced)
			d.markDamaged(block, false)
			storeTestBlock(t, d, replaced)
		}
		for _, id := range ids[1:] {
			require.True(t, d.verifyBlock(id), "block %v is intact before %v", id, op)
		}
	})
	require.NoError(t, d.moveFlatFiles(t.Context()))
	require.True(t, isChanged)
	checkMigrated(t, memory, ids[1:])
}

func TestReadOfAFileThatMovesMeanwhileIsRepeated(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	var hook func(errorfs.Op) error
	d := openHookedDevice(t, memory, &hook)
	hook = func(errorfs.Op) error { return d.moveFlatFiles(t.Context()) }
	require.True(t, d.verifyBlock(ids[0]))
	require.Zero(t, d.index.getTotals().damagedCount)
}

func TestMigrationContinuesPastFailures(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	var hook func(errorfs.Op) error
	d := openHookedDevice(t, memory, &hook)
	hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpMkdirAll && strings.HasSuffix(op.Path, "/00") || op.Kind == errorfs.OpLink && strings.Contains(op.Path, ids[1].String()) {
			return syscall.ENOSPC
		}
		return nil
	}
	require.ErrorIs(t, d.moveFlatFiles(t.Context()), syscall.ENOSPC)
	require.EqualValues(t, 3, d.index.getTotals().flatCount)
	require.False(t, slices.ContainsFunc(ids, func(id object.BlockID) bool { return !d.verifyBlock(id) }))
	checkMigrated(t, memory, ids)
}

// newObserver returns a hook that fails no operation.
func newObserver(observe func(errorfs.Op)) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		observe(op)
		return nil
	}
}
