package transport

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	maxConcurrentHandshakes = 1024
	// acceptsPerYield keeps a backlog of connections from filling the run queue ahead of leases and elections.
	acceptsPerYield = 16
	// maxClientConnections does not apply to nodes, so clients cannot exclude them.
	maxClientConnections = 8192
)

func (n *Network) acceptConnections() {
	config := addProtocol(n.config.Identity.NewServerConfig())
	handshakeSlots := make(chan struct{}, maxConcurrentHandshakes)
	logLimiter := rate.Sometimes{Interval: time.Second}
	for acceptCount := 1; ; acceptCount++ {
		if acceptCount%acceptsPerYield == 0 {
			runtime.Gosched()
		}
		tcp, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logLimiter.Do(func() { n.config.Logger.Warn("accept failed", "error", err) })
			time.Sleep(minRedialInterval)
			continue
		}
		handshakeSlots <- struct{}{}
		go func() {
			// A queued handshake frees its slot, so that the connections of nodes are still accepted.
			releaseSlot := sync.OnceFunc(func() { <-handshakeSlots })
			queuedConfig, finishKeyExchange := n.handshakes.applyTo(config, releaseSlot)
			established, err := runHandshake(n.ctx, tcp, queuedConfig, &acceptor{n.GetClusterVersion(), finishKeyExchange})
			finishKeyExchange()
			releaseSlot()
			if err == nil {
				err = n.serveSession(established)
			}
			n.auditHandshake(tcp.RemoteAddr(), err)
			// A peer that gives up during the handshake is not worth a log line.
			if err != nil && n.ctx.Err() == nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
				logLimiter.Do(func() { n.config.Logger.Warn("connection refused", "remote", tcp.RemoteAddr(), "error", err) })
			}
		}()
	}
}

func (n *Network) serveSession(established *session) error {
	remote := established.credential
	if err := errors.Join(n.checkPeerVersion(remote, established.version), n.checkPeerName(remote)); err != nil {
		established.socket.Close()
		return err
	}
	serverName := established.tls.ConnectionState().ServerName
	if target := parseServerName(serverName, relayTargetPrefix); target != 0 {
		return n.forwardSession(established, target)
	}
	established.relay = n.findNode(parseServerName(serverName, relayViaPrefix))
	c := newConnection(n, nil)
	n.configureConnection(c, remote)
	n.mutex.Lock()
	if count := len(n.accepted); n.ctx.Err() != nil || remote.Node == 0 && count >= maxClientConnections {
		n.mutex.Unlock()
		established.socket.Close()
		return fmt.Errorf("%d connections are open: %w", count, object.ErrOverloaded)
	}
	n.accepted[c] = struct{}{}
	n.mutex.Unlock()
	// A node that dials has returned, so there is no need to wait for a redial interval.
	n.redialPeers(remote.Node)
	if c.attach(established) {
		c.readFrames()
	}
	n.mutex.Lock()
	delete(n.accepted, c)
	n.mutex.Unlock()
	return nil
}

// redialPeers ends the redial interval of each connection to node id that is down.
func (n *Network) redialPeers(id cluster.NodeID) {
	for class := range classCount {
		if peer := n.findPeer(id, class); peer != nil && peer.current.Load() == nil {
			select {
			case peer.redialNow <- struct{}{}:
			default:
			}
		}
	}
}

// checkPeerName refuses a node to which an old copy of the deployment directory has given the ID of another.
func (n *Network) checkPeerName(remote *security.Credential) error {
	source := n.mapSource.Load()
	if source == nil {
		return nil
	}
	clusterMap := (*source).GetMap()
	if node := clusterMap.GetNode(remote.Node); clusterMap.Version > 0 && node != nil && node.Name != remote.Name {
		return fmt.Errorf("node %s has ID %d, which belongs to node %s; it was added to an old copy of the deployment directory: %w",
			remote.Name, remote.Node, node.Name, object.ErrPermission)
	}
	return nil
}

// CloseUnauthorized closes the connections whose peers' credentials have
// expired or been revoked since their handshake, and those of nodes below the cluster version.
func (n *Network) CloseUnauthorized() {
	n.mutex.Lock()
	connections := slices.Collect(maps.Keys(n.accepted))
	for _, peer := range n.dialled {
		if c := peer.current.Load(); c != nil {
			connections = append(connections, c)
		}
	}
	n.mutex.Unlock()
	for _, c := range connections {
		c.mutex.Lock()
		credential, version := c.credential, c.versions.Newest
		c.mutex.Unlock()
		if credential == nil {
			continue
		}
		err := errors.Join(n.config.Identity.Check(credential), n.checkPeerVersion(credential, version))
		if err != nil {
			n.config.Logger.Warn("closing connection", "error", err)
			c.close(err)
		}
	}
}

// dispatch completes request, which has its Payload and Credential, and passes
// it to registered, which may be nil.
func (n *Network) dispatch(registered *registeredHandler, header frameHeader, request *Request, replier replier) {
	sender := request.Credential
	request.From, request.callID, request.method = sender.Node, header.callID, header.method
	if header.kind == frameCall {
		request.replier = replier
	}
	if header.timeoutMicroseconds != 0 {
		request.Deadline = time.Now().Add(time.Duration(header.timeoutMicroseconds) * time.Microsecond)
	}
	switch {
	case registered == nil:
		request.Fail(fmt.Errorf("node %s does not serve method %d: %w", n.self.Name, header.method, object.ErrUnavailable))
	case !registered.access.Admits(sender):
		request.Fail(fmt.Errorf("credential %q may not call method %d, which needs %s: %w", sender.Name, header.method, registered.access, object.ErrPermission))
	case registered.access != AccessObserver && header.method != MethodAdminBootstrap && sender.Node == 0 && !n.config.AdmitClient():
		request.Fail(fmt.Errorf("node %s has not read the revocations from the metadata service lately; its site may be starting or cut off: %w", n.self.Name, object.ErrUnavailable))
	case sender.Node == 0 && n.config.Identity.IsRevoked(sender):
		// CloseUnauthorized may come too late. An error would fail a client that can redial with a rotated certificate.
		n.auditRefusal(request, n.config.Identity.Check(sender))
		if c, isConnection := replier.(*connection); isConnection {
			c.close(object.ErrPermission)
		}
	default:
		registered.handler(request)
	}
}
