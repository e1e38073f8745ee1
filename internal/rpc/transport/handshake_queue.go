package transport

import (
	"container/list"
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// A dialler's TLS server name sets the priority of its handshake, and grants nothing else.
// A client of the node's own site sends none, as every dialler of an earlier release does.
const (
	serverNameOfNode            = "from-node"
	serverNameOfOtherSiteClient = "from-other-site"
)

const (
	// maxQueuedHandshakes bounds the memory and descriptors of the queue.
	maxQueuedHandshakes = 2048
	// maxHandshakeQueueTime leaves an admitted handshake time to finish before its dialler gives up.
	maxHandshakeQueueTime = handshakeTimeout - time.Second
	// Key exchanges take 1/handshakeShareDivisor of the processors, and the checks of certificates about as much again.
	handshakeShareDivisor = 8
	// maxHandshakeCredit lets a burst of about a hundred handshakes run without a delay.
	maxHandshakeCredit = 200 * time.Millisecond
	// maxKeyExchangeCharge keeps a pause of this process from delaying later handshakes.
	maxKeyExchangeCharge = 10 * time.Millisecond
)

var errHandshakeShed = fmt.Errorf("too many clients are connecting: %w", object.ErrOverloaded)

// handshakeQueue paces the handshakes of clients, so that they leave the processors to leases and to connected clients.
// It serves the newest first, whose client is still waiting, and the node's own site before the others, whose
// connections are mostly spares. The zero value is ready. See journal/bug-handshakes-stop-cluster.md.
type handshakeQueue struct {
	mutex sync.Mutex
	// Each list holds *queuedHandshake, oldest first.
	ownSite, otherSites list.List
	isRunning           bool
	// pacedUntil is the time before which no key exchange starts. Only run uses it.
	pacedUntil time.Time
}

type queuedHandshake struct {
	// result receives nil when the key exchange may start, and finished is closed when it has ended.
	result   chan error
	finished chan struct{}
}

// applyTo returns a copy of config for one connection, whose key exchange waits for q.
// The caller calls finish whenever the handshake waits for its peer, and at its end.
func (q *handshakeQueue) applyTo(config *tls.Config, beforeWait func()) (_ *tls.Config, finish func()) {
	var admitted *queuedHandshake
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if hello.ServerName == "" || hello.ServerName == serverNameOfOtherSiteClient {
			beforeWait()
			admitted, err = q.waitForAdmission(hello.ServerName == "")
		}
		// A client cancels its spare dials, and their key exchanges would delay the others.
		if s, isSocket := hello.Conn.(*socket); err == nil && isSocket && s.isClosedByPeer() {
			err = io.EOF
		}
		if err != nil {
			// This suppresses the TLS alert, which earlier releases report as a version mismatch.
			hello.Conn.Close()
		}
		return nil, err
	}
	return config, func() {
		if admitted != nil {
			close(admitted.finished)
			admitted = nil
		}
	}
}

func (q *handshakeQueue) waitForAdmission(isOwnSite bool) (*queuedHandshake, error) {
	handshake, waiters := &queuedHandshake{result: make(chan error, 1), finished: make(chan struct{})}, &q.otherSites
	if isOwnSite {
		waiters = &q.ownSite
	}
	q.mutex.Lock()
	element := waiters.PushBack(handshake)
	if q.ownSite.Len()+q.otherSites.Len() > maxQueuedHandshakes {
		if q.otherSites.Len() > 0 {
			shedHandshake(&q.otherSites, q.otherSites.Front())
		} else {
			shedHandshake(&q.ownSite, q.ownSite.Front())
		}
	}
	if !q.isRunning {
		q.isRunning = true
		go q.run()
	}
	q.mutex.Unlock()
	defer time.AfterFunc(maxHandshakeQueueTime, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		shedHandshake(waiters, element)
	}).Stop()
	if err := <-handshake.result; err != nil {
		return nil, err
	}
	return handshake, nil
}

// takeHandshake removes element from waiters. It returns nil if that has happened before.
func takeHandshake(waiters *list.List, element *list.Element) *queuedHandshake {
	handshake, _ := waiters.Remove(element).(*queuedHandshake)
	element.Value = nil
	return handshake
}

func shedHandshake(waiters *list.List, element *list.Element) {
	if handshake := takeHandshake(waiters, element); handshake != nil {
		handshake.result <- errHandshakeShed
	}
}

// takeNext returns nil if the queue is empty. The caller must then return from run.
func (q *handshakeQueue) takeNext() *queuedHandshake {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, waiters := range []*list.List{&q.ownSite, &q.otherSites} {
		if waiters.Len() > 0 {
			return takeHandshake(waiters, waiters.Back())
		}
	}
	q.isRunning = false
	return nil
}

// run charges each key exchange its elapsed time, so the pace falls when other work competes for the processors.
func (q *handshakeQueue) run() {
	for handshake := q.takeNext(); handshake != nil; handshake = q.takeNext() {
		start := time.Now()
		handshake.result <- nil
		<-handshake.finished
		charge := min(time.Since(start), maxKeyExchangeCharge) * handshakeShareDivisor / time.Duration(runtime.GOMAXPROCS(0))
		q.pacedUntil = start.Add(max(q.pacedUntil.Sub(start), -maxHandshakeCredit) + charge)
		time.Sleep(time.Until(q.pacedUntil))
	}
}
