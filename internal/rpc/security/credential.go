// Package security issues and verifies the certificates of a cluster. Every
// connection is mutual TLS 1.3, and a certificate states what its holder may do.
package security

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Credential is the identity and the permissions that a certificate carries.
type Credential struct {
	Name string `json:"name"`
	// Node is zero for a client. A node has every permission.
	Node cluster.NodeID `json:"node,omitempty"`
	// Site is the site of a node.
	Site int `json:"site,omitempty"`
	// ReadOnly forbids writes.
	ReadOnly bool `json:"read_only,omitempty"`
	// Prefix limits access to one directory. ParseCredential returns it empty or with a final slash.
	Prefix string `json:"prefix,omitempty"`
	// Admin allows administration and profiling.
	Admin bool `json:"admin,omitempty"`
	// Serial, NotAfter and Validity come from the certificate, and are ignored when issuing one.
	Serial   string        `json:"serial"`
	NotAfter time.Time     `json:"not_after"`
	Validity time.Duration `json:"-"`

	authorityKeyID string
}

const (
	credentialScheme  = "tierstore"
	credentialVersion = "v1"
)

func (c *Credential) formatURI() *url.URL {
	query := url.Values{
		"node":      {strconv.Itoa(int(c.Node))},
		"site":      {strconv.Itoa(c.Site)},
		"prefix":    {object.GetDirectoryPrefix(c.Prefix)},
		"read_only": {strconv.FormatBool(c.ReadOnly)},
		"admin":     {strconv.FormatBool(c.Admin)},
	}
	return &url.URL{Scheme: credentialScheme, Host: credentialVersion, RawQuery: query.Encode()}
}

// ParseCredential returns the credential in certificate, without verifying it.
func ParseCredential(certificate *x509.Certificate) (*Credential, error) {
	name, uris := certificate.Subject.CommonName, certificate.URIs
	if len(uris) != 1 || uris[0].Scheme != credentialScheme || uris[0].Host != credentialVersion {
		return nil, fmt.Errorf("certificate %q has URIs %v, expected one %s://%s: %w", name, uris, credentialScheme, credentialVersion, object.ErrPermission)
	}
	query := uris[0].Query()
	node, nodeErr := strconv.ParseUint(query.Get("node"), 10, 16)
	site, siteErr := strconv.ParseUint(query.Get("site"), 10, 8)
	if nodeErr != nil || siteErr != nil || site >= cluster.SiteCount {
		return nil, fmt.Errorf("certificate %q has an invalid node or site in %v: %w", name, uris[0], object.ErrPermission)
	}
	return &Credential{
		Name:     name,
		Node:     cluster.NodeID(node),
		Site:     int(site),
		ReadOnly: query.Get("read_only") != "false",
		Prefix:   object.GetDirectoryPrefix(query.Get("prefix")),
		Admin:    query.Get("admin") == "true" || node != 0,
		Serial:   certificate.SerialNumber.Text(16),
		NotAfter: certificate.NotAfter,
		Validity: certificate.NotAfter.Sub(certificate.NotBefore) - backdate,

		authorityKeyID: string(certificate.AuthorityKeyId),
	}, nil
}
