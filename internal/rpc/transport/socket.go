package transport

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	minReadBufferBytes = 2 << 10
	maxReadBufferBytes = 128 << 10
)

// socket is the net.Conn beneath TLS. After the handshake, Write only collects
// ciphertext, so that many records share one system call and a sender can
// attempt that call without the risk of blocking.
type socket struct {
	*net.TCPConn
	rawSocket
	isClosed atomic.Bool
	// hasProgressed is set whenever the peer is seen to send or accept bytes.
	hasProgressed atomic.Bool

	// Only the reader goroutine uses these fields. beforeRead runs each time the
	// buffered input is exhausted.
	beforeRead, afterRead func()
	readBuffer, unread    []byte
	readBufferBytes       int
	framesSinceWait       int
	bytesSinceYield       int

	// writeMutex is needed because TLS writes alerts from the reader goroutine.
	writeMutex          sync.Mutex
	isCollecting        bool
	ciphertext          []byte
	lastCiphertextBytes int
}

func newSocket(connection net.Conn) (*socket, error) {
	tcp, _ := connection.(*net.TCPConn)
	s := &socket{TCPConn: tcp, readBufferBytes: minReadBufferBytes}
	s.beforeRead, s.afterRead = func() {}, func() {}
	err := s.initializeRawSocket()
	if err != nil {
		return nil, err
	}
	err = scheduler.addSocket()
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Close is idempotent.
func (s *socket) Close() error { return s.detach().Close() }

// detach ends the use of s, and returns its connection.
func (s *socket) detach() *net.TCPConn {
	wasClosed := s.isClosed.Swap(true)
	if !wasClosed {
		scheduler.removeSocket()
	}
	return s.TCPConn
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		// A stream must not keep the processor from leases and elections for 10 ms at a time.
		s.beforeRead()
		if s.bytesSinceYield >= writeChunkBytes {
			s.bytesSinceYield = 0
			runtime.Gosched()
		}
		err := s.fillReadBuffer()
		if err != nil {
			return 0, err
		}
		switch {
		case len(s.unread) == 0:
			return 0, io.EOF
		case len(s.unread) == len(s.readBuffer) && len(s.readBuffer) < maxReadBufferBytes:
			s.readBufferBytes *= 2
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
	s.appendCiphertext(data)
	s.writeMutex.Unlock()
	return len(data), nil
}
