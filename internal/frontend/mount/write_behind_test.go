package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/mountfs"
)

const writeBehindFlag = "-acknowledge=fsync"

// gatedMetadata delays the batches of write-behind while gate is locked.
type gatedMetadata struct {
	object.Metadata
	gate *sync.RWMutex
}

func (m gatedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && strings.HasPrefix(transaction.Mutations[0].Key, clientcore.ReservedPrefix+"chains/") {
		m.gate.RLock()
		defer m.gate.RUnlock()
	}
	return m.Metadata.Submit(ctx, transaction)
}

// writeBehindFixture has a mount with write-behind, and in another site one without.
type writeBehindFixture struct {
	queued, other *testMount
	store         *clientcore.Client
	gate          sync.RWMutex
}

func startWriteBehind(t *testing.T, flags ...string) *writeBehindFixture {
	f := new(writeBehindFixture)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return gatedMetadata{metadata, &f.gate}
	}})
	f.queued, f.other = startMount(t, cluster.WriteConfig(0), append(flags, writeBehindFlag)...), startMount(t, cluster.WriteConfig(1))
	f.store = cluster.NewClient(t, 2)
	return f
}

// blockBatches lasts until unblock or the end of the test.
func (f *writeBehindFixture) blockBatches() (unblock func()) {
	f.gate.Lock()
	unblock = sync.OnceFunc(f.gate.Unlock)
	f.queued.t.Cleanup(unblock)
	return unblock
}

func (m *testMount) syncPath(name string) error {
	opened := m.open(name, unix.O_RDONLY)
	defer opened.Close()
	return opened.Sync()
}

func TestEachAcknowledgingCallCommitsEarlierChanges(t *testing.T) {
	f := startWriteBehind(t)
	m := f.queued
	m.write("target", "")
	for name, acknowledge := range map[string]func() error{
		"fsync of a file":      func() error { return m.syncPath("target") },
		"fsync of a directory": func() error { return m.syncPath("") },
		"O_SYNC":               func() error { return getError(m.open("target", unix.O_WRONLY|unix.O_SYNC).WriteString("x")) },
		"unlock": func() error {
			locked := m.open("target", unix.O_RDWR)
			return errors.Join(flock(locked, unix.LOCK_EX), flock(locked, unix.LOCK_UN))
		},
		"view": func() error {
			view := m.begin("t")
			view.write("booking", "Ada")
			return view.commit()
		},
		"direct": func() error {
			return commitDirect(m.openDirect(""), func(tx *mountfs.Tx) { tx.WriteAt("target", []byte("y"), 0) })
		},
	} {
		unblock := f.blockBatches()
		check(t, os.Mkdir(m.getPath(name), 0o755))
		m.write(name+"/temporary", "content")
		check(t, os.Rename(m.getPath(name+"/temporary"), m.getPath(name+"/f")))
		m.expectContent(name+"/f", "content")
		m.expectNames(name, "f")
		f.other.expectAbsent(name)
		time.AfterFunc(50*time.Millisecond, unblock)
		require.NoError(t, acknowledge(), name)
		f.other.expectContent(name+"/f", "content")
	}
}

func TestUnlockCommitsChangesQueuedUnderLock(t *testing.T) {
	f := startWriteBehind(t)
	f.queued.write("lock", "")
	locked := f.queued.open("lock", unix.O_RDWR)
	check(t, flock(locked, unix.LOCK_EX))
	unblock := f.blockBatches()
	f.queued.write("result", "done")
	f.other.expectAbsent("result")
	time.AfterFunc(50*time.Millisecond, unblock)
	check(t, flock(locked, unix.LOCK_UN))
	f.other.expectContent("result", "done")
}

func TestRewriteSucceedsAfterCommitOfItsQueuedBase(t *testing.T) {
	f := startWriteBehind(t)
	unblock := f.blockBatches()
	f.queued.write("f", "old")
	f.queued.append("f", "+")
	rewriting := f.queued.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, rewriting, 1, "x")
	unblock()
	waitUntil(t, "the base is committed", func() bool { return must(ReadStatistics(f.queued.directory)).WriteBehind.PendingChanges == 0 })
	check(t, errors.Join(rewriting.Close(), f.queued.syncPath("")))
	f.other.expectContent("f", "\x00x")
}

func TestCrashOfWorkerIsReportedUntilRewrite(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir a b; echo old > a/f; echo kept > b/f; sync a")
	locked := m.open("b/f", unix.O_RDONLY)
	check(t, errors.Join(flock(locked, unix.LOCK_SH), flock(locked, unix.LOCK_UN)))
	unblock := f.blockBatches()
	m.append("a/f", "unacknowledged\n")
	check(t, unix.Kill(m.getStatistics().PID, unix.SIGKILL))
	unblock()
	waitUntil(t, "the next worker serves", func() bool { return getError(ReadStatistics(m.directory)) == nil })
	expectErrno(t, "mkdir before the report", os.Mkdir(m.getPath("b/d"), 0o755), unix.EIO)
	expectErrno(t, "unlock of a descriptor from before the crash", flock(locked, unix.LOCK_UN), unix.EIO)
	later := m.open("b/f", unix.O_RDONLY)
	check(t, errors.Join(flock(later, unix.LOCK_SH), flock(later, unix.LOCK_UN), later.Close(), locked.Close()))
	expectErrno(t, "the first fsync", m.syncPath("b/f"), unix.EIO)
	for range 2 {
		for _, name := range []string{"a/f", "a", ""} {
			expectErrno(t, "fsync of "+name, m.syncPath(name), unix.EIO)
		}
		check(t, errors.Join(m.syncPath("b/f"), m.syncPath("b")))
		m.handOver()
	}
	rewriting := m.open("a/f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, errors.Join(getError(rewriting.WriteString("new")), rewriting.Sync(), rewriting.Close()))
	f.other.expectContent("a/f", "new")
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestHandoverAndStopCommitQueuedChanges(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	for _, end := range []func(){m.handOver, func() {
		check(t, m.process.Signal(unix.SIGTERM))
		require.Zero(t, m.waitForExit())
	}} {
		unblock, name := f.blockBatches(), fmt.Sprint(time.Now().UnixNano())
		check(t, os.Mkdir(m.getPath(name), 0o755))
		m.write(name+"/f", "content")
		time.AfterFunc(100*time.Millisecond, unblock)
		end()
		f.other.expectContent(name+"/f", "content")
		info := must(f.store.Stat(t.Context(), name+"/"))
		require.Empty(t, info.Extended, "the directory is still reserved")
	}
}

func TestMountsWithWriteBehindShareDirectoryAndLog(t *testing.T) {
	const nameCount = 15
	mounts := startSiteMounts(t, 3, writeBehindFlag)
	mounts[0].runShell("mkdir shared; : > shared/log; sync .")
	var group sync.WaitGroup
	var createdCount atomic.Int32
	for _, m := range mounts {
		group.Go(func() {
			output, err := m.newShell(fmt.Sprintf(`for i in $(seq %d); do echo line >> shared/log; echo $$ > shared/last
				if mkdir shared/$i 2> /dev/null; then echo created; fi; done; sync .`, nameCount)).CombinedOutput()
			if createdCount.Add(int32(strings.Count(string(output), "created"))); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, nameCount, createdCount.Load())
	mounts[1].expectContent("shared/log", strings.Repeat("line\n", len(mounts)*nameCount))
}

func TestProgramsWithWriteBehind(t *testing.T) {
	t.Setenv("SOURCE", t.TempDir()+"/tree")
	mounts := startSiteMounts(t, 2, writeBehindFlag)
	mounts[0].runShell("(" + makeTree + `); tar -C "$SOURCE/.." -c tree | tar -xp; cp -a tree copy; rm -r tree; mv copy tree; tar -c tree > /dev/null; ` +
		compareTree + "; sync .")
	mounts[1].runShell(compareTree)
	t.Run("sqlite3", func(t *testing.T) { testConcurrentSQLiteWriters(t, startSiteMounts(t, 3, writeBehindFlag)) })
}

func TestWriteBehindNeedsFinalizedCluster(t *testing.T) {
	skipWithoutFUSE(t)
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.V5}).NewClient(t, 0)
	err := Run(t.Context(), Config{Client: store, Acknowledgment: AcknowledgeFsync}, t.TempDir(), nil, func() {})
	require.ErrorContains(t, err, "cluster finalize")
	require.ErrorContains(t, new(Acknowledgment).Set("never"), `"never"`)
}
