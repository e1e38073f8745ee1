package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

// A relayed connection starts as an ordinary handshake with a node of the third site, whose TLS
// server name names the target. The relay connects to the target's address in its own map and
// confirms with one byte. Both then discard that TLS session, and the relay copies the bytes of
// an end-to-end session, whose server name names the relay. See journal/link-relay.md.
const (
	relayTargetPrefix = "relay-to-"
	relayViaPrefix    = "relayed-by-"
	// maxForwardedConnections bounds the connections that a node relays. Each holds two buffers and two descriptors.
	maxForwardedConnections = 4096
	forwardBufferBytes      = 16 << 10
	// maxRelayAttempts is the number of relays that one dial tries.
	maxRelayAttempts = 3
	// relayOpenTimeout bounds the dial of a relay together with its connection to the target.
	relayOpenTimeout = 2 * connectTimeout
	// relayAvoidanceDuration is the time for which a relay that has failed is tried last.
	relayAvoidanceDuration = 5 * time.Second
)

// The relay's answers.
const (
	relayConnected byte = iota
	relayTargetUnreachable
)

var errTargetUnreachable = errors.New("the relay cannot connect to the target")

func formatServerName(prefix string, id cluster.NodeID) string { return prefix + strconv.Itoa(int(id)) }

// parseServerName returns the node ID that follows prefix in name, or zero.
func parseServerName(name, prefix string) cluster.NodeID {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	id, err := strconv.ParseUint(digits, 10, 16)
	if !hasPrefix || err != nil {
		return 0
	}
	return cluster.NodeID(id)
}

// connectDirectly opens a TCP connection to node within connectTimeout.
func (n *Network) connectDirectly(ctx context.Context, node *cluster.Node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return n.openTCPConnection(ctx, node)
}

// openTCPConnection is connectDirectly without a timeout of its own.
func (n *Network) openTCPConnection(ctx context.Context, node *cluster.Node) (net.Conn, error) {
	if err := n.injectRoundTrips(ctx, 1, node); err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, "tcp", node.Address)
}

// dialThroughRelay connects to p's node through a random node of the third site.
func (p *Peer) dialThroughRelay(ctx context.Context) (*session, error) {
	n, target := p.network, p.network.findNode(p.id)
	if target == nil {
		return nil, fmt.Errorf("node %d is not in the cluster map", p.id)
	}
	if err := p.probeIfDown(ctx); err != nil {
		return nil, err
	}
	relays := n.listNodes(cluster.GetThirdSite(n.self.Site, p.site), rand.Int())
	slices.SortStableFunc(relays, func(first, second *cluster.Node) int {
		return compareFalseFirst(n.failedRelays.IsSuspected(first.ID), n.failedRelays.IsSuspected(second.ID))
	})
	err := errors.New("the third site has no node")
	for _, relay := range relays[:min(len(relays), maxRelayAttempts)] {
		var tcp net.Conn
		tcp, err = p.openTunnel(ctx, relay)
		if err == nil {
			return p.runRelayedHandshake(ctx, tcp, relay, target)
		}
		err = fmt.Errorf("through node %s: %w", relay.Name, err)
		if errors.Is(err, errTargetUnreachable) || ctx.Err() != nil {
			break
		}
		n.failedRelays.SuspectFor(relay.ID, relayAvoidanceDuration)
	}
	return nil, err
}

// probeIfDown returns an error if p's last dial has failed, and the third site cannot connect to its node either.
// It asks over an existing connection, so that the redials of a node that is down cost no handshakes.
func (p *Peer) probeIfDown(ctx context.Context) error {
	p.mutex.Lock()
	isDown := p.downErr != nil
	p.mutex.Unlock()
	if !isDown {
		return nil
	}
	err := errors.New("no node of the third site is connected")
	for _, relay := range p.network.listProbedNodes(cluster.GetThirdSite(p.network.self.Site, p.site)) {
		callCtx, cancel := context.WithTimeout(ctx, relayOpenTimeout)
		err = p.network.Call(callCtx, relay.ID, ClassControl, methodProbeLink, &linkProbe{Target: p.id}, nil)
		cancel()
		if !errors.Is(err, ErrNotSent) && !errors.Is(err, ErrNoReply) {
			break
		}
	}
	if err != nil {
		// The relay's error is only text here, because ErrPermission would mean that the peer rejects this node.
		return fmt.Errorf("%w: %s", errTargetUnreachable, err.Error())
	}
	return nil
}

func (p *Peer) newNamedConfig(server cluster.NodeID, serverName string) *tls.Config {
	config := addProtocol(p.identity.NewClientConfig(server))
	config.ServerName = serverName
	return config
}

// openTunnel returns a TCP connection whose bytes relay copies to and from p's node.
func (p *Peer) openTunnel(ctx context.Context, relay *cluster.Node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(p.getTimeoutFactor())*relayOpenTimeout)
	defer cancel()
	tcp, err := p.network.connectDirectly(ctx, relay)
	if err != nil {
		return nil, err
	}
	outer, err := runHandshake(ctx, tcp, p.newNamedConfig(relay.ID, formatServerName(relayTargetPrefix, p.id)), nil)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { outer.socket.Close() })
	answer := make([]byte, 1)
	_, err = io.ReadFull(outer.tls, answer)
	switch {
	case !stopClosing():
		err = ctx.Err()
	case err != nil:
	case answer[0] != relayConnected:
		err = errTargetUnreachable
	default:
		err = p.network.injectRoundTrips(ctx, handshakeRoundTrips, relay)
	}
	if err != nil {
		outer.socket.Close()
		return nil, err
	}
	// The target sends nothing before the next handshake starts, so outer has buffered nothing.
	return outer.socket.detach(), nil
}

func (p *Peer) runRelayedHandshake(ctx context.Context, tcp net.Conn, relay, target *cluster.Node) (*session, error) {
	if err := p.network.injectRoundTrips(ctx, handshakeRoundTrips, relay, target); err != nil {
		tcp.Close()
		return nil, err
	}
	established, err := runHandshake(ctx, tcp, p.newNamedConfig(p.id, formatServerName(relayViaPrefix, relay.ID)), nil)
	if err != nil {
		return nil, fmt.Errorf("through node %s: %w", relay.Name, err)
	}
	established.relay = relay
	return established, nil
}

// findRelayTarget returns node id if this node may connect to it for source.
func (n *Network) findRelayTarget(source *security.Credential, id cluster.NodeID) (*cluster.Node, error) {
	members := n.getMap()
	target := members.GetNode(id)
	switch {
	case members.GetNode(source.Node) == nil:
		return nil, fmt.Errorf("credential %q requests a relay to node %d, and is not a member: %w", source.Name, id, object.ErrPermission)
	case target == nil:
		return nil, fmt.Errorf("node %s requests a relay to node %d, which is not a member: %w", source.Name, id, object.ErrPermission)
	case source.Site == target.Site || n.self.Site != cluster.GetThirdSite(source.Site, target.Site):
		return nil, fmt.Errorf("node %s requests a relay from site %d through site %d to site %d, expected three sites: %w",
			source.Name, source.Site, n.self.Site, target.Site, object.ErrPermission)
	}
	return target, nil
}

// forwardSession copies bytes between the dialler of outer and node id until either closes.
func (n *Network) forwardSession(outer *session, id cluster.NodeID) error {
	defer outer.socket.Close()
	target, err := n.findRelayTarget(outer.credential, id)
	if err != nil {
		return err
	}
	defer n.forwardedCount.Add(-1)
	if n.forwardedCount.Add(1) > maxForwardedConnections {
		return fmt.Errorf("%d connections are being relayed: %w", maxForwardedConnections, object.ErrOverloaded)
	}
	onward, err := n.connectDirectly(n.ctx, target)
	if err != nil {
		_, err = outer.tls.Write([]byte{relayTargetUnreachable})
		return err
	}
	closeBoth := func() {
		outer.socket.Close()
		onward.Close()
	}
	defer closeBoth()
	defer context.AfterFunc(n.ctx, closeBoth)()
	if _, err = outer.tls.Write([]byte{relayConnected}); err != nil {
		return err
	}
	go func() {
		copyBytes(outer.socket.TCPConn, onward)
		closeBoth()
	}()
	copyBytes(onward, outer.socket.TCPConn)
	return nil
}

// copyBytes returns when either connection fails. It hides their ReadFrom and WriteTo,
// which would hold a pipe of 1 MiB and two more descriptors for each direction.
func copyBytes(destination io.Writer, source io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, forwardBufferBytes))
}

// GetForwardedCount returns the number of connections that this node relays between the other two sites.
func (n *Network) GetForwardedCount() int { return int(n.forwardedCount.Load()) }
