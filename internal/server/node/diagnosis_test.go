package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/slowlog"
)

func TestDiagnosisHasKeysOnlyUnderAValidRevocationList(t *testing.T) {
	n := &Node{hotspots: hotspot.NewTracker(0), slowLog: slowlog.New(nil, 0)}
	n.hotspots.Add("web", "a/key", hotspot.Usage{Reads: 1}, 1)
	require.Empty(t, n.getDiagnosis().Keys, "before the first reading")
	// A reading in the future stays valid through any pause of this test.
	n.clientGate.recordReading(clock.Now()+1000*revocationValidity, nil)
	require.Len(t, n.getDiagnosis().Keys, 1)
	n.clientGate.recordReading(clock.Now()-revocationValidity, nil)
	diagnosis := n.getDiagnosis()
	require.Empty(t, append(diagnosis.Keys, diagnosis.Prefixes...))
	require.Len(t, diagnosis.Clients, 1)
}
