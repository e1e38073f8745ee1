package mount

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
	"tierstore.example/tierstore/mountfs"
)

// delayingMetadata answers with an unknown outcome while isDelaying is set, and stores the submission in delayed.
type delayingMetadata struct {
	object.Metadata
	isDelaying *atomic.Bool
	delayed    *atomic.Pointer[func()]
}

func (m delayingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if !m.isDelaying.Load() {
		return m.Metadata.Submit(ctx, transaction)
	}
	m.delayed.Store(new(func() { must(m.Metadata.Submit(context.Background(), transaction)) }))
	return object.Outcome{}, object.ErrUnknownOutcome
}

func TestLateCommitDoesNotOverwriteAcknowledgedWrite(t *testing.T) {
	isDelaying, delayed := new(atomic.Bool), new(atomic.Pointer[func()])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return delayingMetadata{metadata, isDelaying, delayed}
	}})
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "3s")
	m.write("f", "old")
	failing := m.open("f", unix.O_WRONLY)
	isDelaying.Store(true)
	writeAt(t, failing, 0, "Ada")
	expectErrno(t, "close with an unknown outcome", failing.Close(), unix.EIO)
	isDelaying.Store(false)
	m.patch("f", 0, "Bob")
	(*delayed.Load())()
	m.expectContent("f", "Bob")
}

func TestLockSetsTheAppendOffset(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "")
	const flags, record = unix.O_WRONLY | unix.O_APPEND, "record;"
	descriptors := []int{int(a.open("log", flags).Fd()), int(b.open("log", flags).Fd())}
	for index := range 6 {
		descriptor := descriptors[index%2]
		check(t, unix.Flock(descriptor, unix.LOCK_EX))
		must(unix.Write(descriptor, []byte(record)))
		require.EqualValues(t, (index+1)*len(record), must(unix.Seek(descriptor, 0, io.SeekCurrent)))
		check(t, unix.Flock(descriptor, unix.LOCK_UN))
	}
}

// No poll lowers a cached size, so the result does not depend on timing.
func TestAppendOffsetFollowsRemoteTruncationWithoutLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "old records;")
	appending := b.open("log", unix.O_WRONLY|unix.O_APPEND)
	a.write("log", "")
	must(appending.WriteString("new"))
	actual := must(appending.Seek(0, io.SeekCurrent))
	expectedfailure.Run(t, "calls that the kernel hides", func(t require.TestingT) { require.EqualValues(t, 3, actual) })
}

func TestWriteThroughOlderDescriptorDropsSetUserID(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	a.runShell("echo old > f; chmod 777 f")
	writer := b.newShell("exec 3>> f; echo; read; echo new >&3")
	writer.SysProcAttr.Credential = &syscall.Credential{Uid: 9, Gid: 9}
	input, output := must(writer.StdinPipe()), must(writer.StdoutPipe())
	check(t, writer.Start())
	must(output.Read(make([]byte, 1)))
	a.runShell("chmod 6777 f")
	must(input.Write([]byte("\n")))
	check(t, writer.Wait())
	a.expectAccess("f", "777:0:0")
}

// startDelayedCommit returns a mount on which the commit of write, to the file f, had an unknown outcome.
func startDelayedCommit(t *testing.T, prepare func(*testMount) (write func() error)) (m *testMount, applyDelayed func()) {
	isDelaying, delayed := new(atomic.Bool), new(atomic.Pointer[func()])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return delayingMetadata{metadata, isDelaying, delayed}
	}})
	m = startMount(t, cluster.WriteConfig(0), "-timeout", "3s")
	m.write("f", "old")
	write := prepare(m)
	isDelaying.Store(true)
	expectErrno(t, "commit with an unknown outcome", write(), unix.EIO)
	isDelaying.Store(false)
	return m, *delayed.Load()
}

func TestLateCommitDoesNotOverwriteTransaction(t *testing.T) {
	for name, commit := range map[string]func(*testMount) error{
		"view": func(m *testMount) error {
			view := m.begin("t")
			view.write("f", "Bob")
			return view.commit()
		},
		"direct": func(m *testMount) error {
			return commitDirect(m.openDirect(""), func(tx *mountfs.Tx) { tx.WriteAt("f", []byte("Bob"), 0) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, applyDelayed := startDelayedCommit(t, func(m *testMount) func() error {
				failing := m.open("f", unix.O_WRONLY)
				return func() error { return errors.Join(getError(failing.WriteString("Ada")), failing.Close()) }
			})
			check(t, commit(m))
			applyDelayed()
			m.expectContent("f", "Bob")
		})
	}
}

func TestLateTransactionDoesNotOverwriteAcknowledgedWrite(t *testing.T) {
	for name, prepare := range map[string]func(*testMount) func() error{
		"view": func(m *testMount) func() error {
			view := m.begin("t")
			view.write("f", "Ada")
			return view.commit
		},
		"view of two files": func(m *testMount) func() error {
			view := m.begin("t")
			view.write("booking", "Ada")
			view.write("f", "Ada")
			return view.commit
		},
		"direct": func(m *testMount) func() error {
			direct := m.openDirect("")
			return func() error { return commitDirect(direct, func(tx *mountfs.Tx) { tx.WriteAt("f", []byte("Ada"), 0) }) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, applyDelayed := startDelayedCommit(t, prepare)
			m.patch("f", 0, "Bob")
			applyDelayed()
			m.expectContent("f", "Bob")
			require.NoFileExists(t, m.getPath("booking"))
		})
	}
}

// A shell duplicates the descriptor of a redirection, and closes the original before the first write.
func TestRedirectionSucceedsAfterOtherRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	original := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	duplicate := must(unix.FcntlInt(original.Fd(), unix.F_DUPFD_CLOEXEC, 0))
	b.write("f", "Ada")
	err := errors.Join(original.Close(), getError(unix.Write(duplicate, []byte("Bob"))), unix.Close(duplicate))
	check(t, err)
	b.expectContent("f", "Bob")
}

func TestLateCommitDoesNotUndoCallThatChangedNothing(t *testing.T) {
	t.Run("chmod", func(t *testing.T) {
		m, applyDelayed := startDelayedCommit(t, func(m *testMount) func() error {
			check(t, os.Chmod(m.getPath("f"), 0o600))
			return func() error { return os.Chmod(m.getPath("f"), 0o666) }
		})
		// A change that directly follows a timeout on its inode shares that timeout.
		time.Sleep(time.Second)
		check(t, os.Chmod(m.getPath("f"), 0o600))
		applyDelayed()
		require.EqualValues(t, 0o600, must(os.Stat(m.getPath("f"))).Mode())
	})
	t.Run("direct removal", func(t *testing.T) {
		m, applyDelayed := startDelayedCommit(t, func(m *testMount) func() error {
			direct := m.openDirect("")
			return func() error { return commitDirect(direct, func(tx *mountfs.Tx) { tx.WriteFile("new", nil, 0o600) }) }
		})
		check(t, commitDirect(m.openDirect(""), func(tx *mountfs.Tx) { tx.Remove("new") }))
		applyDelayed()
		require.NoFileExists(t, m.getPath("new"))
	})
}

func TestLateUnlinkDoesNotRemoveFileOpenedForWriting(t *testing.T) {
	m, applyDelayed := startDelayedCommit(t, func(m *testMount) func() error {
		return func() error { return unix.Unlink(m.getPath("f")) }
	})
	rewrite := m.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	must(rewrite.WriteString("Bob"))
	applyDelayed()
	check(t, rewrite.Close())
	m.expectContent("f", "Bob")
}

func TestAppendSucceedsAfterFailedLocalRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "")
	must(a.open("log", unix.O_WRONLY|unix.O_TRUNC).WriteString("first;"))
	b.runShell("printf 'second;' >> log")
	a.runShell("printf 'third;' >> log")
	b.expectContent("log", "first;second;third;")
}

func TestLaterAppenderSucceedsAfterRefusedLocalRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "old;")
	rewriting := a.open("log", unix.O_WRONLY|unix.O_TRUNC)
	must(rewriting.WriteString("x"))
	b.patch("log", 0, "new;")
	a.append("log", "record;")
	expectErrno(t, "close of the rewrite", rewriting.Close(), unix.ESTALE)
	b.expectContent("log", "new;record;")
}

func TestEarlierAppenderSucceedsAfterFailedLocalRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "")
	appender := a.open("log", unix.O_WRONLY|unix.O_APPEND)
	must(a.open("log", unix.O_WRONLY|unix.O_TRUNC).WriteString("first;"))
	b.runShell("printf 'second;' >> log")
	check(t, errors.Join(getError(appender.WriteString("third;")), appender.Close()))
	require.Contains(t, b.runShell("cat log"), "second;third;")
}

func TestRewriteOfEmptyFileKeepsRemoteAppend(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("log", "")
	log := a.open("log", unix.O_WRONLY|unix.O_TRUNC)
	must(log.WriteString("first;"))
	b.runShell("printf 'second;' >> log")
	check(t, log.Close())
	b.expectContent("log", "first;second;")
}
