package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestLockOfOtherFileEndsPass(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf freefree > seats")
	seats, lock := a.open("seats", unix.O_RDONLY), a.open("lock", unix.O_RDONLY)
	expectRead(t, seats, 0, 4, "free")
	b.write("seats", "freesold")
	check(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	expectErrno(t, "a read that continues the replaced content", getError(readAt(seats, 4, 4)), unix.ESTALE)
	expectRead(t, seats, 0, 4, "free")
	expectRead(t, seats, 4, 4, "sold")
}

func TestLockOfOtherFileEndsPassOfSingleThread(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf freefree > seats")
	script := fmt.Sprintf("exec < seats; head -c 4; python3 -c 'open(%q, \"w\").write(\"freesold\")'; flock lock head -c 4 2>&1 || true", b.getPath("seats"))
	require.Regexp(t, "^freehead: .*Stale file handle", a.runShell(script))
}

func TestLockOfOtherFileEndsSequentialPassOfThreads(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	lock, seat := a.open("lock", unix.O_RDONLY), make([]byte, 4)
	waitUntil(t, "both reads fall within readpass.MaxIdleTime", func() bool {
		b.write("seats", "freefree")
		seats, startedAt := a.open("seats", unix.O_RDONLY), time.Now()
		check(t, getError(seats.Read(seat)))
		b.write("seats", "freesold")
		check(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
		clear(seat)
		_, _ = seats.Read(seat)
		check(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
		return time.Since(startedAt) < readpass.MaxIdleTime
	})
	require.NotEqual(t, "free", string(seat))
}

func TestLockOfOtherJobKeepsPass(t *testing.T) {
	a, b, _ := startMounts(t)
	script := fmt.Sprintf(`printf freefree > seats; exec 3< seats; head -c 4 <&3; printf freesold > %q
		coproc flock lock sh -c 'echo; read line'; read <&"${COPROC[0]}"
		head -c 4 <&3 2>&1 || true; echo >&"${COPROC[1]}"; wait`, b.getPath("seats"))
	actual := a.runShell(script)
	expectedfailure.Run(t, "An unrelated lock fails a reader of a rewritten file", func(t require.TestingT) { require.Equal(t, "freefree", actual) })
}

func TestEndedPassSeesLocalTruncation(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("lock", "")
	for name, endPass := range map[string]func(){
		"idle":   func() { time.Sleep(readpass.MaxIdleTime) },
		"locked": func() { check(t, unix.Flock(int(a.open("lock", unix.O_RDONLY).Fd()), unix.LOCK_EX)) },
	} {
		a.write(name, "oldold")
		reader, writer := a.open(name, unix.O_RDONLY), a.open(name, unix.O_RDWR)
		expectRead(t, reader, 0, 3, "old")
		check(t, writer.Truncate(0))
		writeAt(t, writer, 0, "newnew")
		endPass()
		expectErrno(t, "a read that continues the erased content", getError(readAt(reader, 3, 3)), unix.ESTALE)
		expectRead(t, reader, 0, 6, "newnew")
		check(t, writer.Close())
	}
}

func TestReaderAtEndFollowsTruncatedLog(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "old\n")
	follower, log := a.open("log", unix.O_RDONLY), b.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	expectRead(t, follower, 0, 100, "old\n")
	expectRead(t, follower, 4, 100, "")
	check(t, os.Truncate(b.getPath("log"), 0))
	check(t, getError(log.WriteString("one\ntwo\n")))
	actual, err := readAt(follower, 4, 100)
	require.NoError(t, err)
	require.Equal(t, "two\n", actual)
}

func TestLockOfOtherFileEndsPassOfTransfer(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf freefree > seats")
	seats, lock := a.open("seats", unix.O_RDONLY), a.open("lock", unix.O_RDONLY)
	require.Equal(t, "free", must(readBySendfile(seats, 0, 4)))
	b.write("seats", "freesold")
	check(t, flock(lock, unix.LOCK_EX))
	expectErrno(t, "a transfer that continues the replaced content", getError(readBySendfile(seats, 4, 4)), unix.ESTALE)
	require.Equal(t, "freesold", must(readBySendfile(seats, 0, 100)))
}

// tail reads up to the size that fstat shows, and so never reads the end of the file.
func TestTailFollowsLogThatOutgrowsItsOldSize(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "old\n")
	follower := a.open("log", unix.O_RDONLY)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, content := range []string{"one\ntwo\n", "one\nsix\nten\n"} {
		size := int(must(follower.Stat()).Size())
		must(readAt(follower, int64(size-4), 4))
		require.EqualValues(t, size, must(follower.Stat()).Size())
		b.write("log", content)
		require.EqualValues(t, len(content), must(follower.Stat()).Size())
		expectRead(t, follower, int64(size), 4, content[size:])
	}
}

func TestLoadsOfRewrittenFileSucceedBesideLocksOfOtherThreads(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	getContent := func(letter byte) string { return strings.Repeat(string(letter), 1000+int(letter)) }
	a.write("f", getContent('a'))
	lock := a.open("lock", unix.O_RDONLY)
	stop := runUntilStopped(t, func() error {
		err := flock(lock, unix.LOCK_EX)
		time.Sleep(5 * time.Millisecond)
		return errors.Join(err, flock(lock, unix.LOCK_UN))
	}, func() error {
		opened, err := os.Open(a.getPath("f"))
		if err != nil {
			return err
		}
		defer opened.Close()
		startedAt, head := time.Now(), make([]byte, 100)
		_, err = opened.Read(head)
		time.Sleep(20 * time.Millisecond)
		tail, tailErr := io.ReadAll(opened)
		if err = errors.Join(err, tailErr); err == nil && string(head)+string(tail) != getContent(head[0]) {
			return errors.New("a load has mixed two versions")
		} else if time.Since(startedAt) >= readpass.MaxIdleTime/2 {
			// A grant waits no longer.
			return nil
		}
		return err
	})
	defer stop()
	for letter := byte('b'); letter <= 'z'; letter++ {
		b.write("f", getContent(letter))
		time.Sleep(10 * time.Millisecond)
	}
}
