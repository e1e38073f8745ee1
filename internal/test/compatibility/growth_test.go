package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestReleasedDataSurvivesSplit(t *testing.T) {
	runForEachArchive(t, func(t *testing.T, archivePath string) {
		var options localcluster.Options
		options.Settings.Metadata.ReplaceAfter = 6 * time.Second
		c := createCluster(t, options)
		extractArchive(t, c, archivePath)
		require.NoError(t, c.Up(t.Context()))
		localclustertest.AddMetadataNodes(t, c, 4)
		localclustertest.WaitUntilSplit(t, c, 6)
		restartCluster(t, c, c.Options)
		store := connect(t, c, 1)
		for _, prefix := range recordedPrefixes {
			verifyContents(t, store, prefix)
		}
	})
}
