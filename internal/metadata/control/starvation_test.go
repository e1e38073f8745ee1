package control

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func TestToleranceFollowsFastestQuorum(t *testing.T) {
	const stall, stretched = 600 * time.Millisecond, time.Second
	for _, testCase := range []struct {
		name                      string
		starvedCount, silentCount int
		silence, expected         time.Duration
	}{
		{"a site and a node are starved", 4, 0, 0, 0},
		{"most voters are starved", 5, 0, 0, stretched},
		{"a site is being lost", 2, 3, timeouts.Failover, 0},
		{"a site is lost and one voter starved", 1, 3, 2 * timeouts.Failover, 0},
		{"a site is lost and two voters starved", 2, 3, 2 * timeouts.Failover, stretched},
		{"no quorum is heard", 0, 6, 2 * timeouts.Failover, 0},
	} {
		voters := slices.Concat(
			slices.Repeat([]VoterStall{{Silence: testCase.silence}}, testCase.silentCount),
			slices.Repeat([]VoterStall{{Stall: stall}}, testCase.starvedCount),
			make([]VoterStall, stream.VoterCount-testCase.silentCount-testCase.starvedCount))
		if actual := GetTolerance(voters); actual != testCase.expected {
			t.Errorf("%s: GetTolerance = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
