package mount

import (
	"io"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

func TestLookupKeepsTheAppendOffsetOfARewrite(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "the old content")
	opened := m.open("f", unix.O_WRONLY|unix.O_TRUNC|unix.O_APPEND)
	for expected := int64(3); expected <= 6; expected += 3 {
		check(t, unix.Access(m.getPath("f"), unix.R_OK))
		must(opened.WriteString("new"))
		actual := must(opened.Seek(0, io.SeekCurrent))
		if actual != expected {
			t.Errorf("the offset after an append is %d, expected %d", actual, expected)
		}
	}
	check(t, opened.Close())
	m.expectContent("f", "newnew")
}

// A poll of the size waits for a commit in flight, and so ends together with a synchronous write.
func TestSeekEndAfterSynchronousAppend(t *testing.T) {
	const fileCount, roundCount = 16, 40
	a, b, _ := startMounts(t)
	var writers sync.WaitGroup
	for index := range fileCount {
		name := strconv.Itoa(index)
		a.write(name, "x")
		opened := a.open(name, unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC)
		writers.Go(func() {
			for expected := int64(2); expected < roundCount; expected++ {
				must(0, os.Truncate(b.getPath(name), 0))
				must(opened.Write(make([]byte, expected)))
				actual := must(opened.Seek(0, io.SeekEnd))
				if actual != expected {
					t.Errorf("SEEK_END of %s = %d, expected %d", name, actual, expected)
				}
			}
		})
	}
	writers.Wait()
}

func TestTransactionSetsTheAppendOffset(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "the old content")
	opened := m.open("f", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
	for _, content := range []string{"short", "a content that is longer"} {
		view := m.begin("resize")
		view.write("f", content)
		check(t, view.commit())
		expectAppendOffset(t, opened, content)
	}
}

func TestRewriteSetsTheAppendOffsetAfterStatOfOldContent(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "the old content")
	appending := m.open("f", unix.O_WRONLY|unix.O_APPEND)
	reading := m.open("f", unix.O_RDONLY)
	rewriting := m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(rewriting.WriteString("new"))
	must(reading.Seek(0, io.SeekEnd))
	check(t, rewriting.Close())
	expectAppendOffset(t, appending, "new")
}

func expectAppendOffset(t *testing.T, appending *os.File, previousContent string) {
	t.Helper()
	must(appending.WriteString("!"))
	actual, expected := must(appending.Seek(0, io.SeekCurrent)), int64(len(previousContent)+1)
	if actual != expected {
		t.Errorf("the offset after an append to %q is %d, expected %d", previousContent, actual, expected)
	}
}

func TestUncommittedRewriteSetsTheAppendOffsetOfAnotherNode(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, accessMode := range []int{unix.O_WRONLY, unix.O_RDWR} {
		for _, content := range []string{"", "new", "a content that is longer"} {
			newName := strconv.Itoa(accessMode) + content
			a.write("f", "the old content")
			appending := a.open("f", accessMode|unix.O_APPEND)
			check(t, os.Rename(b.getPath("f"), b.getPath(newName)))
			must(a.open(newName, unix.O_WRONLY|unix.O_TRUNC).WriteString(content))
			must(appending.Stat())
			if accessMode == unix.O_RDWR {
				expectRead(t, appending, 0, 100, content)
			}
			b.expectContent(newName, "the old content")
			expectAppendOffset(t, appending, content)
		}
	}
}

func TestStatDuringRewriteKeepsTheAppendOffset(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("f", "the old content")
	// A later child would inherit the rewrite, and see its size.
	observer := a.newShell(`cat; test "$(stat -c %s f)" = 15`)
	input := must(observer.StdinPipe())
	check(t, observer.Start())
	appending := a.open("f", unix.O_RDWR|unix.O_APPEND)
	must(a.open("f", unix.O_WRONLY|unix.O_TRUNC).WriteString("new"))
	check(t, input.Close())
	check(t, observer.Wait())
	expectAppendOffset(t, appending, "new")
}

func TestConcurrentAppendsAfterTransferHaveDistinctOffsets(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell(`touch log; echo asset > asset; python3 -c 'import os; os.sendfile(1, os.open("asset", os.O_RDONLY), 0, 9)'`)
	first := m.open("log", unix.O_RDWR|unix.O_APPEND)
	m.open("log", unix.O_RDONLY)
	m.expectDistinctAppendOffsets(t, first, m.open("log", unix.O_WRONLY|unix.O_APPEND))
}

func TestConcurrentAppendsAfterRewriteHaveDistinctOffsets(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("log", "old")
	first := m.open("log", unix.O_WRONLY|unix.O_APPEND)
	m.open("log", unix.O_RDONLY)
	m.write("log", "")
	m.expectDistinctAppendOffsets(t, first, m.open("log", unix.O_WRONLY|unix.O_APPEND))
}

// expectDistinctAppendOffsets takes two descriptors of an empty file. While the mount is stopped, the kernel
// gives each append the size of its own inode, unless they share the inode's lock.
func (m *testMount) expectDistinctAppendOffsets(t *testing.T, logs ...*os.File) {
	threadIDs, offsets := make(chan int), make(chan int64)
	for _, log := range logs {
		must(log.WriteString("x"))
	}
	m.pauseProcess()
	for _, log := range logs {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs <- unix.Gettid()
			must(log.WriteString("x"))
			offsets <- must(log.Seek(0, io.SeekCurrent))
		}()
		threadID := uint32(<-threadIDs)
		waitUntil(t, "the append has begun", func() bool { return callers.IsBlockedIn(threadID, unix.SYS_WRITE) })
	}
	check(t, m.process.Signal(unix.SIGCONT))
	actual := []int64{<-offsets, <-offsets}
	require.ElementsMatch(t, []int64{3, 4}, actual)
}
