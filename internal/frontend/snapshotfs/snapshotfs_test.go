package snapshotfs_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/snapshotfs"
	"tierstore.example/tierstore/internal/test/polltest"
)

// A process must not serve a mount that it uses, so the tests run their own binary as the mount command.
const mountArgument = "serve-snapshot"

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != mountArgument {
		os.Exit(m.Run())
	}
	if err := serveSnapshot(os.Args[2], os.Args[3], os.Args[4]); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func serveSnapshot(configPath, prefix, directory string) error {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	store, err := clientcore.Open(configPath)
	if err != nil {
		return err
	}
	snapshot, err := store.OpenSnapshot(ctx, "s")
	if err != nil {
		return err
	}
	return snapshotfs.Run(ctx, mount.Config{Client: store, Prefix: prefix}, snapshot, directory, func() { fmt.Println("mounted") })
}

// fixture has the snapshot "s", which is older than the nodes' short history.
type fixture struct {
	testing.TB
	cluster *clienttest.Cluster
	store   *clientcore.Client
	root    string
	server  *exec.Cmd
}

func newPut(key, content string, mode uint32) clientcore.Mutation {
	return clientcore.Put(key, clientcore.Bytes([]byte(content))).WithAttributes(clientcore.Attributes{Mode: mode}, clientcore.SetMode)
}

// mountSnapshot commits mutations, takes a snapshot of prefix, deletes the keys, and mounts the snapshot.
func mountSnapshot(t testing.TB, prefix string, mutations ...clientcore.Mutation) *fixture {
	localclustertest.SkipWithoutFUSE(t)
	f := &fixture{TB: t, cluster: clienttest.Start(t, clienttest.Options{}), root: t.TempDir()}
	f.store = f.cluster.NewClient(t, 0)
	_, err := f.store.Apply(t.Context(), mutations...)
	require.NoError(t, err)
	_, err = f.store.CreateSnapshot(t.Context(), "s", prefix)
	require.NoError(t, err)
	changes := []clientcore.Mutation{newPut(prefix+"later", "", 0)}
	for _, mutation := range mutations {
		changes = append(changes, clientcore.Delete(mutation.GetKey()))
	}
	_, err = f.store.Apply(t.Context(), changes...)
	require.NoError(t, err)
	f.cluster.Metadata.AdvanceLogTime(time.Minute)
	require.Equal(t, "mounted\n", f.startServer(""))
	return f
}

// startServer returns the first line that the server prints.
func (f *fixture) startServer(prefix string) string {
	server := exec.Command(os.Args[0], mountArgument, f.cluster.WriteConfig(0), prefix, f.root)
	server.Stderr, f.server = os.Stderr, server
	output, err := server.StdoutPipe()
	require.NoError(f, err)
	require.NoError(f, server.Start())
	f.Cleanup(func() {
		// The test may have ended the server.
		_, _, _ = server.Process.Signal(unix.SIGCONT), server.Process.Signal(unix.SIGTERM), server.Wait()
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	return line
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.root, name) }

// readFile uses system calls, because package os would ask the server whether the file can be polled.
func (f *fixture) readFile(name string) (string, error) {
	descriptor, err := unix.Open(f.getPath(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(descriptor)
	var content []byte
	for buffer := make([]byte, 1<<20); ; {
		count, err := unix.Read(descriptor, buffer)
		if count <= 0 {
			return string(content), err
		}
		content = append(content, buffer[:count]...)
	}
}

func (f *fixture) requireContent(name, expected string) {
	f.Helper()
	actual, err := f.readFile(name)
	require.NoError(f, err)
	require.True(f, expected == actual, "%s has %d bytes, %.40q, expected %d, %.40q", name, len(actual), actual, len(expected), expected)
}

func (f *fixture) mapFile(name string, size int) []byte {
	file, err := os.Open(f.getPath(name))
	require.NoError(f, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(mapping)) })
	return mapping
}

// copyMapping returns EFAULT where a load would raise SIGBUS. It uses a system call, because a page
// fault in Go code blocks the garbage collector, and with it the store that runs in this process.
func (f *fixture) copyMapping(mapping []byte) ([]byte, error) {
	path := filepath.Join(f.TempDir(), "copy")
	if err := os.WriteFile(path, mapping, 0o600); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func TestMountShowsTheSnapshot(t *testing.T) {
	large := make([]byte, 9<<20+5)
	rand.Read(large)
	tagged := clientcore.Attributes{UID: 7, ModifyTime: 5e9, Extended: []clientcore.ExtendedAttribute{{Name: "s3.hidden"}, {Name: "user.tag", Value: "x"}}}
	f := mountSnapshot(t, "a/b/", newPut("a/", "", 0o40750), newPut("a/b/file", "old", 0), newPut("a/b/large", string(large), 0o100600),
		newPut("a/b/link", "file", 0o120777), newPut("a/b/file/hidden", "1", 0), newPut("a/b/file-2", "", 0), newPut("a/b//empty", "2", 0),
		clientcore.SetAttributes("a/b/file", tagged, clientcore.SetUID|clientcore.SetModifyTime))
	// The lookups precede the listing, which would put the names into the kernel's cache.
	for name, expected := range map[string]string{"link": "old", "large": string(large), "%key=file%2F/hidden": "1", "%key=%2F/empty": "2"} {
		f.requireContent(name, expected)
	}
	require.NoFileExists(t, f.getPath("later"))
	var listed []string
	require.NoError(t, filepath.Walk(f.root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			listed = append(listed, fmt.Sprint(info.Mode(), " ", path[len(f.root):]))
		}
		return err
	}))
	require.Equal(t, []string{
		"drwxr-x--- ", "drwxr-x--- /%key=%2F", "-rw-r----- /%key=%2F/empty", "drwxr-x--- /%key=file%2F", "-rw-r----- /%key=file%2F/hidden",
		"-rw-r----- /file", "-rw-r----- /file-2", "-rw------- /large", "Lrwxrwxrwx /link",
	}, listed)

	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.getPath("file"), &status))
	require.Equal(t, []int64{7, 5, 3}, []int64{int64(status.Uid), status.Mtim.Sec, status.Size})
	buffer := make([]byte, 64)
	size, err := unix.Listxattr(f.getPath("file"), buffer)
	require.NoError(t, err)
	require.Equal(t, "user.tag\x00", string(buffer[:size]))
	size, err = unix.Getxattr(f.getPath("file"), "user.tag", nil)
	require.NoError(t, err)
	require.Equal(t, 1, size)
	mapped, err := f.copyMapping(f.mapFile("large", len(large)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, mapped))
	require.ErrorIs(t, os.WriteFile(f.getPath("file"), nil, 0), unix.EROFS)
	require.ErrorIs(t, os.Remove(f.getPath("file")), unix.EROFS)
}

func TestLongListingIsCompleteFromAnyOffset(t *testing.T) {
	var puts []clientcore.Mutation
	var expected []string
	for index := range 4500 {
		expected = append(expected, fmt.Sprintf("%04d", index))
		puts = append(puts, newPut(expected[index], "", 0))
	}
	f := mountSnapshot(t, "", puts...)
	// The first listing leaves a part in the kernel's cache, which the second continues.
	for _, count := range []int{2500, -1, -1} {
		directory, err := os.Open(f.root)
		require.NoError(t, err)
		names, err := directory.Readdirnames(count)
		require.NoError(t, errors.Join(err, directory.Close()))
		require.Equal(t, expected[:max(count, len(names))], names)
		require.True(t, count > 0 || len(names) == len(expected), "the listing has %d names", len(names))
	}
}

func TestKernelChecksPermissions(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only the mount of the superuser admits other users")
	}
	f := mountSnapshot(t, "", newPut("private/", "", 0o40700), newPut("private/file", "x", 0o100644), newPut("public", "x", 0))
	require.NoError(t, os.Chmod(filepath.Dir(f.root), 0o755))
	f.requireContent("private/file", "x")
	for name, isReadable := range map[string]bool{"private/file": false, "public": true} {
		reader := exec.Command("cat", f.getPath(name))
		reader.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1234, Gid: 1234}}
		output, err := reader.CombinedOutput()
		require.Equal(t, isReadable, err == nil, "cat %s: %s", name, output)
	}
}

func TestHotReadsNeedNoServer(t *testing.T) {
	f := mountSnapshot(t, "", newPut("a/file", "x", 0))
	readAll := func() {
		f.requireContent("a/file", "x")
		require.NoFileExists(t, f.getPath("a/absent"))
	}
	readAll()
	readAll()
	require.NoError(t, f.server.Process.Signal(unix.SIGSTOP))
	watchdog := time.AfterFunc(10*time.Second, func() { _ = f.server.Process.Signal(unix.SIGCONT) })
	for range 100 {
		readAll()
	}
	require.True(t, watchdog.Stop(), "a read waited for the paused server")
}

func TestDeletionDropsTheKernelCaches(t *testing.T) {
	f := mountSnapshot(t, "", newPut("a/file", "old", 0))
	file, err := os.Open(f.getPath("a/file"))
	require.NoError(t, err)
	defer file.Close()
	mapping := f.mapFile("a/file", 3)
	mapped, err := f.copyMapping(mapping)
	require.NoError(t, err)
	require.Equal(t, "old", string(mapped))

	// A new snapshot of the same name must not take its place.
	_, err = f.store.PutBytes(t.Context(), "a/file", []byte("new"))
	require.NoError(t, errors.Join(err, f.store.DeleteSnapshot(t.Context(), "s")))
	_, err = f.store.CreateSnapshot(t.Context(), "s", "")
	require.NoError(t, err)
	polltest.Poller{Timeout: 10 * time.Second, Interval: 20 * time.Millisecond}.WaitUntil(t, "the mapping faults", func() bool {
		_, err := f.copyMapping(mapping)
		return errors.Is(err, unix.EFAULT)
	})
	_, err = file.ReadAt(make([]byte, 3), 0)
	require.ErrorIs(t, err, unix.ESTALE)
	_, err = f.readFile("a/file")
	require.ErrorIs(t, err, unix.ESTALE)
	require.NoError(t, errors.Join(f.server.Process.Signal(unix.SIGTERM), f.server.Wait()))
	require.NoFileExists(t, f.getPath("a"))
}

func TestMountReplacesOneWhoseServerWasKilled(t *testing.T) {
	f := mountSnapshot(t, "", newPut("a/file", "x", 0))
	f.requireContent("a/file", "x")
	require.NoError(t, f.server.Process.Kill())
	require.Error(t, f.server.Wait())
	require.Contains(t, f.startServer("mistyped"), `no directory "mistyped/"`)
	require.Equal(t, "mounted\n", f.startServer("a"))
	f.requireContent("file", "x")
}

// BenchmarkHotRead opens, reads and closes a cached file of 4 KiB, in the mount and in the temporary directory's file system.
func BenchmarkHotRead(b *testing.B) {
	content, local := strings.Repeat("x", 4096), b.TempDir()
	require.NoError(b, errors.Join(os.Mkdir(local+"/a", 0o755), os.WriteFile(local+"/a/file", []byte(content), 0o644)))
	for name, root := range map[string]string{"snapshot": mountSnapshot(b, "", newPut("a/file", content, 0)).root, "local": local} {
		b.Run(name, func(b *testing.B) {
			for path, buffer := root+"/a/file", make([]byte, 8192); b.Loop(); {
				descriptor, openErr := unix.Open(path, unix.O_RDONLY, 0)
				count, _ := unix.Read(descriptor, buffer)
				lastCount, _ := unix.Read(descriptor, buffer[count:])
				if err := cmp.Or(openErr, unix.Close(descriptor)); err != nil || count != len(content) || lastCount != 0 {
					b.Fatalf("read %d and %d bytes of %s: %v", count, lastCount, path, err)
				}
			}
		})
	}
}
