package s3

import (
	"net"
	"net/netip"
	"strings"
)

// Outside the endpoint's domain, a virtual-hosted request for KEY has the same bytes as a path-style
// request for the bucket that KEY starts with. So a host name that starts with a bucket's name is refused.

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

// getHostBuckets returns the buckets of the access key that the host may name, although the request is taken as path-style.
func (r *request) getHostBuckets() (buckets []string) {
	hostname, domain := r.getHostname(), normalizeHostname(r.settings.Domain)
	if _, err := netip.ParseAddr(hostname); err == nil || hostname == domain || domain != "" && strings.HasSuffix(hostname, "."+domain) {
		return nil
	}
	for length := 1; length < min(len(hostname), maxBucketNameLength+1) && len(buckets) < maxHostBucketCount; length++ {
		if bucket := hostname[:length]; hostname[length] == '.' && isBucketKey(bucket+"/") && r.isBucketVisible(bucket+"/") {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func (r *request) newAmbiguousHostError(bucket string) error {
	hostname := r.getHostname()
	return newError(codeInvalidRequest,
		"the host %q starts with the name of bucket %q; set the endpoint's domain to %q for path-style requests, or to %q for virtual-hosted ones",
		hostname, bucket, hostname, hostname[len(bucket)+1:])
}
