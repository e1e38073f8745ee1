package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	// connectTimeout is short so that a SYN lost in a partition is soon replaced.
	connectTimeout = time.Second
	// handshakeTimeout allows for a peer that hundreds of nodes dial at once.
	handshakeTimeout = 5 * time.Second
	// handshakeRoundTrips is the length of runHandshake at the dialler.
	handshakeRoundTrips = 2
)

// session is an authenticated connection before any frame has been exchanged.
type session struct {
	socket     *socket
	tls        *tls.Conn
	credential *security.Credential
	// version is the negotiated one, and clusterVersion the server's Network.GetClusterVersion.
	version, clusterVersion protocol.Version
	// relay is nil on a direct connection.
	relay *cluster.Node
}

func dialSession(ctx context.Context, address string, config *tls.Config) (*session, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	established, err := runHandshake(ctx, tcp, config, nil)
	// crypto/tls does not export the type of a received alert.
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Op == "remote error" {
		if strings.Contains(remote.Error(), "certificate") {
			return nil, fmt.Errorf("%s rejected this credential as revoked, expired or from another cluster: %w: %w", address, err, object.ErrPermission)
		}
		if strings.Contains(remote.Error(), "no application protocol") {
			return nil, fmt.Errorf("%s rejected protocol version %v, so its release is too old or too new: %w",
				address, protocol.GetSupported(), err)
		}
	}
	return established, err
}

// acceptor is the accepting side of a handshake.
type acceptor struct {
	clusterVersion protocol.Version
	// beforeRead runs each time the handshake waits for the dialler.
	beforeRead func()
}

// runHandshake closes tcp on failure. server is nil in the dialler. A TLS 1.3 client finishes before
// the server has verified it, so the server confirms with one byte, its clusterVersion. Until then
// nothing is sent, and a rejected client's calls fail with ErrNotSent.
func runHandshake(ctx context.Context, tcp net.Conn, config *tls.Config, server *acceptor) (_ *session, err error) {
	socket, err := newSocket(tcp)
	if err != nil {
		tcp.Close()
		return nil, err
	}
	s := &session{socket: socket}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxTimeoutFactor*handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	defer func() {
		if !stopClosing() {
			err = fmt.Errorf("handshake with %v did not finish within %v", tcp.RemoteAddr(), time.Since(start).Round(time.Second))
		}
		if err != nil {
			socket.Close()
		}
	}()
	confirmation := []byte{0}
	if server == nil {
		s.tls = tls.Client(s.socket, config)
		_, err = io.ReadFull(s.tls, confirmation)
	} else {
		confirmation[0], socket.beforeRead = byte(server.clusterVersion), server.beforeRead
		s.tls = tls.Server(s.socket, config)
		_, err = s.tls.Write(confirmation)
	}
	if err != nil {
		return nil, err
	}
	state := s.tls.ConnectionState()
	nameIndex := slices.Index(config.NextProtos, state.NegotiatedProtocol)
	if nameIndex < 0 {
		return nil, fmt.Errorf("%v uses protocol %q, expected %q: %w",
			tcp.RemoteAddr(), state.NegotiatedProtocol, config.NextProtos, object.ErrInvalid)
	}
	s.version, s.clusterVersion = protocol.Newest-protocol.Version(nameIndex), protocol.Version(confirmation[0])
	s.credential, err = security.ParseCredential(state.PeerCertificates[0])
	return s, err
}

func addProtocol(config *tls.Config) *tls.Config {
	config.NextProtos = getProtocolNames()
	config.DynamicRecordSizingDisabled = true
	return config
}
