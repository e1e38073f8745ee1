package service

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestModesIgnoreLetterCase(t *testing.T) {
	tuning := Tuning{CacheCoherence: "Push"}
	require.NoError(t, tuning.Validate())
	require.Equal(t, Tuning{CacheCoherence: "push"}.applyDefaults(), tuning.applyDefaults())
}
