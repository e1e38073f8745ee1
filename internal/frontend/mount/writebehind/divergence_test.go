package writebehind

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestDivergenceSparesFilesThatShareItsEntry(t *testing.T) {
	var table divergenceTable
	first, second := &clientcore.Info{FileID: 1, Version: 5}, &clientcore.Info{FileID: 1 + uint64(len(table)), Version: 5}
	table.recordFile(2*time.Second, first.FileID, 10)
	require.True(t, table.mayContain(first, time.Second))
	require.False(t, table.mayContain(&clientcore.Info{FileID: first.FileID, Version: 11}, time.Second), "a later version")
	require.False(t, table.mayContain(second, time.Second), "another file")

	table.recordFile(3*time.Second, second.FileID, 20)
	require.True(t, table.mayContain(first, time.Second), "a displaced file")
	require.False(t, table.mayContain(first, 4*time.Second), "the retry on a displaced file")
}
