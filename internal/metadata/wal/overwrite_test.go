package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCopyOverSegmentsIsReported(t *testing.T) {
	for _, testCase := range []struct {
		name, copyFlag string
		// mirrorsMarks stands for rsync --inplace --xattrs, and for a file system without extended attributes.
		mirrorsMarks, expected bool
		// skipsSequenceFile stands for rsync --checksum or --size-only.
		skipsSequenceFile bool
	}{
		{"no restore", "", false, false, false},
		{"cp -a", "-a", false, true, false},
		{"cp -r", "-r", false, true, false},
		{"restored times and marks", "-a", true, true, false},
		{"restored marks", "-r", true, true, false},
		{"restored marks and only the changed files", "-r", true, true, true},
		{"power loss that drops the last mark", "", true, false, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			directory, backup := filepath.Join(t.TempDir(), "log"), t.TempDir()
			runCopy := func(flag, source, destination string) {
				output, err := exec.Command("cp", flag, source+"/.", destination).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			log, _, err := Open(vfs.Default, directory, 1<<20)
			require.NoError(t, err)
			require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 1}}))
			runCopy("-a", directory, backup)
			require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 2}}))
			if testCase.mirrorsMarks {
				log.marks.replace(1)
				// The restore must fall into a later tick of the file system's clock.
				time.Sleep(50 * time.Millisecond)
			}
			require.NoError(t, log.Close())
			if testCase.skipsSequenceFile {
				require.NoError(t, os.Remove(filepath.Join(backup, sequenceFileName)))
			}
			if testCase.copyFlag != "" {
				runCopy(testCase.copyFlag, backup, directory)
			}
			// The first start ends before its first write, the second before it has caught up, and the third after that.
			for start, expected := range []bool{testCase.expected, testCase.expected, testCase.expected, false} {
				log, state, err := Open(vfs.Default, directory, 1<<20)
				require.NoError(t, err)
				require.Equal(t, expected, state.IsCopied, "start %d", start)
				if start > 0 {
					require.NoError(t, log.Write(&Update{Self: state.Self, IsCopied: state.IsCopied && start == 1}))
				}
				require.NoError(t, log.Close())
			}
		})
	}
}

func TestMarksOfDeletedLogAreIgnored(t *testing.T) {
	directory := t.TempDir()
	for _, disk := range []Disk{{ID: 1, Sequence: 9}, {ID: 2}, {ID: 2}} {
		log, state, err := Open(vfs.Default, directory, 1<<20)
		require.NoError(t, err)
		require.False(t, state.IsCopied)
		require.NoError(t, log.Write(&Update{Self: disk}))
		require.NoError(t, log.Close())
		if disk.ID == 1 {
			require.NoError(t, os.Remove(log.getPath(&log.segments[0])))
		}
	}
}
