//go:build nextversion

package object

import (
	"strings"

	"tierstore.example/tierstore/internal/base/protocol"
)

// applyNextVersionRule is the execution rule by which the upgrade tests' next release differs: from
// its cluster version on, an object under nextversion/ gets that version as its group.
func (e *evaluation) applyNextVersionRule(key string, record *Record) {
	if e.transaction.ClusterVersion >= protocol.Newest && strings.HasPrefix(key, "nextversion/") {
		record.GID = uint32(protocol.Newest)
	}
}
