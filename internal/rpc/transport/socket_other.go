//go:build !linux

package transport

import (
	"slices"
	"time"
)

// rawSocket is empty, because this socket uses only the blocking calls of net.TCPConn.
type rawSocket struct{}

func (*socket) initializeRawSocket() error { return nil }

// getMinRoundTrip returns zero, which means unknown.
func (*socket) getMinRoundTrip() time.Duration { return 0 }

// isClosedByPeer returns false, which means unknown.
func (*socket) isClosedByPeer() bool { return false }

func (*socket) delayAcknowledgements() {}

// fillReadBuffer waits for input and sets s.unread.
func (s *socket) fillReadBuffer() error {
	s.prepareReadBuffer()
	count, err := s.TCPConn.Read(s.readBuffer)
	s.unread = s.readBuffer[:count]
	s.bytesSinceYield += count
	return err
}

// flush writes the collected ciphertext and reports whether none is left. Without
// mayBlock it leaves everything to the writer goroutine.
func (s *socket) flush(mayBlock bool) (isComplete bool, err error) {
	const progressBytes = 64 << 10
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !mayBlock {
		return len(s.ciphertext) == 0, nil
	}
	for chunk := range slices.Chunk(s.ciphertext, progressBytes) {
		_, err = s.TCPConn.Write(chunk)
		if err != nil {
			return false, err
		}
		// The kernel would accept small writes, such as probes, for a dead peer almost indefinitely.
		if len(chunk) == progressBytes {
			s.hasProgressed.Store(true)
		}
	}
	s.clearCiphertext()
	return true, nil
}
