package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

func (m *testMount) append(name, content string) {
	opened := m.open(name, unix.O_WRONLY|unix.O_APPEND)
	must(opened.WriteString(content))
	check(m.t, opened.Close())
}

func TestSplitAppendStaysWhole(t *testing.T) {
	mounts := startSiteMounts(t, 2)
	for _, shape := range []struct{ bufferCount, bufferSize int }{{1000, 3}, {1, 3 << 20}} {
		mounts[0].write("f", "")
		const callCount = 4
		var group sync.WaitGroup
		for index, m := range mounts {
			opened := m.open("f", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
			buffers := slices.Repeat([][]byte{bytes.Repeat([]byte{byte(index)}, shape.bufferSize)}, shape.bufferCount)
			group.Go(func() {
				for range callCount {
					must(unix.Writev(int(opened.Fd()), buffers))
				}
			})
		}
		group.Wait()
		recordSize, wholeCount := shape.bufferCount*shape.bufferSize, 0
		for record := range slices.Chunk(must(os.ReadFile(mounts[0].getPath("f"))), recordSize) {
			wholeCount += bytes.Count(record, record[:1]) / recordSize
		}
		if wholeCount != 2*callCount {
			t.Errorf("writev of %+v left %d whole records, expected %d", shape, wholeCount, 2*callCount)
		}
	}
}

func TestSplitAppendKeepsItsShortCount(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "")
	unreadable := must(unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	opened := m.open("f", unix.O_WRONLY|unix.O_APPEND)
	count := must(unix.Writev(int(opened.Fd()), [][]byte{[]byte("kept"), unreadable}))
	check(t, unix.Munmap(unreadable))
	check(t, opened.Close())
	m.expectContent("f", "kept"[:count])
}

func TestAppendFlagsOfPwritev2(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "first,")
	view := b.begin("t")
	opened, inView := b.open("f", unix.O_WRONLY), view.open("f", unix.O_WRONLY)
	a.append("f", "remote,")
	must(unix.Pwritev2(int(opened.Fd()), [][]byte{[]byte("local,")}, 0, unix.RWF_APPEND))
	check(t, opened.Close())
	must(unix.Pwritev2(int(inView.Fd()), [][]byte{[]byte("view")}, 0, unix.RWF_APPEND))
	check(t, view.commit())
	a.expectContent("f", "first,remote,local,view")
}

func TestReaderGetsEachAppendOnce(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	reading, appending := a.open("f", unix.O_RDONLY), a.open("f", unix.O_WRONLY|unix.O_APPEND)
	must(appending.WriteString("local,"))
	received := must(readAt(reading, 0, 100))
	b.append("f", "other,")
	check(t, appending.Close())
	b.expectContent("f", received+must(readAt(reading, int64(len(received)), 100)))
}

func TestChmodOfOpenFileCommits(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	writable, readOnly := a.open("f", unix.O_WRONLY), a.open("f", unix.O_RDONLY)
	byPath := func(mode os.FileMode) error { return os.Chmod(a.getPath("f"), mode) }
	for _, step := range []struct {
		chmod func(os.FileMode) error
		mode  os.FileMode
	}{{byPath, 0o664}, {readOnly.Chmod, 0o666}, {writable.Chmod, 0o600}} {
		check(t, step.chmod(step.mode))
		if actual := must(os.Stat(b.getPath("f"))).Mode(); actual != step.mode {
			t.Errorf("mode in another site = %v, expected %v", actual, step.mode)
		}
	}
}

func TestFallocateOnlyExtends(t *testing.T) {
	a, b, _ := startMounts(t)
	a.expectCommits("create, fallocate, write, close", 1, func() {
		opened := a.open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		check(t, unix.Fallocate(int(opened.Fd()), 0, 0, 3))
		writeAt(t, opened, 0, "a")
		check(t, opened.Close())
	})
	opened := a.open("f", unix.O_WRONLY)
	b.append("f", "bcd")
	check(t, unix.Fallocate(int(opened.Fd()), 0, 0, 4))
	check(t, unix.Fallocate(int(opened.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 100))
	b.expectContent("f", "a\x00\x00bcd")
	a.expectCommits("fallocate of 1 GiB", 1, func() { check(t, unix.Fallocate(int(opened.Fd()), 0, 0, 1<<30)) })
	expectRead(t, b.open("f", unix.O_RDONLY), 1<<30-2, 10, "\x00\x00")
	expectErrno(t, "fallocate of 2 TiB", unix.Fallocate(int(opened.Fd()), 0, 0, 2<<40), unix.EFBIG)
}

func TestSQLiteStaysUsableAfterRequestForWAL(t *testing.T) {
	skipWithoutProgram(t, "sqlite3")
	m := startSiteMounts(t, 1)[0]
	actual := m.runShell(`exec 2>/dev/null
		sqlite3 db 'pragma journal_mode=wal' >&2 || sqlite3 db 'create table t(x)'
		sqlite3 db 'pragma journal_mode=wal' >&2 || sqlite3 db 'insert into t values (1); select x from t'
		sqlite3 ` + t.TempDir() + `/db 'pragma journal_mode=wal; create table t as select 2' '.backup backup' >&2
		sqlite3 backup 'pragma locking_mode=exclusive; pragma journal_mode=delete' >&2
		sqlite3 backup 'select * from t'`)
	if actual != "1\n2" {
		t.Errorf("the databases hold %q, expected the rows 1 and 2", actual)
	}
}

func TestReadMemoryIsBounded(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	readLimit := int(backend.DivideMemory(DefaultMemoryLimit).Read)
	for _, shape := range []struct{ size, readSize, count int }{{16 << 20, 1 << 20, 150}, {60_000, 10, 5000}} {
		content := string(objecttest.GenerateBytes(1, shape.size))
		m.write("f", content)
		descriptors := make([]*os.File, shape.count)
		for index := range descriptors {
			descriptors[index] = m.open("f", unix.O_RDONLY)
			for offset := 0; offset < 3*shape.readSize; offset += shape.readSize {
				must(readAt(descriptors[index], int64(offset), shape.readSize))
			}
		}
		if size := m.getStatistics().ReadBytes; size == 0 || size > readLimit {
			t.Errorf("descriptors of %+v hold %d bytes, expected 1 to %d", shape, size, readLimit)
		}
		expectRead(t, descriptors[0], int64(3*shape.readSize), 100, content[3*shape.readSize:][:100])
		for _, opened := range descriptors {
			check(t, opened.Close())
		}
		waitUntil(t, "the memory is released", func() bool { return m.getStatistics().ReadBytes == 0 })
	}
}

func TestManyWritersShareWriteMemory(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	const partSize, partCount = 300_000, 4
	lowDirty := int(backend.DivideMemory(DefaultMemoryLimit).LowDirty)
	content := string(objecttest.GenerateBytes(1, partCount*partSize))
	descriptors := make([]*os.File, lowDirty/backend.UploadBufferSize+10)
	for index := range descriptors {
		descriptors[index] = m.open(fmt.Sprint(index), unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		for part := range partCount {
			must(descriptors[index].WriteString(content[part*partSize:][:partSize]))
		}
	}
	if size := m.getStatistics().DirtyBytes; size < lowDirty/2 || size > lowDirty+backend.UploadBufferSize {
		t.Errorf("%d writers hold %d bytes, expected about %d", len(descriptors), size, lowDirty)
	}
	for index, opened := range descriptors {
		must(opened.WriteString("end"))
		check(t, opened.Close())
		m.expectContent(fmt.Sprint(index), content+"end")
	}
}

func TestContentOfViewsIsBounded(t *testing.T) {
	m := startSiteMounts(t, 1, "-memory-limit", fmt.Sprint(MinMemoryLimit))[0]
	readLimit, content := backend.DivideMemory(MinMemoryLimit).Read, string(objecttest.GenerateBytes(1, backend.SmallFileSize))
	m.write("f", content)
	views := make([]*testMount, readLimit/backend.SmallFileSize+10)
	for index := range views {
		views[index] = m.begin(fmt.Sprint(index))
		views[index].expectContent("f", content)
	}
	if size := m.getStatistics().ReadBytes; int64(size) != readLimit {
		t.Errorf("the views hold %d bytes, expected %d", size, readLimit)
	}
	m.patch("f", 0, "changed")
	for _, view := range views[:len(views)-1] {
		check(t, unix.Rmdir(view.directory))
	}
	last := views[len(views)-1]
	last.write("copy", content)
	expectErrno(t, "commit of a view without content", last.commit(), unix.ECANCELED)
	waitUntil(t, "the memory is released", func() bool { return m.getStatistics().ReadBytes == 0 })
}
