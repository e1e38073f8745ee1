package transport

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	minReadBufferBytes = 2 << 10
	maxReadBufferBytes = 128 << 10
)

// socket is the net.Conn beneath TLS. After the handshake, Write only collects
// ciphertext, so that many records share one system call and a sender can
// attempt that call without the risk of blocking.
//
// The descriptor is non-blocking, so system calls bypass the scheduler: an
// ordinary one wakes the runtime's monitor thread, which costs as much again.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// hasProgressed is set whenever the peer is seen to send or accept bytes.
	hasProgressed atomic.Bool

	// Only the reader goroutine uses these fields. beforeRead runs each time the
	// buffered input is exhausted.
	beforeRead, afterRead func()
	readBuffer, unread    []byte
	framesSinceWait       int
	bytesSinceYield       int
	readErrno             syscall.Errno
	readCallback          func(descriptor uintptr) bool

	// writeMutex is needed because TLS writes alerts from the reader goroutine.
	writeMutex          sync.Mutex
	isCollecting        bool
	ciphertext          []byte
	writtenBytes        int
	mayBlock, hasWaited bool
	writeErrno          syscall.Errno
	writeCallback       func(descriptor uintptr) bool
}

func newSocket(connection net.Conn) (*socket, error) {
	tcp, _ := connection.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: tcp, raw: raw, readBuffer: make([]byte, minReadBufferBytes), beforeRead: func() {}, afterRead: func() {}}
	s.readCallback, s.writeCallback = s.readDescriptor, s.writeDescriptor
	return s, nil
}

func (s *socket) readDescriptor(descriptor uintptr) bool {
	count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&s.readBuffer[0])), uintptr(len(s.readBuffer)), 0, 0, 0)
	if s.readErrno = errno; errno == 0 {
		s.unread, s.bytesSinceYield = s.readBuffer[:count], s.bytesSinceYield+int(count)
	} else {
		s.framesSinceWait, s.bytesSinceYield = 0, 0
	}
	return errno != syscall.EAGAIN
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		// A stream must not keep the processor from leases and elections for 10 ms at a time.
		if s.beforeRead(); s.bytesSinceYield >= writeChunkBytes {
			s.bytesSinceYield = 0
			runtime.Gosched()
		}
		if err := s.raw.Read(s.readCallback); err != nil {
			return 0, err
		}
		switch {
		case s.readErrno != 0:
			return 0, os.NewSyscallError("recvfrom", s.readErrno)
		case len(s.unread) == 0:
			return 0, io.EOF
		case len(s.unread) == len(s.readBuffer) && len(s.readBuffer) < maxReadBufferBytes:
			s.readBuffer = make([]byte, 2*len(s.readBuffer))
		}
		s.hasProgressed.Store(true)
		s.afterRead()
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isCollecting {
		return s.TCPConn.Write(data)
	}
	s.writeMutex.Lock()
	s.ciphertext = append(s.ciphertext, data...)
	s.writeMutex.Unlock()
	return len(data), nil
}

func (s *socket) writeDescriptor(descriptor uintptr) bool {
	for s.writtenBytes < len(s.ciphertext) {
		data := s.ciphertext[s.writtenBytes:]
		count, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
		if errno == syscall.EAGAIN {
			s.hasWaited = true
			return !s.mayBlock
		}
		if s.writeErrno = errno; errno != 0 {
			return true
		}
		if s.writtenBytes += int(count); s.hasWaited {
			s.hasWaited = false
			s.hasProgressed.Store(true)
		}
	}
	s.ciphertext, s.writtenBytes = s.ciphertext[:0], 0
	return true
}

// flush writes the collected ciphertext and reports whether none is left.
func (s *socket) flush(mayBlock bool) (isComplete bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mayBlock = mayBlock
	if err := s.raw.Write(s.writeCallback); err != nil {
		return false, err
	}
	if s.writeErrno != 0 {
		return false, os.NewSyscallError("sendto", s.writeErrno)
	}
	return len(s.ciphertext) == 0, nil
}
