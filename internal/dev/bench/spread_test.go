package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpreadNamesTheSlowestGenerator(t *testing.T) {
	var links []*Link
	var durations []time.Duration
	for index, seconds := range []time.Duration{3, 1, 20, 2, 9, 4, 5, 8, 7, 6} {
		links, durations = append(links, &Link{name: fmt.Sprint("host", index)}), append(durations, seconds*time.Second)
	}
	require.Equal(t, "half of the generators 5s, 90% 9s, the last 20s (host2)", formatSpread(links, durations))
	require.Equal(t, "half of the generators 3s, 90% 3s, the last 3s (host0)", formatSpread(links[:1], durations[:1]))
}
