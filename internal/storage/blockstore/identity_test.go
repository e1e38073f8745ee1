package blockstore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/base/object"
)

type emptySource struct{}

func (emptySource) GetMap() *cluster.Map { return new(cluster.Map) }

// newTestSet returns a set whose devices the test attaches.
func newTestSet(t *testing.T, dataDirectory, owner string, directories ...string) *DeviceSet {
	config := Config{
		Directory: filepath.Join(dataDirectory, DirectoryName), FS: vfs.Default, Owner: owner,
		Cluster: emptySource{}, Logger: slog.New(slog.DiscardHandler), Tuning: Tuning{ReconcileInterval: time.Hour}.applyDefaults(),
	}
	for _, directory := range directories {
		config.Disks = append(config.Disks, Disk{directory, vfs.Default})
	}
	set, err := openDeviceSet(config)
	require.NoError(t, err)
	t.Cleanup(set.close)
	return set
}

func storeZeros(d *Device) error {
	return d.storeBlock(testBlock, encodeFrames(nil, testBlock.ID, make([]byte, testBlock.Length)), OriginUpload)
}

func requireEmpty(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestNothingIsWrittenBelowAnUnmountedDisk(t *testing.T) {
	data, mountPoint := t.TempDir(), t.TempDir()
	disktest.MountTmpfs(t, mountPoint, 16)
	set := newTestSet(t, data, "node1", mountPoint)
	require.NoError(t, set.attachDevice(set.devices[0]))
	require.NoError(t, unix.Unmount(mountPoint, 0), "an idle disk can be unmounted")
	require.ErrorIs(t, storeZeros(set.devices[0]), object.ErrUnavailable)
	require.Error(t, set.devices[0].probeWrite())

	restarted := newTestSet(t, data, "node1", mountPoint)
	require.ErrorContains(t, restarted.attachDevice(restarted.devices[0]), "seems to be unmounted")
	// systemd does this for each of ReadWritePaths.
	require.NoError(t, unix.Mount(mountPoint, mountPoint, "", unix.MS_BIND, ""))
	require.ErrorContains(t, restarted.attachDevice(restarted.devices[0]), "seems to be unmounted")
	require.NoError(t, unix.Unmount(mountPoint, 0))
	requireEmpty(t, mountPoint)

	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=16m"))
	require.NoError(t, restarted.attachDevice(restarted.devices[0]), "a new disk at the same mount point")
	require.NoError(t, storeZeros(restarted.devices[0]))
}

func TestOnlyTheNodesOwnDisksAreUsed(t *testing.T) {
	data, disk, alias := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(disk, alias))
	set := newTestSet(t, data, "node1", disk, alias, filepath.Join(data, "missing"))
	require.NoError(t, set.attachDevice(set.devices[0]))
	require.NoError(t, storeZeros(set.devices[0]))
	require.ErrorContains(t, set.attachDevice(set.devices[1]), "same disk as "+disk)
	require.ErrorIs(t, set.attachDevice(set.devices[2]), os.ErrNotExist)
	require.NoDirExists(t, filepath.Join(data, "missing"))

	require.NoError(t, os.WriteFile(filepath.Join(data, nodeIdentityPrefix+"node1"), nil, 0o600))
	other := newTestSet(t, t.TempDir(), "node10", disk, data)
	for _, d := range other.devices {
		require.ErrorContains(t, other.attachDevice(d), "belongs to another node")
	}
	require.NoError(t, os.Symlink(data, alias+"2"))
	aliased := newTestSet(t, data, "node1", alias+"2")
	require.ErrorContains(t, aliased.attachDevice(aliased.devices[0]), "data directory under another path")
}

func TestSwappedDiskLosesNoFile(t *testing.T) {
	parent := t.TempDir()
	var sets []*DeviceSet
	for _, owner := range []string{"first", "second"} {
		require.NoError(t, os.Mkdir(filepath.Join(parent, owner), 0o700))
		set := newTestSet(t, t.TempDir(), owner, filepath.Join(parent, owner))
		require.NoError(t, set.attachDevice(set.devices[0]))
		require.NoError(t, storeZeros(set.devices[0]))
		sets = append(sets, set)
	}
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, filepath.Join(parent, "first"), unix.AT_FDCWD, filepath.Join(parent, "second"), unix.RENAME_EXCHANGE))
	path := sets[0].devices[0].getIndexedPath(testBlock.ID)
	require.ErrorIs(t, sets[0].devices[0].deleteBlock(testBlock.ID), errDiskGone)
	require.FileExists(t, path, "the other node's copy")
}

func TestWritesPreferFreeAndIdleDisks(t *testing.T) {
	set := newTestSet(t, t.TempDir(), "node1", t.TempDir(), t.TempDir(), t.TempDir())
	for index, d := range set.devices {
		require.NoError(t, set.attachDevice(d))
		d.usableBytes.Store([]int64{1, 3, 4}[index] << 40)
	}
	set.devices[2].pendingWriteCount.Store(9)
	var counts [3]float64
	for range 20000 {
		counts[set.rankDevices(testBlock)[0].index.number]++
	}
	require.InDelta(t, 3, counts[1]/counts[0], 0.4)
	require.Less(t, counts[2], 400.0)
}
