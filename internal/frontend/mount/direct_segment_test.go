package mount

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
	"tierstore.example/tierstore/mountfs"
)

// waitUntilShared returns once most reads of name send no request.
func (m *testMount) waitUntilShared(files *mountfs.FS, name string) {
	const readCount = 200
	waitUntil(m.t, name+" is read from shared memory", func() bool {
		before := m.getStatistics().Requests
		for range readCount {
			must(files.ReadFile(name))
		}
		return m.getStatistics().Requests-before < readCount/4
	})
}

// renewLeases reads enough other files to keep the lease of every node running.
func (m *testMount) renewLeases(files *mountfs.FS) {
	for range 3 {
		for name := 'a'; name <= 'z'; name++ {
			_, _ = files.ReadFile("other-" + string(name))
		}
	}
}

func callIoctl(callFile *os.File, request []byte) ([]byte, error) {
	buffer := slices.Concat(request, make([]byte, 4000))
	command := uintptr(directformat.GetIoctlCommand(len(buffer)))
	length, _, errno := unix.Syscall(unix.SYS_IOCTL, callFile.Fd(), command, uintptr(unsafe.Pointer(&buffer[0])))
	if errno != 0 {
		return nil, errno
	}
	return buffer[:length], nil
}

func TestSharedFileFollowsEveryChangeOfItsPath(t *testing.T) {
	skipWithoutRoot(t)
	a, b, store := startMounts(t)
	for _, testCase := range []struct {
		change, content string
		expected        error
	}{
		{"printf new > top/d/e/f", "new", nil},
		{"rm top/d/e/f", "", unix.ENOENT},
		{"mv top/d top/moved", "", unix.ENOENT},
		{"chmod 600 top/d/e/f", "", unix.EACCES},
		{"chmod 700 top/d", "", unix.EACCES},
		{"chmod 700 top", "", unix.EACCES},
		// Every object below the root inherits its mode.
		{"chmod 711 .", "", unix.EACCES},
	} {
		b.runShell("rm -rf top")
		must(store.PutBytes(t.Context(), a.prefix+"top/d/e/f", []byte("old")))
		var files *mountfs.FS
		runAsUser(1000, func() {
			files = a.openDirect("top")
			a.waitUntilShared(files, "d/e/f")
		})
		b.runShell(testCase.change)
		runAsUser(1000, func() {
			for range 10 {
				a.renewLeases(files)
				actual, err := files.ReadFile("d/e/f")
				if string(actual) != testCase.content || !errors.Is(err, testCase.expected) {
					t.Fatalf("read after %q = %q, %v, expected %+v", testCase.change, actual, err, testCase)
				}
			}
		})
	}
	files := a.openDirect("top")
	a.waitUntilShared(files, "d/e/f")
	must(store.Apply(t.Context(), clientcore.Put(a.prefix+"top/d", clientcore.Value{})))
	for range 10 {
		a.renewLeases(files)
		expectErrno(t, "read under a hidden directory", getError(files.ReadFile("d/e/f")), unix.ENOTDIR)
	}
}

func TestSharedFileFollowsLocalWriteBuffers(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "0")
	files, opened := m.openDirect(""), m.open("f", unix.O_WRONLY)
	for _, content := range []string{"1", "2", "3"} {
		m.waitUntilShared(files, "f")
		writeAt(t, opened, 0, content)
		// This get returns the committed content, and must not publish it.
		must(files.Begin().ReadFile("f"))
		expectDirectContent(t, files, "f", content)
		check(t, opened.Sync())
	}
	m.waitUntilShared(files, "f")
	m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(files.Begin().ReadFile("f"))
	if size := must(files.Stat("f")).Size(); size != 0 {
		t.Errorf("the size after an open with O_TRUNC is %d, expected 0", size)
	}
}

func TestPausedOrCrashedMountSharesNothingStale(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	b.write("f", "0")
	files := a.openDirect("")
	for _, signal := range []unix.Signal{unix.SIGSTOP, unix.SIGKILL, unix.SIGSTOP} {
		worker := a.getStatistics().PID
		a.waitUntilShared(files, "f")
		check(t, unix.Kill(worker, signal))
		b.write("f", signal.String())
		if signal == unix.SIGSTOP {
			time.AfterFunc(50*time.Millisecond, func() { _ = unix.Kill(worker, unix.SIGCONT) })
		}
		expectDirectContent(t, files, "f", signal.String())
	}
}

func TestSegmentHoldsOnlyWhatItsUserHasRead(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("printf public-content > public; printf secret-content > secret; chmod 600 secret")
	callFile := m.open(directformat.FileName, unix.O_RDONLY)
	var name string
	runAsUser(1000, func() {
		name = string(must(callIoctl(callFile, directformat.AppendKind(nil, directformat.KindAttach)))[16:])
	})
	if name[0] == '/' {
		t.Skip("the kernel lacks FUSE passthrough")
	}
	runAsUser(1001, func() { expectErrno(t, "open by another user", getError(os.Open(m.getPath(name))), unix.ENOENT) })
	getRepeatedly := func(path string, length int64) {
		for range 100 {
			_, _ = callIoctl(callFile, (&directformat.Get{Path: path, Length: length}).Append(nil))
		}
	}
	m.waitUntilShared(m.openDirect(""), "secret")
	getRepeatedly("secret", 100)
	runAsUser(1000, func() {
		expectErrno(t, "open for writing", getError(os.OpenFile(m.getPath(name), os.O_RDWR, 0)), unix.EACCES)
		descriptor := int(m.open(name, unix.O_RDONLY).Fd())
		memory := must(unix.Mmap(descriptor, 0, sharedcache.Size, unix.PROT_READ, unix.MAP_SHARED))
		defer func() { check(t, unix.Munmap(memory)) }()
		expectErrno(t, "mprotect", unix.Mprotect(memory, unix.PROT_WRITE), unix.EACCES)
		expectErrno(t, "second open", getError(os.Open(m.getPath(name))), unix.EACCES)
		getRepeatedly("secret", 0)
		getRepeatedly("secret", 100)
		waitUntil(t, "the readable file is in the segment", func() bool {
			getRepeatedly("public", 100)
			return bytes.Contains(memory[:4<<20], []byte("public-content"))
		})
		if bytes.Contains(memory[:4<<20], []byte("secret-content")) {
			t.Error("the segment has the content of an unreadable file")
		}
	})
}

func TestReopenFindsAFileThatHasLostItsPath(t *testing.T) {
	a, b, _ := startMounts(t)
	callFile := a.open(directformat.FileName, unix.O_RDONLY)
	for _, change := range []string{"mv d/e/f renamed", "rm d/e/f", "mv d moved", "echo > new; mv new d/e/f"} {
		b.runShell("mkdir -p d/e")
		b.write("d/e/f", change)
		var reply directformat.GetReply
		copy(directformat.GetBytes(&reply), must(callIoctl(callFile, (&directformat.Get{Path: "d/e/f"}).Append(nil))))
		b.runShell(change + "; mkdir -p d/e; echo successor > d/e/f")
		request := directformat.Reopen{Path: "d/e/f", Handle: reply.Handle, FileID: reply.FileID}
		a.expectContent(string(must(callIoctl(callFile, request.Append(nil)))), change)
		request.Handle[0]++
		expectErrno(t, "reopen with another handle", getError(callIoctl(callFile, request.Append(nil))), unix.ESTALE)
	}
}

func BenchmarkHotRead(b *testing.B) {
	m := startMount(b, getSharedCluster(b).GetSiteOnlyConfigPath(0), "-prefix", b.Name())
	m.runShell("mkdir -p d; head -c 2048 /dev/urandom > d/f")
	files, callFile := m.openDirect(""), m.open(directformat.FileName, unix.O_RDONLY)
	request := (&directformat.Get{Path: "d/f", Length: 2048}).Append(nil)
	for name, read := range map[string]func() ([]byte, error){
		"ordinary": func() ([]byte, error) { return os.ReadFile(m.getPath("d/f")) },
		"call":     func() ([]byte, error) { return callIoctl(callFile, request) },
		"segment":  func() ([]byte, error) { return files.ReadFile("d/f") },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(read())
			}
		})
	}
}
