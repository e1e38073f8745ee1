package fusedevice

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// The kernel queues a RELEASE before close returns, but does not wait for it (fuse_file_put in
// fs/fuse/file.c). The device delivers in order. A RELEASE or RELEASEDIR is a background request, and the
// only kind that this server has enabled. Beyond the limit of those it waits outside that order (flush_bg_queue
// in fs/fuse/dev.c).

const maxBackgroundRequests = 4096

// getBackgroundLimit returns at most the connection's limit, which the kernel lowers for an unprivileged server.
var getBackgroundLimit = sync.OnceValue(func() uint64 {
	text, _ := os.ReadFile("/sys/module/fuse/parameters/max_user_bgreq")
	limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	if err != nil {
		// The kernel allows this many with 1 GiB of memory.
		return 334
	}
	return min(limit, maxBackgroundRequests)
})

// readLock is held during a read of the device and, if that returns a background request, until the reply.
type readLock struct {
	sync.Mutex
	_ cpu.CacheLinePad
}

func isBackground(opcode uint32) bool { return opcode == OpRelease || opcode == OpReleaseDir }

func (s *Server) readDevice(current *reader) (uintptr, unix.Errno) {
	for !s.readLocks[current.lockIndex].TryLock() {
		current.lockIndex = (current.lockIndex + 1) % len(s.readLocks)
	}
	buffer := unsafe.Pointer(current.buffer)
	length, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s.device), uintptr(buffer), inputBufferSize)
	if errno != 0 || !isBackground((*fuse.InHeader)(buffer).Opcode) {
		s.readLocks[current.lockIndex].Unlock()
	}
	return length, errno
}

func (s *Server) answerDeviceRequest(request *Request) {
	if isBackground(request.Opcode) {
		defer s.readLocks[request.reader.lockIndex].Unlock()
		defer s.backgroundCount.Add(1)
	}
	s.beginRequest(request)
}

// WaitForReleases returns nil once the handler has finished the RELEASE of every earlier close of one of nodeIDs,
// which are regular files. It needs no access to the mount point.
func (s *Server) WaitForReleases(ctx context.Context, nodeIDs []uint64) error {
	for {
		initialCount := s.backgroundCount.Load()
		// The kernel knows a node until its last RELEASE has been answered.
		isQueued := slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool {
			_, errno := s.retrieve(ctx, nodeID, 0)
			return errno == 0
		})
		for index := range s.readLocks {
			s.readLocks[index].waitForHolder()
		}
		// If a RELEASE was waiting for the limit, that many others preceded the retrieval.
		if ctx.Err() != nil || !isQueued || s.backgroundCount.Load()-initialCount < getBackgroundLimit() {
			return context.Cause(ctx)
		}
	}
}

func (l *readLock) waitForHolder() {
	l.Lock()
	defer l.Unlock()
}
