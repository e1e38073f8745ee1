package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Identity is a process's certificate and key, and its policy for accepting
// peers. It is safe for concurrent use.
type Identity struct {
	path           string
	material       atomic.Pointer[keyMaterial]
	revokedSerials atomic.Pointer[map[string]bool]
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	credential  *Credential
	// authorityKeyIDs identifies the members of authorities.
	authorityKeyIDs []string
	revokedSerials  map[string]bool
	// bundle is the text that the other fields were parsed from.
	bundle []byte
}

// parseBundle reads a leaf certificate, its key and one or more trusted authorities.
func parseBundle(bundle []byte) (*keyMaterial, error) {
	pair, err := tls.X509KeyPair(bundle, bundle)
	if err != nil {
		return nil, fmt.Errorf("parse credential: %w: %w", err, object.ErrInvalid)
	}
	if len(pair.Certificate) < 2 {
		return nil, fmt.Errorf("credential %q lacks the cluster's CA certificate: %w", pair.Leaf.Subject.CommonName, object.ErrInvalid)
	}
	material := &keyMaterial{authorities: x509.NewCertPool(), revokedSerials: buildSet(parseRevokedSerials(bundle)), bundle: bundle}
	for _, encoded := range pair.Certificate[1:] {
		authority, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, fmt.Errorf("parse CA certificate: %w: %w", err, object.ErrInvalid)
		}
		material.authorities.AddCert(authority)
		material.authorityKeyIDs = append(material.authorityKeyIDs, string(authority.SubjectKeyId))
	}
	pair.Certificate = pair.Certificate[:1]
	material.certificate = pair
	material.credential, err = ParseCredential(pair.Leaf)
	return material, err
}

// ParseIdentity reads a bundle that Authority.Issue returned.
func ParseIdentity(bundle []byte) (*Identity, error) {
	material, err := parseBundle(bundle)
	if err != nil {
		return nil, err
	}
	identity := new(Identity)
	identity.material.Store(material)
	return identity, nil
}

// LoadIdentity reads a bundle from path.
func LoadIdentity(path string) (*Identity, error) {
	identity := &Identity{path: path}
	if err := identity.Reload(); err != nil {
		return nil, err
	}
	return identity, nil
}

// Reload reads the identity's file again, and new connections use its content.
// On an error the previous certificate stays in use.
func (i *Identity) Reload() error {
	if i.path == "" {
		return nil
	}
	bundle, err := os.ReadFile(i.path)
	if err != nil {
		return fmt.Errorf("read credential: %w", err)
	}
	if previous := i.material.Load(); previous != nil && bytes.Equal(previous.bundle, bundle) {
		return nil
	}
	material, err := parseBundle(bundle)
	if err != nil {
		return fmt.Errorf("%s: %w", i.path, err)
	}
	if previous := i.material.Load(); previous != nil && previous.credential.Node != material.credential.Node {
		return fmt.Errorf("%s now names node %d, expected %d: %w", i.path, material.credential.Node, previous.credential.Node, object.ErrInvalid)
	}
	i.material.Store(material)
	return nil
}

// GetCredential returns the identity's own credential.
func (i *Identity) GetCredential() *Credential { return i.material.Load().credential }

// GetAuthorityIDs returns the key IDs of the trusted authorities, in hexadecimal.
func (i *Identity) GetAuthorityIDs() (ids []string) {
	for _, id := range i.material.Load().authorityKeyIDs {
		ids = append(ids, fmt.Sprintf("%x", id))
	}
	return ids
}

// SetRevokedSerials replaces the set of certificates that Check rejects, besides
// those that the bundle lists.
func (i *Identity) SetRevokedSerials(serials []string) {
	set := buildSet(serials)
	i.revokedSerials.Store(&set)
}

// GetEmbeddedSerials returns the revoked certificates that the bundle lists.
func (i *Identity) GetEmbeddedSerials() []string {
	return slices.Sorted(maps.Keys(i.material.Load().revokedSerials))
}

// Check returns an error if a verified credential has since expired, been
// revoked, or lost the trust in its authority.
func (i *Identity) Check(credential *Credential) error {
	material := i.material.Load()
	if !slices.Contains(material.authorityKeyIDs, credential.authorityKeyID) {
		return fmt.Errorf("credential %q with serial %s is from a retired authority: %w", credential.Name, credential.Serial, object.ErrPermission)
	}
	if i.IsRevoked(credential) {
		return fmt.Errorf("credential %q with serial %s is revoked: %w", credential.Name, credential.Serial, object.ErrPermission)
	}
	if time.Now().After(credential.NotAfter) {
		return fmt.Errorf("credential %q expired at %v: %w", credential.Name, credential.NotAfter, object.ErrPermission)
	}
	return nil
}

// IsRevoked reports whether the credential file or SetRevokedSerials has named the serial of credential.
func (i *Identity) IsRevoked(credential *Credential) bool {
	revoked := i.revokedSerials.Load()
	return i.material.Load().revokedSerials[credential.Serial] || revoked != nil && (*revoked)[credential.Serial]
}

// Verify returns the credential of a peer's certificate chain if this cluster
// issued it for usage and it is still valid.
func (i *Identity) Verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (*Credential, error) {
	if len(chain) == 0 {
		return nil, fmt.Errorf("peer presented no certificate: %w", object.ErrPermission)
	}
	options := x509.VerifyOptions{Roots: i.material.Load().authorities, KeyUsages: []x509.ExtKeyUsage{usage}}
	if _, err := chain[0].Verify(options); err != nil {
		return nil, fmt.Errorf("certificate %q is not valid in this cluster: %w: %w", chain[0].Subject.CommonName, err, object.ErrPermission)
	}
	credential, err := ParseCredential(chain[0])
	if err != nil {
		return nil, err
	}
	if err := i.Check(credential); err != nil {
		return credential, &InvalidCredentialError{credential, err}
	}
	return credential, nil
}

// InvalidCredentialError is the error of Verify for a certificate of this cluster that fails Check.
type InvalidCredentialError struct {
	Credential *Credential
	error
}

// Unwrap returns the error of Check.
func (e *InvalidCredentialError) Unwrap() error { return e.error }

// NewServerConfig returns a TLS configuration that accepts the cluster's nodes and clients.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &i.material.Load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := i.Verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
			return err
		},
	}
}

// NewClientConfig returns a TLS configuration that accepts only expectedNode as
// the server, or any node of the cluster if expectedNode is zero.
func (i *Identity) NewClientConfig(expectedNode cluster.NodeID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection checks the chain, and the node ID instead of a host name.
		InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &i.material.Load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			credential, err := i.Verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if err != nil && credential != nil {
				// The fault is the server's, so the caller must go on to other nodes.
				return fmt.Errorf("server's %s: %w", err.Error(), object.ErrUnavailable)
			}
			if err == nil && (credential.Node == 0 || expectedNode != 0 && credential.Node != expectedNode) {
				return fmt.Errorf("server %q is node %d, expected node %d: %w", credential.Name, credential.Node, expectedNode, object.ErrPermission)
			}
			return err
		},
	}
}
