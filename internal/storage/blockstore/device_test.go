package blockstore

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/base/object"
)

func TestVerifyBlockReadsTheDevice(t *testing.T) {
	loop := disktest.MountLoopDisk(t)
	d, err := openDevice(vfs.Default, filepath.Join(loop.Directory, "blocks"), permitSubdirectories)
	require.NoError(t, err)
	defer d.files.Close()
	pattern := []byte("PACKDATA")
	data := bytes.Repeat(pattern, 8000)
	info := BlockInfo{testBlock.ID, uint32(len(data))}
	require.NoError(t, d.storeBlock(info, encodeFrames(nil, info.ID, data), OriginDestage))
	require.True(t, d.verifyBlock(info.ID), "verifyBlock before the damage")

	loop.EraseFromDevice(t, pattern)
	require.NoError(t, d.readFrames(info.getRange(), func([]byte) {}), "read from the page cache")
	require.False(t, d.verifyBlock(info.ID), "verifyBlock after the damage")
	require.False(t, d.index.hasIntactBlock(info.ID), "hasIntactBlock after the verification")
}

func TestBlocksLeaveTheReserveFree(t *testing.T) {
	for _, testCase := range []struct {
		origin    Origin
		freeBytes uint64
		expected  error
	}{
		{OriginUpload, 256 << 20, nil},
		{OriginUpload, 256<<20 - 1, object.ErrNoSpace},
		{OriginDestage, 256<<20 - 1, object.ErrNoSpace},
		{OriginCompaction, 128 << 20, nil},
		{OriginCompaction, 128<<20 - 1, object.ErrNoSpace},
	} {
		usage := vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: testCase.freeBytes}
		d, err := openDevice(disktest.FixedUsageFS{FS: vfs.NewMem(), Usage: usage}, "/data/blocks", permitSubdirectories)
		require.NoError(t, err)
		err = d.storeBlock(testBlock, encodeFrames(nil, testBlock.ID, make([]byte, testBlock.Length)), testCase.origin)
		require.ErrorIs(t, err, testCase.expected, "%+v", testCase)
	}
}

func permitSubdirectories() bool { return true }

// openDevice returns the device of a node that has only directory.
func openDevice(fileSystem vfs.FS, directory string, permitsSubdirectories func() bool) (*Device, error) {
	set := &DeviceSet{config: Config{FS: fileSystem, Directory: directory}}
	d := set.addDevice(Disk{fileSystem.PathDir(directory), fileSystem}, directory)
	d.permitsSubdirectories = permitsSubdirectories
	return d, set.attachDevice(d)
}

func (d *Device) deleteBlock(id object.BlockID) error {
	_, err := d.deleteBlockIf(id, deleteUnconditionally)
	return err
}

func (d *Device) getIndexedPath(id object.BlockID) string {
	block, _ := d.index.getBlock(id)
	return d.getPath(block)
}

func TestCopyIsReadOnceForTheDropsUnderOneMap(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	var hook func(errorfs.Op) error
	d, readCount := openHookedDevice(t, memory, &hook), 0
	hook = newObserver(func(op errorfs.Op) {
		if op.Kind == errorfs.OpFileReadAt {
			readCount++
		}
	})
	for _, mapVersion := range []uint64{1, 1, 2, 2} {
		require.True(t, d.verifyForDrop(t.Context(), ids[0], mapVersion))
		require.EqualValues(t, mapVersion, readCount)
	}
	require.NoError(t, memory.Remove(d.getIndexedPath(ids[0])))
	require.False(t, d.verifyForDrop(t.Context(), ids[0], 3))
}
