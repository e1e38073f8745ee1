package mount

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// enter returns a mount whose paths are relative to a descriptor of the directory name.
func (m *testMount) enter(name string) *testMount {
	directory := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), m.open(name, unix.O_PATH).Fd())
	return &testMount{t: m.t, directory: directory, process: m.process}
}

func (m *testMount) rename(source, target string) {
	m.t.Helper()
	check(m.t, unix.Rename(m.getPath(source), m.getPath(target)))
}

func expectLinkCount(t *testing.T, opened *os.File, expected int) {
	t.Helper()
	if actual := int(must(opened.Stat()).Sys().(*syscall.Stat_t).Nlink); actual != expected {
		t.Errorf("%s has %d links, expected %d", opened.Name(), actual, expected)
	}
}

func TestDescriptorKeepsFileThatRenameReplaces(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old file")
	local, remote, path := a.open("f", unix.O_RDONLY), b.open("f", unix.O_RDWR), b.enter("f")
	a.runShell("(umask 077; printf 'a longer secret' > new); mv new f")
	for _, opened := range []*os.File{local, remote} {
		expectRead(t, opened, 4, 100, "file")
		expectRead(t, opened, 0, 100, "old file")
		expectLinkCount(t, opened, 0)
	}
	writeAt(t, remote, 0, "OLD")
	check(t, errors.Join(remote.Chmod(0o666), remote.Sync()))
	expectRead(t, local, 0, 100, "OLD file")
	path.expectContent("", "OLD file")
	b.expectContent("f", "a longer secret")
	b.expectAccess("f", "600:0:0")
}

func TestTruncatingDescriptorFollowsItsFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("echo old | tee moved > replaced; printf other | tee new1 > new2")
	for name, other := range map[string]string{"moved": "new1", "replaced": "new2"} {
		writer := b.open(name, unix.O_WRONLY|unix.O_TRUNC)
		if name == "moved" {
			a.rename(name, "target")
		}
		a.rename(other, name)
		writeAt(t, writer, 0, "rewritten")
		check(t, writer.Close())
		a.expectContent(name, "other")
	}
	a.expectContent("target", "rewritten")
}

func TestUncommittedWritesShowUnderNewName(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	writer := b.open("f", unix.O_WRONLY)
	a.rename("f", "g")
	writeAt(t, writer, 0, "written")
	b.expectContent("g", "written")
}

func TestDescriptorsShareWritesAfterRemoteRename(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	reader, writer := b.open("f", unix.O_RDONLY), b.open("f", unix.O_WRONLY|unix.O_TRUNC)
	a.rename("f", "g")
	check(t, writer.Sync())
	writeAt(t, writer, 0, "written")
	expectRead(t, reader, 0, 100, "written")
}

func TestPathOfMovedDirectoriesResolvesDuringLocalRenames(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p 0/d/e/f 1 left right; touch left/f")
	defer runUntilStopped(t, func() error {
		left, right := b.getPath("left/f"), b.getPath("right/f")
		return errors.Join(unix.Rename(left, right), unix.Rename(right, left))
	})()
	for round := range 6 {
		b.enter(fmt.Sprintf("%d/d/e/f", round%2))
		a.rename(fmt.Sprintf("%d/d", round%2), fmt.Sprintf("%d/d", 1-round%2))
	}
}

func TestMkdirOfMovedDirectoryFailsWithEEXIST(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p 0/d 1 left right; touch left/f")
	defer runUntilStopped(t, func() error {
		left, right := b.getPath("left/f"), b.getPath("right/f")
		return errors.Join(unix.Rename(left, right), unix.Rename(right, left))
	})()
	for round := range 6 {
		source, target := fmt.Sprintf("%d/d", round%2), fmt.Sprintf("%d/d", 1-round%2)
		b.enter(source)
		a.rename(source, target)
		expectErrno(t, "mkdir", unix.Mkdir(b.getPath(target), 0o755), unix.EEXIST)
	}
}

func TestRenameOfFormerAncestorIntoRemovedDirectoryFailsWithENOENT(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/y/z")
	removed := b.enter("x/y/z")
	a.runShell("rmdir x/y/z; mv x/y .")
	expectErrno(t, "rename", unix.Rename(b.getPath("x"), removed.getPath("new")), unix.ENOENT)
}

func TestDirectoryDescriptorFollowsSwap(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/sub y/sub; echo x | tee x/sub/f > x/sub/only-x; echo y > y/sub/f")
	sub := b.enter("x/sub")
	a.runShell("mv x t; mv y x; mv t y")
	check(t, os.Remove(sub.getPath("f")))
	sub.write("created", "")
	sub.expectNames("", "created only-x")
	a.expectNames("y/sub", "created only-x")
	a.expectNames("x/sub", "f")
}

func TestDescriptorsFollowManyRenames(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("mkdir -p p0/d0/sub; printf content > p0/d0/sub/f0")
	sub, reader := b.enter("p0/d0/sub"), b.open("p0/d0/sub/f0", unix.O_RDONLY)
	// Every former ancestor is removed, and its name reused.
	a.runShell(`for n in {1..12}; do o=$((n - 1)); mkdir q; mv p$o/d$o q/d$n; mv q p$n; rmdir p$o
		mv p$n/d$n/sub/f$o p$n/d$n/sub/f$n; mkdir -p p$o/d$o/sub; done`)
	expectRead(t, reader, 0, 100, "content")
	expectLinkCount(t, reader, 1)
	sub.expectNames("", "f12")

	record := clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, "", must(store.Stat(t.Context(), a.prefix+"p12/")).FileID)
	must(store.Stat(t.Context(), record))
	a.runShell("rm -r p12")
	if _, err := store.Stat(t.Context(), record); !errors.Is(err, clientcore.ErrNotFound) {
		t.Errorf("stat of a removed directory's move record: error = %v, expected ErrNotFound", err)
	}
}

func TestLookupOfMovedDirectoryMovesItsKernelEntry(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/d y outer/inner")
	moved := b.enter("x/d")
	a.rename("x/d", "y/e")
	b.expectNames("y/e", "")
	if path := must(os.Readlink(moved.directory)); path != b.getPath("y/e") {
		t.Errorf("the descriptor has the path %q, expected %q", path, b.getPath("y/e"))
	}
	// The kernel cannot move the entry while it holds the lock of a rename.
	a.rename("y/e", "x/f")
	b.rename("x/f", "g")
	moved.write("file", "")
	a.expectNames("g", "file")
	// Nor can it move an entry under itself.
	inner := b.enter("outer/inner")
	a.runShell("mv outer/inner .; mv outer inner; touch inner/outer/file")
	inner.expectNames("outer", "file")
}

func TestRemovedDirectoryStaysEmpty(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -m 755 d")
	removed, opened := b.enter("d"), b.open("d", unix.O_RDONLY)
	a.runShell("rmdir d; mkdir -m 750 d; touch d/f")
	removed.expectAbsent("f")
	expectErrno(t, "create", os.WriteFile(removed.getPath("g"), nil, 0o644), unix.ENOENT)
	expectErrno(t, "mkdir", os.Mkdir(removed.getPath("g"), 0o755), unix.ENOENT)
	expectErrno(t, "readdir", getError(opened.Readdirnames(0)), unix.ENOENT)
	expectLinkCount(t, opened, 0)
	check(t, opened.Chmod(0o700))
	if mode := must(opened.Stat()).Mode(); mode.Perm() != 0o700 {
		t.Errorf("mode = %v, expected 0700", mode)
	}
	a.expectAccess("d", "750:0:0")
}

func TestH31CreateFollowsItsDirectory(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir renamed swapped removed")
	writers := make(map[string]*os.File)
	for _, name := range []string{"renamed", "swapped", "removed"} {
		writers[name] = b.open(name+"/f", unix.O_WRONLY|unix.O_CREAT)
		writeAt(t, writers[name], 0, name)
	}
	a.rename("renamed", "new")
	a.rename("swapped", "aside")
	check(t, errors.Join(os.Mkdir(a.getPath("swapped"), 0o755), unix.Rmdir(a.getPath("removed"))))
	b.expectAbsent("swapped/f")
	a.write("swapped/f", "other")
	check(t, errors.Join(writers["renamed"].Close(), writers["swapped"].Close()))
	expectErrno(t, "close in a removed directory", writers["removed"].Close(), unix.ENOENT)
	a.expectNames("", "aside new swapped")
	a.expectContent("new/f", "renamed")
	a.expectContent("aside/f", "swapped")
	a.expectContent("swapped/f", "other")
}

func TestConcurrentCreatorsShareOneFile(t *testing.T) {
	a, b, _ := startMounts(t)
	creators := []*testMount{a, a, b}
	for _, flags := range []int{unix.O_APPEND, unix.O_TRUNC} {
		name := fmt.Sprint(flags)
		var writers []*os.File
		for _, m := range creators {
			writers = append(writers, m.open(name, unix.O_RDWR|unix.O_CREAT|flags))
		}
		for _, writer := range writers {
			check(t, errors.Join(getError(writer.WriteString("x")), writer.Sync()))
		}
		expected := map[int]string{unix.O_APPEND: "xxx", unix.O_TRUNC: "x"}[flags]
		for index, writer := range writers {
			expectRead(t, writer, 0, 10, expected)
			if !os.SameFile(must(writer.Stat()), must(os.Stat(creators[index].getPath(name)))) {
				t.Errorf("flags %#x: descriptor %d has another inode number than the name", flags, index)
			}
		}
	}
}

// runUntilStopped repeats each of steps on a goroutine, until the returned function is called.
func runUntilStopped(t *testing.T, steps ...func() error) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(func() {
			for !isStopped.Load() {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

func TestCallsSucceedDuringRenames(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir x y; printf x > x/f; printf y > y/f; printf 0 > current")
	x := b.enter("x")
	defer runUntilStopped(t, func() error {
		content, err := os.ReadFile(x.getPath("f"))
		if err == nil && string(content) != "x" {
			return fmt.Errorf("read %q from the other directory", content)
		}
		return err
	}, func() error {
		return errors.Join(os.WriteFile(x.getPath("g"), nil, 0o644), os.Remove(x.getPath("g")))
	}, func() error {
		return getError(os.ReadFile(b.getPath("current")))
	}, func() error {
		return errors.Join(os.WriteFile(a.getPath("next"), []byte("1"), 0o644),
			unix.Rename(a.getPath("next"), a.getPath("current")))
	})()
	for range 10 {
		a.rename("x", "t")
		a.rename("y", "x")
		a.rename("t", "y")
	}
}

func TestSitesReplaceOneNameAtOnce(t *testing.T) {
	var group sync.WaitGroup
	for site, m := range startSiteMounts(t, 3) {
		group.Go(func() {
			source, target := m.getPath(fmt.Sprint(site)), m.getPath("current")
			for range 15 {
				err := errors.Join(os.WriteFile(source, []byte("x"), 0o644), unix.Rename(source, target))
				if err != nil {
					t.Error(err)
				}
				m.expectContent("current", "x")
			}
		})
	}
	group.Wait()
}

func TestRemovalKeepsFileThatClientsOverwrite(t *testing.T) {
	for _, command := range []string{"rm f", "echo new > g; mv g f"} {
		t.Run(command, func(t *testing.T) {
			a, b, store := startMounts(t)
			b.write("f", "old")
			reader, key := b.open("f", unix.O_RDONLY), a.prefix+"f"
			fileID := must(store.Read(t.Context(), clientcore.ReadRequest{Key: key})).FileID
			overwrite := func() error {
				// Without this the writers would share a batch, and leave a gap after it.
				time.Sleep(rand.N(10 * time.Millisecond))
				_, err := store.Commit(t.Context(), clientcore.Transaction{
					Conditions: []clientcore.Condition{clientcore.IfFileID(key, fileID)},
					Mutations:  []clientcore.Mutation{clientcore.Put(key, clientcore.Bytes([]byte("put")))},
				})
				if errors.Is(err, clientcore.ErrConflict) {
					return nil
				}
				return err
			}
			stop := runUntilStopped(t, slices.Repeat([]func() error{overwrite}, 64)...)
			defer stop()
			check(t, overwrite())
			a.runShell(command)
			expectRead(t, reader, 0, 10, "put")
		})
	}
}

func TestLookupAfterRenameRepairsWorkingDirectory(t *testing.T) {
	a, b, _ := startMounts(t)
	const script = `mkdir -p d/c/s e; cd d/c; mv %[2]s/d/c %[2]s/e/c
perl -e 'rename("s", "%[1]s/e/c") or print $!{ENOTEMPTY} ? "ENOTEMPTY " : $!'; test -d %[1]s/e/c; readlink /proc/$$/cwd`
	actual := strings.TrimSpace(a.runShell(fmt.Sprintf(script, a.directory, b.directory)))
	if expected := "ENOTEMPTY " + a.getPath("e/c"); actual != expected {
		t.Errorf("output = %q, expected %q", actual, expected)
	}
}

func TestRotationOfBusyLogLosesNoRecord(t *testing.T) {
	mounts := startSiteMounts(t, 3)
	a := mounts[0]
	a.runShell("mkdir d; touch d/log")
	reader := a.open("d/log", unix.O_RDONLY)
	var recordCount atomic.Int64
	var appenders []func() error
	for _, m := range mounts {
		log := m.open("d/log", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
		appenders = append(appenders, func() error {
			recordCount.Add(1)
			return getError(log.WriteString("x"))
		})
	}
	stop := runUntilStopped(t, appenders...)
	defer stop()
	for range 3 {
		a.rename("d/log", "d/log.1")
		a.rename("d", "e")
		a.rename("e/log.1", "e/log")
		a.rename("e", "d")
	}
	check(t, os.Remove(a.getPath("d/log")))
	stop()
	if actual := string(must(io.ReadAll(reader))); actual != strings.Repeat("x", int(recordCount.Load())) {
		t.Errorf("the log has %d records, expected %d", len(actual), recordCount.Load())
	}
}

func TestIdentitiesSurviveWorkerCrash(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("mkdir -p x/sub y/sub; printf x | tee x/sub/f > x/sub/g; printf y | tee y/sub/f y/sub/g > new")
	sub, moved, replaced := b.enter("x/sub"), b.open("x/sub/f", unix.O_RDONLY), b.open("x/sub/g", unix.O_RDONLY)
	a.rename("x", "t")
	b.crashWorker()
	a.rename("y", "x")
	a.rename("new", "t/sub/g")
	sub.expectContent("f", "x")
	expectRead(t, moved, 0, 10, "x")
	expectRead(t, replaced, 0, 10, "x")
}
