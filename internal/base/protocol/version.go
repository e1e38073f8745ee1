// Package protocol numbers the releases' wire formats and execution rules. A connection
// uses the newest version that both ends support. The cluster version, which an operator
// raises once every node supports it, governs all that outlives a connection. See docs/upgrade.md.
package protocol

import (
	"fmt"
	"strconv"
)

// Version identifies a set of message formats and execution rules.
type Version uint8

const (
	// First is the version of a cluster that has recorded none.
	First Version = 4
	// V5 adds tagged fields to records, mutations, attributes and extents.
	V5 Version = 5
	// V6 adds snapshots, watches, expiry, erasure coding and short leases. journal/protocol-6.md lists all of it.
	V6 Version = 6
	// current increases by one in each release that changes a message, a format or a rule.
	current = V6

	// Newest and Oldest bound the versions that this binary supports. It needs First to open the data of all earlier releases.
	Newest = current + nextVersionOffset
	Oldest = First + nextVersionOffset //nolint:revive // The comment above covers it.
)

// Range is an inclusive range of versions.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// GetSupported returns the versions of this binary.
func GetSupported() Range { return Range{Oldest, Newest} }

// Contains reports whether version is in the range.
func (r Range) Contains(version Version) bool { return r.Oldest <= version && version <= r.Newest }

// String returns "4" or "4-5".
func (r Range) String() string {
	if r.Oldest == r.Newest {
		return strconv.Itoa(int(r.Newest))
	}
	return fmt.Sprintf("%d-%d", r.Oldest, r.Newest)
}

// CheckClusterVersion returns an error unless a node that supports r may run at clusterVersion.
func (r Range) CheckClusterVersion(clusterVersion Version) error {
	if r.Contains(clusterVersion) {
		return nil
	}
	remedy := "an upgrade has been finalized, so install the newer release"
	if clusterVersion < r.Oldest {
		remedy = fmt.Sprintf("first upgrade to the release with version %d and finalize it", clusterVersion+1)
	}
	return fmt.Errorf("cluster version is %d, and this binary supports only %v: %s", clusterVersion, r, remedy)
}
