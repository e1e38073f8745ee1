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
