package namespace

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each call lists a whole subtree, so one for each ancestor would be quadratic in the depth of a key.
func TestSearchForEmptyAncestorsIsLogarithmic(t *testing.T) {
	const depth = 256
	for expected := range depth + 1 {
		callCount, lastMatch := 0, -1
		actual, err := countLeading(depth, func(index int) (bool, error) {
			callCount++
			if index < expected {
				lastMatch = index
			}
			return index < expected, nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, expected-1, lastMatch)
		require.LessOrEqual(t, callCount, max(1, 2*bits.Len(uint(expected))))
	}
}
