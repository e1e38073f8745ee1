package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	minRedialInterval = 25 * time.Millisecond
	// Control and log connections are few, and recovery waits for them.
	maxUrgentRedialInterval = 100 * time.Millisecond
	maxRedialInterval       = 500 * time.Millisecond
	// maxRejectedRedialInterval applies while the peer rejects this node's credential, as all do once it
	// is removed. The interval is about a fifth of the time for which that has lasted.
	maxRejectedRedialInterval = time.Minute
	// redialIntervalPerNode sets a floor under the interval in a large cluster,
	// so that all nodes together dial a slow node about 500 times a second.
	redialIntervalPerNode = 2 * time.Millisecond
	// redialIdleTimeout ends background dialling when nothing uses the peer.
	redialIdleTimeout = 10 * time.Second
	idleCloseDelay    = time.Second
)

var (
	errLinkCut = errors.New("link is cut by fault injection")
	errIdle    = errors.New("closed for lack of requests")
	// ErrDialCanceled accompanies ErrNotSent after CancelDial.
	ErrDialCanceled = errors.New("the dial was canceled")
)

// Peer is one connection to a node, dialled on first use and again after it
// breaks. Requests queue during the first attempt. After a failed attempt they
// fail at once with ErrNotSent, until a background attempt succeeds.
type Peer struct {
	name        string
	identity    *security.Identity
	getAddress  func() string
	maxInterval time.Duration
	// serverName is that of a client's handshakes.
	serverName string
	// network, id, site and class are zero in a client.
	network *Network
	id      cluster.NodeID
	site    int
	class   TrafficClass

	ctx       context.Context
	cancel    context.CancelFunc
	redialNow chan struct{}
	current   atomic.Pointer[connection]
	// isDialing is set during a first attempt that needs a dial slot.
	isDialing atomic.Bool

	mutex sync.Mutex
	// downErr is set while redial runs, and after Close.
	downErr     error
	lastUseTime time.Duration
	// cancelDial ends the latest dialFirst or redial. It is nil before the first.
	cancelDial context.CancelFunc
	// rejectedInterval is the redial interval that the last attempt left if it was rejected, and otherwise zero.
	// Only dialFirst and redial use it, and one of those runs at a time.
	rejectedInterval time.Duration
}

// NewPeer returns a client's connection to the node at address. A client that
// needs to separate small requests from bulk data creates two.
func NewPeer(identity *security.Identity, address string) *Peer {
	return newPeer(context.Background(), identity, address, func() string { return address })
}

// NewOtherSitePeer is NewPeer for a node outside the client's site, which serves the handshakes of its own site first.
func NewOtherSitePeer(identity *security.Identity, address string) *Peer {
	p := NewPeer(identity, address)
	p.serverName = serverNameOfOtherSiteClient
	return p
}

func newPeer(ctx context.Context, identity *security.Identity, name string, getAddress func() string) *Peer {
	p := &Peer{name: name, identity: identity, getAddress: getAddress, maxInterval: maxRedialInterval, redialNow: make(chan struct{}, 1)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// Send queues a one-way message and reports whether it was accepted. It encodes
// before returning and never blocks.
func (p *Peer) Send(method Method, message codec.Message) bool {
	c, err := p.getConnection()
	return err == nil && c.enqueue(frameHeader{kind: frameOneWay, method: method}, message, maxQueuedBytes) == nil
}

// Go starts a call and never blocks. A zero timeout means no limit. done runs
// once, on another goroutine, and must not block.
func (p *Peer) Go(method Method, request codec.Message, timeout time.Duration, done func(payload []byte, err error)) {
	callAsynchronously(p, method, request, timeout, done)
}

// Call sends request and decodes the reply into response. Either may be nil.
func (p *Peer) Call(ctx context.Context, method Method, request, response codec.Message) error {
	return callAndWait(ctx, p, method, request, response)
}

// IsDown reports whether requests currently fail without being sent. It counts
// as a use, so a peer that is polled keeps being redialled.
func (p *Peer) IsDown() bool {
	if p.current.Load() != nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastUseTime = clock.GetUptime()
	return p.downErr != nil
}

// Close fails pending and future calls.
func (p *Peer) Close() {
	p.mutex.Lock()
	p.cancel()
	p.setDown(net.ErrClosed)
	c := p.current.Swap(nil)
	p.mutex.Unlock()
	if c != nil {
		c.close(net.ErrClosed)
	}
}

// DisconnectIfIdle closes the connection if it has no pending call, and no call has started since the last
// DisconnectIfIdle. The next request dials again. It reports whether it has closed one.
func (p *Peer) DisconnectIfIdle() bool {
	c := p.current.Load()
	if c == nil || !c.calls.checkIdle() || !p.current.CompareAndSwap(c, nil) {
		return false
	}
	// A request may have chosen c just before.
	time.AfterFunc(idleCloseDelay, func() { c.close(errIdle) })
	return true
}

// CancelDial ends the attempts to connect, if any. The requests that wait for one fail with ErrNotSent, and the next dials again.
func (p *Peer) CancelDial() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancelDial != nil {
		p.cancelDial()
	}
}

// newDialContext precedes dialFirst or redial. The caller holds p.mutex.
func (p *Peer) newDialContext() (ctx context.Context) {
	if p.cancelDial != nil {
		p.cancelDial()
	}
	ctx, p.cancelDial = context.WithCancel(p.ctx)
	return ctx
}

func (p *Peer) startCall(method Method, request codec.Message, timeout time.Duration, done func([]byte, error)) (*callTable, uint32, error) {
	c, err := p.getConnection()
	if err != nil {
		return nil, 0, err
	}
	return c.startCall(method, request, timeout, done)
}

func (p *Peer) getConnection() (*connection, error) {
	if c := p.current.Load(); c != nil {
		return c, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastUseTime = clock.GetUptime()
	if p.downErr != nil {
		return nil, p.downErr
	}
	c := p.current.Load()
	if c == nil {
		c = p.createConnection()
		p.current.Store(c)
		p.isDialing.Store(p.isOneOfMany())
		go p.dialFirst(p.newDialContext(), c)
	}
	return c, nil
}

func (p *Peer) createConnection() *connection {
	c := newConnection(p.network, p)
	if p.network != nil {
		p.network.configureConnection(c, &security.Credential{Node: p.id, Site: p.site})
	}
	return c
}

func (p *Peer) dial(ctx context.Context, kind dialKind) (*session, error) {
	if p.network != nil && p.network.isCut(p.id) && !p.network.isRelayed(p.site) {
		return nil, errLinkCut
	}
	defer p.acquireDialSlot(ctx, kind)()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if p.network == nil {
		// Picks up a rotated certificate. On failure the previous one is still usable.
		_ = p.identity.Reload()
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(p.getTimeoutFactor())*handshakeTimeout)
	defer cancel()
	established, err := p.dialRoute(ctx)
	if err != nil || p.network == nil {
		return established, err
	}
	p.network.RaiseClusterVersion(established.clusterVersion)
	if err := p.network.checkPeerVersion(established.credential, established.version); err != nil {
		established.socket.Close()
		return nil, err
	}
	return established, nil
}

func (p *Peer) dialFirst(ctx context.Context, c *connection) {
	established, err := p.dial(ctx, dialFirstAttempt)
	// A cut is silent, so the first attempt lasts as long as a lost SYN would.
	for deadline := clock.GetUptime() + connectTimeout; errors.Is(err, errLinkCut) && clock.GetUptime() < deadline && p.ctx.Err() == nil; {
		time.Sleep(cutPollInterval)
		established, err = p.dial(ctx, dialFirstAttempt)
	}
	if !errors.Is(err, object.ErrPermission) {
		p.rejectedInterval = 0
	}
	p.isDialing.Store(false)
	if err != nil && ctx.Err() != nil && p.ctx.Err() == nil {
		err = ErrDialCanceled
	}
	if err != nil {
		c.close(err)
	} else if c.attach(established) {
		c.readFrames()
	}
}

// handleClose forgets c. After a reset or end of file the next request dials
// again, which fails or succeeds quickly. Any other failure marks the peer down.
func (p *Peer) handleClose(c *connection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current.CompareAndSwap(c, nil) && (c.socket == nil && !errors.Is(cause, ErrDialCanceled) || errors.Is(cause, errPeerSilent)) {
		p.setDown(cause)
		p.lastUseTime = clock.GetUptime()
		go p.redial(p.newDialContext())
	}
}

// setDown makes requests fail with cause. The caller holds p.mutex.
func (p *Peer) setDown(cause error) {
	p.downErr = fmt.Errorf("%w: connect to %s: %w", ErrNotSent, p.name, hideEndOfFile(cause))
}

// drawMinInterval returns a random floor for the time between attempts. It is
// zero between metadata nodes, which are few and which recovery waits for.
func (p *Peer) drawMinInterval() time.Duration {
	if p.network == nil || p.isBetweenMetadataNodes() {
		return 0
	}
	mean := time.Duration(len(p.network.config.Initial.Nodes)) * redialIntervalPerNode
	return mean/2 + rand.N(mean+1)
}

func (p *Peer) redial(ctx context.Context) {
	for interval := max(minRedialInterval, p.rejectedInterval); ; {
		select {
		case <-ctx.Done():
			p.recordAttempt(ctx, ErrDialCanceled)
			return
		case <-p.redialNow:
		case <-time.After(max(interval, p.drawMinInterval())):
		}
		established, err := p.dial(ctx, dialBackground)
		interval = p.getNextInterval(interval, err)
		c, isFinished := p.recordAttempt(ctx, err)
		switch {
		case c != nil && c.attach(established):
			c.readFrames()
		case err == nil:
			established.socket.Close()
		}
		if isFinished {
			return
		}
	}
}

// getNextInterval returns the wait after an attempt that followed interval and has ended with err.
func (p *Peer) getNextInterval(interval time.Duration, err error) time.Duration {
	interval, p.rejectedInterval = interval*5/4, 0
	switch {
	case p.network != nil && errors.Is(err, object.ErrPermission):
		p.rejectedInterval = min(interval, maxRejectedRedialInterval)
		return p.rejectedInterval
	case errors.Is(err, errLinkCut):
		return min(interval, p.maxInterval, maxUrgentRedialInterval)
	}
	return min(interval, p.maxInterval)
}

// recordAttempt returns the new connection after a successful background attempt.
func (p *Peer) recordAttempt(ctx context.Context, err error) (c *connection, isFinished bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.ctx.Err() != nil:
		return nil, true
	case err == nil:
		c, p.downErr = p.createConnection(), nil
		p.current.Store(c)
		return c, true
	case ctx.Err() != nil || clock.GetUptime()-p.lastUseTime > redialIdleTimeout:
		p.downErr = nil
		return nil, true
	}
	p.setDown(err)
	return nil, false
}
