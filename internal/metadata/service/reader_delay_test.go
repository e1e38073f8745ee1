package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestLeasesOfHoldersAreAsDocumented(t *testing.T) {
	config := getBindingConfig("pull", 1<<20)
	require.LessOrEqual(t, max(config.LeaseDuration, config.ClientLeaseDuration), 4*time.Millisecond)
	require.Equal(t, 24*time.Millisecond, config.MaxLeaseDuration)
	expectedfailure.Run(t, "A write waits up to 120 ms for a reader", func(t require.TestingT) {
		require.LessOrEqual(t, config.Validity, config.MaxLeaseDuration)
	})
}
