package diskio_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/diskio/disktest"
)

const keptBytes = 2 << 20

// openSmallReserve returns a file system of 16 MiB, of which keptBytes are in 16 chunks.
func openSmallReserve(t *testing.T) (reserve *diskio.ReserveFS, directory string) {
	directory = t.TempDir()
	disktest.MountTmpfs(t, directory, 16)
	reserve = diskio.OpenReserve(vfs.Default, filepath.Join(directory, "reserve"))
	reserve.Resize(keptBytes)
	return reserve, directory
}

func TestKeptSpaceIsFreeOnlyForItsOwnerAndSurvivesARestart(t *testing.T) {
	reserve, directory := openSmallReserve(t)
	require.EqualValues(t, 16<<20, diskio.GetSpace(reserve, directory).FreeBytes)
	fillerPath := disktest.FillFileSystem(t, directory)
	reserve = diskio.OpenReserve(vfs.Default, filepath.Join(directory, "reserve"))
	require.EqualValues(t, keptBytes, diskio.GetSpace(reserve, directory).FreeBytes)

	path, expected := filepath.Join(directory, "table"), bytes.Repeat([]byte("abc"), keptBytes/3)
	file, err := reserve.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(expected)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	_, err = file.Write(expected)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.Close())

	require.NoError(t, os.Remove(fillerPath))
	reserve.Resize(keptBytes)
	disktest.FillFileSystem(t, directory)
	require.EqualValues(t, keptBytes, diskio.GetSpace(reserve, directory).FreeBytes)
}

func TestAppendsOutlastAProgramThatTakesAllFreedSpace(t *testing.T) {
	reserve, directory := openSmallReserve(t)
	file, err := reserve.Create(filepath.Join(directory, "log"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for range 200 {
		disktest.FillFileSystem(t, directory)
		_, err = file.Write(make([]byte, 4096))
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
}

func TestSurplusIsReleasedGradually(t *testing.T) {
	reserve, directory := openSmallReserve(t)
	reserve.Resize(0)
	require.EqualValues(t, 16<<20-keptBytes, diskio.GetSpace(vfs.Default, directory).FreeBytes)
	for range 1000 {
		reserve.Resize(0)
	}
	require.EqualValues(t, 16<<20, diskio.GetSpace(vfs.Default, directory).FreeBytes)
}
