package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
)

func TestDetourIsLeftEarlyOnlyIfTheThirdSiteIsSilent(t *testing.T) {
	for _, testCase := range []struct {
		silentCount                 int
		isThirdSiteSilent, expected bool
	}{{1, true, false}, {2, true, true}, {7, false, false}, {8, false, true}} {
		m := &linkMonitor{silentCount: testCase.silentCount, thirdSite: new(linkMonitor)}
		m.thirdSite.isSilent.Store(testCase.isThirdSiteSilent)
		require.Equal(t, testCase.expected, m.isDetourSilent(), "%+v", testCase)
	}
}

func TestMissedPingOfOneSiteEndsTheDetourOfTheOther(t *testing.T) {
	for _, isSwapped := range []bool{false, true} {
		// Without targets, no ping is answered.
		relayed, relaying := (&Network{self: &security.Credential{}}).newLinkMonitors()
		if isSwapped {
			relayed, relaying = relaying, relayed
		}
		relayed.sendPings()
		relayed.sendPings()
		require.False(t, relayed.isDetourSilent())
		relaying.sendPings()
		require.True(t, relayed.isDetourSilent())
	}
}
