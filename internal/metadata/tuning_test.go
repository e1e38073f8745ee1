package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestModesIgnoreLetterCase(t *testing.T) {
	tuning := Tuning{CommitMode: "RAFT", CacheCoherence: "Push"}
	require.NoError(t, tuning.Validate())
	require.Equal(t, Tuning{CommitMode: "raft", CacheCoherence: "push"}.applyDefaults(), tuning.applyDefaults())
}
