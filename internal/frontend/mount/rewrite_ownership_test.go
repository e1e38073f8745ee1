package mount

import (
	"fmt"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// startRewrite returns once another process has opened name with the Python statements opening, and written "first;"
// to the descriptor d. finish makes it write "second;" and close d.
func (m *testMount) startRewrite(name, opening string) (finish func()) {
	resume := m.startJob(fmt.Sprintf(`exec python3 -uc '
import os
name = "%s"
%s
os.write(d, b"first;")
print(); input()
os.write(d, b"second;")
os.close(d)
print("closed")'`, name, opening))
	return func() { require.Equal(m.t, "closed\n", resume()) }
}

const (
	openWithTruncation = "d = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)"
	openAndTruncate    = "d = os.open(name, os.O_WRONLY); os.ftruncate(d, 0)"
)

func getUserAttribute(path string) string {
	buffer := make([]byte, 16)
	length, _ := unix.Getxattr(path, "user.state", buffer)
	return string(buffer[:max(length, 0)])
}

func TestTruncatingOpenBesideOutdatedMappingSucceeds(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, flags := range []int{0, unix.O_APPEND} {
		name := fmt.Sprint("f", flags)
		a.write(name, "first")
		resume := a.startJob(`exec python3 -uc '
import mmap, os
d = os.open("` + name + `", os.O_RDONLY)
mapping = mmap.mmap(d, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping[0]
print(); input()
print(f"/proc/{os.getpid()}/fd/{d}"); input()'`)
		b.write(name, "second")
		path := resume()
		// No lookup can give this path another node.
		opened, err := os.OpenFile(path[:len(path)-1], os.O_WRONLY|os.O_TRUNC|flags, 0)
		check(t, err)
		must(opened.WriteString("third"))
		check(t, opened.Close())
		b.expectContent(name, "third")
	}
}

func TestRedirectionUnderLostLockKeepsContent(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, shell := range []string{"sh", "bash"} {
		a.runShell("touch lock; echo 1000 > counter")
		resume := a.startJob(`flock lock ` + shell + ` -c 'exec 3>&1; { echo >&3; read line; echo 1001; } > counter' 2> /dev/null || true; echo done`)
		successor := a.takeOverLock(b, "lock")
		b.expectContent("counter", "1000\n")
		require.Equal(t, "done\n", resume())
		b.expectContent("counter", "1000\n")
		check(t, successor.Close())
		a.waitUntilUnfenced()
	}
}

func TestLastCloseCommitsTruncationUnderLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	// The lock's descriptor is another writable one of the same file.
	resume := a.startJob(`exec 9<> f; flock 9; : > f; echo; read; echo new > f; echo done; read`)
	b.expectContent("f", "")
	require.Equal(t, "done\n", resume())
	b.expectContent("f", "new\n")
}

func TestChangeByPathBesideOwnRewriteCommitsAtOnce(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, flags := range []int{unix.O_TRUNC, 0} {
		name := fmt.Sprint("f", flags)
		a.write(name, "old")
		rewrite := a.open(name, unix.O_WRONLY|flags)
		check(t, rewrite.Truncate(0))
		must(rewrite.WriteString("new"))
		check(t, unix.Fsetxattr(int(rewrite.Fd()), "user.state", []byte("free"), 0))
		check(t, unix.Setxattr(a.getPath(name), "user.state", []byte("sold"), 0))
		check(t, os.Chtimes(a.getPath(name), time.Unix(1000, 0), time.Unix(1000, 0)))
		require.Equal(t, "sold", getUserAttribute(b.getPath(name)))
		require.Equal(t, "sold", getUserAttribute(a.getPath(name)))
		require.EqualValues(t, 1000, must(os.Stat(b.getPath(name))).ModTime().Unix())
		b.expectContent(name, "old")
		check(t, unix.Setxattr(b.getPath(name), "user.state", []byte("paid"), 0))
		check(t, rewrite.Close())
		b.expectContent(name, "new")
		require.Equal(t, "paid", getUserAttribute(b.getPath(name)))
		require.EqualValues(t, 1000, must(os.Stat(b.getPath(name))).ModTime().Unix())
	}
}

func TestCallsOfOtherProcessCommitNoPartOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	for index, testCase := range []struct{ old, opening string }{{"old", openWithTruncation}, {"old", openAndTruncate}, {"", openWithTruncation}} {
		directory, moved := fmt.Sprint("directory", index), fmt.Sprint("moved", index)
		check(t, os.Mkdir(a.getPath(directory), 0o755))
		if testCase.old != "" {
			a.write(directory+"/f", testCase.old)
		}
		finish, path := a.startRewrite(directory+"/f", testCase.opening), a.getPath(directory+"/f")
		check(t, os.Chmod(path, 0o600))
		check(t, os.Chtimes(path, time.Now(), time.Now()))
		check(t, unix.Setxattr(path, "user.state", []byte("sold"), 0))
		check(t, unix.Rename(path, path+"2"))
		check(t, unix.Rename(a.getPath(directory), a.getPath(moved)))
		if testCase.old == "" {
			b.expectNames(moved, "")
		} else {
			b.expectContent(moved+"/f2", testCase.old)
			require.EqualValues(t, 0o600, must(os.Stat(b.getPath(moved+"/f2"))).Mode())
		}
		finish()
		b.expectNames(moved, "f2")
		b.expectContent(moved+"/f2", "first;second;")
		require.EqualValues(t, 0o600, must(os.Stat(b.getPath(moved+"/f2"))).Mode())
		require.Equal(t, "sold", getUserAttribute(b.getPath(moved+"/f2")))
	}
}

func TestChangesThroughSynchronousDescriptorCommitAtOnce(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	opened := a.open("f", unix.O_WRONLY|unix.O_SYNC)
	check(t, opened.Truncate(0))
	b.expectContent("f", "")
	times := [2]unix.Timespec{{Sec: 5}, {Sec: 5}}
	// utimensat without a path is futimens.
	_, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, opened.Fd(), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
	require.Zero(t, errno)
	require.EqualValues(t, 5, must(os.Stat(b.getPath("f"))).ModTime().Unix())
}

func TestLastChangeOfModeBesideRewriteStays(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, isOtherLast := range []bool{true, false} {
		name, expected := fmt.Sprint(isOtherLast), os.FileMode(0o664)
		a.write(name, "old")
		rewrite := a.open(name, unix.O_WRONLY|unix.O_TRUNC)
		check(t, os.Chmod(b.getPath(name), 0o640))
		check(t, rewrite.Chmod(expected))
		if isOtherLast {
			expected = 0o600
			check(t, os.Chmod(b.getPath(name), expected))
		}
		must(rewrite.WriteString("new"))
		check(t, rewrite.Close())
		require.Equal(t, expected, must(os.Stat(b.getPath(name))).Mode())
	}
}

func TestWriteBesideRewriteOfOtherProcessIsWrittenBack(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("existing", "old")
	for name, opening := range map[string]string{"new": openWithTruncation, "existing": openAndTruncate} {
		// A rewrite with a seek is never published by its age.
		finish := a.startRewrite(name, opening+`; os.pwrite(d, b"x", 1)`)
		writeAt(t, a.open(name, unix.O_WRONLY), 0, "F")
		waitUntil(t, "the write is committed", func() bool {
			content, _ := os.ReadFile(b.getPath(name))
			return string(content) == "First;"
		})
		finish()
	}
}

func TestRestartedRewriteStreamsAgain(t *testing.T) {
	a, _, _ := startMounts(t)
	rewrite, block := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC), make([]byte, 8<<20)
	must(rewrite.WriteAt(block, 0))
	streamingSize := a.getStatistics().DirtyBytes
	check(t, rewrite.Truncate(0))
	must(rewrite.WriteAt(block, 0))
	// Content that stayed in memory would be committed in part at 64 MiB.
	require.LessOrEqual(t, a.getStatistics().DirtyBytes, streamingSize)
	check(t, rewrite.Close())
	require.EqualValues(t, len(block), must(os.Stat(a.getPath("f"))).Size())
}

func TestLockOfOtherProcessCommitsNoPartOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	finish, holder := a.startRewrite("f", openAndTruncate), a.open("f", unix.O_RDONLY)
	check(t, flock(holder, unix.LOCK_SH))
	check(t, flock(holder, unix.LOCK_UN))
	b.expectContent("f", "old")
	finish()
	b.expectContent("f", "first;second;")
}

func TestPassOnLocalRewriteContinuesInNoOtherContent(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "the old content")
	finish := a.startRewrite("f", openAndTruncate)
	continuing, outdated := a.open("f", unix.O_RDONLY), a.open("f", unix.O_RDONLY)
	start := must(readAt(continuing, 0, 3))
	expectRead(t, outdated, 0, 3, start)
	expectedfailure.Run(t, "Other processes on the mount read a rewrite that began with ftruncate", func(t require.TestingT) {
		require.Equal(t, "the", start)
	})
	finish()
	expectRead(t, continuing, 3, 3, "st;")
	b.write("f", "another content")
	expectErrno(t, "read after another rewrite", getError(readAt(outdated, 3, 3)), unix.ESTALE)
	expectRead(t, outdated, 0, 7, "another")
}
