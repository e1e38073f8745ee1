package mount

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

// handOver replaces the mount's processes by the test's executable.
func (m *testMount) handOver() {
	m.t.Helper()
	previous := m.getStatistics().PID
	check(m.t, HandOver(m.t.Context(), m.directory, "/proc/self/exe"))
	require.NotEqual(m.t, previous, m.getStatistics().PID)
	expectErrno(m.t, "signal to the previous worker", unix.Kill(previous, 0), unix.ESRCH)
}

func TestHandoverKeepsUncommittedWrites(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	for _, name := range []string{"replaced", "patched", "log", "unlinked"} {
		a.write(name, "old")
	}
	const createFlags = unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC
	replaced, patched := a.open("replaced", createFlags), a.open("patched", unix.O_RDWR)
	log, unlinked := a.open("log", unix.O_WRONLY|unix.O_APPEND), a.open("unlinked", unix.O_RDWR)
	temporary, large := a.open("temporary", createFlags), a.open("large", createFlags)
	check(t, errors.Join(os.Remove(a.getPath("unlinked")), os.Remove(a.getPath("temporary"))))
	largeContent := ""
	for _, part := range []string{"1", "2"} {
		for _, opened := range []*os.File{replaced, patched, log, unlinked, temporary} {
			must(opened.WriteString(part))
		}
		must(large.WriteString(strings.Repeat(part, 9<<20+1)))
		largeContent += strings.Repeat(part, 9<<20+1)
		a.handOver()
	}
	b.expectContent("replaced", "old")
	b.expectAbsent("large")
	expectRead(t, unlinked, 0, 10, "12d")
	expectRead(t, temporary, 0, 10, "12")
	waitUntil(t, "the write is committed without a close", func() bool {
		return string(must(os.ReadFile(b.getPath("patched")))) == "12d"
	})
	for _, opened := range []*os.File{replaced, patched, log, unlinked, temporary, large} {
		check(t, opened.Close())
	}
	b.expectContent("replaced", "12")
	b.expectContent("log", "old12")
	b.expectContent("large", largeContent)
	waitUntil(t, "no memory is dirty", func() bool { return a.getStatistics().DirtyBytes == 0 })
}

func TestHandoverKeepsLosses(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	check(t, os.Mkdir(a.getPath("d"), 0o755))
	crashed := a.open("crashed", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	a.crashWorker()
	orphan := a.open("d/orphan", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	writeAt(t, orphan, 0, "lost")
	check(t, os.Remove(b.getPath("d")))
	expectErrno(t, "fsync in a removed directory", orphan.Sync(), unix.ENOENT)
	a.handOver()
	expectErrno(t, "close after a failed fsync", orphan.Close(), unix.ENOENT)
	expectErrno(t, "close after a crash", crashed.Close(), unix.ESTALE)
}

func TestHandoverKeepsLocksAndWaiters(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("f", "content")
	holder, waiter, remote := a.open("f", unix.O_RDWR), a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
	lockRange := func(opened *os.File) error {
		return unix.FcntlFlock(opened.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 1, Len: 2})
	}
	check(t, errors.Join(flock(holder, unix.LOCK_EX), lockRange(holder)))
	granted := make(chan error, 1)
	go func() { granted <- flock(waiter, unix.LOCK_EX) }()
	for range 2 {
		a.handOver()
		expectErrno(t, "flock on another mount", flock(remote, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
		expectErrno(t, "fcntl lock on another mount", lockRange(remote), unix.EAGAIN)
	}
	require.Empty(t, granted)
	writeAt(t, holder, 0, "C")
	check(t, holder.Close())
	check(t, <-granted)
	check(t, lockRange(remote))
	b.expectContent("f", "Content")
}

func TestHandoverKeepsTransactions(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("stable", "1")
	a.write("changed", "1")
	valid, outdated := a.begin("valid"), a.begin("outdated")
	valid.expectContent("stable", "1")
	outdated.expectContent("changed", "1")
	outdated.write("rejected", "x")
	opened, control := valid.open("result", unix.O_WRONLY|unix.O_CREAT), outdated.open(".ctl", unix.O_WRONLY)
	writeAt(t, opened, 0, "before")
	a.handOver()
	b.write("changed", "2")
	b.expectAbsent("result")
	writeAt(t, opened, 6, " after")
	check(t, valid.commit())
	b.expectContent("result", "before after")
	expectErrno(t, "commit after an outdated read", getError(control.WriteString("commit")), unix.ECANCELED)
	a.handOver()
	expectErrno(t, "repeated commit", getError(control.WriteString("commit")), unix.ECANCELED)
	b.expectAbsent("rejected")
}

func TestHandoverKeepsDirectoriesMappingsAndCrashRecovery(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	store := must(clientcore.Open(sharedCluster.cluster.GetSiteOnlyConfigPath(0)))
	defer store.Close()
	check(t, os.Mkdir(m.getPath("d"), 0o755))
	var expected []string
	var puts []clientcore.Mutation
	for index := range 600 {
		expected = append(expected, fmt.Sprintf("%04d", index))
		puts = append(puts, clientcore.Put(m.prefix+"d/"+expected[index], clientcore.Bytes([]byte("content"))))
	}
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: puts}))
	directory, reader, files := m.open("d", unix.O_RDONLY), m.open("d/0000", unix.O_RDONLY), m.openDirect("d")
	mapping := must(unix.Mmap(int(reader.Fd()), 0, 7, unix.PROT_READ, unix.MAP_PRIVATE))
	defer func() { check(t, unix.Munmap(mapping)) }()
	names := must(directory.Readdirnames(10))
	for round := range 2 {
		require.Equal(t, "content", string(mapping))
		check(t, files.WriteFile("0001", []byte(strconv.Itoa(round)), 0o644))
		for range 5 {
			expectDirectContent(t, files, "0001", strconv.Itoa(round))
		}
		m.handOver()
	}
	require.Equal(t, expected, slices.Concat(names, must(directory.Readdirnames(0))))
	writer := m.open("d/0002", unix.O_WRONLY|unix.O_TRUNC)
	m.handOver()
	m.crashWorker()
	expectErrno(t, "close after a crash", writer.Close(), unix.ESTALE)
	expectRead(t, reader, 0, 10, "content")
	check(t, unix.Faccessat(int(directory.Fd()), "0003", unix.R_OK, 0))
}

// newSuccessorScript returns a program that only sends a handover format version.
func newSuccessorScript(version handoverformat.Version) string {
	return fmt.Sprintf("#!/bin/sh\n"+`printf '\1\0\0\0\0\0\0\0\%o' >&%d`, version, supervisor.WorkerPredecessorDescriptor)
}

func (m *testMount) handOverToProgram(content string) error {
	path := filepath.Join(m.t.TempDir(), "program")
	check(m.t, os.WriteFile(path, []byte(content), 0o700))
	return HandOver(m.t.Context(), m.directory, path)
}

func TestWorkerKilledDuringHandoverIsRestarted(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "content")
	reader, writer := m.open("f", unix.O_RDONLY), m.open("g", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	// The worker is frozen once its state begins to arrive.
	kill := fmt.Sprintf("; head -c1 <&%d; kill -9 %d", supervisor.WorkerPredecessorDescriptor, m.getStatistics().PID)
	require.Error(t, m.handOverToProgram(newSuccessorScript(handoverformat.Newest)+kill))
	expectRead(t, reader, 0, 10, "content")
	expectErrno(t, "close after the crash", writer.Close(), unix.ESTALE)
	m.handOver()
	expectRead(t, reader, 0, 10, "content")
}

func TestFailedHandoverLeavesPreviousWorkerServing(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	writer, workerID := m.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC), m.getStatistics().PID
	m.write("lock", "")
	holder, waiter, granted := m.open("lock", unix.O_RDONLY), m.open("lock", unix.O_RDONLY), make(chan error, 1)
	check(t, flock(holder, unix.LOCK_EX))
	go func() { granted <- flock(waiter, unix.LOCK_EX) }()
	for _, testCase := range []struct{ program, expectedError string }{
		{"not a program", "exec format error"},
		{"#!/bin/sh\nexit 1", "start the new worker"},
		{newSuccessorScript(99), "format version 99"},
		{newSuccessorScript(handoverformat.Newest), "pass the state"},
		{newSuccessorScript(handoverformat.V1), "pass the state to the new worker: inode"},
	} {
		require.ErrorContains(t, m.handOverToProgram(testCase.program), testCase.expectedError)
		require.Equal(t, workerID, m.getStatistics().PID)
		must(writer.WriteString("x"))
	}
	m.handOver()
	check(t, errors.Join(writer.Close(), holder.Close()))
	check(t, <-granted)
	m.expectContent("f", "xxxxx")
}

func TestHandoverNeedsOwnerAndSupervisor(t *testing.T) {
	skipWithoutRoot(t)
	configPath := clienttest.Start(t, clienttest.Options{}).WriteConfig(0)
	require.ErrorIs(t, HandOver(t.Context(), startMount(t, configPath).directory, "/proc/self/exe"), errors.ErrUnsupported)
	directory := must(os.MkdirTemp("", "tierstore-control-"))
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "socket")
	m := startMount(t, configPath, "-supervise", "-control-socket", path)
	require.Equal(t, os.ModeSocket|0o600, must(os.Stat(path)).Mode())
	check(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(path, 0o666)))
	workerID := m.getStatistics().PID
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The raw calls change only this thread.
	_, _, _ = unix.RawSyscall(unix.SYS_SETRESUID, 0, 1000, 0)
	err := supervisor.RequestUpgrade(t.Context(), path, "/bin/sh")
	_, _, _ = unix.RawSyscall(unix.SYS_SETRESUID, 0, 0, 0)
	require.ErrorContains(t, err, "the caller is user 1000")
	require.Equal(t, workerID, m.getStatistics().PID)
}

// incrementUnderLock adds one to the number in the file at path.
func incrementUnderLock(path string) error {
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	for errors.Is(err, unix.EINTR) {
		descriptor, err = unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return err
	}
	opened := os.NewFile(uintptr(descriptor), path)
	lockErr := flock(opened, unix.LOCK_EX)
	text, readErr := readAt(opened, 0, 20)
	number, parseErr := strconv.Atoi(text)
	_, writeErr := opened.WriteAt([]byte(strconv.Itoa(number+1)), 0)
	return errors.Join(lockErr, readErr, parseErr, writeErr, opened.Close())
}

func TestNoCallFailsDuringHandovers(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	mounts[0].write("counter", "0")
	var isDone atomic.Bool
	var roundCounts [6]atomic.Int64
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	for index := range roundCounts {
		own, other, name := mounts[index%2], mounts[1-index%2], fmt.Sprint("file-", index)
		group.Go(func() {
			for ; !isDone.Load(); roundCounts[index].Add(1) {
				content := fmt.Sprint(roundCounts[index].Load())
				err := errors.Join(os.WriteFile(own.getPath(name+".new"), []byte(content), 0o644),
					os.Rename(own.getPath(name+".new"), own.getPath(name)), incrementUnderLock(own.getPath("counter")))
				if err != nil {
					t.Errorf("round %s of %s: %v", content, name, err)
				}
				other.expectContent(name, content)
			}
		})
	}
	for index := range roundCounts {
		mounts[index%2].handOver()
		previous := roundCounts[index].Load()
		waitUntil(t, "the caller has finished another round", func() bool { return roundCounts[index].Load() > previous })
	}
	isDone.Store(true)
	group.Wait()
	total := int64(0)
	for index := range roundCounts {
		total += roundCounts[index].Load()
	}
	mounts[0].expectContent("counter", fmt.Sprint(total))
}

func TestMetricsContinueAfterHandover(t *testing.T) {
	// No other test uses this loopback address, so the port stays free.
	listener := must(net.Listen("tcp", "127.77.0.1:0"))
	address := listener.Addr().String()
	require.ErrorIs(t, CheckMetricsAddress(address), unix.EADDRINUSE)
	check(t, listener.Close())
	m := startSiteMounts(t, 1, "-supervise", "-metrics-address", address, "-version", "v7")[0]
	m.handOver()
	m.write("f", "content")
	request, text := must(http.NewRequest(http.MethodGet, "http://"+address+"/metrics", nil)), ""
	waitUntil(t, "the new worker listens", func() bool {
		response, err := new(http.Transport).RoundTrip(request)
		if err == nil {
			defer response.Body.Close()
			text = string(must(io.ReadAll(response.Body)))
		}
		return err == nil
	})
	for _, expected := range []string{`version="v7"} 1`, "mount_handovers_total 1", "mount_commits_total 1"} {
		require.Contains(t, text, expected+"\n")
	}
}

func TestMetricsHostDefaultsToLoopback(t *testing.T) {
	listener := must(listenForScrapes(":0"))
	defer listener.Close()
	require.True(t, listener.Addr().(*net.TCPAddr).IP.IsLoopback())
}
