package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// dialRefusingServer returns the error of a dial to a server with config.
func dialRefusingServer(t *testing.T, config *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if tcp, err := listener.Accept(); err == nil {
			_, _ = runHandshake(t.Context(), tcp, config, &acceptor{beforeRead: func() {}})
		}
	}()
	// No server gets as far as its certificate.
	_, err = dialSession(t.Context(), listener.Addr().String(), addProtocol(&tls.Config{ServerName: "127.0.0.1"}))
	require.Error(t, err)
	return err
}

// Earlier releases report every alert as a version mismatch.
func TestShedHandshakeSendsNoAlert(t *testing.T) {
	q := handshakeQueue{isRunning: true}
	for range maxQueuedHandshakes {
		// A client of another site is shed before these.
		q.ownSite.PushBack(new(queuedHandshake))
	}
	config, _ := q.applyTo(new(tls.Config), func() {})
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.ServerName = serverNameOfOtherSiteClient
		return getConfig(hello)
	}
	require.ErrorIs(t, dialRefusingServer(t, config), io.EOF)
}

func TestOnlyAProtocolMismatchNamesTheRelease(t *testing.T) {
	const message = "too old or too new"
	require.ErrorContains(t, dialRefusingServer(t, &tls.Config{NextProtos: []string{"unknown"}}), message)
	failing := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("injected failure") }}
	require.NotContains(t, dialRefusingServer(t, failing).Error(), message)
}
