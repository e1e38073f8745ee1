package mount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
)

// sendFile blocks the runtime's signals. After one, the kernel discards what a transfer has read, and
// returns a short count or restarts the call, which the mount must take for a second call.
func sendFile(output, input int, offset *int64, length int) (count int, _ error) {
	err := callWithSignalsBlocked(func() (err error) {
		count, err = unix.Sendfile(output, input, offset, length)
		return err
	})
	return count, err
}

// copyFileRange blocks signals as sendFile does, and writes at the offset of output.
func copyFileRange(input int, offset *int64, output, length int) (count int, _ error) {
	err := callWithSignalsBlocked(func() (err error) {
		count, err = unix.CopyFileRange(input, offset, output, nil, length, 0)
		return err
	})
	return count, err
}

// transferCall makes one system call that moves up to length bytes at offset, and returns them.
type transferCall func(input *os.File, offset int64, length int) (string, error)

func readBySendfile(input *os.File, offset int64, length int) (string, error) {
	output := os.NewFile(uintptr(must(unix.MemfdCreate("output", unix.MFD_CLOEXEC))), "output")
	defer output.Close()
	count, err := sendFile(int(output.Fd()), int(input.Fd()), &offset, length)
	return must(readAt(output, 0, max(count, 0))), err
}

func readBySplice(input *os.File, offset int64, length int) (string, error) {
	reader, writer, _ := os.Pipe()
	defer reader.Close()
	err := callWithSignalsBlocked(func() error { return getError(unix.Splice(int(input.Fd()), &offset, int(writer.Fd()), nil, length, 0)) })
	_ = writer.Close()
	return string(must(io.ReadAll(reader))), err
}

func (m *testMount) readByCopyFileRange(input *os.File, offset int64, length int) (string, error) {
	output := m.open("copy", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
	defer output.Close()
	count, err := copyFileRange(int(input.Fd()), &offset, int(output.Fd()), length)
	return must(readAt(output, 0, max(count, 0))), err
}

func (call transferCall) expectContent(t *testing.T, input *os.File, offset int64, expected string) {
	t.Helper()
	actual, err := call(input, offset, len(expected)+100)
	if err == nil && len(actual) < len(expected) {
		// A call may end at the size that the kernel had cached.
		actual += must(call(input, offset+int64(len(actual)), len(expected)+100))
	}
	if err != nil || actual != expected {
		t.Errorf("transfer at offset %d = %.40q, %v, expected %.40q", offset, actual, err, expected)
	}
}

func (m *testMount) patch(name string, offset int64, content string) {
	opened := m.open(name, unix.O_WRONLY)
	writeAt(m.t, opened, offset, content)
	check(m.t, opened.Close())
}

func TestTransfersOnOpenDescriptorAreFresh(t *testing.T) {
	a, b, _ := startMounts(t)
	changes := []struct {
		apply    func()
		expected string
	}{
		{func() { a.patch("f", 0, "NEW") }, "NEW-content"},
		{func() { a.patch("f", 11, "-appended") }, "NEW-content-appended"},
		{func() { a.write("f", "short") }, "short"},
		{func() { a.write("f", strings.Repeat("long", 3000)) }, strings.Repeat("long", 3000)},
		{func() { check(t, os.Truncate(a.getPath("f"), 6)) }, "longlo"},
	}
	for _, call := range []transferCall{readBySendfile, readBySplice, b.readByCopyFileRange} {
		a.write("f", "old-content")
		used := b.open("f", unix.O_RDWR)
		call.expectContent(t, used, 0, "old-content")
		for _, change := range changes {
			unused := b.open("f", unix.O_RDONLY)
			change.apply()
			for _, input := range []*os.File{unused, used} {
				call.expectContent(t, input, 3, change.expected[3:])
				call.expectContent(t, input, 0, change.expected)
			}
			check(t, unused.Close())
		}
	}
}

func TestTransferWaitsForStoppedMount(t *testing.T) {
	a, b, _ := startMounts(t)
	// The second descriptor shares the kernel inode, and so the pages, of the first.
	for index, name := range []string{"same/f", "other/f"} {
		check(t, os.Mkdir(a.getPath(path.Dir(name)), 0o777))
		a.write(name, "free")
		opened := []*os.File{b.open(name, unix.O_RDONLY), b.open(name, unix.O_RDONLY)}
		transferCall(readBySendfile).expectContent(t, opened[0], 0, "free")
		b.pauseProcess()
		a.patch(name, 0, "SOLD")
		time.AfterFunc(100*time.Millisecond, func() { _ = b.process.Signal(unix.SIGCONT) })
		if must(unix.FcntlInt(opened[index].Fd(), unix.F_GETFL, 0))&unix.O_DIRECT == 0 {
			t.Errorf("descriptor %d of %s lacks O_DIRECT", index, name)
		}
		transferCall(readBySendfile).expectContent(t, opened[index], 0, "SOLD")
	}
}

func TestTransferFailsDuringOutage(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "free")
	opened := m.open("f", unix.O_RDONLY)
	transferCall(readBySendfile).expectContent(t, opened, 0, "free")
	setServing(false)
	time.Sleep(object.MaxValidity)
	expectErrno(t, "sendfile", getError(readBySendfile(opened, 0, 4)), unix.EHOSTUNREACH)
}

// download is a response that a server sends to a slow client.
type download struct {
	sockets  [2]int
	offset   int64
	size     int
	received []byte
}

func startDownload(t *testing.T, size int) *download {
	sockets := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _, _ = unix.Close(sockets[0]), unix.Close(sockets[1]) })
	check(t, unix.SetsockoptInt(sockets[0], unix.SOL_SOCKET, unix.SO_SNDBUF, 20_000))
	return &download{sockets: sockets, size: size}
}

// sendPart fills the socket and empties it. It returns false after the last part.
func (d *download) sendPart(input *os.File) bool {
	if len(d.received) == d.size {
		return false
	}
	part := make([]byte, must(sendFile(d.sockets[0], int(input.Fd()), &d.offset, d.size-len(d.received))))
	d.received = append(d.received, part[:must(unix.Read(d.sockets[1], part))]...)
	return true
}

func TestTransfersThatShareDescriptorKeepTheirVersions(t *testing.T) {
	a, b, _ := startMounts(t)
	const size = 300_000
	first, second := objecttest.GenerateBytes(1, size), objecttest.GenerateBytes(2, size)
	a.write("f", string(first))
	opened, early, late := b.open("f", unix.O_RDONLY), startDownload(t, size), startDownload(t, size)
	early.sendPart(opened)
	a.write("f", string(second))
	for isActive := true; isActive; {
		isActive = late.sendPart(opened)
		isActive = early.sendPart(opened) || isActive
	}
	if !bytes.Equal(early.received, first) || !bytes.Equal(late.received, second) {
		t.Errorf("early download has the first version = %t and late one has the second = %t, expected both",
			bytes.Equal(early.received, first), bytes.Equal(late.received, second))
	}
}

func TestH28TransferOfOldSizeIsWholeOrRefused(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "first")
	opened := b.open("f", unix.O_RDONLY)
	size := int(must(opened.Stat()).Size())
	a.write("f", "the second")
	actual, err := readBySendfile(opened, 0, size)
	if actual != "first" {
		t.Errorf("the first sendfile of the size from fstat = %q, %v, expected that version", actual, err)
	}
	expectErrno(t, "a later sendfile of the old size", getError(readBySendfile(opened, 0, size)), unix.ESTALE)
	transferCall(readBySendfile).expectContent(t, opened, 0, "the second")
}

// mapFile returns a function that copies a private mapping. It uses a system call,
// because a page fault in Go code would block the garbage collector.
func mapFile(t *testing.T, opened *os.File) (copyMapping func(length int) string, unmap func()) {
	return mapLength(t, opened, int(must(opened.Stat()).Size()))
}

// mapLength is mapFile without an fstat.
func mapLength(t *testing.T, opened *os.File, size int) (copyMapping func(length int) string, unmap func()) {
	mapping := must(unix.Mmap(int(opened.Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE))
	unmap = func() { _ = unix.Munmap(mapping) }
	t.Cleanup(unmap)
	return func(length int) string {
		path := t.TempDir() + "/copy"
		check(t, os.WriteFile(path, mapping[:length], 0o600))
		return string(must(os.ReadFile(path)))
	}, unmap
}

func TestMappingAndDescriptorOfRewrittenFile(t *testing.T) {
	a, b, _ := startMounts(t)
	first, second := strings.Repeat("a", 1<<20), strings.Repeat("b", 10_000)
	a.write("f", first)
	opened, other := b.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
	copyMapping, unmap := mapFile(t, opened)
	copyMapping(1)
	a.write("f", second)
	size := must(opened.Stat()).Size()
	transferCall(readBySendfile).expectContent(t, opened, 0, second)
	transferCall(readBySendfile).expectContent(t, other, 0, second)
	if size != int64(len(second)) || copyMapping(len(first)) != first {
		t.Errorf("fstat size = %d, expected %d and an unchanged mapping", size, len(second))
	}
	unmap()
	copyMapping, _ = mapFile(t, opened)
	if copyMapping(len(second)) != second {
		t.Error("a new mapping does not show the current content")
	}
}

func TestNewMappingIsFreshWithoutStat(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, size := range []int{4, 1 << 20} {
		name := fmt.Sprint(size)
		a.write(name, strings.Repeat("a", size))
		opened := b.open(name, unix.O_RDONLY)
		must(readAt(opened, 0, 1))
		for round, letter := range []string{"b", "c", "d", "e"} {
			expected := strings.Repeat(letter, size)
			a.write(name, expected)
			copyMapping, unmap := mapLength(t, opened, size)
			actual := copyMapping(size)
			if actual != expected {
				t.Errorf("mapping %d of %d bytes = %.9q, expected %.9q", round, size, actual, expected)
			}
			if round%2 == 0 {
				unmap()
			}
		}
	}
}

func TestMappingKeepsContentAfterOpenAndLongerRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	first := strings.Repeat("a", 1_000_000)
	a.write("f", first)
	opened := b.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(1)
	// The open drops the pages, as an mmap would.
	b.expectContent("f", first)
	a.write("f", strings.Repeat("b", 2_000_000))
	copyMapping(1)
	must(opened.Stat())
	if copyMapping(len(first)) != first {
		t.Error("the mapping has changed, expected the first content")
	}
}

func TestLocalRewriteDoesNotEmptyTransfersOrMappings(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	copyMapping, _ := mapFile(t, m.open("f", unix.O_RDONLY))
	copyMapping(1)
	opened := m.open("f", unix.O_RDONLY)
	rewriting := m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	transferCall(readBySendfile).expectContent(t, opened, 0, "old")
	check(t, rewriting.Close())
	if actual := copyMapping(3); actual != "old" {
		t.Errorf("mapping = %q, expected the old content", actual)
	}
}

func TestKernelLearnsOfGrowthWithoutStat(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	opened := b.open("f", unix.O_RDWR)
	check(t, os.Rename(a.getPath("f"), a.getPath("g")))
	a.append("g", "y")
	a.patch("g", 0, "x")
	waitUntil(t, "a transfer finds the byte", func() bool { return must(readBySendfile(opened, 0, 9)) == "x" })
}

func TestConcurrentTransfersNeverMixRewrites(t *testing.T) {
	a, b, _ := startMounts(t)
	getContent := func(letter byte) string { return strings.Repeat(string(letter), 200_000+int(letter)%5*9000) }
	a.write("f", getContent(1))
	must(readBySendfile(b.open("f", unix.O_RDONLY), 0, 1))
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				opened := b.open("f", unix.O_RDONLY)
				content, err := readBySendfile(opened, 0, 1<<20)
				_ = opened.Close()
				if err != nil || content == "" || content != getContent(content[0]) {
					t.Errorf("transferred %d bytes with error %v, expected one whole version", len(content), err)
					return
				}
			}
		})
	}
	for round := range 100 {
		[]*testMount{a, b}[round%2].write("f", getContent(byte(2+round)))
	}
	isDone.Store(true)
	readers.Wait()
}

func TestDescriptorOfEmptyFileBypassesPageCache(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	opened := b.open("f", unix.O_RDONLY)
	waitUntil(t, "the descriptor has O_DIRECT", func() bool {
		return must(unix.FcntlInt(opened.Fd(), unix.F_GETFL, 0))&unix.O_DIRECT != 0
	})
	a.append("f", "x")
	transferCall(readBySendfile).expectContent(t, opened, 0, "x")
}

func TestTransferSeesUncommittedWrites(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "")
	appending := m.open("f", unix.O_RDWR|unix.O_APPEND)
	must(appending.WriteString("one"))
	transferCall(readBySendfile).expectContent(t, m.open("f", unix.O_RDWR), 0, "one")
	must(appending.WriteString("two"))
	check(t, unix.Access(m.getPath("f"), unix.F_OK))
	must(appending.WriteString("six"))
	if offset := must(appending.Seek(0, io.SeekCurrent)); offset != 9 {
		t.Errorf("offset after three appends = %d, expected 9", offset)
	}
	onOtherNode := m.open("f", unix.O_RDONLY)
	must(appending.WriteString("ten"))
	transferCall(readBySendfile).expectContent(t, onOtherNode, 9, "ten")
}

func TestShrinkingLeavesPagesInSocketAlone(t *testing.T) {
	a, b, _ := startMounts(t)
	const content = "a response that the client has not read"
	a.write("f", content)
	opened, pending := b.open("f", unix.O_RDONLY), startDownload(t, len(content))
	byPath := b.open("f", unix.O_PATH)
	must(sendFile(pending.sockets[0], int(opened.Fd()), nil, len(content)))
	check(t, opened.Close())
	a.write("f", "short")
	must(byPath.Stat())
	b.expectContent("f", "short")
	received := make([]byte, len(content))
	must(unix.Read(pending.sockets[1], received))
	if string(received) != content {
		t.Errorf("the client received %q, expected %q", received, content)
	}
}

func TestTransferIsFreshAfterDirectFlagIsCleared(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	opened := b.open("f", unix.O_RDONLY)
	waitUntil(t, "the descriptor has O_DIRECT", func() bool {
		return must(unix.FcntlInt(opened.Fd(), unix.F_GETFL, 0))&unix.O_DIRECT != 0
	})
	for _, content := range []string{"one", "two", "six"} {
		must(unix.FcntlInt(opened.Fd(), unix.F_SETFL, 0))
		a.patch("f", 0, content)
		must(opened.Stat())
		transferCall(readBySendfile).expectContent(t, opened, 0, content)
	}
}

// The requests of a descriptor that was opened with O_DIRECT equal those of a kernel whose splice bypasses the page cache.
func TestTransferWithoutPageCacheKeepsItsVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	const size = 300_000
	first, second := objecttest.GenerateBytes(1, size), objecttest.GenerateBytes(2, size)
	for _, hasLateDownload := range []bool{false, true} {
		a.write("f", string(first))
		opened, early, late := b.open("f", unix.O_RDONLY|unix.O_DIRECT), startDownload(t, size), startDownload(t, size)
		early.sendPart(opened)
		early.sendPart(opened)
		a.write("f", string(second))
		for isActive := true; isActive; {
			isActive = hasLateDownload && late.sendPart(opened)
			isActive = early.sendPart(opened) || isActive
		}
		require.True(t, bytes.Equal(early.received, first), "the early download has mixed versions")
		require.True(t, !hasLateDownload || bytes.Equal(late.received, second), "the late download lacks the second version")
	}
}
