package s3

import (
	"net"
	"net/netip"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

// Outside the endpoint's domain, a virtual-hosted request for KEY has the same bytes as a path-style
// request for the bucket that KEY starts with. It is taken as path-style, and refused if it names an existing
// object as a virtual-hosted one. A directory is no such evidence: the endpoint's own host name may start with its name.

const (
	maxBucketNameLength = 63
	// maxHostBucketCount bounds the reads for one request. A bucket's name with more labels is not recognized.
	maxHostBucketCount = 8
)

// getHostname returns the request's host in lower case, without its port or a final dot.
func (r *request) getHostname() string {
	hostname, _, err := net.SplitHostPort(r.Host)
	if err != nil {
		hostname = r.Host
	}
	return normalizeHostname(hostname)
}

func normalizeHostname(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// getVirtualHostedKeys returns the store's keys that the request may name, although it is taken as path-style.
// It omits directories and the keys that the access key does not cover.
func (r *request) getVirtualHostedKeys() (storeKeys []string) {
	hostname, domain := r.getHostname(), normalizeHostname(r.settings.Domain)
	if _, err := netip.ParseAddr(hostname); err == nil || hostname == domain || domain != "" && strings.HasSuffix(hostname, "."+domain) {
		return nil
	}
	// The path of a form has only a bucket.
	if r.form != nil || object.IsDirectory(r.getStoreKey()) {
		return nil
	}
	for length := 1; length < min(len(hostname), maxBucketNameLength+1) && len(storeKeys) < maxHostBucketCount; length++ {
		if hostname[length] != '.' {
			continue
		}
		bucketKey := hostname[:length] + "/"
		if storeKey := bucketKey + r.getStoreKey(); isBucketKey(bucketKey) && object.ValidateKey(storeKey) == nil && r.authorize(storeKey, false) == nil {
			storeKeys = append(storeKeys, storeKey)
		}
	}
	return storeKeys
}

func (r *request) newAmbiguousHostError(virtualHostedKey string) error {
	hostname := r.getHostname()
	bucket, key, _ := strings.Cut(virtualHostedKey, "/")
	return newError(codeInvalidRequest,
		"the host %q starts with the name of bucket %q, which has the key %q; set the endpoint's domain to %q for path-style requests, or to %q for virtual-hosted ones",
		hostname, bucket, key, hostname, hostname[len(bucket)+1:])
}
