package yamlfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDurationsHaveDays(t *testing.T) {
	var file struct {
		Interval time.Duration `yaml:"interval"`
	}
	for text, expected := range map[string]time.Duration{
		"7d": 168 * time.Hour, "1.5d": 36 * time.Hour, "1d 12h": 36 * time.Hour, "'7 D'": 168 * time.Hour,
		"1h30m": 90 * time.Minute, "100µs": 100 * time.Microsecond, "0": 0, "-1s": -time.Second,
	} {
		require.NoError(t, Decode([]byte("interval: "+text), &file))
		require.Equal(t, expected, file.Interval, text)
	}
	for _, text := range []string{"7", "d", "1d5", "1d-1h", "1 5s", "1,5d", "7 days", "200000d", "[]", "''"} {
		require.ErrorContains(t, Decode([]byte("interval: "+text), &file), "line 1: interval: ", text)
	}
}
