package mount

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAsynchronousAppendFlagBesideStatOverwritesNothing(t *testing.T) {
	const remoteCount = 200
	a, b, _ := startMounts(t)
	a.write("log", "start;")
	local, remote := a.open("log", unix.O_WRONLY|unix.O_DSYNC), b.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
	var appendedCount atomic.Int32
	stop := repeatInBackground(func() { must(local.Stat()) }, func() { must(os.Stat(a.getPath("log"))) }, func() {
		must(remote.WriteString("other;"))
		appendedCount.Add(1)
		// The local appends need pauses to succeed in.
		time.Sleep(3 * time.Millisecond)
	})
	defer stop()
	localCount := 0
	for appendedCount.Load() < remoteCount {
		if err := asyncWriters["io_uring"].write(t, local, 0, "local;", unix.RWF_APPEND); !errors.Is(err, unix.ESTALE) {
			check(t, err)
			localCount++
		}
	}
	stop()
	content := string(must(os.ReadFile(b.getPath("log"))))
	require.EqualValues(t, appendedCount.Load(), strings.Count(content, "other;"))
	require.Equal(t, localCount, strings.Count(content, "local;"))
}

func TestAsynchronousWriteAtFormerSizeSucceeds(t *testing.T) {
	a, b, _ := startMounts(t)
	for name, run := range asyncWriters {
		a.write(name, "")
		// No descriptor was open while the size changed.
		b.appendTo(name, "first;")
		opened := a.open(name, unix.O_WRONLY|unix.O_DSYNC)
		check(t, run.write(t, opened, 0, "F", 0))
		b.appendTo(name, "second;")
		must(opened.Stat())
		if err := run.write(t, opened, 6, "S", 0); err != nil {
			expectErrno(t, "write at a size that has just been replaced", err, unix.ESTALE)
			check(t, run.write(t, opened, 6, "S", 0))
		}
		b.expectContent(name, "First;Second;")
	}
}
