package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDenseLogStaysDenseWhileItsFeedsLag(t *testing.T) {
	s := newScript(t, 1, 3)
	for logTime := time.Second; logTime < time.Second+2*densityWindow; logTime += s.interval {
		s.appendRound(logTime, newPut("key"))
	}
	for _, lag := range []time.Duration{0, time.Second} {
		s.log.raiseHighest(s.log.highest.Add(lag))
		s.log.measureDensity()
		require.GreaterOrEqual(t, s.log.density, minHoldingDensity, "density with a lag of %v", lag)
	}
}
