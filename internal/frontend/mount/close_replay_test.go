package mount

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// watchWrites returns a function that waits for IN_MODIFY and IN_CLOSE_WRITE.
func watchWrites(t *testing.T, path string, flags uint32) (waitForWrite func()) {
	const mask = unix.IN_MODIFY | unix.IN_CLOSE_WRITE
	watcher := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	t.Cleanup(func() { _ = unix.Close(watcher) })
	must(unix.InotifyAddWatch(watcher, path, mask|flags))
	return func() {
		t.Helper()
		var seen uint32
		waitUntil(t, "the watch of "+path+" reports the write", func() bool {
			events := make([]byte, 4096)
			length, _ := unix.Read(watcher, events)
			for events = events[:max(length, 0)]; len(events) > 0; {
				seen |= binary.NativeEndian.Uint32(events[4:])
				events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):]
			}
			return seen&mask == mask
		})
	}
}

func TestFileWatchSeesCommitOfOpenWriterOnAnotherNode(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("log", "old\n")
	writer := a.open("log", unix.O_WRONLY|unix.O_APPEND)
	// A truncation beside a reader gives the name to a new node.
	a.open("log", unix.O_RDONLY)
	a.runShell(": > log")
	watcher := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	defer unix.Close(watcher)
	must(unix.InotifyAddWatch(watcher, a.getPath("log"), unix.IN_MODIFY))
	// The events of the truncation may still arrive.
	expectedfailure.Run(t, "An inotify watch misses a writer that stays open", func(checker require.TestingT) {
		for range 5 {
			_, _ = unix.Read(watcher, make([]byte, 4096))
			must(writer.WriteString("line\n"))
			must(0, writer.Sync())
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(watcher), Events: unix.POLLIN}}, 500)
			require.Equal(checker, 1, readyCount)
		}
	})
}

func TestDirectoryWatchSeesCloseOfRewriteBesideReader(t *testing.T) {
	a, _, _ := startMounts(t)
	a.runShell("printf old > config")
	finish := a.startPausingScript(`exec python3 -uc 'import sys; file = open("config", "w"); print("ready"); sys.stdin.read(); file.close()'`)
	a.expectContent("config", "old")
	waitForWrite := watchWrites(t, a.directory, unix.IN_EXCL_UNLINK)
	require.Empty(t, must(finish()))
	waitForWrite()
	a.expectContent("config", "")
}

func TestFileWatchSeesEachRewriteBesideReader(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("config", "old")
	waitForWrite, reader := watchWrites(t, a.getPath("config"), 0), a.open("config", unix.O_RDONLY)
	for _, content := range []string{"the first", "second"} {
		var modified os.FileInfo
		a.expectCommits("a rewrite and its events", 1, func() {
			a.write("config", content)
			modified = must(os.Stat(a.getPath("config")))
			waitForWrite()
		})
		require.Equal(t, modified.ModTime(), must(os.Stat(a.getPath("config"))).ModTime())
		a.expectContent("config", content)
		_ = reader.Close()
	}
}

func TestSequentialCallsAfterTransferKeepTheirNode(t *testing.T) {
	a, _, _ := startMounts(t)
	link := a.runShell(`echo asset > asset; touch file; exec 7>> file; python3 -c 'import os; os.sendfile(1, os.open("asset", os.O_RDONLY), 0, 9)' > /dev/null
		stat file > /dev/null; cat file; echo line >> file; readlink /proc/self/fd/7`)
	require.Equal(t, a.getPath("file"), link)
}
