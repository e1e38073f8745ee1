package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	// A dialled connection that has sent something is probed every probeInterval
	// until the peer answers. Probes are counted rather than timed, so that a
	// pause of this process does not close healthy connections.
	probeInterval       = 250 * time.Millisecond
	maxUnansweredProbes = 8
	// framesPerYield keeps the reader of a client with a backlog from running for
	// the scheduler's whole 10 ms, which would delay leases and elections.
	framesPerYield = 64
)

var errPeerSilent = fmt.Errorf("peer was silent for at least %v", maxUnansweredProbes*probeInterval)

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
	// unansweredCount is the calls that the accepting side has yet to reply to.
	unansweredCount atomic.Int64
	// reservations and awaitedBytes implement Request.ReserveReply.
	reservations *semaphore.Weighted
	awaitedBytes atomic.Int64
	// incomingBytes is the size of the large request that is being read, or zero.
	incomingBytes atomic.Int64
	closed        chan struct{}
	// isBeingReplaced is set by applyRoute.
	isBeingReplaced atomic.Bool
	// carriesReads is set by noteMethod.
	carriesReads atomic.Bool
	queueDelay   *queueDelayEstimator

	// attach sets these fields before the reader starts.
	socket     *socket
	tls        *tls.Conn
	credential *security.Credential
	// relay is nil on a direct connection.
	relay *cluster.Node

	mutex    sync.Mutex
	closeErr error
	// versions holds all that are supported until attach, and then the negotiated one.
	versions protocol.Range
	sendQueue
	probeTimer           *time.Timer
	isProbing            bool
	unansweredProbeCount int
}

func newConnection(network *Network, peer *Peer) *connection {
	c := &connection{network: network, peer: peer, closed: make(chan struct{}), reservations: semaphore.NewWeighted(maxReservedBytes)}
	// No flush can start before attach.
	c.isFlushing = true
	c.versions, c.queueDelay = protocol.GetSupported(), &processQueueDelay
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
	c.relay = established.relay
	c.selectVersion(established.version)
	c.startProbing()
	c.flushAndUnlock(flushNow)
	return true
}

// hideEndOfFile keeps only the text of a socket's end of file, which the caller of a
// stream's Read would take for the end of that stream.
func hideEndOfFile(cause error) error {
	if errors.Is(cause, io.EOF) || errors.Is(cause, io.ErrUnexpectedEOF) {
		return errors.New(cause.Error())
	}
	return cause
}

// close is idempotent. It runs the callbacks of pending calls.
func (c *connection) close(cause error) {
	cause = hideEndOfFile(cause)
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		return
	}
	for _, buffer := range slices.Concat(c.pending, c.delayed) {
		c.releaseBuffer(buffer)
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
	c.noteMethod(method)
	header := frameHeader{kind: frameCall, method: method, callID: id, timeoutMicroseconds: toTimeoutMicroseconds(timeout)}
	if err := c.enqueue(header, request, maxQueuedBytes); err != nil && c.calls.remove(id) != nil {
		return nil, 0, fmt.Errorf("%w: connection to %s: %w", ErrNotSent, c.peer.name, err)
	}
	return &c.calls, id, nil
}

func (c *connection) sendReply(header frameHeader, message codec.Message) {
	c.unansweredCount.Add(-1)
	if c.enqueue(header, message, maxQueuedReplyBytes) != nil {
		c.reservations.Release(header.reservedBytes)
		// An error such as ErrOverloaded would claim that the handler did nothing.
		_ = c.enqueue(frameHeader{kind: frameReplyDropped, callID: header.callID}, nil, 2*maxQueuedReplyBytes)
	}
	c.network.unreadReplies.recordReply(c)
}

// readFrames dispatches frames until the connection fails, then closes it.
func (c *connection) readFrames() {
	reader, transient := bufio.NewReaderSize(c.tls, 1<<10), new(Request)
	for {
		if err := c.readFrame(reader, transient); err != nil {
			c.close(err)
			return
		}
	}
}

// readFrame handles one frame. A transient handler gets it in transient.
func (c *connection) readFrame(reader *bufio.Reader, transient *Request) error {
	header, err := readHeader(reader)
	if err != nil {
		return err
	}
	isRequest := header.kind <= frameCall && c.peer == nil
	var registered *registeredHandler
	if isRequest {
		registered = c.network.handlers[header.method].Load()
	}
	isTransient := registered != nil && registered.isTransient
	isLarge := c.peer == nil && header.payloadBytes >= minUnreadBytes
	if isLarge {
		c.incomingBytes.Store(int64(header.payloadBytes))
		c.network.unreadReplies.recordReply(c)
	}
	payload, err := readPayload(reader, int(header.payloadBytes), isTransient)
	if isLarge {
		c.incomingBytes.Store(0)
	}
	switch {
	case err != nil:
		return err
	case isRequest:
		request := transient
		if !isTransient {
			request = new(Request)
		}
		*request = (Request{Payload: payload, Credential: c.credential})
		if header.kind == frameCall {
			c.unansweredCount.Add(1)
			c.noteMethod(header.method)
		}
		c.network.dispatch(registered, header, request, c)
		c.socket.framesSinceWait++
		if c.socket.framesSinceWait%framesPerYield == 0 && c.credential.Node == 0 {
			c.yield()
		}
	case header.kind == framePing:
		_ = c.enqueue(frameHeader{kind: framePong}, nil, 2*maxQueuedReplyBytes)
	case header.kind == framePong:
		c.handlePong(clock.GetUptime())
	case header.kind > frameCall:
		c.calls.complete(header.kind, header.callID, payload)
	}
	return nil
}

func readHeader(reader *bufio.Reader) (frameHeader, error) {
	data, err := readPayload(reader, headerBytes, true)
	if err != nil {
		return frameHeader{}, err
	}
	return parseHeader(data)
}

// readPayload returns the next size bytes. If mayAlias is set, they are valid
// only until the next read.
func readPayload(reader *bufio.Reader, size int, mayAlias bool) (payload []byte, err error) {
	if mayAlias && size <= reader.Size() {
		payload, err = reader.Peek(size)
		if err == nil {
			_, err = reader.Discard(size)
		}
		return payload, err
	}
	payload = allocatePayload(size)
	_, err = io.ReadFull(reader, payload)
	return payload, err
}

// startProbing arms dead-connection detection. The caller holds c.mutex.
func (c *connection) startProbing() {
	if c.isProbing || c.peer == nil || c.socket == nil {
		return
	}
	c.isProbing, c.unansweredProbeCount = true, 0
	c.socket.hasProgressed.Store(false)
	if c.probeTimer == nil {
		c.probeTimer = time.AfterFunc(getProbeDelay(), c.probe)
	} else {
		c.probeTimer.Reset(getProbeDelay())
	}
}

func (c *connection) probe() {
	hasCalls := c.calls.count.Load() > 0
	c.mutex.Lock()
	if c.closeErr != nil || c.socket.hasProgressed.Load() {
		c.isProbing = false
		if hasCalls && c.closeErr == nil {
			c.startProbing()
		}
		c.mutex.Unlock()
		return
	}
	c.unansweredProbeCount++
	isDead := c.unansweredProbeCount >= maxUnansweredProbes*c.peer.getTimeoutFactor()
	c.probeTimer.Reset(getProbeDelay())
	c.mutex.Unlock()
	if isDead {
		c.close(errPeerSilent)
	} else {
		_ = c.enqueue(frameHeader{kind: framePing}, nil, maxQueuedReplyBytes)
	}
}

// getProbeDelay returns about probeInterval, ending on a multiple of it, so that
// one wakeup of an idle process serves all its connections.
func getProbeDelay() time.Duration {
	now := clock.GetUptime()
	return (now + probeInterval).Round(probeInterval) - now
}
