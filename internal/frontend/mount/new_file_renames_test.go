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
	f := startWriteBehind(t)
	for index, opening := range []string{openWithTruncation, openWithoutTruncation} {
		for m, other := range map[*testMount]*testMount{a: b, f.queued: f.other} {
			name, moved := fmt.Sprint("f", index), fmt.Sprint("moved", index)
			finish := m.startRewrite(name, opening+"; os.fchmod(d, 0o640)")
			m.renameExclusively(name, moved)
			waitUntil(t, "the other mount has the new name", func() bool { return getError(os.Stat(other.getPath(moved))) == nil })
			other.expectContent(moved, "")
			require.EqualValues(t, 0o640, must(os.Stat(other.getPath(moved))).Mode())
			require.EqualValues(t, len("first;"), must(os.Stat(m.getPath(moved))).Size())
			must(other.open(moved, unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC).WriteString("appended;"))
			finish()
			check(t, m.syncPath(""))
			other.expectContent(moved, "first;second;appended;")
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

func TestNewFileStaysNewAfterExclusiveRename(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("target", "old")
	finish := a.startRewrite("f", openWithTruncation+`; os.setxattr(d, "user.state", b"draft"); os.fchmod(d, 0o640)`)
	a.renameExclusively("f", "moved")
	require.Equal(t, "draft", getUserAttribute(b.getPath("moved")))
	check(t, unix.Setxattr(b.getPath("moved"), "user.state", []byte("approved"), 0))
	check(t, os.Chmod(b.getPath("moved"), 0o600))
	expectErrno(t, "second rename", unix.Rename(a.getPath("moved"), a.getPath("target")), unix.EBUSY)
	check(t, a.syncPath(""))
	b.expectContent("moved", "first;")
	finish()
	require.Equal(t, "approved", getUserAttribute(b.getPath("moved")))
	require.EqualValues(t, 0o600, must(os.Stat(b.getPath("moved"))).Mode())
}

func TestCreatorAndWriterOfOtherRangeSucceedAfterExclusiveRename(t *testing.T) {
	a, b, _ := startMounts(t)
	closeFile := a.startJob(`exec python3 -uc '
import os
os.write(descriptor := os.open("f", os.O_WRONLY | os.O_CREAT), b"1")
print(); input()
try: os.close(descriptor); print("closed")
except OSError as error: print(error)'`)
	a.renameExclusively("f", "moved")
	b.patch("moved", 1, "2")
	result := closeFile()
	expectedfailure.Run(t, "The close of a new file gets ESTALE after another process's mv", func(t require.TestingT) { require.Equal(t, "closed\n", result) })
}
