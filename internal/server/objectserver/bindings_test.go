package objectserver

import (
	"math"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// racingSource receives a write of each key just after it has reported the key as settled.
type racingSource struct{ directory *cachelease.Directory }

func (s *racingSource) IsSettled(key string, _ *object.Record) bool {
	s.directory.Invalidate(0, 5, []cachelease.Change{{Key: key}})
	return true
}

func (*racingSource) ReleaseReceipts() {}

func TestH15GrantOfSeveralKeysPrecedesTheirInvalidations(t *testing.T) {
	source := new(racingSource)
	source.directory = cachelease.NewDirectory(cachelease.Config{ClientLeaseDuration: time.Second, MaxSize: 1 << 20}, source, 1)
	source.directory.SetRosterExpiry(math.MaxInt64)
	call := newReadCall()
	call.server = &Server{config: Config{GetDirectory: func() *cachelease.Directory { return source.directory }}}
	call.request.Renewal.Holder = 1
	for _, key := range []string{"first", "second"} {
		call.request.Reads = append(call.request.Reads, clientwire.Read{Key: key, Binding: clientwire.BindAlways})
		call.lookups = append(call.lookups, lookup{})
	}
	call.bindKeys(clientwire.BindAlways)
	if !call.lookups[0].isBound || call.reply.Grant.Sequence != 0 {
		t.Errorf("the first key is bound = %t under %+v, expected a grant without its invalidation",
			call.lookups[0].isBound, call.reply.Grant)
	}
}
