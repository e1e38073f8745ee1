package mount

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/mountfs"
)

func newAppendRequest(callFile *os.File) []byte {
	commit := directformat.Commit{
		Epoch:   binary.LittleEndian.Uint64([]byte(must(readAt(callFile, 0, 8)))),
		Records: []directformat.Record{{Kind: directformat.Append, Path: "log", Operand: 0o644, Data: []byte("x")}},
	}
	return must(commit.Encode())
}

func TestRepeatedDirectCommitAppliesOnce(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("mkdir d")
	callFile := m.open("d/"+directformat.FileName, unix.O_RDWR)
	request := newAppendRequest(callFile)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() { must(unix.Pwrite(int(callFile.Fd()), request, 0)) })
	}
	callers.Wait()
	must(m.open("d/"+directformat.FileName, unix.O_RDWR).WriteAt(request, 0))
	m.crashWorker()
	expectErrno(t, "repetition after a crash", getError(callFile.WriteAt(request, 0)), unix.ESTALE)
	m.expectContent("d/log", "x")
	must(callFile.WriteAt(newAppendRequest(callFile), 0))
	m.expectContent("d/log", "xx")
}

func TestInterruptedDirectCommitsApplyOnce(t *testing.T) {
	const commitCount = 20
	m := startSiteMounts(t, 1)[0]
	files := m.openDirect("")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	stop := runUntilStopped(t, func() error {
		time.Sleep(time.Millisecond)
		return unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG)
	})
	for range commitCount {
		check(t, commitDirect(files, func(tx *mountfs.Tx) { tx.Append("log", []byte("x"), 0o644) }))
	}
	stop()
	if size := must(files.Stat("log")).Size(); size != commitCount {
		t.Errorf("%d appends of one byte gave the size %d", commitCount, size)
	}
}

func TestDirectCommitIsFencedByALostLock(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("held", "")
	files := m.openDirect("")
	check(t, errors.Join(flock(m.open("held", unix.O_RDONLY), unix.LOCK_EX), files.WriteFile("f", []byte("1"), 0o644)))
	m.crashWorkerWithLostWrite()
	expectErrno(t, "commit under a lost lock", files.WriteFile("f", []byte("2"), 0o644), unix.ENOLCK)
	require.Equal(t, "1", m.runUnrelatedShell("cat f"))
}
