package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

func TestVectoredAsynchronousAppendOfOnlyWriterIsWholeAcrossCommit(t *testing.T) {
	const initialSize = backend.MaxAppendSize - 100
	a, b, _ := startMounts(t)
	a.write("log", "")
	log, remote := a.open("log", unix.O_WRONLY|unix.O_APPEND), b.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
	// The first request fills the write buffer. If the write-back comes before it, the test merely lacks the trigger.
	must(log.Write(make([]byte, initialSize)))
	require.Equal(t, vectorCount, must(appendVectors(t, log)))
	// No condition of the second request may remain in the write buffer.
	must(log.WriteString("local"))
	must(remote.WriteString("remote"))
	check(t, log.Close())
	require.EqualValues(t, initialSize+vectorCount+len("localremote"), must(os.Stat(b.getPath("log"))).Size())
}
