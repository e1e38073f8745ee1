package mount

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/mountfs"
)

func TestDirectCommitOfNewFilesNeedsNoRoundTripForEach(t *testing.T) {
	const fileCount = 200
	a, b, _ := startMounts(t)
	files := a.openDirect("")
	createFiles := func(prefix string) error {
		return commitDirect(files, func(tx *mountfs.Tx) {
			for index := range fileCount {
				tx.WriteFile(prefix+strconv.Itoa(index), []byte("x"), 0o644)
			}
		})
	}
	readCount := a.getStatistics().Reads
	check(t, createFiles("f"))
	require.Less(t, a.getStatistics().Reads-readCount, fileCount, "separate reads")
	b.expectContent("f199", "x")
	b.runShell("mkdir g100")
	expectErrno(t, "commit over a directory", createFiles("g"), unix.EISDIR)
	b.expectAbsent("g0")
}
