package stealtime

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyRecentAndLargeStealTimeIsHigh(t *testing.T) {
	var a average
	total := procfs.CPUStat{User: 1000, Steal: 5000}
	for _, phase := range []struct {
		name           string
		sampleCount    int
		served, stolen float64
		expected       bool
	}{
		{"steal time before the first sample", 1, 0, 0, false},
		{"quiet host", 30, 15, 1, false},
		{"one bad second", 1, 8, 8, false},
		{"busy host", 3, 8, 8, true},
		{"one good second", 1, 15, 0, true},
		{"quiet host again", 10, 15, 1, false},
	} {
		for range phase.sampleCount {
			total.User, total.Steal, total.Idle = total.User+phase.served, total.Steal+phase.stolen, total.Idle+16
			a.addSample(total)
		}
		require.Equal(t, phase.expected, a.isHigh(), phase.name)
	}
}
