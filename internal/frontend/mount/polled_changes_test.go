package mount

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// getCachedSize sends no request.
func getCachedSize(opened *os.File) int {
	var cached unix.Statx_t
	must(0, unix.Statx(int(opened.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
	return int(cached.Size)
}

func TestPollFindsRemoteGrowthBesideBufferedAppend(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Append, &hold)
	a.write("log", "0000")
	appending, reader := a.open("log", unix.O_WRONLY|unix.O_APPEND), a.open("log", unix.O_RDONLY)
	// The file stays dirty while its write-back is held.
	held, released := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	hold.Store(new(func() {
		close(held)
		<-released
	}))
	must(appending.WriteString("2"))
	<-held
	b.append("log", "1111")
	waitUntil(t, "a poll has raised the cached size", func() bool { return getCachedSize(reader) == 8 })
	release()
	require.Equal(t, "11", must(readBySendfile(reader, 6, 2)))
	check(t, appending.Close())
	b.expectContent("log", "000011112")
}

// mapperScript opens the file. For each line of input it prints the start of a new mapping.
const mapperScript = `exec python3 -uc '
import ctypes, os, sys
map_file = ctypes.CDLL(None).mmap
map_file.restype = ctypes.c_void_p
map_file.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
descriptor = os.open("f", os.O_RDONLY)
print()
for _ in sys.stdin: print(ctypes.string_at(map_file(None, 3, 1, 2, descriptor, 0), 3).decode())'`

func TestNewMappingIsFreshBesideMappingOfOtherProcess(t *testing.T) {
	for name, testCase := range map[string]struct{ isMappedTwice, hasUntouchedMapping bool }{
		"first mapping of the process": {}, "second mapping": {isMappedTwice: true}, "no cached page": {hasUntouchedMapping: true},
	} {
		t.Run(strings.ReplaceAll(name, " ", "_"), func(t *testing.T) {
			a, b, _ := startMounts(t)
			a.write("f", "old")
			opened, readNewMapping := a.open("f", unix.O_RDONLY), a.startJob(mapperScript)
			if testCase.isMappedTwice {
				require.Equal(t, "old\n", readNewMapping())
			}
			copyMapping, _ := mapLength(t, opened, 3)
			require.Equal(t, "old", copyMapping(3))
			if testCase.hasUntouchedMapping {
				mapLength(t, opened, 3)
			}
			// The kernel's size grows after the poll has looked for mappings.
			const content = "new and longer"
			b.write("f", content)
			waitUntil(t, "a poll has found the rewrite", func() bool { return getCachedSize(opened) == len(content) })
			require.Equal(t, "new\n", readNewMapping())
		})
	}
}

func TestSeekToEndBesideOtherReaderGivesNoOldSize(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "the old content")
	reader := m.open("f", unix.O_RDONLY)
	seek := m.startJob(`exec python3 -uc '
import errno, os
first = os.open("f", os.O_RDWR)
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
print(); input()
try: print(os.lseek(first, 0, os.SEEK_END))
except OSError as error: print(errno.errorcode[error.errno])
input()'`)
	require.Equal(t, "ESTALE\n", seek())
	require.Equal(t, "the old content", must(m.readByCopyFileRange(reader, 0, 100)))
}

// runAfterRewriteOfMapping makes a process map a file, and returns the output of its statements after a poll has found a rewrite.
func runAfterRewriteOfMapping(t *testing.T, hasOtherReader bool, statements string) string {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	// The kernel's size shows the poll.
	flags := unix.O_PATH
	if hasOtherReader {
		flags = unix.O_RDONLY
	}
	opened, resume := a.open("f", flags), a.startJob(`exec python3 -uc '
import ctypes, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open("f", os.O_RDONLY)
map_file = lambda: ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), 1, 2, descriptor, ctypes.c_long(0)))
ctypes.string_at(address := map_file(), 3)
print(); input()
`+statements+`
print(ctypes.string_at(address, 3).decode())'`)
	const content = "new and longer"
	b.write("f", content)
	waitUntil(t, "a poll has found the rewrite", func() bool { return getCachedSize(opened) == len(content) })
	return strings.TrimSpace(resume())
}

// dropPages has the effect of a reclaim: MADV_DONTNEED unmaps the pages, and POSIX_FADV_DONTNEED frees them.
const dropPages = "libc.madvise(address, ctypes.c_size_t(3), 4); os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)"

func TestMappingKeepsContentThroughReclaimBesideReader(t *testing.T) {
	require.Equal(t, "old", runAfterRewriteOfMapping(t, true, dropPages))
}

func TestRepeatedMappingIsFreshBesideOtherReader(t *testing.T) {
	// MAP_FIXED replaces the mapping in one step, so no poll falls in between.
	content := runAfterRewriteOfMapping(t, true, "libc.mmap(address, ctypes.c_size_t(3), 1, 0x12, descriptor, ctypes.c_long(0))")
	expectedfailure.Run(t, "A repeated mapping shows the previous version", func(t require.TestingT) { require.Equal(t, "new", content) })
}

func TestMappingKeepsContentThroughReclaim(t *testing.T) {
	content := runAfterRewriteOfMapping(t, false, dropPages)
	expectedfailure.Run(t, "A private mapping changes after a reclaim", func(t require.TestingT) { require.Equal(t, "old", content) })
}
