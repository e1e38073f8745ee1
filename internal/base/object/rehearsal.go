//go:build rehearsal

package object

import (
	"strings"

	"tierstore.example/tierstore/internal/base/protocol"
)

// applyRehearsalRule is the execution rule by which the upgrade tests' next release differs: from
// its cluster version on, an object under rehearsal/ gets that version as its group.
func (e *evaluation) applyRehearsalRule(key string, record *Record) {
	if e.transaction.ClusterVersion >= protocol.Newest && strings.HasPrefix(key, "rehearsal/") {
		record.GID = uint32(protocol.Newest)
	}
}
