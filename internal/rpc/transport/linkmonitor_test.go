package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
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
