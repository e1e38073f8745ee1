package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestProcessSeesRewriteOfItsExitedThread(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("file", "old")
	require.Equal(t, "5 newer", a.runShell(`python3 -c '
import os, threading
files = []
threading.Thread(target=lambda: files.append(open("file", "wb", buffering=0))).start()
while len(os.listdir("/proc/self/task")) > 1: pass
files[0].write(b"newer")
print(os.stat("file").st_size, open("file").read(), end="")'`))
}

func TestForkedChildSeesRewrite(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("file", "old")
	require.Equal(t, "5 newer", a.runShell(`python3 -c '
import os
file = open("file", "wb", buffering=0)
file.write(b"newer")
os.wait() if os.fork() else print(os.stat("file").st_size, open("file").read(), end="")'`))
}

func TestDirectoryWatchSeesCloseOfRewriteBesideReader(t *testing.T) {
	a, _, _ := startMounts(t)
	a.runShell("printf old > config")
	finish := a.startPausingScript(`exec python3 -uc 'import sys; file = open("config", "w"); print("ready"); sys.stdin.read(); file.close()'`)
	a.expectContent("config", "old")
	watcher := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	defer unix.Close(watcher)
	must(unix.InotifyAddWatch(watcher, a.directory, unix.IN_CLOSE_WRITE|unix.IN_EXCL_UNLINK))
	require.Empty(t, must(finish()))
	_, err := unix.Read(watcher, make([]byte, 4096))
	expectedfailure.Run(t, "An inotify watch misses a local rewrite", func(t require.TestingT) { require.NoError(t, err) })
}
