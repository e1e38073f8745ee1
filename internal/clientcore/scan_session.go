package clientcore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// minScanAttemptCount is the number of attempts that a scan makes however long each one takes.
const minScanAttemptCount = 4

// failedScanStopTimeout is how long a failed scan waits for the end of its session.
const failedScanStopTimeout = time.Second

// scanKeepAliveInterval is a variable for tests.
var scanKeepAliveInterval = clientwire.ScanIdleTimeout / 4

// scanSession is one snapshot that a node sends.
type scanSession struct {
	client *Client
	node   *endpoint
	id     uint64
	prefix string
	// action is that of the next request for a page.
	action clientwire.ScanAction
	spool  scanSpool
	// at is set with isComplete, once the last page has arrived.
	at         Version
	isComplete bool
}

// scanThroughSession is Scan for a cluster that is not finalized. It first fetches the records
// into a scanSpool, and fails with the node that sends them only if they do not fit.
func (c *Client) scanThroughSession(ctx context.Context, prefix string, visit func(Object) error) (Version, error) {
	deadline := c.pool.getDeadline(ctx)
	for attemptCount := 1; ; attemptCount++ {
		// Hello chooses the node, because no request for a page may be retried on another.
		hello := call{method: transport.MethodClientHello, request: &clientwire.HelloRequest{}, reply: new(clientwire.HelloReply)}
		if err := c.pool.invoke(ctx, &hello); err != nil {
			return 0, fmt.Errorf("scan prefix %q: %w", prefix, err)
		}
		session := scanSession{client: c, node: hello.target, id: rand.Uint64(), prefix: prefix, action: clientwire.ScanStart}
		hasVisited, err := session.runScan(ctx, visit)
		if err == nil {
			return session.at, nil
		}
		// Until the first visit, another snapshot is as good.
		isNodeFailure := attempt.IsUnanswered(err) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrExpired)
		isExhausted := attemptCount >= minScanAttemptCount && time.Now().After(deadline)
		if hasVisited || !isNodeFailure || c.pool.isPinned || isExhausted || clock.Sleep(ctx, getBackoffDelay(attemptCount)) != nil {
			return 0, err
		}
	}
}

func (s *scanSession) newRequest(action clientwire.ScanAction) *clientwire.ScanRequest {
	return &clientwire.ScanRequest{ID: s.id, Prefix: s.prefix, Action: action}
}

func (s *scanSession) runScan(ctx context.Context, visit func(Object) error) (hasVisited bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.spool.closeFile()
	defer func() {
		if err == nil || !hasVisited || s.stopFailedSession() != nil {
			s.stopSession(ctx, hasVisited)
		}
	}()
	go s.sendKeepAlives(ctx, scanKeepAliveInterval)
	for !s.isComplete {
		if err := s.fillSpool(ctx); err != nil {
			return hasVisited, fmt.Errorf("scan prefix %q on node %s: %w", s.prefix, s.node.Name, err)
		}
		err := s.spool.drainEntries(func(entry *clientwire.ScanEntry) error {
			hasVisited = true
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("scan prefix %q: %w: %w", s.prefix, err, ErrUnavailable)
			}
			return visit(Object{Key: entry.Key, Info: entry.Info, ContentState: ContentState{layout: entry.Layout}})
		})
		if err != nil {
			return hasVisited, err
		}
	}
	return hasVisited, nil
}

// stopSession first retains the blocks of open readers, which have no grace period left once the hold ends.
// If that fails, the node ends the session after ScanIdleTimeout, which leaves time for their next renewals.
func (s *scanSession) stopSession(ctx context.Context, hasVisited bool) {
	tryStop := func(ctx context.Context) bool {
		isRetained := !hasVisited || s.client.retainBlocks(ctx) == nil
		if isRetained {
			s.sendAction(s.node, clientwire.ScanStop)
		}
		return isRetained
	}
	if !tryStop(ctx) {
		go tryStop(s.client.pool.ctx)
	}
}

// stopFailedSession is stopSession that waits for the node and ignores the scan's context, since the process may exit next.
func (s *scanSession) stopFailedSession() error {
	ctx, cancel := context.WithTimeout(s.client.pool.ctx, failedScanStopTimeout)
	defer cancel()
	if err := s.client.retainBlocks(ctx); err != nil {
		return err
	}
	return s.node.getPeer(trafficBulk).Call(ctx, transport.MethodClientScan, s.newRequest(clientwire.ScanStop), new(clientwire.ScanReply))
}

// fillSpool fetches pages until the last one, or until the spool is full.
func (s *scanSession) fillSpool(ctx context.Context) error {
	for isFull := false; !isFull && !s.isComplete; s.action = clientwire.ScanNext {
		var page clientwire.ScanReply
		callCtx, cancel := context.WithTimeout(ctx, max(s.client.pool.timeout, DefaultTimeout))
		err := s.node.getPeer(trafficBulk).Call(callCtx, transport.MethodClientScan, s.newRequest(s.action), &page)
		cancel()
		if err != nil {
			return err
		}
		s.at, s.isComplete = page.At, page.IsComplete
		isFull = len(page.Entries) > 0 && s.spool.pushPage(&page)
	}
	return nil
}

func (s *scanSession) sendAction(node *endpoint, action clientwire.ScanAction) {
	node.getPeer(trafficBulk).Send(transport.MethodClientScan, s.newRequest(action))
}

// sendKeepAlives keeps the session and the snapshot's blocks until ctx ends. Any node can do the latter.
func (s *scanSession) sendKeepAlives(ctx context.Context, interval time.Duration) {
	renewer := s.node
	for clock.Sleep(ctx, interval) == nil {
		// Unlike the call, this reaches a node whose window is full.
		s.sendAction(s.node, clientwire.ScanKeepAlive)
		renewal := call{
			method: transport.MethodClientScan, request: s.newRequest(clientwire.ScanKeepAlive), reply: new(clientwire.ScanReply), firstChoice: s.node,
		}
		if s.client.pool.invoke(ctx, &renewal) == nil {
			renewer = renewal.target
		}
	}
	if renewer != s.node {
		s.sendAction(renewer, clientwire.ScanStop)
	}
}
