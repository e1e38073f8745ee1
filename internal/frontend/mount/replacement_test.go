package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/openfile"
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

// The reader of the truncated version must precede the rewrite, which therefore must be applied.
func TestAcknowledgedRewriteFollowsTransactionThatReadOldContent(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, rewriting, 0, "new")
	b.runShell("mkdir .txn/t && old=$(cat .txn/t/f) && printf $old+1 > .txn/t/f && echo commit > .txn/t/.ctl")
	err := rewriting.Close()
	if err == nil {
		b.expectContent("f", "new")
		return
	}
	expectErrno(t, "close of the rewrite", err, unix.ESTALE)
	b.expectContent("f", "old+1")
}

func TestRewriteWithLaterWriteReplacesOtherRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	later := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.write("f", "third")
	writeAt(t, later, 0, "last")
	check(t, later.Close())
	b.expectContent("f", "last")
}

func TestRewriteFailsAfterAppendsToOtherContent(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("replaced", "old")
	for _, name := range []string{"replaced", "new"} {
		rewriting := a.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		b.write(name, "header;")
		b.append(name, "booking;")
		writeAt(t, rewriting, 0, "x")
		expectErrno(t, "close of "+name, rewriting.Close(), unix.ESTALE)
		b.expectContent(name, "header;booking;")
	}
}

func TestEmptyNewFileKeepsAppendOfOtherCreator(t *testing.T) {
	a, b, _ := startMounts(t)
	creating := a.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	b.runShell("python3 -c 'open(\"log\", \"a\").write(\"booking;\")'")
	check(t, creating.Close())
	b.expectContent("log", "booking;")
}

func TestIdleRewriteDoesNotEraseLaterRewrite(t *testing.T) {
	a, b := startMountsOnTwoHosts(t, 0)
	a.write("f", "old")
	idle := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, idle, 0, "first")
	// The idle time is the trigger.
	time.Sleep(openfile.MaxOverlapTime)
	b.write("f", "later")
	expectErrno(t, "close of the idle rewrite", idle.Close(), unix.ESTALE)
	a.expectContent("f", "later")
}

func TestConcurrentShellRedirectionsSucceed(t *testing.T) {
	var group sync.WaitGroup
	mounts := startSiteMounts(t, 2)
	for _, m := range mounts {
		group.Go(func() {
			output, err := m.newShell("for index in $(seq 100); do echo record > f || exit; done").CombinedOutput()
			if err != nil {
				t.Errorf("the redirections failed with %v: %s", err, output)
			}
		})
	}
	group.Wait()
}

// A shell opens the file, closes that descriptor, and writes in place through a duplicate.
func TestInterleavedRedirectionsSucceed(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	first := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, closeDuplicate(first))
	second := b.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(first.WriteString("first"))
	check(t, first.Close())
	check(t, closeDuplicate(second))
	must(second.WriteString("second"))
	check(t, second.Close())
	a.expectContent("f", "second")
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

func TestRewriteLeavesNextOwnerOfItsName(t *testing.T) {
	a, b, _ := startMounts(t)
	for script, expected := range map[string]string{
		"mv f rotated && printf next > f": "next", "printf next > new && mv new f": "next", "rm f": "",
	} {
		b.write("f", "old")
		rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
		b.runShell(script)
		writeAt(t, rewriting, 0, "rewritten")
		check(t, rewriting.Close())
		if expected == "" {
			b.expectAbsent("f")
		} else {
			b.expectContent("f", expected)
		}
	}
	b.expectContent("rotated", "rewritten")
}

func TestRewriteOfUnlinkedFileKeepsAppends(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, appended := range []string{"appended", strings.Repeat("x", 1<<20)} {
		a.write("f", "old")
		rewrite, appending := a.open("f", unix.O_RDWR|unix.O_TRUNC), b.open("f", unix.O_WRONLY|unix.O_APPEND)
		must(rewrite.WriteString("newer"))
		must(appending.WriteString(appended))
		check(t, appending.Close())
		check(t, os.Remove(b.getPath("f")))
		check(t, rewrite.Sync())
		expectRead(t, rewrite, 0, 2<<20, "newer"+appended)
	}
}

func TestCloseOfRewriteKeepsLaterChmod(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	rewrite := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, os.Chmod(a.getPath("f"), 0o666))
	require.EqualValues(t, 0o666, must(rewrite.Stat()).Mode())
	check(t, os.Chmod(b.getPath("f"), 0o600))
	must(rewrite.WriteString("new"))
	check(t, rewrite.Close())
	require.EqualValues(t, 0o600, must(os.Stat(b.getPath("f"))).Mode())
}
