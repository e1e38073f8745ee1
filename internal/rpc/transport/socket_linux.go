package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket makes system calls on the non-blocking descriptor without notifying the Go
// scheduler: an ordinary call wakes the runtime's monitor thread, which costs as much again.
type rawSocket struct {
	raw syscall.RawConn

	// Only the reader goroutine uses these fields.
	readErrno    syscall.Errno
	readCallback func(descriptor uintptr) bool

	// socket.writeMutex guards these fields.
	writtenBytes        int
	mayBlock, hasWaited bool
	writeErrno          syscall.Errno
	writeCallback       func(descriptor uintptr) bool
}

func (s *socket) initializeRawSocket() (err error) {
	s.readCallback, s.writeCallback = s.readDescriptor, s.writeDescriptor
	s.raw, err = s.SyscallConn()
	return err
}

// fillReadBuffer waits for input and sets s.unread, which stays empty at end of file.
func (s *socket) fillReadBuffer() error {
	err := s.raw.Read(s.readCallback)
	if err == nil && s.readErrno != 0 {
		return os.NewSyscallError("recvfrom", s.readErrno)
	}
	return err
}

// getMinRoundTrip returns the lowest round trip that TCP has measured recently, or zero.
func (s *socket) getMinRoundTrip() (roundTrip time.Duration) {
	// Control fails only on a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// isClosedByPeer reports whether the next read would find the end of the input. It does not wait.
func (s *socket) isClosedByPeer() (isClosed bool) {
	// Control fails only on a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) {
		count, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		isClosed = err == nil && count == 0
	})
	return isClosed
}

// delayAcknowledgements lets the next write carry the acknowledgement of what arrives before it.
func (s *socket) delayAcknowledgements() {
	// It fails only on a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) {
		var isQuick int32
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	})
}

func (s *socket) readDescriptor(descriptor uintptr) bool {
	s.prepareReadBuffer()
	count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&s.readBuffer[0])), uintptr(len(s.readBuffer)), 0, 0, 0)
	s.readErrno = errno
	if errno == 0 {
		s.unread, s.bytesSinceYield = s.readBuffer[:count], s.bytesSinceYield+int(count)
	} else {
		s.framesSinceWait, s.bytesSinceYield = 0, 0
		s.releaseReadBuffer()
	}
	return errno != syscall.EAGAIN
}

// releaseReadBuffer precedes a wait for input.
func (s *socket) releaseReadBuffer() {
	if len(s.readBuffer) > maxOwnedBufferBytes {
		releaseSocketBuffer(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
}

func (s *socket) writeDescriptor(descriptor uintptr) bool {
	for s.writtenBytes < len(s.ciphertext) {
		data := s.ciphertext[s.writtenBytes:]
		count, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
		if errno == syscall.EAGAIN {
			s.hasWaited = true
			return !s.mayBlock
		}
		s.writeErrno = errno
		if errno != 0 {
			return true
		}
		s.writtenBytes += int(count)
		if s.hasWaited {
			s.hasWaited = false
			s.hasProgressed.Store(true)
		}
	}
	s.clearCiphertext()
	s.writtenBytes = 0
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
