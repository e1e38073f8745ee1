package fusedevice

import (
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// The kernel queues a RELEASE before close returns, but does not wait for it (fuse_file_put in
// fs/fuse/file.c). The device delivers in order.

// readLock is held during a read of the device and, if that returns a RELEASE, until the reply.
type readLock struct {
	sync.Mutex
	_ cpu.CacheLinePad
}

func (s *Server) readDevice(current *reader) (uintptr, unix.Errno) {
	for !s.readLocks[current.lockIndex].TryLock() {
		current.lockIndex = (current.lockIndex + 1) % len(s.readLocks)
	}
	buffer := unsafe.Pointer(current.buffer)
	length, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s.device), uintptr(buffer), inputBufferSize)
	if errno != 0 || (*fuse.InHeader)(buffer).Opcode != OpRelease {
		s.readLocks[current.lockIndex].Unlock()
	}
	return length, errno
}

func (s *Server) answerDeviceRequest(request *Request) {
	if request.Opcode == OpRelease {
		defer s.readLocks[request.reader.lockIndex].Unlock()
	}
	s.beginRequest(request)
}

// WaitForReleases returns nil once the handler has finished the RELEASE of every earlier close.
// sendRequest must make a system call that waits for a reply of this server.
func (s *Server) WaitForReleases(sendRequest func() error) error {
	err := sendRequest()
	for index := range s.readLocks {
		s.readLocks[index].waitForHolder()
	}
	return err
}

func (l *readLock) waitForHolder() {
	l.Lock()
	defer l.Unlock()
}
