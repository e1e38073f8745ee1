package compatibility

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/backup"
	"tierstore.example/tierstore/internal/metadata/control"
)

// The edits below follow the formats of this archive, whatever the current ones are.
const firstArchivePath = "testdata/dc2847b" + archiveSuffix

const unknownVersion = 99

func findFile(t *testing.T, directory, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	if len(paths) == 0 {
		t.Fatalf("%s has no file that matches %s", directory, pattern)
	}
	return paths[0]
}

// renameFile returns an edit that replaces old in the name of a file that matches pattern.
func renameFile(pattern, old, replacement string) func(*testing.T, string) string {
	return func(t *testing.T, directory string) string {
		path := findFile(t, directory, pattern)
		renamed := filepath.Join(filepath.Dir(path), strings.Replace(filepath.Base(path), old, replacement, 1))
		require.NoError(t, os.Rename(path, renamed))
		return renamed
	}
}

func editFile(pattern string, edit func([]byte) []byte) func(*testing.T, string) string {
	return func(t *testing.T, directory string) string {
		path := findFile(t, directory, pattern)
		data, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.WriteFile(path, edit(data), 0o600)))
		return path
	}
}

// setLogVersion changes the first frame and keeps its checksum valid.
func setLogVersion(segment []byte) []byte {
	payload := segment[16:][:binary.LittleEndian.Uint32(segment)]
	payload[0] = unknownVersion
	binary.LittleEndian.PutUint64(segment[8:], xxh3.Hash(payload))
	return segment
}

func setStoreVersion(t *testing.T, directory string) string {
	path := findFile(t, directory, "data/metadata/partition-*")
	database, err := pebble.Open(path, &pebble.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(database.Set([]byte("h"), []byte{unknownVersion}, nil), database.Flush(), database.Close()))
	return path
}

func TestNodeRefusesUnknownFormats(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// edit changes a node's directory and returns the path of the changed file.
		edit     func(t *testing.T, directory string) string
		expected string
	}{
		{"data directory", renameFile("data/identity-*", "-v1-", "-v99-"), "format that this version does not know"},
		{"block", renameFile("data/blocks/*.v1", ".v1", ".v99"), "block format 99"},
		{"log", editFile("data/metadata/log/*.log", setLogVersion), "log has format version 99"},
		{"member list", editFile("members.yaml", func([]byte) []byte {
			return []byte(strings.Replace(formatMembersFile(), "version: 1", "version: 99", 1))
		}), "has version 99"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := createCluster(t, localcluster.Options{})
			extractArchive(t, c, firstArchivePath)
			path := testCase.edit(t, c.GetNodeDirectory("s0n0"))
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			output, err := exec.CommandContext(ctx, localclustertest.GetBinary(t), "node", "--config", c.GetNodeConfigPath("s0n0")).CombinedOutput()
			if err == nil || ctx.Err() != nil || !strings.Contains(string(output), testCase.expected) {
				t.Errorf("node ended with %v (timeout: %v) and printed %q, expected a failure with %q", err, ctx.Err(), output, testCase.expected)
			}
			if _, err := os.Stat(path); err != nil {
				t.Errorf("the refused file was not kept: %v", err)
			}
		})
	}
}

// A node opens a partition only when the cluster assigns it. It then reports a
// store that it cannot read, and the other replicas serve the partition.
func TestNodeRefusesUnknownPartitionFormats(t *testing.T) {
	c := createCluster(t, localcluster.Options{})
	extractArchive(t, c, firstArchivePath)
	storePath := setStoreVersion(t, c.GetNodeDirectory("s0n0"))
	markerPath := renameFile("data/metadata/partition-*/marker.format-version.*", ".021", ".099")(t, c.GetNodeDirectory("s1n0"))
	ctx, cancel := context.WithCancel(t.Context())
	var start sync.WaitGroup
	defer start.Wait()
	defer cancel()
	start.Go(func() { _ = c.Up(ctx) }) // The two nodes need not become ready.
	for name, expected := range map[string]string{"s0n0": "store has format version 99", "s1n0": "format major version 99"} {
		waitUntil(t, name+" logs "+expected, func() bool {
			log, _ := os.ReadFile(c.GetLogPath(name))
			return strings.Contains(string(log), expected)
		})
	}
	require.NoError(t, c.WaitUntilServing(ctx, "s2n0"))
	verifyContents(t, connect(t, c, 2), checkpointedPrefix)
	for _, path := range []string{storePath, markerPath} {
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the refused store was not kept: %v", err)
		}
	}
}

func TestDecodersRefuseUnknownFormats(t *testing.T) {
	_, mapErr := control.DecodeState([]byte(`{"Format":99}`))
	_, backupErr := backup.Verify(strings.NewReader("tierstore backup 99\n"))
	for expected, err := range map[string]error{"cluster map has format version 99": mapErr, `backup has format version "99"`: backupErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
