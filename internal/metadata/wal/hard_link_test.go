package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// writeAndClose returns the path of the last segment, once the file system's clock is in a later tick.
func writeAndClose(t *testing.T, directory string, sequence uint64) string {
	log, _, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: sequence}}))
	path := log.getPath(&log.segments[len(log.segments)-1])
	require.NoError(t, log.Close())
	time.Sleep(50 * time.Millisecond)
	return path
}

func isReportedAsCopy(t *testing.T, directory string) bool {
	log, state, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return state.IsCopied
}

func TestHardLinkToSegmentIsNoCopy(t *testing.T) {
	directory := t.TempDir()
	path := writeAndClose(t, directory, 1)
	require.NoError(t, os.Link(path, filepath.Join(t.TempDir(), "link")))
	require.NoError(t, exec.Command("chmod", "-R", "g+r", directory).Run())
	for start := range 2 {
		require.False(t, isReportedAsCopy(t, directory), "start %d", start)
	}
}

func TestHardLinkToSegmentAfterCrashIsNoCopy(t *testing.T) {
	directory := t.TempDir()
	path := writeAndClose(t, directory, 1)
	require.NoError(t, os.Remove(filepath.Join(directory, closeMarkerName)))
	require.NoError(t, os.Link(path, filepath.Join(t.TempDir(), "link")))
	isCopied := isReportedAsCopy(t, directory)
	expectedfailure.Run(t, "A voter on its original disk waits as a copy does", func(t require.TestingT) { require.False(t, isCopied) })
}

// The restore does what rsync -aX --inplace --delete does, and so leaves only the change times and the marker as evidence.
func TestRestoredCloseMarkerHidesNoOldCopy(t *testing.T) {
	for _, keepsNewMarker := range []bool{false, true} {
		directory, backup := t.TempDir(), t.TempDir()
		writeAndClose(t, directory, 1)
		require.NoError(t, exec.Command("cp", "-a", directory+"/.", backup).Run())
		require.NoError(t, os.Remove(writeAndClose(t, directory, 2)))
		if keepsNewMarker {
			require.NoError(t, os.Remove(filepath.Join(backup, closeMarkerName)))
		}
		var marks sequenceMarks
		require.NoError(t, marks.open(vfs.Default, directory))
		marks.replace(1)
		marks.close()
		require.NoError(t, exec.Command("cp", "-a", backup+"/.", directory).Run())
		require.True(t, isReportedAsCopy(t, directory), "keepsNewMarker=%t", keepsNewMarker)
	}
}
