package mount

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// repeatInBackground calls each of steps in a loop until stop is called.
func repeatInBackground(steps ...func()) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(func() {
			for !isStopped.Load() {
				step()
			}
		})
	}
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

// seekScript prints the number of seeks that miss the end of the file. Its arguments are the mode and the number of writes.
const seekScript = `python3 -c '
import os, sys
with open("records", sys.argv[1], buffering=0) as file:
    start = file.seek(0, os.SEEK_END)
    wrong_count = 0
    for index in range(int(sys.argv[2])):
        os.pwrite(file.fileno(), b"x", start + index)
        wrong_count += file.seek(0, os.SEEK_END) != start + index + 1
print(wrong_count, end="")' `

func TestSeekFindsOwnWritesBesideStats(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("records", "header")
	for _, target := range []string{`"records"`, `os.open("records", os.O_RDONLY)`} {
		stop := a.startPausingScript(`exec python3 -uc '
import os, select
target = ` + target + `
print("ready")
while not select.select([0], [], [], 0.0001)[0]: os.stat(target)'`)
		defer func() { require.Empty(t, must(stop())) }()
	}
	require.Equal(t, "0", a.runShell(seekScript+"r+b 20000"))
}

func TestSeekFindsEndOfRewriteBesideReader(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("records", "header")
	defer repeatInBackground(func() { _, _ = os.ReadFile(a.getPath("records")) })()
	require.Equal(t, "0", a.runShell(seekScript+"wb 3000"))
}

func TestReaderKeepsItsSizeBesideLocalRewrite(t *testing.T) {
	const rewrite = `exec python3 -uc 'import sys; file = open("source", "wb"); print("ready"); sys.stdin.read()'`
	a, _, _ := startMounts(t)
	a.write("source", "content")
	source, target := a.open("source", unix.O_RDONLY), must(os.CreateTemp(t.TempDir(), ""))
	defer target.Close()
	finish := a.startPausingScript(rewrite)
	require.Equal(t, len("content"), must(sendFile(int(target.Fd()), int(source.Fd()), nil, 100)))
	require.EqualValues(t, len("content"), must(source.Seek(0, io.SeekEnd)))
	require.Empty(t, must(finish()))
}

func TestRewriteThroughLinkOfOtherProcessDescriptor(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("file", "old")
	a.runShell(`exec 7< file; python3 -c 'open("/proc/self/fd/7", "w").write("new")'`)
	b.expectContent("file", "new")
}

func TestRewriteOfOpenFileKeepsInodesOfOtherFiles(t *testing.T) {
	a, _, _ := startMounts(t)
	link := a.runShell("touch file other; exec 7< other; (exec 8< file; sh -c 'echo new > file'); cat other; readlink /proc/self/fd/7")
	require.Equal(t, a.getPath("other"), strings.TrimSpace(link))
}

func TestInheritedReaderKeepsItsSizeBesideRewriteOfParent(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("source", "content")
	output := a.runShell(`python3 -c '
import os
reader, (receiver, sender) = open("source"), os.pipe()
if os.fork():
    writer = open("source", "wb")
    os.write(sender, b"x")
    os.wait()
else:
    os.read(receiver, 1)
    os.sendfile(1, reader.fileno(), 0, 100)'`)
	require.Equal(t, "content", output)
}

func TestRewriteAndReaderOfOneNodeKeepTheirSizes(t *testing.T) {
	a, _, _ := startMounts(t)
	content := strings.Repeat("old", 10_000)
	a.write("records", content)
	reader := a.open("records", unix.O_RDONLY)
	// The rewrite cannot get another node through this path.
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), reader.Fd())
	finish := a.startPausingScript(`exec python3 -uc '
import os, sys
file = open("` + path + `", "wb", buffering=0)
print("ready"); sys.stdin.read()
print([index for index in range(2000) if (os.pwrite(file.fileno(), b"x", index), file.seek(0, os.SEEK_END)) != (1, index + 1)], end="")'`)
	require.Equal(t, content, must(readBySendfile(reader, 0, 2*len(content))))
	require.EqualValues(t, len(content), must(reader.Stat()).Size())
	require.Equal(t, content, must(a.readByCopyFileRange(reader, 0, 2*len(content))))
	defer repeatInBackground(func() { _, _ = reader.Stat() }, func() { _, _ = reader.Seek(0, io.SeekEnd) })()
	require.Equal(t, "[]", must(finish()))
}
