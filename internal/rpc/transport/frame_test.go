package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/security"
)

func FuzzRemoteError(f *testing.F) {
	codectest.FuzzMessage(f, remoteError{sentinelBits: 5, text: "failed"})
}

func FuzzReadFrame(f *testing.F) {
	seed, _ := appendFrame(nil, frameHeader{kind: frameCall, method: 7, callID: 9, timeoutMicroseconds: 11}, &remoteError{text: "a"}, protocol.Newest)
	f.Add(seed)
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReader(bytes.NewReader(data))
		header, err := readHeader(reader)
		if err != nil {
			return
		}
		payload, err := readPayload(reader, int(header.payloadBytes), header.method%2 == 0)
		if err != nil {
			return
		}
		encoded, _ := appendFrame(nil, header, &codec.Empty{}, protocol.Newest)
		if !bytes.Equal(encoded[4:], data[4:headerBytes]) || !bytes.HasPrefix(data[headerBytes:], payload) || len(payload) != int(header.payloadBytes) {
			t.Fatalf("readFrame(%x) = %+v, %x", data, header, payload)
		}
	})
}

func TestUnknownProtocolVersionIsRefused(t *testing.T) {
	authority, err := security.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.IssueIdentity(security.Credential{Name: "node", Node: 1})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	newerConfig := identity.NewServerConfig()
	newerConfig.NextProtos = []string{"tierstore/99", "tierstore/3"}
	go func() {
		if tcp, err := listener.Accept(); err == nil {
			_ = tls.Server(tcp, newerConfig).Handshake() // The client's error is what the test checks.
			tcp.Close()
		}
	}()
	_, err = dialSession(t.Context(), listener.Addr().String(), addProtocol(identity.NewClientConfig(1)))
	if err == nil || !strings.Contains(err.Error(), "rejected protocol version "+protocol.GetSupported().String()) {
		t.Errorf("dialSession(newer server) = %v, expected an error that names the protocol", err)
	}
}

func FuzzEnvelope(f *testing.F) { codectest.FuzzMessage(f, envelope{[]byte("{}")}) }
