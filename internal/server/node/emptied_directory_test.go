package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestRunningVoterReplacesDeletedLog(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	waitUntilRedundant(t, c)
	pattern := filepath.Join(c.GetDataDirectory("s0n1"), "metadata", "log", "*.log")
	segments, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, segment := range segments {
		require.NoError(t, os.Remove(segment))
	}
	waitUntil(t, "the voter has a log", func() error {
		if segments, err := filepath.Glob(pattern); len(segments) == 0 {
			return errors.Join(err, os.ErrNotExist)
		}
		return nil
	})
	waitUntilRedundant(t, c)
}
