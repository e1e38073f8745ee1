// Package compatibility opens the data directories that a released version wrote.
//
// To record a release, run its binary on the test's contents and keep the older archives:
//
//	TIERSTORE_TEST_BINARY=/path/to/tierstore go test ./internal/test/compatibility -run TestRecordRelease -record NAME
//
// With -bootstrap-binary, an earlier release creates the cluster. It then keeps that version unless -finalize is passed too.
package compatibility

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/polltest"
)

const (
	archiveSuffix = ".tar.zst"
	// The stored cluster map holds the addresses, so the ports are fixed. They are
	// below the range from which other local clusters choose.
	definitionFile = "ports: [[9700, 9703, 9706], [9709, 9712, 9715], [9718, 9721, 9724]]\n"
	firstPort      = 9700
	waitTimeout    = 3 * time.Minute
)

var waitUntil = polltest.Poller{Timeout: waitTimeout, Interval: 100 * time.Millisecond}.WaitUntil

// formatMembersFile returns the member list of the recorded clusters.
func formatMembersFile() string {
	text := "version: 1\ncluster_id: COMPATIBILITY\nnodes:\n"
	for index := range 3 * cluster.SiteCount {
		text += fmt.Sprintf("  - {id: %d, name: s%dn%d, site: %d, address: '127.0.0.1:%d', metadata: true}\n",
			index+1, index/3, index%3, index/3, firstPort+3*index)
	}
	return text
}

// createCluster returns a stopped cluster with new certificates, and with the
// cluster ID and the addresses of the recorded ones.
func createCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	// The socket excludes other runs of this package from the fixed ports.
	waitUntil(t, "no other test uses the ports", func() bool {
		reservation, err := net.Listen("unix", fmt.Sprint("@tierstore-ports-", firstPort))
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
		}
		return err == nil
	})
	directory, binary := localclustertest.CreateDirectory(t), localclustertest.GetBinary(t)
	_, err := localcluster.Create(directory, binary, options)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "members.yaml"), []byte(formatMembersFile()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "dev.yaml"), []byte(definitionFile), 0o600))
	c, err := localcluster.Open(directory)
	require.NoError(t, err)
	require.NoError(t, c.Reconfigure(binary, options))
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			if _, err := os.Stat(c.GetLogPath(node.Name)); err == nil && t.Failed() {
				t.Log(c.GetLogTail(node.Name))
			}
		}
		require.NoError(t, c.Down(t.Context()))
	})
	return c
}

// runForEachArchive runs test as a subtest for each recorded release.
func runForEachArchive(t *testing.T, test func(t *testing.T, archivePath string)) {
	archivePaths, _ := filepath.Glob(filepath.Join("testdata", "*"+archiveSuffix))
	if len(archivePaths) == 0 {
		t.Fatal("testdata holds no archive")
	}
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) { test(t, archivePath) })
	}
}

// writeArchive stores the files of the nodes' data directories, and no credential.
func writeArchive(t *testing.T, c *localcluster.Cluster, archivePath string) {
	var output bytes.Buffer
	compressor, err := zstd.NewWriter(&output, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(t, err)
	archive := tar.NewWriter(compressor)
	require.NoError(t, fs.WalkDir(os.DirFS(c.Directory), "nodes", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/data/") {
			return err
		}
		data, err := os.ReadFile(filepath.Join(c.Directory, path))
		require.NoError(t, errors.Join(err, archive.WriteHeader(&tar.Header{Name: path, Mode: 0o600, Size: int64(len(data))})))
		_, err = archive.Write(data)
		return err
	}))
	require.NoError(t, errors.Join(archive.Close(), compressor.Close(), os.WriteFile(archivePath, output.Bytes(), 0o644)))
}

func extractArchive(t *testing.T, c *localcluster.Cluster, archivePath string) {
	t.Helper()
	input, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(input))
	require.NoError(t, err)
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		data, err := io.ReadAll(archive)
		path := filepath.Join(c.Directory, header.Name)
		require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
	}
}
