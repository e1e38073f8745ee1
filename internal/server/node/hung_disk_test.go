package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestBlocksOfAStorageNodeWithAHungDiskAreRebuilt(t *testing.T) {
	options := localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 3}
	options.Settings.Metadata.ReplaceAfter = 4 * time.Second
	c := localclustertest.Start(t, options)
	writer := openClient(t, c.GetClientConfigPath(0))
	var paths []string
	for index := 0; len(paths) == 0; index++ {
		_, err := writer.PutBytes(t.Context(), fmt.Sprint("data/", index), make([]byte, 66000))
		require.NoError(t, err)
		waitUntilRedundant(t, c)
		paths, err = filepath.Glob(filepath.Join(c.Directory, "nodes/s0n3/data/blocks/*/*.v1"))
		require.NoError(t, err)
	}
	// Opening a FIFO blocks until it has a writer.
	path, fifoPath := paths[0], filepath.Join(c.Directory, "fifo")
	require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
	require.NoError(t, os.Rename(fifoPath, path))
	waitUntil(t, "status reports the stall", func() error {
		output, err := tryCommand(t, "status", "--check", "--config", c.GetAdminConfigPath())
		if err == nil || !strings.Contains(output, "have a stalled disk: s0n3") {
			return errors.New(output)
		}
		return nil
	})
	waitUntil(t, "another node of the site has the block", func() error {
		copies, err := filepath.Glob(filepath.Join(c.Directory, "nodes/s0n[0-2]/data/blocks/*", filepath.Base(path)))
		if len(copies) == 0 {
			return errors.Join(err, os.ErrNotExist)
		}
		return nil
	})
	fifo, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Remove(path), fifo.Close()))
	waitUntilRedundant(t, c)
	runCommand(t, "fsck", "--config", c.GetAdminConfigPath())
}
