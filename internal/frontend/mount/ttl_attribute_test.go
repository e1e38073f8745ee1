package mount

import (
	"errors"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// expectTTL compares the remaining time in whole hours, rounded up. Zero means none.
func (m *testMount) expectTTL(name string, expectedHours int) {
	m.t.Helper()
	buffer := make([]byte, 32)
	length, err := unix.Getxattr(m.getPath(name), ttlAttribute, buffer)
	if expectedHours == 0 {
		expectErrno(m.t, "getxattr of "+name, err, unix.ENODATA)
		return
	}
	check(m.t, err)
	require.InDelta(m.t, float64(expectedHours*3600)-1800, must(strconv.ParseFloat(string(buffer[:length]), 64)), 1800, name)
}

func (m *testMount) setTTL(name, ttl string) error {
	return unix.Setxattr(m.getPath(name), ttlAttribute, []byte(ttl), 0)
}

func setOpenTTL(opened *os.File, ttl string, flags int) error {
	return unix.Fsetxattr(int(opened.Fd()), ttlAttribute, []byte(ttl), flags)
}

func TestTTLSurvivesChangesInPlaceAndRenames(t *testing.T) {
	for name, flags := range map[string][]string{"close": nil, "write-behind": {"-acknowledge", "fsync"}} {
		t.Run(name, func(t *testing.T) {
			m := startSiteMounts(t, 1, flags...)[0]
			m.runShell("mkdir a; echo 1 > a/hold; echo 1 > kept")
			m.expectTTL("a/hold", 0)
			check(t, m.setTTL("a/hold", "3600\n"))
			m.runShell("echo 2 >> a/hold; chmod 600 a/hold; mv a/hold a/moved; mv a b; cp -a b/moved copy; sync copy")
			m.expectTTL("b/moved", 1)
			m.expectTTL("copy", 0)
			check(t, m.setTTL("b/moved", "2h"))
			m.expectTTL("b/moved", 2)
			m.runShell("mv kept b/moved")
			m.expectTTL("b/moved", 0)
			for _, rewrite := range []string{"echo 3 > copy", ": > copy", "truncate -s 0 copy", "cp b/moved copy"} {
				check(t, m.setTTL("copy", "1h"))
				m.runShell(rewrite + "; sync copy")
				m.expectTTL("copy", 0)
			}
			check(t, m.setTTL("copy", "1d"))
			check(t, unix.Removexattr(m.getPath("copy"), ttlAttribute))
			m.expectTTL("copy", 0)
		})
	}
}

func TestTTLCommitsWithANewContentAndOtherwiseAtOnce(t *testing.T) {
	first, second, _ := startMounts(t)
	first.write("first", "creates the root")
	for index, flags := range []int{os.O_CREATE, os.O_TRUNC} {
		hours := index + 1
		first.expectCommits("a write with a TTL of "+strconv.Itoa(hours)+"h", 1, func() {
			hold := first.open("hold", os.O_WRONLY|flags)
			check(t, setOpenTTL(hold, strconv.Itoa(hours)+"h", 0))
			writeAt(t, hold, 0, "anna")
			check(t, hold.Close())
		})
		second.expectTTL("hold", hours)
	}
	hold := first.open("hold", os.O_RDWR)
	check(t, setOpenTTL(hold, "3h", 0))
	second.expectTTL("hold", 3)
	// What the first mount remembers of its own commit must not come back.
	check(t, unix.Removexattr(second.getPath("hold"), ttlAttribute))
	writeAt(t, hold, 0, "b")
	check(t, hold.Sync())
	first.runShell("mv hold moved")
	check(t, hold.Close())
	second.expectTTL("moved", 0)

	rewrite := first.open("moved", os.O_WRONLY|os.O_TRUNC)
	check(t, setOpenTTL(rewrite, "4h", unix.XATTR_CREATE))
	writeAt(t, rewrite, 0, "carl")
	check(t, rewrite.Close())
	second.expectTTL("moved", 4)
}

func TestViewChangesATTLAtItsCommit(t *testing.T) {
	first, second, _ := startMounts(t)
	first.runShell("mkdir a; for name in cleared moved rewritten extended; do echo 1 > a/$name; done")
	for _, name := range []string{"cleared", "moved", "rewritten", "extended"} {
		check(t, first.setTTL("a/"+name, "1h"))
	}
	first.runShell("mkdir .txn/t; cd .txn/t/a; echo 1 > new; mv moved m; echo 2 >> m; mv rewritten r; echo 2 > r")
	check(t, errors.Join(first.setTTL(".txn/t/a/new", "2h"), first.setTTL(".txn/t/a/extended", "3h"),
		unix.Removexattr(first.getPath(".txn/t/a/cleared"), ttlAttribute)))
	second.expectTTL("a/cleared", 1)
	first.runShell("cd .txn/t; mv a/cleared a/c; mv a/new a/n; echo commit > .ctl")
	for name, hours := range map[string]int{"c": 0, "m": 1, "r": 0, "n": 2, "extended": 3} {
		second.expectTTL("a/"+name, hours)
	}
}

func TestExpiredFileIsUnlinked(t *testing.T) {
	first, second, store := startMounts(t)
	first.runShell("mkdir deleted; echo anna > deleted/hold; echo bert > unlinked")
	opened, unlinked := second.open("deleted/hold", os.O_RDWR), first.open("unlinked", os.O_RDWR)
	// The marker stays only for its last key.
	must(store.Delete(t.Context(), first.prefix+"deleted/"))
	check(t, first.setTTL("unlinked", "1h"))
	first.runShell("rm unlinked")
	check(t, first.setTTL("deleted/hold", "0.001"))
	waitUntil(t, "the file and its deleted directory are gone", func() bool {
		return errors.Is(getError(os.Stat(first.getPath("deleted"))), unix.ENOENT)
	})
	expectRead(t, opened, 0, 4, "anna")
	for _, file := range []*os.File{opened, unlinked} {
		expectErrno(t, "extension of a deleted file", setOpenTTL(file, "1h", 0), unix.ENOENT)
	}
}

func TestRewriteFailsIfTheOldTTLEndsBeforeItsCommit(t *testing.T) {
	first, second, store := startMounts(t)
	for _, newTTL := range []string{"", "2h"} {
		first.write("hold", "anna")
		check(t, first.setTTL("hold", "1h"))
		rewrite := first.open("hold", os.O_WRONLY|os.O_TRUNC)
		writeAt(t, rewrite, 0, "bert")
		if newTTL != "" {
			check(t, setOpenTTL(rewrite, newTTL, 0))
		}
		// An expiry is such a delete.
		must(store.Delete(t.Context(), first.prefix+"hold"))
		expectErrno(t, "close with the TTL "+newTTL, rewrite.Close(), unix.ESTALE)
		expectErrno(t, "stat", getError(os.Stat(second.getPath("hold"))), unix.ENOENT)
	}
}

func TestRewriteKeepsOnlyATTLThatFollowsItsTruncation(t *testing.T) {
	for name, flags := range map[string][]string{"close": nil, "write-behind": {"-acknowledge", "fsync"}} {
		t.Run(name, func(t *testing.T) {
			mounts := startSiteMounts(t, 2, flags...)
			first, second := mounts[0], mounts[1]
			for _, testCase := range []struct {
				name, earlierTTL, laterTTL, content string
				expectedHours                       int
			}{
				{"set", "", "2h", "bert", 2},
				{"extended", "1h", "2h", "bert", 2},
				{"renewed", "1h", "1h", "bert", 1},
				{"emptied", "1h", "2h", "", 2},
				{"unchanged", "1h", "", "bert", 0},
			} {
				first.write(testCase.name, "anna")
				if testCase.earlierTTL != "" {
					check(t, first.setTTL(testCase.name, testCase.earlierTTL))
				}
				if testCase.laterTTL != "" {
					first.runShell("sync .")
				}
				rewrite := first.open(testCase.name, os.O_WRONLY|os.O_TRUNC)
				writeAt(t, rewrite, 0, testCase.content)
				if testCase.laterTTL != "" {
					check(t, second.setTTL(testCase.name, testCase.laterTTL))
					second.runShell("sync .")
				} else {
					// The earlier TTL may have been in the queue at the truncation, and gets its start now.
					first.runShell("sync .")
				}
				check(t, rewrite.Sync())
				second.expectTTL(testCase.name, testCase.expectedHours)
				// A rename may use what the mount remembers of its commit.
				first.runShell("mv " + testCase.name + " moved; sync .")
				check(t, rewrite.Close())
				second.expectTTL("moved", testCase.expectedHours)
				require.Equal(t, testCase.content, string(must(os.ReadFile(second.getPath("moved")))))
			}
		})
	}
}

func TestTTLAttributeRefusesBadInput(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("chmod 755 .; mkdir directory; mkdir -m 1777 sticky; umask 0; echo 1 > file; echo 1 > sticky/file")
	for _, text := range []string{"", "0", "-5", "soon", "1.2.3", "1e3", "40000d"} {
		expectErrno(t, "TTL "+text, m.setTTL("file", text), unix.EINVAL)
	}
	expectErrno(t, "TTL of a directory", m.setTTL("directory", "1h"), unix.EISDIR)
	expectErrno(t, "removal of no TTL", unix.Removexattr(m.getPath("file"), ttlAttribute), unix.ENODATA)
	// Whoever may not unlink a file may not make it expire.
	runAsUser(9, func() {
		expectErrno(t, "TTL in another user's directory", m.setTTL("file", "1h"), unix.EACCES)
		expectErrno(t, "TTL in a sticky directory", m.setTTL("sticky/file", "1h"), unix.EPERM)
	})
}
