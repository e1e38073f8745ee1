package mount

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestDescriptorsShareWritesAfterCreatorJoinsFile(t *testing.T) {
	a, b, _ := startMounts(t)
	creating := a.open("f", unix.O_RDWR|unix.O_CREAT)
	b.write("f", "free")
	reading := a.open("f", unix.O_RDONLY)
	must(creating.Stat())
	check(t, creating.Sync())
	writeAt(t, creating, 0, "sold")
	expectRead(t, reading, 0, 4, "sold")
	check(t, reading.Sync())
	b.expectContent("f", "sold")
}

func TestDescriptorsShareWritesAfterCommitInMiddleOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	syncing, rewriting := a.open("f", unix.O_RDONLY), a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	for index := range int64(openfile.MaxRangeCount + 1) {
		writeAt(t, rewriting, backend.MaxFlattenedSize+2*index, "x")
	}
	writeAt(t, rewriting, 0, "sold")
	check(t, syncing.Sync())
	expectRead(t, b.open("f", unix.O_RDONLY), 0, 4, "sold")
}

func TestOldChangesOfNewFileSpareOtherCreatorsBytes(t *testing.T) {
	a, b, _ := startMounts(t)
	const flags = unix.O_WRONLY | unix.O_CREAT
	overlapping, resizing, disjoint := a.open("overlapping", flags), a.open("resizing", flags), a.open("disjoint", flags)
	writeAt(t, overlapping, 0, "free")
	check(t, resizing.Truncate(4))
	writeAt(t, disjoint, 0, "AAAA")
	// The age of the changes is the trigger.
	time.Sleep(openfile.MaxOverlapTime)
	for name, opened := range map[string]*os.File{"overlapping": overlapping, "resizing": resizing} {
		b.write(name, "sold to Ada")
		expectErrno(t, "close of "+name, opened.Close(), unix.ESTALE)
		b.expectContent(name, "sold to Ada")
	}
	b.write("disjoint", "\x00\x00\x00\x00BBBB")
	check(t, disjoint.Close())
	b.expectContent("disjoint", "AAAABBBB")
}

func TestTruncationOfNewFileErasesEarlierContentOfOtherCreator(t *testing.T) {
	a, b, _ := startMounts(t)
	creating := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	b.write("f", "content")
	check(t, creating.Truncate(0))
	check(t, creating.Sync())
	b.expectContent("f", "")
}

func TestRewriteThatWritesLastErasesNoOtherRange(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, rewriting.Truncate(8))
	b.patch("f", 4, "BBBB")
	writeAt(t, rewriting, 0, "AAAAA")
	writeAt(t, rewriting, 8, "A")
	expectErrno(t, "close of the rewrite", rewriting.Close(), unix.ESTALE)
	expectRead(t, b.open("f", unix.O_RDONLY), 4, 4, "BBBB")
}

func TestSecondTruncationKeepsAppendThatFirstHasKept(t *testing.T) {
	a, b, store := startMounts(t)
	a.write("log", "old;")
	first, second := a.open("log", unix.O_WRONLY|unix.O_TRUNC), b.open("log", unix.O_WRONLY|unix.O_TRUNC)
	must(store.Apply(t.Context(), clientcore.Append(a.prefix+"log", clientcore.Bytes([]byte("record;")))))
	check(t, first.Close())
	expectErrno(t, "close of the second truncation", second.Close(), unix.ESTALE)
	b.expectContent("log", "record;")
}

func TestRewriteDoesNotTakeLongerOverwriteForAppend(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("counter", "1")
	rewriting := a.open("counter", unix.O_WRONLY|unix.O_TRUNC)
	b.patch("counter", 0, "10")
	writeAt(t, rewriting, 0, "777")
	expected := "777"
	if rewriting.Close() != nil {
		expected = "10"
	}
	b.expectContent("counter", expected)
}

func TestChangeOfSizeFollowsLocalRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	for expected, changeSize := range map[string]func(other *os.File){
		"01234":              func(other *os.File) { check(t, other.Truncate(5)) },
		"0123456789\x00\x00": func(other *os.File) { check(t, unix.Fallocate(int(other.Fd()), 0, 0, 12)) },
		"record": func(*os.File) {
			log := a.open("f", unix.O_WRONLY|unix.O_TRUNC|unix.O_APPEND)
			must(log.WriteString("record"))
			check(t, log.Close())
		},
	} {
		a.write("f", "old content and more")
		other, rewriting := a.open("f", unix.O_RDWR), a.open("f", unix.O_WRONLY|unix.O_TRUNC)
		must(rewriting.WriteString("0123456789"))
		changeSize(other)
		check(t, other.Close())
		check(t, rewriting.Close())
		b.expectContent("f", expected)
	}
}

// startDistantMounts returns mounts in two sites of a cluster whose commits take as long as across a WAN.
func startDistantMounts(t *testing.T, clusterVersion protocol.Version) (first, second *testMount) {
	cluster := clienttest.Start(t, clienttest.Options{CommitDelay: openfile.MinRemoteCommitTime, ClusterVersion: clusterVersion})
	return startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1))
}

func TestRewriteWithLaterWriteStays(t *testing.T) {
	for _, clusterVersion := range []protocol.Version{protocol.First, protocol.Newest} {
		a, b := startDistantMounts(t, clusterVersion)
		for _, other := range []*testMount{a, b} {
			a.write("f", "old")
			earlier := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
			writeAt(t, earlier, 0, "first")
			other.write("f", "later")
			if clusterVersion == protocol.First {
				expectErrno(t, "close of the earlier rewrite", earlier.Close(), unix.ESTALE)
			} else {
				check(t, earlier.Close())
			}
			b.expectContent("f", "later")
		}
	}
}

func TestIdleRewriteReplacesRewriteFromBeforeItsWrite(t *testing.T) {
	a, b := startMountsOnTwoHosts(t, openfile.MinRemoteCommitTime)
	a.write("f", "old")
	later := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.write("f", "first")
	// The order must be clear to both sites, and the idle time is the trigger.
	time.Sleep(openfile.MaxOverlapTime)
	writeAt(t, later, 0, "last")
	time.Sleep(openfile.MinRemoteCommitTime)
	check(t, later.Close())
	b.expectContent("f", "last")
}

func TestRewriteBeforeFinalizationRefusesToGuess(t *testing.T) {
	a, b := startDistantMounts(t, protocol.First)
	for script, expected := range map[string]string{"printf + >> f": "old+", "printf other > f": "other"} {
		a.write("f", "old")
		truncating := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
		b.runShell(script)
		expectErrno(t, "close after "+script, truncating.Close(), unix.ESTALE)
		b.expectContent("f", expected)
	}
	rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.runShell("chmod 600 f; mv f moved")
	writeAt(t, rewriting, 0, "new")
	check(t, rewriting.Close())
	b.expectContent("moved", "new")
}

func TestTruncationIsNotOrderedBeforeTransactionThatReadOldContent(t *testing.T) {
	a, b := startDistantMounts(t, protocol.Newest)
	a.write("f", "old")
	truncating := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.runShell("mkdir .txn/t && old=$(cat .txn/t/f) && printf $old+1 > .txn/t/f && echo commit > .txn/t/.ctl")
	expectErrno(t, "close of the truncation", truncating.Close(), unix.ESTALE)
	b.expectContent("f", "old+1")
}

func TestRewriteKeepsAppendsWhateverTheirBytes(t *testing.T) {
	a, b, _ := startMounts(t)
	record := strings.Repeat("\x00", 1024) + "seat"
	a.write("log", "old")
	rewriting := a.open("log", unix.O_WRONLY|unix.O_TRUNC)
	must(rewriting.WriteString("header;"))
	b.append("log", record)
	b.runShell("chmod 600 log; mv log log.1")
	check(t, rewriting.Close())
	b.expectContent("log.1", "header;"+record)
}

func TestNewLogKeepsAppendsOfOtherCreator(t *testing.T) {
	a, b, _ := startMounts(t)
	log := a.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	must(log.WriteString("first;"))
	appending := b.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	must(appending.WriteString("second;"))
	check(t, appending.Close())
	check(t, log.Close())
	b.expectContent("log", "first;second;")
}

func TestFileOpenedForRewriteBeforeLockSeesOtherRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	locking := a.open("f", unix.O_RDWR|unix.O_TRUNC)
	b.write("f", "Ada")
	check(t, flock(locking, unix.LOCK_EX))
	expectRead(t, locking, 0, 10, "Ada")
}

func TestRewritesThatCloseInTheOrderOfTheirWritesSucceed(t *testing.T) {
	a, b := startMountsOnTwoHosts(t, openfile.MinRemoteCommitTime)
	a.write("existing", "old")
	for name, other := range map[string]*testMount{"existing": a, "new": a, "remote": b} {
		const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC
		if other == b {
			a.write(name, "old")
		}
		earlier, later := other.open(name, flags), a.open(name, flags)
		writeAt(t, earlier, 0, "first")
		if other == b {
			// The order must be clear to both sites.
			time.Sleep(openfile.MaxOverlapTime / 2)
		}
		writeAt(t, later, 0, "later")
		check(t, earlier.Close())
		check(t, later.Close())
		b.expectContent(name, "later")
	}
}

func TestTruncationErasesRewriteThatWasWrittenEarlierAndClosedLater(t *testing.T) {
	a, _ := startDistantMounts(t, protocol.Newest)
	a.write("f", "old")
	earlier := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, earlier, 0, "first")
	truncating := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, earlier.Close())
	check(t, truncating.Close())
	a.expectContent("f", "")
}

func TestSyncOfDirectorySucceedsIfOtherCreatorHasTakenName(t *testing.T) {
	a, b := startMountsOnTwoHosts(t, openfile.MinRemoteCommitTime)
	refused := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	writeAt(t, refused, 0, "first")
	b.write("f", "later")
	check(t, a.open("", unix.O_RDONLY).Sync())
	expectErrno(t, "close of the earlier creation", refused.Close(), unix.ESTALE)
	b.expectContent("f", "later")
}

func TestTruncationSucceedsAfterPutOfClient(t *testing.T) {
	a, b, store := startMounts(t)
	a.write("f", "old")
	truncating := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(store.PutBytes(t.Context(), a.prefix+"f", []byte("Ada")))
	err := truncating.Close()
	b.expectContent("f", "Ada")
	expectedfailure.Run(t, "A truncation fails with ESTALE after a put", func(t require.TestingT) { require.NoError(t, err) })
}
