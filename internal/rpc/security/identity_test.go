package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func createAuthority(t testing.TB) *Authority {
	authority, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func issueBundle(t testing.TB, authority *Authority, credential Credential, validity time.Duration) []byte {
	bundle, err := authority.Issue(credential, validity)
	if err != nil {
		t.Fatal(err)
	}
	return bundle
}

func issueIdentity(t testing.TB, authority *Authority, credential Credential, validity time.Duration) *Identity {
	identity, err := ParseIdentity(issueBundle(t, authority, credential, validity))
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

func runHandshake(t *testing.T, client, server *Identity, expectedNode cluster.NodeID) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	serverErrors := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			err = tls.Server(connection, server.NewServerConfig()).Handshake()
			connection.Close()
		}
		serverErrors <- err
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), client.NewClientConfig(expectedNode))
	if err == nil {
		defer connection.Close()
	}
	return errors.Join(err, <-serverErrors)
}

func TestHandshakeAcceptsOnlyValidPeers(t *testing.T) {
	authority, otherAuthority := createAuthority(t), createAuthority(t)
	node := issueIdentity(t, authority, Credential{Name: "node", Node: 1}, time.Hour)
	client := issueIdentity(t, authority, Credential{Name: "client", Admin: true}, time.Hour)
	revoked := issueIdentity(t, authority, Credential{Name: "revoked"}, time.Hour)
	node.SetRevokedSerials([]string{revoked.GetCredential().Serial})
	// This node accepts the server, so it is the server's check that must fail.
	otherAuthority.Trusted = authority.Trusted
	foreignNode := issueIdentity(t, otherAuthority, Credential{Name: "foreign", Node: 2}, time.Hour)
	for _, testCase := range []struct {
		name           string
		client, server *Identity
		expectedNode   cluster.NodeID
		expected       error
	}{
		{"client to any node", client, node, 0, nil},
		{"client to the expected node", client, node, 1, nil},
		{"unexpected node", client, node, 2, object.ErrPermission},
		{"client acting as a server", node, client, 0, object.ErrPermission},
		{"node of another cluster dials", foreignNode, node, 1, object.ErrPermission},
		{"node of another cluster answers", node, foreignNode, 2, object.ErrPermission},
		{"revoked", revoked, node, 0, object.ErrPermission},
		{"expired", issueIdentity(t, authority, Credential{Name: "expired"}, -time.Hour), node, 0, object.ErrPermission},
	} {
		if err := runHandshake(t, testCase.client, testCase.server, testCase.expectedNode); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: handshake = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}
}

func TestCertificateCarriesItsPermissions(t *testing.T) {
	const prefix = "a b/&admin=true&node=1#é/"
	actual := issueIdentity(t, createAuthority(t), Credential{Name: "reader", ReadOnly: true, Prefix: prefix}, time.Hour).GetCredential()
	if actual.Prefix != prefix || actual.Admin || actual.Node != 0 || !actual.ReadOnly {
		t.Errorf("credential = %+v, expected read-only access to %q", actual, prefix)
	}
}

func TestReloadKeepsTheCertificateOnBadInput(t *testing.T) {
	authority, path := createAuthority(t), filepath.Join(t.TempDir(), "node.pem")
	writeFile := func(data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFile(issueBundle(t, authority, Credential{Name: "first", Node: 1}, time.Hour))
	identity, err := LoadIdentity(path)
	if err != nil {
		t.Fatal(err)
	}
	rotated := issueBundle(t, authority, Credential{Name: "second", Node: 1}, time.Hour)
	for _, data := range [][]byte{nil, rotated[:len(rotated)-200], issueBundle(t, authority, Credential{Name: "other", Node: 2}, time.Hour)} {
		writeFile(data)
		if err := identity.Reload(); !errors.Is(err, object.ErrInvalid) || identity.GetCredential().Name != "first" {
			t.Errorf("Reload(%d bytes) = %v with credential %q, expected ErrInvalid and first", len(data), err, identity.GetCredential().Name)
		}
	}
	writeFile(rotated)
	if err := identity.Reload(); err != nil || identity.GetCredential().Name != "second" {
		t.Errorf("Reload(rotated) = %v with credential %q, expected second", err, identity.GetCredential().Name)
	}
}

func FuzzParseCredential(f *testing.F) {
	template := *issueIdentity(f, createAuthority(f), Credential{Name: "seed", Prefix: "a/"}, time.Hour).material.Load().certificate.Leaf
	f.Add(template.URIs[0].String())
	parse := func(uri *url.URL) (*Credential, error) {
		return ParseCredential(&x509.Certificate{SerialNumber: template.SerialNumber, URIs: []*url.URL{uri}})
	}
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		if first, err := parse(uri); err == nil {
			if second, err := parse(first.formatURI()); err != nil || *second != *first || first.Site >= cluster.SiteCount {
				t.Fatalf("credential %+v parsed again as %+v, %v", first, second, err)
			}
		}
	})
}
