package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

const (
	openAndFork  = "descriptor = os.open(\"f\", os.O_RDONLY)\nif os.fork(): os.wait(); os._exit(0)"
	openInThread = `
thread = threading.Thread(target=lambda: globals().update(descriptor=os.open("f", os.O_RDONLY)))
thread.start(); thread.join()
while os.path.exists(f"/proc/self/task/{thread.native_id}"): pass`
	mapAndRead = "ctypes.string_at(address := map_file(), 3)"
)

// runAroundRewrite makes a process run before, and then after once a poll has found a rewrite. It returns the bytes at address.
// The test's process has the file open too, and has mapped it if isMapped.
func runAroundRewrite(t *testing.T, isMapped bool, before, after string) string {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	opened, resume := a.open("f", unix.O_RDONLY), a.startJob(`exec python3 -uc '
import ctypes, os, threading
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
map_file = lambda: ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), 1, 2, descriptor, ctypes.c_long(0)))
`+before+`
print(); input()
`+after+`
print(ctypes.string_at(address, 3).decode())'`)
	if isMapped {
		copyMapping, _ := mapLength(t, opened, 3)
		require.Equal(t, "old", copyMapping(3))
	}
	const content = "new and longer"
	b.write("f", content)
	waitUntil(t, "a poll has found the rewrite", func() bool { return getCachedSize(opened) == len(content) })
	return strings.TrimSpace(resume())
}

func TestFirstMappingIsFreshInOtherThreadThanOpener(t *testing.T) {
	for name, opening := range map[string]string{"child": openAndFork, "exited_thread": openInThread} {
		t.Run(name, func(t *testing.T) { require.Equal(t, "new", runAroundRewrite(t, true, opening, mapAndRead)) })
	}
}

func TestMappingOfChildKeepsContentThroughReclaim(t *testing.T) {
	require.Equal(t, "old", runAroundRewrite(t, false, openAndFork+"\n"+mapAndRead, dropPages))
}

func TestSecondMappingOfChildIsFresh(t *testing.T) {
	content := runAroundRewrite(t, false, openAndFork+"\n"+mapAndRead, mapAndRead)
	expectedfailure.Run(t, "A repeated mapping shows the previous version", func(t require.TestingT) { require.Equal(t, "new", content) })
}
