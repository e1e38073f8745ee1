package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTruncationKeepsLaterAppends(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, old := range []string{"old;", strings.Repeat("old;", 2<<20)} {
		for _, flags := range []int{unix.O_APPEND, 0, unix.O_TRUNC} {
			name := fmt.Sprintf("size-%d-flags-%#x", len(old), flags)
			a.write(name, old)
			opened := a.open(name, unix.O_WRONLY|flags)
			if flags != unix.O_TRUNC {
				check(t, opened.Truncate(0))
			}
			must(opened.WriteString("rotated;"))
			b.append(name, "booking;")
			check(t, opened.Close())
			if actual := string(must(os.ReadFile(b.getPath(name)))); actual != "rotated;booking;" && actual != "booking;rotated;" {
				t.Errorf("%s has %.40q, expected the two records after the truncation", name, actual)
			}
		}
	}
}

func TestPartialTruncationPrecedesLaterAppends(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "kept;cut;")
	opened := a.open("f", unix.O_WRONLY)
	check(t, opened.Truncate(5))
	b.append("f", "booking;")
	check(t, opened.Close())
	b.expectContent("f", "kept;booking;")
}

func TestRewriteFailsAfterInPlaceWriteOfOtherMount(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, old := range []string{"", "free", strings.Repeat("free", 2<<20)} {
		a.write("f", old)
		rewriting, patching := a.open("f", unix.O_WRONLY|unix.O_TRUNC), b.open("f", unix.O_WRONLY)
		writeAt(t, rewriting, 0, "x")
		writeAt(t, patching, 0, "sold")
		check(t, patching.Close())
		expectErrno(t, "close of the rewrite", rewriting.Close(), unix.ESTALE)
		b.expectContent("f", "sold"+strings.TrimPrefix(old, "free"))
	}
}

func TestRewriteWithLaterWriteStays(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	earlier := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, earlier, 0, "first")
	b.write("f", "second")
	check(t, earlier.Close())
	a.expectContent("f", "second")
	later := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.write("f", "third")
	writeAt(t, later, 0, "last")
	check(t, later.Close())
	b.expectContent("f", "last")
}

func TestTruncationOfBusyLogKeepsLaterAppends(t *testing.T) {
	mounts := startSiteMounts(t, 2)
	mounts[0].write("log", "old\n")
	appending := mounts[1].open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	var count atomic.Int64
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		for ; !isDone.Load(); count.Add(1) {
			must(fmt.Fprintf(appending, "<%d>", count.Load()))
		}
	})
	truncating := mounts[0].open("log", unix.O_WRONLY|unix.O_TRUNC)
	first := count.Load() + 1
	waitUntil(t, "a later append is acknowledged", func() bool { return count.Load() > first })
	check(t, truncating.Close())
	isDone.Store(true)
	group.Wait()
	var expected strings.Builder
	for index := first; index < count.Load(); index++ {
		fmt.Fprintf(&expected, "<%d>", index)
	}
	actual := string(must(os.ReadFile(mounts[0].getPath("log"))))
	if strings.Contains(actual, "old") || !strings.HasSuffix(actual, expected.String()) {
		t.Errorf("the log has %q, expected the suffix %q and no old content", actual, expected.String())
	}
}
