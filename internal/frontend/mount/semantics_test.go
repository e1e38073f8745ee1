package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestRandomOperationsMatchModel(t *testing.T) {
	a, b, _ := startMounts(t)
	for seed := range uint64(12) {
		random, name, model := rand.New(rand.NewPCG(seed, 1)), fmt.Sprint(seed), []byte{}
		scale, owner, isInView := []int{100, 100_000, 3 << 20}[seed%3], a, seed >= 9
		flags := unix.O_TRUNC * int(seed%2)
		if isInView {
			flags = 0
			model = objecttest.GenerateBytes(0, scale)
			a.write(name, string(model))
			owner = a.begin(name)
		}
		opened := owner.open(name, unix.O_RDWR|unix.O_CREAT|flags)
		appender := owner.open(name, unix.O_WRONLY|unix.O_APPEND)
		resize := func(size int) { model = append(model, make([]byte, max(0, size-len(model)))...)[:size] }
		for step := range 80 {
			offset, data := random.IntN(2*scale), objecttest.GenerateBytes(byte(step), 1+random.IntN(scale))
			switch choice := random.IntN(10); {
			case choice < 4:
				writeAt(t, opened, int64(offset), string(data))
				resize(max(len(model), offset+len(data)))
				copy(model[offset:], data)
			case choice == 4:
				must(appender.Write(data))
				model = append(model, data...)
			case choice == 5:
				resize(offset * random.IntN(2))
				check(t, opened.Truncate(int64(len(model))))
			case choice == 6 && !isInView:
				check(t, opened.Sync())
				b.expectContent(name, string(model))
			default:
				expectRead(t, opened, int64(offset), len(data), string(fstree.GetRange(model, int64(offset), int64(len(data)))))
			}
			if size := must(opened.Stat()).Size(); size != int64(len(model)) || t.Failed() {
				t.Fatalf("seed %d, step %d: size = %d, expected %d", seed, step, size, len(model))
			}
		}
		check(t, errors.Join(opened.Close(), appender.Close()))
		if isInView {
			check(t, owner.commit())
		}
		b.expectContent(name, string(model))
	}
	waitUntil(t, "the mount holds nothing", func() bool { return a.getStatistics().OpenFiles+a.getStatistics().DirtyBytes == 0 })
}

func TestWritersOfDifferentRangesLoseNothing(t *testing.T) {
	a, b, _ := startMounts(t)
	first, second := a.open("f", unix.O_RDWR|unix.O_CREAT), b.open("f", unix.O_RDWR|unix.O_CREAT)
	const sparseOffset = 1 << 39
	writeAt(t, first, 0, "aa")
	writeAt(t, second, 2, "bb")
	writeAt(t, second, sparseOffset, "end")
	check(t, errors.Join(first.Sync(), second.Sync()))
	expectRead(t, first, 0, 6, "aabb\x00\x00")
	expectRead(t, first, sparseOffset-1, 10, "\x00end")
	expectErrno(t, "write past the size limit", getError(first.WriteAt([]byte("x"), clientcore.MaxObjectSize)), unix.EFBIG)
}

func TestAppendsAreNeitherLostNorSplit(t *testing.T) {
	a, b, _ := startMounts(t)
	var group sync.WaitGroup
	var expected []string
	for writer, m := range []*testMount{a, a, a, b, b, b} {
		var lines []string
		for index := range 100 {
			lines = append(lines, fmt.Sprintf("%d %d %s\n", writer, index, strings.Repeat("x", index*7)))
		}
		expected = append(expected, lines...)
		group.Go(func() {
			for batch := range slices.Chunk(lines, 1+writer) {
				opened := m.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
				for _, line := range batch {
					must(opened.WriteString(line))
				}
				if err := opened.Close(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	slices.Sort(expected)
	if actual := slices.Sorted(strings.Lines(string(must(os.ReadFile(b.getPath("log")))))); !slices.Equal(actual, expected) {
		t.Errorf("the log has %d lines that differ from the %d written", len(actual), len(expected))
	}
}

func TestDescriptorFollowsRenameInAnotherSite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p d/e; printf content > d/e/f")
	opened := b.open("d/e/f", unix.O_RDWR)
	inode := must(opened.Stat()).Sys().(*syscall.Stat_t).Ino
	expectRead(t, opened, 0, 100, "content")
	expectRead(t, opened, 7, 100, "")
	a.runShell("mv d/e/f d/e/g; echo other > d/e/f; mv d moved; mv moved/e/g moved/h; printf + >> moved/h")
	expectRead(t, opened, 7, 100, "+")
	writeAt(t, opened, 0, "C")
	check(t, opened.Sync())
	expectRead(t, opened, 0, 100, "Content+")
	a.expectContent("moved/h", "Content+")
	a.expectContent("moved/e/f", "other\n")
	b.expectAbsent("d")
	if actual := must(opened.Stat()).Sys().(*syscall.Stat_t); actual.Ino != inode || actual.Nlink != 1 {
		t.Errorf("inode %d with %d links after the renames, expected %d with 1", actual.Ino, actual.Nlink, inode)
	}
}

func TestFilesWithOneFileIDStayApart(t *testing.T) {
	a, b, store := startMounts(t)
	must(store.Apply(t.Context(), clientcore.Put(a.prefix+"original", clientcore.Value{}).WithFileID(7), clientcore.Put(a.prefix+"restored", clientcore.Value{}).WithFileID(7)))
	original, restored := a.open("original", unix.O_RDWR), a.open("restored", unix.O_RDWR)
	writeAt(t, restored, 0, "x")
	expectRead(t, original, 0, 10, "")
	check(t, restored.Close())
	b.expectContent("original", "")
	b.expectContent("restored", "x")
}

func TestUnlinkedFileLivesUntilClose(t *testing.T) {
	a, b, store := startMounts(t)
	// Other tests of the shared cluster may have left temporary objects, which can be deleted at any time.
	start := must(store.List(t.Context(), clientcore.ListRequest{Prefix: a.prefix})).Timestamp
	countTemporaries := func() int {
		prefix := clientcore.ReservedPrefix + backend.TemporaryArea + "/"
		entries := must(store.List(t.Context(), clientcore.ListRequest{Prefix: prefix, After: prefix})).Entries
		return len(slices.DeleteFunc(entries, func(entry clientcore.ListEntry) bool { return entry.Version <= start }))
	}
	for _, flags := range []int{unix.O_EXCL, unix.O_TRUNC} {
		opened := a.open("f", unix.O_RDWR|unix.O_CREAT|flags)
		writeAt(t, opened, 0, "before")
		check(t, os.Remove(a.getPath("f")))
		writeAt(t, opened, 6, " after")
		check(t, opened.Sync())
		expectRead(t, opened, 0, 100, "before after")
		if links := must(opened.Stat()).Sys().(*syscall.Stat_t).Nlink; links != 0 {
			t.Errorf("an unlinked file has %d links", links)
		}
		// A full write buffer is committed, which puts an uncommitted file into the temporary area.
		for index := range int64(openfile.MaxRangeCount + 1) {
			writeAt(t, opened, 100+2*index, "x")
		}
		if count := countTemporaries(); flags == unix.O_TRUNC && count != 1 {
			t.Errorf("%d temporary objects exist, expected 1", count)
		}
		a.expectAbsent("f")
		check(t, opened.Close())
		b.expectNames("", "")
		waitUntil(t, "the temporary object is deleted", func() bool { return countTemporaries() == 0 })
	}
}

func TestFileUnlinkedInAnotherSiteLivesUntilClose(t *testing.T) {
	a, b, store := startMounts(t)
	isRetained := func(fileID uint64) bool {
		_, err := store.Stat(t.Context(), clientwire.GetFileIDKey(object.RemovedPrefix, "", fileID))
		return !errors.Is(err, clientcore.ErrNotFound)
	}
	large := string(objecttest.GenerateBytes(1, 3<<20))
	a.runShell("mkdir d; printf first > d/f; printf x | tee closed > released")
	a.write("large", large)
	local, remote, idle := a.open("d/f", unix.O_RDWR), b.open("d/f", unix.O_RDWR), b.open("large", unix.O_RDONLY)
	closedID, largeID := must(store.Stat(t.Context(), a.prefix+"closed")).FileID, must(store.Stat(t.Context(), a.prefix+"large")).FileID
	released, releasedID := a.open("released", unix.O_RDONLY), must(store.Stat(t.Context(), a.prefix+"released")).FileID
	a.runShell("printf ' last' >> d/f; mv d e; rm e/f large closed released; mkdir d; echo other > d/f")
	b.expectAbsent("large")
	if !isRetained(closedID) || !isRetained(releasedID) || !isRetained(largeID) {
		t.Fatal("an unlinked file is not in the removed area")
	}
	check(t, released.Close())
	expectRead(t, remote, 0, 100, "first last")
	writeAt(t, remote, 0, "F")
	check(t, remote.Sync())
	writeAt(t, local, 6, "L")
	expectRead(t, local, 0, 100, "First Last")
	check(t, local.Close())
	if links := must(remote.Stat()).Sys().(*syscall.Stat_t).Nlink; links != 0 {
		t.Errorf("an unlinked file has %d links", links)
	}
	waitUntil(t, "the file that nobody has open is deleted", func() bool { return !isRetained(closedID) })
	waitUntil(t, "the last close has deleted its file", func() bool { return !isRetained(releasedID) })
	expectRead(t, remote, 0, 100, "First Last")
	expectRead(t, idle, 2<<20, 100, large[2<<20:][:100])
	a.expectContent("d/f", "other\n")
	check(t, b.process.Signal(unix.SIGTERM))
	waitUntil(t, "the holder's unmount has deleted its file", func() bool { return !isRetained(largeID) })
}

func TestDirectoryOperations(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("mkdir -p full/child empty source; touch file source/f")
	expectErrno(t, "mkdir over a file", os.Mkdir(b.getPath("file"), 0o755), unix.EEXIST)
	expectErrno(t, "rmdir of a full directory", unix.Rmdir(b.getPath("full")), unix.ENOTEMPTY)
	expectErrno(t, "rename over a full directory", unix.Rename(b.getPath("source"), b.getPath("full")), unix.ENOTEMPTY)
	expectErrno(t, "hard link", os.Link(b.getPath("file"), b.getPath("link")), unix.EPERM)
	expectErrno(t, "long name", os.Mkdir(b.getPath(strings.Repeat("n", 256)), 0o755), unix.ENAMETOOLONG)
	expectErrno(t, "reserved name", os.Mkdir(startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0)).getPath(".tierstore"), 0o755), unix.EPERM)
	check(t, unix.Rename(b.getPath("source"), b.getPath("empty")))
	a.expectNames("empty", "f")

	const fileCount = 8000
	var mutations []clientcore.Mutation
	for index := range fileCount {
		mutations = append(mutations, clientcore.Put(a.prefix+fmt.Sprintf("big/%05d", index), clientcore.Value{}))
	}
	for _, key := range []string{"odd/a", "odd/a.b", "odd/a/hidden", "odd//empty", "odd/../up", "odd/z/visible"} {
		mutations = append(mutations, clientcore.Put(a.prefix+key, clientcore.Value{}))
	}
	must(store.Apply(t.Context(), mutations...))
	b.expectNames("odd", "%key=%2F %key=..%2F %key=a%2F a a.b z")
	if count := len(must(os.ReadDir(b.getPath("big")))); count != fileCount {
		t.Errorf("listed %d entries, expected %d", count, fileCount)
	}
	b.expectCommits("rename of a large directory", 1, func() { check(t, unix.Rename(b.getPath("big"), b.getPath("huge"))) })
	a.expectContent("huge/07999", "")
}

func TestAttributesReachOtherSites(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch f; mkfifo pipe; ln -s f link; chmod 750 .")
	modifyTime := time.Unix(1234567890, 123456789)
	check(t, errors.Join(os.Chmod(a.getPath("f"), 0o640), os.Chtimes(a.getPath("f"), modifyTime, modifyTime),
		unix.Setxattr(a.getPath("f"), "user.kept", []byte("value"), 0), unix.Setxattr(a.getPath("f"), "user.removed", nil, 0),
		unix.Removexattr(a.getPath("f"), "user.removed"), os.Rename(a.getPath("f"), a.getPath("g"))))
	const expected = "750 directory\n640 regular empty file\n644 fifo\n777 symbolic link"
	if actual := b.runShell("stat -c '%a %F' . g pipe link"); actual != expected || !must(os.Stat(b.getPath("g"))).ModTime().Equal(modifyTime) {
		t.Errorf("stat printed %q, expected %q and the time %v", actual, expected, modifyTime)
	}
	buffer := make([]byte, 100)
	if names := buffer[:must(unix.Listxattr(b.getPath("g"), buffer))]; string(names) != "user.kept\x00" {
		t.Errorf("listxattr = %q", names)
	}
	if value := buffer[:must(unix.Getxattr(b.getPath("g"), "user.kept", buffer))]; string(value) != "value" {
		t.Errorf("getxattr = %q", value)
	}
	expectErrno(t, "XATTR_CREATE", unix.Setxattr(b.getPath("g"), "user.kept", nil, unix.XATTR_CREATE), unix.EEXIST)
	expectErrno(t, "short buffer", getError(unix.Getxattr(b.getPath("g"), "user.kept", buffer[:1])), unix.ERANGE)
	expectErrno(t, "oversized attribute", unix.Setxattr(b.getPath("g"), "user.big", make([]byte, 65536), 0), unix.ENOSPC)
	var usage unix.Statfs_t
	check(t, unix.Statfs(b.directory, &usage))
	if usage.Bavail == 0 || usage.Namelen != fstree.MaxNameLength {
		t.Errorf("statfs = %+v", usage)
	}
}

func TestPermissionsApplyToOtherUsers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	a, b, _ := startMounts(t)
	a.runShell(`mkdir -m 1777 sticky; mkdir -m 700 private; mkdir closing; echo x > sticky/f; echo x > private/f; echo x > closing/f
		echo x > group; chgrp 77 group; chmod 640 group; echo x > secret; chmod 600 secret; mkdir .txn/root`)
	b.runShell("cat private/f closing/f; mkdir .txn/root")
	a.runShell("chmod 700 closing")
	for script, isAllowed := range map[string]bool{
		"cat sticky/f": true, "cat group": true, "echo x > sticky/mine && rm sticky/mine": true,
		"cat secret": false, "cat private/f": false, "cat closing/f": false, "echo x >> group": false, "rm -f sticky/f": false,
		"chmod 777 group": false, "touch private/new": false, "ls private": false, "echo commit > .txn/root/.ctl": false,
		"mkdir .txn/mine; cat .txn/mine/secret": false,
	} {
		command := b.newShell(script)
		command.SysProcAttr.Credential = &syscall.Credential{Uid: 1000, Gid: 1000, Groups: []uint32{77}}
		if output, err := command.CombinedOutput(); (err == nil) != isAllowed {
			t.Errorf("script %q: error %v with output %q, expected success = %t", script, err, output, isAllowed)
		}
	}
}

func TestProgramRunsFromVolumeAndSurvivesReplacement(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("cp /bin/bash program")
	command := b.newShell(`exec ./program -c 'echo started; read line; printf "%s %d" "${line^^}" $((6*7))'`)
	input, output := must(command.StdinPipe()), must(command.StdoutPipe())
	check(t, command.Start())
	must(output.Read(make([]byte, len("started\n"))))
	a.runShell("cp /bin/echo program")
	if actual := b.runShell("./program new"); actual != "new" {
		t.Errorf("the replaced program printed %q", actual)
	}
	must(input.Write([]byte("old\n")))
	var rest bytes.Buffer
	_, _ = rest.ReadFrom(output)
	if command.Wait() != nil || rest.String() != "OLD 42" {
		t.Errorf("the running program printed %q and ended with %v", rest.String(), command.ProcessState)
	}
}

func TestPrefixAndReadOnly(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	must(store.PutBytes(t.Context(), "outside", nil))
	writable, readOnly := startMount(t, cluster.WriteConfig(0), "-prefix", "/v/1"), startMount(t, cluster.WriteConfig(1), "-prefix", "v/1/", "-read-only")
	writable.write("f", "x")
	view := writable.begin("t")
	view.write("g", "y")
	check(t, view.commit())
	must(store.Stat(t.Context(), "v/1/g"))
	readOnly.expectNames("", "f g")
	expectErrno(t, "write on a read-only mount", os.WriteFile(readOnly.getPath("f"), nil, 0), unix.EROFS)

	restricted := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "v/1/"}))
	for prefix, expected := range map[string]error{"": nil, "v/1/sub": nil, "v/2": clientcore.ErrPermission, "v/1/../2": clientcore.ErrInvalid} {
		if _, err := resolveScope(t.Context(), &Config{Client: restricted, Prefix: prefix}); !errors.Is(err, expected) {
			t.Errorf("prefix %q: error = %v, expected %v", prefix, err, expected)
		}
	}
}
