package mount

import (
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// watchWrites returns a function that waits for IN_MODIFY and IN_CLOSE_WRITE.
func watchWrites(t *testing.T, path string, flags uint32) (waitForWrite func()) {
	const mask = unix.IN_MODIFY | unix.IN_CLOSE_WRITE
	watcher := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	t.Cleanup(func() { _ = unix.Close(watcher) })
	must(unix.InotifyAddWatch(watcher, path, mask|flags))
	return func() {
		t.Helper()
		waitForEvents(t, watcher, mask)
	}
}

// waitForEvents reads events until they include mask, and returns their union.
func waitForEvents(t *testing.T, watcher int, mask uint32) (seen uint32) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the watch reports the events %#x", mask), func() bool {
		events := make([]byte, 4096)
		length, _ := unix.Read(watcher, events)
		for events = events[:max(length, 0)]; len(events) > 0; {
			seen |= binary.NativeEndian.Uint32(events[4:])
			events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):]
		}
		return seen&mask == mask
	})
	return seen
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
	must(unix.InotifyAddWatch(watcher, a.getPath("log"), unix.IN_MODIFY|unix.IN_CLOSE_WRITE))
	// The events of the truncation may still arrive, in the first rounds.
	for round := range 5 {
		must(writer.WriteString("line\n"))
		must(0, writer.Sync())
		seen := waitForEvents(t, watcher, unix.IN_MODIFY)
		require.True(t, round < 3 || seen&unix.IN_CLOSE_WRITE == 0, "round %d reports a close of the open writer", round)
	}
	check(t, writer.Close())
	waitForEvents(t, watcher, unix.IN_CLOSE_WRITE)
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
