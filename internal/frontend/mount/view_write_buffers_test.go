package mount

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func TestViewFollowsEarlierWritesOfItsMount(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("existing", "free")
	for _, name := range []string{"existing", "new"} {
		opened := a.open(name, unix.O_WRONLY|unix.O_CREAT)
		writeAt(t, opened, 0, "held!")
		view := a.begin(name)
		view.expectContent(name, "held!")
		view.write(name, "sold to Ada")
		check(t, view.commit())
		check(t, opened.Close())
		b.expectContent(name, "sold to Ada")
	}
}

func TestViewCommitsNoLaterAppendAndNoPartOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf old | tee log > f")
	log, rewrite := a.open("log", unix.O_WRONLY|unix.O_APPEND), a.open("f", unix.O_WRONLY)
	check(t, rewrite.Truncate(0))
	writeAt(t, rewrite, 0, "first half;")
	waitUntil(t, "a view commits before the write-back", func() bool {
		view := a.begin("t")
		must(os.Stat(view.getPath("log")))
		view.patch("log", 0, "new")
		view.write("f", "whole")
		must(log.WriteString("record;"))
		return view.commit() == nil
	})
	b.expectContent("f", "whole")
}

func TestViewExposesNoNewFileOfOtherProcess(t *testing.T) {
	a, b, _ := startMounts(t)
	opened := a.open("new", unix.O_WRONLY|unix.O_CREAT)
	writeAt(t, opened, 0, "first half;")
	a.begin("t").runShell("test ! -e new")
	b.expectAbsent("new")

	child := a.begin("inherited").newShell("test -s new")
	child.ExtraFiles = []*os.File{opened}
	check(t, child.Run())
}

func TestViewRenamesFileAfterLargeRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("source", "old")
	view, content := a.begin("t"), strings.Repeat("new", backend.UploadThreshold)
	view.write("source", content)
	check(t, os.Rename(view.getPath("source"), view.getPath("target")))
	check(t, view.commit())
	b.expectContent("target", content)
	b.expectAbsent("source")
}

func TestViewCommitsNoTruncationThatPrecedesItInQueue(t *testing.T) {
	// queueDelay orders the calls behind the write-back. The assertions hold for any order.
	const queueDelay = 300 * time.Millisecond
	m, faults := startMountWithCommitFaults(t, "-timeout", "1h")
	m.write("f", "old")
	view, writer := m.begin("t"), m.open("f", unix.O_WRONLY)
	faults.refuseCommits(object.ErrUnavailable)
	writeAt(t, writer, 0, "new")
	faults.waitForRefusal(t)
	results := make(chan error, 2)
	go func() { results <- writer.Truncate(0) }()
	time.Sleep(queueDelay)
	go func() { results <- getError(os.Stat(view.getPath("f"))) }()
	time.Sleep(queueDelay)
	faults.acceptCommits()
	check(t, <-results)
	check(t, <-results)
	m.begin("later").expectContent("f", "new")
}

func TestKilledCallerDropsNoWritesOfOtherProcess(t *testing.T) {
	for name, call := range map[string]string{"view": `os.stat(".txn/t/f")`, "directory": `os.fsync(os.open(".", os.O_RDONLY))`} {
		t.Run(name, func(t *testing.T) {
			m, faults := startMountWithCommitFaults(t, "-timeout", "1h")
			flags := unix.O_WRONLY | unix.O_CREAT | unix.O_APPEND
			if name == "view" {
				m.write("f", "old")
				m.begin("t")
				flags = unix.O_WRONLY
			}
			caller := m.newShell(`exec python3 -uc 'import os; print(); input(); ` + call + `'`)
			input, output := must(caller.StdinPipe()), must(caller.StdoutPipe())
			check(t, caller.Start())
			must(output.Read(make([]byte, 1)))
			writer := m.open("f", flags)
			faults.refuseCommits(object.ErrUnknownOutcome)
			must(writer.WriteString("new"))
			must(input.Write([]byte("\n")))
			faults.waitForRefusal(t)
			check(t, caller.Process.Kill())
			_ = caller.Wait()
			faults.acceptCommits()
			check(t, writer.Sync())
			m.expectContent("f", "new")
		})
	}
}

func TestLookupInViewFailsNoOtherView(t *testing.T) {
	// arrivalDelay lets the other view's lookup arrive before the commit. The assertions hold for any order.
	const roundCount, arrivalDelay = 25, 20 * time.Millisecond
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	writer := m.open("f", unix.O_WRONLY)
	for round := range roundCount {
		reader, other := m.begin("reader"+strconv.Itoa(round)), m.begin("other"+strconv.Itoa(round))
		startTime := time.Now()
		writeAt(t, writer, 0, "old")
		reader.expectContent("f", "old")
		reader.write("output", "old")
		writeAt(t, writer, 0, "new")
		result := make(chan error)
		go func() { result <- getError(os.Stat(other.getPath("f"))) }()
		time.Sleep(arrivalDelay)
		// Only the writer's own write-back may fail the reader.
		if err := reader.commit(); time.Since(startTime) < volume.WriteBackDelay {
			require.NoError(t, err, "round %d", round)
		}
		check(t, <-result)
		other.expectContent("f", "new")
		check(t, other.commit())
	}
}

func TestViewsDoNotStarveBesideLocalWriter(t *testing.T) {
	const workerCount, viewCount = 4, 25
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	m.startJob(`exec python3 -uc '
import itertools, os, select
descriptor = os.open("f", os.O_WRONLY)
print()
for number in itertools.count():
    os.pwrite(descriptor, b"%10d" % number, 0)
    if select.select([0], [], [], 0.001)[0]: break'`)
	var committedCount atomic.Int32
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			path := m.getPath(".txn/" + strconv.Itoa(index))
			for range viewCount {
				must(0, os.Mkdir(path, 0o700))
				content, err := os.ReadFile(path + "/f")
				err = errors.Join(err, os.WriteFile(path+"/output"+strconv.Itoa(index), content, 0o644))
				if errors.Join(err, os.WriteFile(path+"/"+controlName, []byte("commit"), 0)) == nil {
					committedCount.Add(1)
				}
				must(0, unix.Rmdir(path))
			}
		})
	}
	workers.Wait()
	t.Logf("%d of %d views committed", committedCount.Load(), workerCount*viewCount)
	// A view that finds no buffered write is in no cohort, and conflicts with the next write.
	require.Greater(t, int(committedCount.Load()), workerCount*viewCount/2)
}
