package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/mountfs"
)

func skipWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("other users and mounts need root")
	}
}

func (m *testMount) openDirect(name string) *mountfs.FS {
	files := must(mountfs.Open(m.getPath(name)))
	m.t.Cleanup(func() { _ = files.Close() })
	return files
}

func expectDirectContent(t *testing.T, files *mountfs.FS, name, expected string) {
	t.Helper()
	actual, err := files.ReadFile(name)
	if err != nil || string(actual) != expected {
		t.Errorf("ReadFile(%s) = %.40q, %v, expected %.40q", name, actual, err, expected)
	}
}

func commitDirect(files *mountfs.FS, prepare func(*mountfs.Tx)) error {
	tx := files.Begin()
	prepare(tx)
	return tx.Commit()
}

// runAsUser calls run with id as the file system user and group of the thread.
func runAsUser(id int, run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setIDs := func(id int) { must(0, errors.Join(unix.Setfsgid(id), unix.Setfsuid(id))) }
	setIDs(id)
	defer setIDs(0)
	run()
}

func TestDirectFileSystemPassesTestFS(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell(`mkdir -p d/e empty; echo small > f; touch d/zero; seq 9000 > d/e/medium; ln -s d/zero link; chmod 4755 f`)
	files := a.openDirect("")
	check(t, fstest.TestFS(files, "f", "d/zero", "d/e/medium", "link", "empty"))
	large := b.runShell("seq 300000 | tee large") + "\n"
	expectDirectContent(t, files, "large", large)
	if actual := must(files.Begin().ReadFile("large")); string(actual) != large {
		t.Errorf("a transaction read %d bytes, expected the %d of the file", len(actual), len(large))
	}
	for name, expected := range map[string]unix.Errno{
		"d": unix.EISDIR, "f/x": unix.ENOTDIR, "x": unix.ENOENT, "x/y": unix.ENOENT, strings.Repeat("n", 256): unix.ENAMETOOLONG,
	} {
		expectErrno(t, "ReadFile of "+name, getError(files.ReadFile(name)), expected)
	}
	_, err := mountfs.Open(t.TempDir())
	if !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("Open of a local directory: error = %v, expected ErrUnsupported", err)
	}
}

func TestDirectGetAndCommitAreOneRequest(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir -p d/e; printf 0123 | tee d/e/f d/patched d/log d/removed d/recreated")
	files := a.openDirect("")
	check(t, files.WriteFile("first", nil, 0o644))
	expectDirectContent(t, files, "first", "")
	var before, after statistics
	// A signal during a call would add an INTERRUPT request.
	check(t, callWithSignalsBlocked(func() error {
		waitUntil(t, "the segment's file has been released", func() bool {
			previous := before
			before = a.getStatistics()
			return before.Requests == previous.Requests+1
		})
		check(t, commitDirect(files, func(tx *mountfs.Tx) {
			tx.WriteFile("d/e/f", append(must(tx.ReadFile("d/e/f")), '4'), 0o644)
			tx.WriteAt("d/patched", []byte("x"), 1)
			tx.Append("d/log", []byte("4"), 0o644)
			tx.Remove("d/removed")
			tx.Remove("d/recreated")
			tx.Append("d/recreated", []byte("a"), 0o400)
			tx.Append("d/recreated", []byte("b"), 0o400)
			tx.Remove("absent/absent")
		}))
		after = a.getStatistics()
		return nil
	}))
	// The third request is that for the statistics.
	if after.Requests-before.Requests != 3 || after.Commits-before.Commits != 1 {
		t.Errorf("statistics went from %+v to %+v, expected 3 requests and 1 commit", before, after)
	}
	for name, expected := range map[string]string{"e/f": "01234", "patched": "0x23", "log": "01234", "recreated": "ab"} {
		b.expectContent("d/"+name, expected)
	}
	b.expectAbsent("d/removed")
}

func TestDirectTransactionsAreSerializable(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("counter", "0")
	var writers sync.WaitGroup
	for _, files := range []*mountfs.FS{a.openDirect(""), a.openDirect(""), b.openDirect("")} {
		writers.Go(func() {
			for range 8 {
				must(0, files.Update(t.Context(), func(tx *mountfs.Tx) error {
					count, err := strconv.Atoi(string(must(tx.ReadFile("counter"))))
					tx.WriteFile("counter", fmt.Append(nil, count+1), 0o644)
					return err
				}))
			}
		})
	}
	writers.Wait()
	b.expectContent("counter", "24")

	files := a.openDirect("")
	for _, testCase := range []struct {
		name, script string
		expected     error
	}{
		{"counter", "printf 29 > counter", nil},
		{"counter", "printf 39 > counter", mountfs.ErrConflict},
		{"absent", "touch absent", mountfs.ErrConflict},
		{"new/absent", "mkdir new; touch new/absent", mountfs.ErrConflict},
	} {
		err := commitDirect(files, func(tx *mountfs.Tx) {
			_, _ = tx.ReadRange(testCase.name, 0, 1)
			tx.WriteFile("result", []byte(testCase.script), 0o644)
			b.runShell(testCase.script)
		})
		if !errors.Is(err, testCase.expected) {
			t.Errorf("commit after %q: error = %v, expected %v", testCase.script, err, testCase.expected)
		}
	}
	b.expectContent("result", "printf 29 > counter")
}

func TestDirectUpdateReadsItsWritesAndRetriesInconsistentReads(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("printf 1 | tee x y")
	var change sync.Once
	check(t, a.openDirect("").Update(t.Context(), func(tx *mountfs.Tx) error {
		x := must(tx.ReadFile("x"))
		change.Do(func() { b.runShell("printf 2 | tee x y") })
		if !bytes.Equal(x, must(tx.ReadFile("y"))) {
			return errors.New("x and y differ")
		}
		tx.Append("x", []byte("3"), 0o644)
		tx.WriteAt("x", []byte("5"), 3)
		tx.WriteFile("copy", must(tx.ReadFile("x")), 0o644)
		tx.Remove("y")
		expectErrno(t, "read of a removed file", getError(tx.ReadFile("y")), unix.ENOENT)
		return nil
	}))
	b.expectContent("x", "23\x005")
	b.expectContent("copy", "23\x005")
}

func TestDirectCommitLimits(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	files := m.openDirect("")
	changeFiles := func(count int, isRemoval bool) error {
		return commitDirect(files, func(tx *mountfs.Tx) {
			for index := range count {
				if isRemoval {
					tx.Remove(strconv.Itoa(index))
				} else {
					tx.WriteFile(strconv.Itoa(index), []byte("x"), 0o644)
				}
			}
		})
	}
	expectErrno(t, "too many records", changeFiles(directformat.MaxRecordCount+1, false), unix.E2BIG)
	check(t, changeFiles(directformat.MaxRecordCount, false))
	m.expectContent("4095", "x")
	check(t, changeFiles(directformat.MaxRecordCount, true))
	m.expectNames("", "")
	content := strings.Repeat("x", directformat.MaxTransferSize-49)
	expectErrno(t, "too many bytes", files.WriteFile("f", []byte(content+"x"), 0o644), unix.E2BIG)
	check(t, files.WriteFile("f", []byte(content), 0o644))
	m.expectContent("f", content)
}

func TestDirectCallsHaveThePermissionsOfOrdinaryCalls(t *testing.T) {
	skipWithoutRoot(t)
	m, _, store := startMounts(t)
	var names []string
	for _, root := range []string{"ordinary", "direct"} {
		m.runShell("mkdir " + root + "; cd " + root + `; mkdir -m 700 private; mkdir -m 777 open private/open
			mkdir -m 1777 sticky; mkdir -m 711 searchable; mkdir -m 2777 setgid; chgrp 77 setgid
			echo x | tee {private/open,sticky,searchable}/f open/{secret,group,denied,setuid,writable}
			chmod 666 {private/open,sticky}/f; cd open; chgrp 1000 group denied
			chmod 600 secret; chmod 660 group; chmod 606 denied; chmod 4777 setuid; chmod 622 writable`)
		names = strings.Fields(`private/open/f private/absent sticky/f searchable/f searchable/new open/secret open/group
			open/denied open/setuid open/writable open/new setgid/new absent/new`)
		for _, name := range []string{"private/implied/f", "searchable/implied/f", "open/implied/f"} {
			must(store.PutBytes(t.Context(), m.prefix+root+"/"+name, []byte("x")))
			names = append(names, name)
		}
	}
	// The descriptor is root's, and each call is another user's.
	files := m.openDirect("direct")
	compare := func(operation string, ordinary, direct func(name string) error) {
		runAsUser(1000, func() {
			for _, name := range names {
				expected, _ := errors.AsType[unix.Errno](ordinary(m.getPath("ordinary/" + name)))
				actual, _ := errors.AsType[unix.Errno](direct(name))
				if actual != expected {
					t.Errorf("%s of %s: errno = %d (%v), expected %d (%v)", operation, name, actual, actual, expected, expected)
				}
			}
		})
		const list = "; find -printf '%p %m %U %G %s\n'"
		actual, expected := m.runShell("cd direct"+list), m.runShell("cd ordinary"+list)
		if actual != expected {
			t.Errorf("%s left the files\n%s\nexpected\n%s", operation, actual, expected)
		}
	}
	compare("stat",
		func(path string) error { return getError(os.Stat(path)) },
		func(name string) error { return getError(files.Stat(name)) })
	compare("read",
		func(path string) error { return getError(os.ReadFile(path)) },
		func(name string) error { return getError(files.ReadFile(name)) })
	guess := files.Begin()
	must(guess.ReadRange("open/writable", 0, 1))
	guess.Remove("open/absent")
	runAsUser(1000, func() { expectErrno(t, "condition on unreadable bytes", guess.Commit(), unix.EACCES) })
	compare("write",
		func(path string) error { return os.WriteFile(path, []byte("new"), 0o666) },
		func(name string) error { return files.WriteFile(name, []byte("new"), 0o666) })
	// A direct removal of an absent file succeeds.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "absent/new" || name == "searchable/new" })
	compare("remove", unix.Unlink,
		func(name string) error { return commitDirect(files, func(tx *mountfs.Tx) { tx.Remove(name) }) })
}

func bindDirectory(t *testing.T, source, target string, flags uintptr) {
	check(t, unix.Mount(source, target, "", unix.MS_BIND, ""))
	t.Cleanup(func() { check(t, unix.Unmount(target, unix.MNT_DETACH)) })
	check(t, unix.Mount("", target, "", unix.MS_BIND|unix.MS_REMOUNT|flags, ""))
}

func TestDirectCallsObeyReadOnlyMountsAndStayInTheirDirectory(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir -p given/nested other; printf x | tee secret given/f given/g; ln -s .. given/up; ln -s ../secret given/link")
	bound := &testMount{t: t, directory: t.TempDir()}
	bindDirectory(t, m.getPath("given"), bound.directory, unix.MS_RDONLY)
	readOnly := startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-prefix", m.prefix+"given", "-read-only")
	for _, files := range []*mountfs.FS{bound.openDirect(""), readOnly.openDirect("")} {
		expectErrno(t, "write", files.WriteFile("f", nil, 0o644), unix.EROFS)
		check(t, commitDirect(files, func(tx *mountfs.Tx) {
			must(tx.ReadFile("f"))
			must(tx.ReadFile("g"))
		}))
		expectDirectContent(t, files, "f", "x")
	}
	files := m.openDirect("given")
	for _, name := range []string{"link", "up/secret"} {
		expectErrno(t, "read of "+name, getError(files.ReadFile(name)), unix.EXDEV)
		expectErrno(t, "write of "+name, files.WriteFile(name, nil, 0o644), unix.EXDEV)
	}
	request := (&directformat.Get{Path: "../secret", Length: 1}).Append(nil)
	expectErrno(t, "get of ..", getError(m.open("given/"+directformat.FileName, unix.O_RDWR).WriteAt(request, 0)), unix.EINVAL)

	bindDirectory(t, m.getPath("given/nested"), m.getPath("given/nested"), unix.MS_RDONLY)
	for name, expected := range map[string]error{"": errors.ErrUnsupported, "given": errors.ErrUnsupported, "other": nil} {
		files, err := mountfs.Open(m.getPath(name))
		if err == nil {
			err = files.Close()
		}
		if !errors.Is(err, expected) {
			t.Errorf("Open(%q) with a mount on given/nested: error = %v, expected %v", name, err, expected)
		}
	}
}

func TestDirectCallsCannotReachReservedKeys(t *testing.T) {
	m := startMount(t, getSharedCluster(t).GetSiteOnlyConfigPath(0))
	files := m.openDirect("")
	for _, name := range []string{clientcore.RootKey, ".txn/f", directformat.FileName} {
		expectErrno(t, "write of "+name, files.WriteFile(name, nil, 0o644), unix.EXDEV)
	}
}

func TestDirectCallsFollowTheirDirectory(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir -p p/d; printf own | tee p/d/f p/d/kept")
	files := a.openDirect("p/d")
	expectDirectContent(t, files, "f", "own")
	b.runShell("mv p q; mkdir -p p/d; printf other > p/d/f")
	expectDirectContent(t, files, "f", "own")
	b.runShell("mv q r; mkdir -p q/d")
	check(t, files.WriteFile("new", []byte("x"), 0o644))
	b.expectContent("r/d/new", "x")

	kept := b.open("r/d/kept", unix.O_RDONLY)
	check(t, commitDirect(files, func(tx *mountfs.Tx) {
		tx.Remove("kept")
		tx.WriteFile("kept", []byte("successor"), 0o644)
	}))
	expectRead(t, kept, 0, 10, "own")
	expectLinkCount(t, kept, 0)

	b.runShell("rm -r r; mkdir -p r/d; touch r/d/f")
	expectErrno(t, "get in a removed directory", getError(files.ReadFile("f")), unix.ENOENT)
	expectErrno(t, "put in a removed directory", files.WriteFile("f", nil, 0o644), unix.ENOENT)
}

func TestDirectCallsAgreeWithLocalWriteBuffers(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "0000")
	files, opened := m.openDirect(""), m.open("f", unix.O_RDWR)
	writeAt(t, opened, 0, "1")
	expectDirectContent(t, files, "f", "1000")
	writeAt(t, opened, 0, "2")
	check(t, files.WriteFile("f", []byte("abcd"), 0o644))
	check(t, opened.Sync())
	expectRead(t, opened, 0, 10, "abcd")

	writeAt(t, m.open("new", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC), 0, "draft")
	if size := must(fs.Stat(files, "new")).Size(); size != 5 {
		t.Errorf("the size of an uncommitted file is %d, expected 5", size)
	}
	expectErrno(t, "put of an uncommitted file", files.WriteFile("new", nil, 0o644), unix.EXDEV)
}
