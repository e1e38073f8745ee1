package mountfs

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOneVersionDoesNotMixVersions(t *testing.T) {
	for expected, versions := range map[string][]string{
		"2:ab": {"1:a", "2:ab"},
		"ab":   {"a", "ab", "ab", "abc", "abcd"},
	} {
		callCount := 0
		actual, err := readOneVersion([]byte("prefix"), math.MaxInt64, func(part []byte, position int64) (int, error) {
			content := versions[min(callCount, len(versions)-1)]
			callCount++
			return copy(part, content[position:]), nil
		})
		require.NoError(t, err)
		require.Equal(t, "prefix"+expected, string(actual))
	}
}

func TestReadOneVersionTakesNoFullBufferForTheEnd(t *testing.T) {
	grown := "a" + strings.Repeat("b", 100)
	for _, versions := range [][]string{{grown, "a"}, {grown, grown, "a", grown, grown, "a"}} {
		callCount := 0
		actual, err := readOneVersion(make([]byte, 0, 2), math.MaxInt64, func(part []byte, position int64) (int, error) {
			content := versions[min(callCount, len(versions)-1)]
			callCount++
			return copy(part, content[min(int(position), len(content)):]), nil
		})
		require.NoError(t, err)
		require.Contains(t, versions, string(actual))
	}
}
