package control

import (
	"fmt"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/protocol"
)

func TestLaggingGatedMemberStaysFromVersion6(t *testing.T) {
	const spare = 4
	for _, version := range []protocol.Version{protocol.V5, protocol.V6} {
		f := newFixture(t)
		f.state.ClusterVersion, f.planner.UsesGates = version, true
		f.advanceTime(2 * time.Second)
		f.requireEqual("IsGated", f.state.GetMember(spare).IsGated, true)
		f.observations[spare].Health.Lag = 2 * EvictionLag
		f.advanceTime(time.Second)
		f.requireEqual(fmt.Sprint("IsActive at cluster version ", version), f.state.IsActive(spare), version == protocol.V6)
	}
}
