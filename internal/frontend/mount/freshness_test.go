package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func TestOpenStatAndReadAreFresh(t *testing.T) {
	a, b, store := startMounts(t)
	b.expectAbsent("d/f")
	must(store.PutBytes(t.Context(), a.prefix+"d/f", []byte("first")))
	old := b.open("d/f", unix.O_RDONLY)
	for round := range 50 {
		content := strings.Repeat(fmt.Sprint(round), 1+round%7)
		switch round % 3 {
		case 0:
			a.write("d/f", content)
		case 1:
			must(store.PutBytes(t.Context(), a.prefix+"d/f", []byte(content)))
		default:
			a.write("d/new", content)
			check(t, os.Rename(a.getPath("d/new"), a.getPath("d/f")))
			old = b.open("d/f", unix.O_RDONLY)
		}
		if byPath, byDescriptor := must(os.Stat(b.getPath("d/f"))).Size(), must(old.Stat()).Size(); byPath != int64(len(content)) || byDescriptor != byPath {
			t.Fatalf("round %d: stat size = %d and fstat size = %d, expected %d", round, byPath, byDescriptor, len(content))
		}
		b.expectContent("d/f", content)
		expectRead(t, old, 0, 100, content)
	}
	must(store.PutBytes(t.Context(), a.prefix+"d/f", []byte("last")))
	must(store.Delete(t.Context(), a.prefix+"d/f"))
	b.expectAbsent("d/f")
	expectRead(t, old, 0, 100, "last")
}

func TestOpenSharesRoundTripOfItsLookup(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "content\n")
	// The minimum excludes the rounds that outlast the validity of the lookup's result.
	requestCount, readCount := math.MaxInt, math.MaxInt
	for round := 0; round < 1000 && (requestCount > 4 || readCount > 1); round++ {
		time.Sleep(object.MaxValidity)
		before := b.getStatistics()
		opened := b.open("f", unix.O_RDONLY)
		expectRead(t, opened, 0, 100, "content\n")
		check(t, opened.Close())
		after := b.getStatistics()
		requestCount, readCount = min(requestCount, after.Requests-before.Requests-1), min(readCount, after.Reads-before.Reads)
	}
	if requestCount > 4 || readCount > 1 {
		t.Errorf("open, read and close took %d kernel requests and %d round trips, expected at most 4 and 1", requestCount, readCount)
	}
}

func TestChangeOfTypeIsSeenAtOnce(t *testing.T) {
	a, b, _ := startMounts(t)
	for range 5 {
		a.write("x", "file")
		b.expectContent("x", "file")
		check(t, os.Remove(a.getPath("x")))
		check(t, os.Mkdir(a.getPath("x"), 0o755))
		b.expectNames("x", "")
		check(t, os.Remove(a.getPath("x")))
		a.write("x", "file")
		b.write("x", "rewritten")
		check(t, os.Symlink("target", a.getPath("link")))
		check(t, os.Rename(a.getPath("link"), a.getPath("x")))
		if target, err := os.Readlink(b.getPath("x")); target != "target" {
			t.Fatalf("readlink = %q, %v, expected the new link", target, err)
		}
		check(t, os.Remove(b.getPath("x")))
	}
}

func TestPassFinishesOnReplacedFile(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, size := range []int{4000, 3 << 20} {
		first, second, half := string(objecttest.GenerateBytes(1, size)), string(objecttest.GenerateBytes(2, size+100)), size/2
		a.write("f", first)
		finishing, idle, seeking := b.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
		expectRead(t, idle, 0, half, first[:half])
		time.Sleep(readpass.MaxIdleTime)
		expectRead(t, finishing, 0, half, first[:half])
		expectRead(t, seeking, 0, half, first[:half])
		// The changes may take longer than readpass.MaxIdleTime, so the pass goes on meanwhile.
		offset, changed := half, make(chan error, 1)
		go func() {
			changed <- errors.Join(os.Chmod(b.getPath("f"), 0o600), os.WriteFile(a.getPath("f"), []byte(second), 0o644))
		}()
		for ; len(changed) == 0; offset++ {
			expectRead(t, finishing, int64(offset), 1, first[offset:offset+1])
			time.Sleep(readpass.MaxIdleTime / 20)
		}
		check(t, <-changed)
		expectRead(t, finishing, int64(offset), size, first[offset:])
		expectRead(t, finishing, int64(size), 10, "")
		expectErrno(t, "read past the end of a replaced file", getError(readAt(finishing, int64(size), 10)), unix.ESTALE)
		expectRead(t, finishing, 0, 10, second[:10])
		expectRead(t, seeking, 7, 10, second[7:17])
		expectErrno(t, "continuing an idle pass", getError(readAt(idle, int64(half), 10)), unix.ESTALE)
	}
}

func TestPassDoesNotHideInPlaceWrites(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "aaaabbbb")
	reader, writer, appender := b.open("f", unix.O_RDONLY), a.open("f", unix.O_WRONLY), a.open("f", unix.O_WRONLY|unix.O_APPEND)
	expectRead(t, reader, 0, 4, "aaaa")
	writeAt(t, writer, 4, "BB")
	check(t, writer.Sync())
	expectRead(t, reader, 4, 100, "BBbb")
	must(appender.WriteString("cc"))
	check(t, appender.Sync())
	expectRead(t, reader, 8, 100, "cc")
	must(appender.WriteString("unsynced"))
	waitUntil(t, "the append is written back", func() bool { return must(readAt(reader, 10, 100)) == "unsynced" })
}

func TestReplacementIsOneCommitAndNeverPartial(t *testing.T) {
	a, b, _ := startMounts(t)
	for name, flags := range map[string]int{"truncating": unix.O_TRUNC, "plain": 0} {
		a.expectCommits("create, write, fsync, close", 1, func() {
			writer := a.open(name, unix.O_WRONLY|unix.O_CREAT|flags)
			writeAt(t, writer, 0, "new")
			b.expectAbsent(name)
			check(t, writer.Chmod(0o600))
			check(t, writer.Sync())
			check(t, writer.Close())
		})
		b.expectContent(name, "new")
	}
	large := string(objecttest.GenerateBytes(1, 20<<20))
	a.expectCommits("replacement by a large file", 1, func() {
		writer := a.open("plain", unix.O_RDWR|unix.O_TRUNC)
		writeAt(t, writer, 0, large)
		time.Sleep(2 * volume.WriteBackDelay)
		b.expectContent("plain", "new")
		expectRead(t, writer, 5<<20, 100, large[5<<20:][:100])
		check(t, writer.Close())
	})
	b.expectContent("plain", large)
	if mode := must(os.Stat(b.getPath("plain"))).Mode(); mode != 0o600 {
		t.Errorf("mode after a replacement = %v, expected 0600", mode)
	}
}

func TestConcurrentReplacementsNeverTear(t *testing.T) {
	a, b, _ := startMounts(t)
	getContent := func(letter byte) []byte { return bytes.Repeat([]byte{letter}, 1000+int(letter)*10) }
	a.write("f", string(getContent(0)))
	var writers, readers sync.WaitGroup
	var isDone atomic.Bool
	for index, m := range []*testMount{a, a, b, b} {
		writers.Go(func() {
			for round := range 50 {
				writer, content := m.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC), getContent(byte(index*50+round))
				if err := errors.Join(getError(writer.Write(content[:500])), getError(writer.Write(content[500:])), writer.Close()); err != nil {
					t.Error(err)
				}
			}
		})
		readers.Go(func() {
			for !isDone.Load() {
				reader := m.open("f", unix.O_RDONLY)
				content, err := io.ReadAll(reader)
				_ = reader.Close()
				if err != nil || len(content) == 0 || !bytes.Equal(content, getContent(content[0])) {
					t.Errorf("read %d bytes with error %v, expected one whole version", len(content), err)
					return
				}
			}
		})
	}
	writers.Wait()
	isDone.Store(true)
	readers.Wait()
}

func TestH25ExclusiveCreateHasOneWinner(t *testing.T) {
	a, b, _ := startMounts(t)
	for round := range 20 {
		var group sync.WaitGroup
		var winnerCount atomic.Int32
		for _, m := range []*testMount{a, b} {
			group.Go(func() {
				// The descriptor stays open, so a creation that waited for close would let both win.
				opened, err := os.OpenFile(m.getPath(fmt.Sprint(round)), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
				if err != nil {
					expectErrno(t, "losing exclusive create", err, unix.EEXIST)
					return
				}
				winnerCount.Add(1)
				t.Cleanup(func() { _ = opened.Close() })
			})
		}
		group.Wait()
		if winnerCount.Load() != 1 {
			t.Fatalf("round %d has %d winners, expected 1", round, winnerCount.Load())
		}
	}
}

func TestH26OldDescriptorDoesNotPatchReplacement(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old file")
	writer, reader := b.open("f", unix.O_WRONLY), a.open("f", unix.O_RDONLY)
	a.write("new", "new file")
	check(t, os.Rename(a.getPath("new"), a.getPath("f")))
	writeAt(t, writer, 0, "XXX")
	check(t, writer.Sync())
	expectRead(t, reader, 0, 100, "XXX file")
	b.expectContent("f", "new file")
}

func TestH27WritesAfterCloseOfDuplicateAreCommitted(t *testing.T) {
	a, b, _ := startMounts(t)
	writer := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	check(t, unix.Close(must(unix.FcntlInt(writer.Fd(), unix.F_DUPFD_CLOEXEC, 0))))
	b.expectContent("f", "")
	must(writer.WriteString("late"))
	check(t, writer.Close())
	b.expectContent("f", "late")
	a.runShell("{ echo one; /bin/echo two; echo three; } > g")
	b.expectContent("g", "one\ntwo\nthree\n")
}

func TestForkDoesNotCommitPartialReplacement(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	writer := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, writer, 0, "half")
	a.runShell("true")
	b.expectContent("f", "old")
	check(t, writer.Close())
	b.expectContent("f", "half")
}

func TestH28ReadOfOldSizeIsRefused(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, size := range []int{5, 2<<20 + 5} {
		a.write("f", strings.Repeat("a", size))
		reader := b.open("f", unix.O_RDONLY)
		buffer := make([]byte, must(reader.Stat()).Size())
		a.write("f", strings.Repeat("b", size+3))
		expectErrno(t, "read of the old size", getError(io.ReadFull(reader, buffer)), unix.ESTALE)
		expectRead(t, reader, 0, size+10, strings.Repeat("b", size+3))
	}
}

func TestCreatorReadsItsUncommittedFile(t *testing.T) {
	a, b, _ := startMounts(t)
	writer := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	writeAt(t, writer, 0, "unclosed")
	a.expectNames("", "f")
	b.expectNames("", "")
	a.expectContent("f", "unclosed")
	check(t, os.Rename(a.getPath("f"), a.getPath("g")))
	writeAt(t, writer, 8, "!")
	check(t, writer.Close())
	b.expectContent("g", "unclosed!")
	b.expectAbsent("f")
}

func TestBusyProcessDoesNotReadItsDelayedReplacement(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("f", "old")
	writer := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		// The loop stands for the other work of an overloaded program.
		for start := time.Now(); time.Since(start) < 2*volume.WriterWaitCount*volume.WriterWaitInterval; {
			runtime.Gosched()
		}
		if err := errors.Join(getError(writer.WriteString("new")), writer.Close()); err != nil {
			t.Error(err)
		}
	})
	if content, err := os.ReadFile(a.getPath("f")); err != nil || string(content) != "old" && string(content) != "new" {
		t.Errorf("read %q with error %v, expected one whole version", content, err)
	}
}

func TestPrivateMappingIsSnapshotAndSharedIsRefused(t *testing.T) {
	a, b, _ := startMounts(t)
	first, second := objecttest.GenerateBytes(1, 2<<20), objecttest.GenerateBytes(2, 1<<20)
	a.write("f", string(first))
	reader := b.open("f", unix.O_RDWR)
	expectErrno(t, "shared mmap", getError(unix.Mmap(int(reader.Fd()), 0, 4096, unix.PROT_READ, unix.MAP_SHARED)), unix.ENODEV)
	mapping := must(unix.Mmap(int(reader.Fd()), 0, len(first), unix.PROT_READ, unix.MAP_PRIVATE))
	defer unix.Munmap(mapping) //nolint:errcheck
	// A page fault in Go code would block the garbage collector, and with it the
	// store that runs in this process. A system call does not.
	copyMapping := func(length int) []byte {
		path := filepath.Join(t.TempDir(), "copy")
		check(t, os.WriteFile(path, mapping[:length], 0o600))
		return must(os.ReadFile(path))
	}
	firstByte := copyMapping(1)[0]
	a.write("f", string(second))
	b.expectContent("f", string(second))
	if firstByte != first[0] || !bytes.Equal(copyMapping(len(first)), first) {
		t.Error("the mapping changed when the file was replaced")
	}
}
