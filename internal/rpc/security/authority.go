package security

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// DefaultValidity is the lifetime of a node or client certificate.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 20 * 365 * 24 * time.Hour
	// backdate lets a host whose wall clock is behind accept a new certificate.
	backdate = 30 * 24 * time.Hour
)

// Authority is a cluster's certificate authority. Nodes never hold its key.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
	// Bundle is the PEM encoding of the certificate and the private key.
	Bundle []byte
	// Trusted is the PEM encoding of the authorities that issued identities trust.
	// It is this one alone, except while one authority replaces another.
	Trusted []byte
}

// NewAuthority creates the certificate authority of a new cluster.
func NewAuthority(clusterName string) (*Authority, error) {
	bundle, err := createBundle(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "tierstore cluster " + clusterName},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(bundle)
}

// LoadAuthority reads a file that holds an Authority's Bundle.
func LoadAuthority(path string) (*Authority, error) {
	bundle, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	authority, err := parseAuthority(bundle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

func parseAuthority(bundle []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(bundle, bundle)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w: %w", err, object.ErrInvalid)
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not a certificate authority: %w", pair.Leaf.Subject.CommonName, object.ErrInvalid)
	}
	authority := &Authority{certificate: pair.Leaf, key: pair.PrivateKey, Bundle: bundle}
	authority.Trusted = authority.GetCertificatePEM()
	return authority, nil
}

// GetCertificatePEM returns the authority's public certificate.
func (a *Authority) GetCertificatePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw})
}

// Issue returns a PEM bundle for ParseIdentity: a certificate for credential,
// its private key and the trusted certificates. hosts are the names and IP
// addresses that browsers and Prometheus use for a node.
func (a *Authority) Issue(credential Credential, validity time.Duration, hosts ...string) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: credential.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, credential.formatURI())
	if credential.Node != 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	bundle, err := createBundle(template, validity, a)
	if err != nil {
		return nil, err
	}
	return slices.Concat(bundle, a.Trusted), nil
}

// IsCurrent reports whether a has issued the bundle of credential, with the authorities that it trusts now.
func (a *Authority) IsCurrent(credential *Credential, bundle []byte) bool {
	return credential.authorityKeyID == string(a.certificate.SubjectKeyId) && bytes.Contains(bundle, a.Trusted)
}

// IssueIdentity is Issue followed by ParseIdentity, for an identity that is never stored.
func (a *Authority) IssueIdentity(credential Credential) (*Identity, error) {
	bundle, err := a.Issue(credential, DefaultValidity)
	if err != nil {
		return nil, err
	}
	return ParseIdentity(bundle)
}

// createBundle signs template for a new key. A nil issuer makes it self-signed.
func createBundle(template *x509.Certificate, validity time.Duration, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	), nil
}
