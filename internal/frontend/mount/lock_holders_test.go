package mount

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestChildInAnotherProcessGroupIsFenced(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	job := a.newShell(`LC_ALL=C flock lock timeout 60 sh -c 'echo locked; read line; mkdir late' 2>&1`)
	input, output := must(job.StdinPipe()), bufio.NewReader(must(job.StdoutPipe()))
	check(t, job.Start())
	check(t, getError(output.ReadString('\n')))
	a.pauseProcess()
	successor := b.open("lock", unix.O_RDWR)
	check(t, flock(successor, unix.LOCK_EX))
	check(t, successor.Close())
	check(t, a.process.Signal(unix.SIGCONT))
	check(t, input.Close())
	message := string(must(io.ReadAll(output)))
	require.Error(t, job.Wait())
	require.Contains(t, message, "No locks available")
	b.expectAbsent("late")
}

func TestDirectoryFlockIsClusterWide(t *testing.T) {
	a, b, _ := startMounts(t)
	check(t, flock(a.open(".", unix.O_RDONLY), unix.LOCK_EX))
	err := flock(b.open(".", unix.O_RDONLY), unix.LOCK_EX|unix.LOCK_NB)
	expectedfailure.Run(t, "flock on a directory is local to one mount", func(t require.TestingT) {
		require.ErrorIs(t, err, unix.EAGAIN)
	})
}
