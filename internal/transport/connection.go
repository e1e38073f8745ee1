package transport

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/security"
)

const (
	// A dialled connection that has sent something is probed every probeInterval
	// until the peer answers. Probes are counted rather than timed, so that a
	// pause of this process does not close healthy connections.
	probeInterval       = 250 * time.Millisecond
	maxUnansweredProbes = 8
)

var errPeerSilent = fmt.Errorf("peer was silent for %v", maxUnansweredProbes*probeInterval)

// connection is one TLS connection. The side that dialled it sends requests,
// and the side that accepted it sends replies. It queues frames while it is
// being dialled.
type connection struct {
	// network is nil in a client.
	network *Network
	// peer is nil on the accepting side.
	peer *Peer
	// link is nil unless faults are injected.
	link *faultyLink
	// sentCounters is nil in a client.
	sentCounters *trafficCounters
	calls        callTable
	closed       chan struct{}

	// attach sets these fields before the reader starts.
	socket     *socket
	tls        *tls.Conn
	credential *security.Credential

	mutex    sync.Mutex
	closeErr error
	sendQueue
	probeTimer           *time.Timer
	isProbing            bool
	unansweredProbeCount int
}

func newConnection(network *Network, peer *Peer) *connection {
	c := &connection{network: network, peer: peer, closed: make(chan struct{})}
	// No flush can start before attach.
	c.isFlushing = true
	return c
}

// attach starts writing to an authenticated socket. It returns false if c is closed.
func (c *connection) attach(established *session) bool {
	socket := established.socket
	socket.isCollecting, socket.beforeRead, socket.afterRead = true, c.uncork, c.cork
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		socket.Close()
		return false
	}
	c.socket, c.tls, c.credential, c.isFlushing = socket, established.tls, established.credential, false
	c.startProbing()
	c.flushAndUnlock(true)
	return true
}

// close is idempotent. It runs the callbacks of pending calls.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		return
	}
	c.closeErr, c.pending, c.delayed = cause, nil, nil
	socket := c.socket
	c.mutex.Unlock()
	close(c.closed)
	outcome := ErrNotSent
	if socket != nil {
		outcome = ErrNoReply
		socket.Close()
	}
	if c.peer != nil {
		c.peer.handleClose(c, cause)
		c.calls.close(outcome, fmt.Errorf("connection to %s: %w", c.peer.name, cause))
	}
}

func (c *connection) startCall(method Method, request codec.Message, timeout time.Duration, done func([]byte, error)) (*callTable, uint32, error) {
	id, err := c.calls.add(timeout, done)
	if err != nil {
		return nil, 0, err
	}
	header := frameHeader{kind: frameCall, method: method, callID: id, timeoutMicroseconds: toTimeoutMicroseconds(timeout)}
	if err := c.enqueue(header, request, maxQueuedBytes); err != nil && c.calls.remove(id) != nil {
		return nil, 0, fmt.Errorf("%w: connection to %s: %w", ErrNotSent, c.peer.name, err)
	}
	return &c.calls, id, nil
}

func (c *connection) sendReply(kind frameKind, callID uint32, message codec.Message) {
	if c.enqueue(frameHeader{kind: kind, callID: callID}, message, maxQueuedReplyBytes) != nil {
		// An error such as ErrOverloaded would claim that the handler did nothing.
		_ = c.enqueue(frameHeader{kind: frameReplyDropped, callID: callID}, nil, 2*maxQueuedReplyBytes)
	}
}

// readFrames dispatches frames until the connection fails, then closes it.
func (c *connection) readFrames() {
	reader := bufio.NewReaderSize(c.tls, 1<<10)
	for {
		header, payload, err := readFrame(reader)
		if err != nil {
			c.close(err)
			return
		}
		switch {
		case header.kind == framePing:
			_ = c.enqueue(frameHeader{kind: framePong}, nil, 2*maxQueuedReplyBytes)
		case header.kind == framePong:
		case header.kind > frameCall:
			c.calls.complete(header.kind, header.callID, payload)
		case c.peer == nil:
			c.network.dispatch(header, payload, c.credential, c)
		}
	}
}

func readFrame(reader *bufio.Reader) (frameHeader, []byte, error) {
	data, err := reader.Peek(headerBytes)
	if err != nil {
		return frameHeader{}, nil, err
	}
	header, err := parseHeader(data)
	if err != nil {
		return header, nil, err
	}
	_, _ = reader.Discard(headerBytes) // Peek has buffered these bytes.
	payload := make([]byte, header.payloadBytes)
	_, err = io.ReadFull(reader, payload)
	return header, payload, err
}

// startProbing arms dead-connection detection. The caller holds c.mutex.
func (c *connection) startProbing() {
	if c.isProbing || c.peer == nil || c.socket == nil {
		return
	}
	c.isProbing, c.unansweredProbeCount = true, 0
	c.socket.hasProgressed.Store(false)
	if c.probeTimer == nil {
		c.probeTimer = time.AfterFunc(probeInterval, c.probe)
	} else {
		c.probeTimer.Reset(probeInterval)
	}
}

func (c *connection) probe() {
	hasCalls := c.calls.hasPending()
	c.mutex.Lock()
	if c.closeErr != nil || c.socket.hasProgressed.Load() {
		if c.isProbing = false; hasCalls && c.closeErr == nil {
			c.startProbing()
		}
		c.mutex.Unlock()
		return
	}
	c.unansweredProbeCount++
	isDead := c.unansweredProbeCount >= maxUnansweredProbes
	c.probeTimer.Reset(probeInterval)
	c.mutex.Unlock()
	if isDead {
		c.close(errPeerSilent)
	} else {
		_ = c.enqueue(frameHeader{kind: framePing}, nil, maxQueuedReplyBytes)
	}
}
