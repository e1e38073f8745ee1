package mount

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

const openWithoutTruncation = "d = os.open(name, os.O_WRONLY | os.O_CREAT)"

func (m *testMount) renameExclusively(source, target string) {
	m.t.Helper()
	check(m.t, unix.Renameat2(unix.AT_FDCWD, m.getPath(source), unix.AT_FDCWD, m.getPath(target), unix.RENAME_NOREPLACE))
}

func TestExclusiveRenameOfNewFileCommitsNoPartOfIt(t *testing.T) {
	a, b, _ := startMounts(t)
	finish := a.startRewrite("f", openWithTruncation)
	a.renameExclusively("f", "moved")
	content := must(os.ReadFile(b.getPath("moved")))
	expectedfailure.Run(t, "A rename by another process publishes a part of a new file", func(t require.TestingT) { require.Empty(t, content) })
	finish()
	b.expectContent("moved", "first;second;")
}

func TestExclusiveRenameOfNewFileKeepsItsModeAndWrites(t *testing.T) {
	a, b, _ := startMounts(t)
	f := startWriteBehind(t)
	for index, opening := range []string{openWithTruncation, openWithoutTruncation} {
		for m, other := range map[*testMount]*testMount{a: b, f.queued: f.other} {
			name, moved := fmt.Sprint("f", index), fmt.Sprint("moved", index)
			finish := m.startRewrite(name, opening+"; os.fchmod(d, 0o640)")
			m.renameExclusively(name, moved)
			waitUntil(t, "the other mount has the new name", func() bool { return getError(os.Stat(other.getPath(moved))) == nil })
			require.EqualValues(t, 0o640, must(os.Stat(other.getPath(moved))).Mode())
			require.EqualValues(t, len("first;"), must(os.Stat(m.getPath(moved))).Size())
			finish()
			check(t, m.syncPath(""))
			other.expectContent(moved, "first;second;")
			other.expectAbsent(name)
		}
	}
}

func TestOpenAfterExclusiveRenameOfNewFileReadsItsWrites(t *testing.T) {
	a, b, _ := startMounts(t)
	finish := a.startRewrite("f", openWithoutTruncation)
	a.renameExclusively("f", "moved")
	a.expectContent("moved", "first;")
	finish()
	b.expectContent("moved", "first;second;")
}

func TestRenameOfOpenNewFileOverAnotherIsRefused(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("target", "old")
	finish := a.startRewrite("f", openWithTruncation)
	expectErrno(t, "rename before the close", unix.Rename(a.getPath("f"), a.getPath("target")), unix.EBUSY)
	b.expectContent("target", "old")
	b.expectAbsent("f")
	finish()
	check(t, unix.Rename(a.getPath("f"), a.getPath("target")))
	b.expectContent("target", "first;second;")
}

// killDuringCommit runs mv with arguments, and kills it while the commit that hold selects waits. release lets that apply.
func killDuringCommit(t *testing.T, hold *atomic.Pointer[func()], arguments ...string) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	hold.Store(new(func() {
		close(held)
		<-released
	}))
	renamer := exec.Command("mv", arguments...)
	check(t, renamer.Start())
	<-held
	check(t, renamer.Process.Signal(unix.SIGKILL))
	require.Error(t, renamer.Wait())
	return release
}

func TestKilledRenameDoesNotFailCloseOfNewFile(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Put, &hold)
	for index, opening := range []string{openWithTruncation, openWithoutTruncation} {
		name := fmt.Sprint("f", index)
		finish := a.startRewrite(name, opening)
		killDuringCommit(t, &hold, a.getPath(name), a.getPath("target"))()
		finish()
		b.expectContent(name, "first;second;")
	}
}

func TestUnlinkAfterKilledRenameOfNewFileLeavesNoFile(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Put, &hold)
	finish := a.startRewrite("f", openWithTruncation)
	release := killDuringCommit(t, &hold, a.getPath("f"), a.getPath("target"))
	var group sync.WaitGroup
	var err error
	group.Go(func() { err = unix.Unlink(a.getPath("f")) })
	// A release before the request arrives merely lacks the trigger.
	time.Sleep(200 * time.Millisecond)
	release()
	group.Wait()
	check(t, err)
	finish()
	b.expectNames("", "")
}

func TestCloseAfterExclusiveRenameKeepsLaterAttributes(t *testing.T) {
	a, b, _ := startMounts(t)
	finish := a.startRewrite("f", openWithTruncation+`; os.setxattr(d, "user.state", b"draft"); os.fchmod(d, 0o640)`)
	a.renameExclusively("f", "moved")
	require.Equal(t, "draft", getUserAttribute(b.getPath("moved")))
	check(t, unix.Setxattr(b.getPath("moved"), "user.state", []byte("approved"), 0))
	check(t, os.Chmod(b.getPath("moved"), 0o600))
	check(t, a.syncPath(""))
	b.expectContent("moved", "first;")
	finish()
	require.Equal(t, "approved", getUserAttribute(b.getPath("moved")))
	require.EqualValues(t, 0o600, must(os.Stat(b.getPath("moved"))).Mode())
}

// startRenamedFile makes another process create a file with flags and write "1", and renames it exclusively to "moved".
func (m *testMount) startRenamedFile(flags string) (closeFile func()) {
	resume := m.startJob(`exec python3 -uc '
import os
os.write(descriptor := os.open("f", os.O_WRONLY | ` + flags + `), b"1")
print(); input()
try: os.close(descriptor); print("closed")
except OSError as error: print(error)'`)
	m.renameExclusively("f", "moved")
	return func() { require.Equal(m.t, "closed\n", resume()) }
}

func TestCreatorAndWriterOfOtherRangeSucceedAfterExclusiveRename(t *testing.T) {
	a, b, _ := startMounts(t)
	closeFile := a.startRenamedFile("os.O_CREAT")
	b.patch("moved", 1, "2")
	closeFile()
	b.expectContent("moved", "12")
}

func TestCloseAfterExclusiveRenameKeepsRemoteChanges(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, flags := range []string{"os.O_CREAT", "os.O_CREAT | os.O_TRUNC"} {
		closeFile := a.startRenamedFile(flags)
		must(b.open("moved", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC).WriteString("appended"))
		check(t, os.Chtimes(b.getPath("moved"), time.Unix(9, 0), time.Unix(9, 0)))
		closeFile()
		b.expectContent("moved", "1appended")
		require.EqualValues(t, 9, must(os.Stat(b.getPath("moved"))).ModTime().Unix())
		check(t, unix.Unlink(a.getPath("moved")))
	}
}

func TestRemoteRenameAfterExclusiveRenameCarriesContent(t *testing.T) {
	a, b, _ := startMounts(t)
	check(t, os.Mkdir(a.getPath("done"), 0o755))
	a.write("done/target", "old")
	closeFile := a.startRenamedFile("os.O_CREAT | os.O_TRUNC")
	check(t, unix.Rename(b.getPath("moved"), b.getPath("done/target")))
	b.expectContent("done/target", "1")
	closeFile()
}
