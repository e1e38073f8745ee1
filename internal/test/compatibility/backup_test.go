package compatibility

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// A recorded backup holds destagedPrefix.
const backupSuffix = ".tsb.zst"

func writeCompressedCopy(t *testing.T, sourcePath, destinationPath string) {
	data, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(destinationPath, zstd.EncodeTo(nil, data), 0o644))
}

func TestReleasedBackupRestoresWhole(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join("testdata", "*"+backupSuffix))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			compressed, err := os.ReadFile(path)
			require.NoError(t, err)
			data, err := zstd.DecodeTo(nil, compressed)
			require.NoError(t, err)
			backupPath := filepath.Join(t.TempDir(), "backup")
			require.NoError(t, os.WriteFile(backupPath, data, 0o600))

			c := localclustertest.Start(t, localcluster.Options{})
			runCommand(t, "restore", "--config", c.GetAdminConfigPath(), backupPath)
			verifyContents(t, connect(t, c, 1), destagedPrefix)
		})
	}
}
