package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// newSnapshotShell also returns the function that makes every snapshot older than the nodes' short history.
func newSnapshotShell(t *testing.T) (_ objectShell, passHistory func()) {
	cluster := clienttest.Start(t, clienttest.Options{})
	return objectShell{t, cluster.WriteConfig(0)}, func() { cluster.Metadata.AdvanceLogTime(2 * objecttest.SnapshotRetention) }
}

func TestSnapshotCommands(t *testing.T) {
	s, passHistory := newSnapshotShell(t)
	s.runCommand(nil, "old", "put", "a/b/changed")
	s.runCommand(nil, "12345", "put", "a/deleted")
	s.runCommand(nil, "", "snapshot", "create", "monday", "--prefix", "a")
	s.runCommand(clientcore.ErrConflict, "", "snapshot", "create", "monday")
	s.runCommand(nil, "new", "put", "a/b/changed")
	s.runCommand(nil, "", "snapshot", "create", "all")
	s.runCommand(nil, "", "rm", "a/deleted")
	s.runCommand(nil, "", "put", "a/new/file")
	passHistory()

	s.requireOutput("old", "get", "a/b/changed", "--snapshot", "monday")
	s.requireOutput("new", "get", "a/b/changed", "--snapshot", "all")
	s.requireOutput("a/b/\na/deleted\n", "ls", "--snapshot", "monday")
	require.Contains(t, s.runCommand(nil, "", "stat", "a/deleted", "--snapshot", "monday"), "size:      5")
	s.runCommand(clientcore.ErrNotFound, "", "get", "a/new/file", "--snapshot", "monday")
	directory := t.TempDir()
	s.runCommand(nil, "", "cp", "-r", "--snapshot", "monday", "ts://a/", directory)
	data, err := os.ReadFile(filepath.Join(directory, "b", "changed"))
	require.NoError(t, err)
	require.Equal(t, "old", string(data))

	var report snapshotListReport
	require.NoError(t, json.Unmarshal([]byte(s.runCommand(nil, "", "snapshot", "list", "--json")), &report))
	require.Equal(t, []int64{2, 8}, []int64{report.RetainedVersions, report.RetainedBytes})
	require.Equal(t, []*spaceReport{{2, 8, 3}, {1, 5, 0}}, []*spaceReport{report.Snapshots[0].Space, report.Snapshots[1].Space})
	require.Regexp(t, `monday +a/ .* 8 B +3 B\nall +\(all\) `, s.runCommand(nil, "", "snapshot", "list"))

	s.requireOutput("would restore 2 objects and delete 2; 2 are unchanged\n", "snapshot", "restore", "monday", "--dry-run")
	s.requireOutput("restored 1 objects and deleted 0; 0 were unchanged\n", "snapshot", "restore", "monday", "--key", "a/deleted")
	s.requireOutput("restored 1 objects and deleted 2; 3 were unchanged\n", "snapshot", "restore", "monday")
	s.requireOutput("a/b/\na/b/changed\na/deleted\n", "ls", "-r", "a/")
	s.runCommand(nil, "", "snapshot", "delete", "monday", "all")
	s.requireOutput("old", "get", "a/b/changed")
	s.runCommand(clientcore.ErrNotFound, "", "get", "a/b/changed", "--snapshot", "monday")
	s.runCommand(clientcore.ErrNotFound, "", "snapshot", "delete", "monday")
}

func TestSnapshotCommandsRefuseBadInput(t *testing.T) {
	s, _ := newSnapshotShell(t)
	s.runCommand(nil, "", "put", "a/file")
	s.runCommand(nil, "", "put", "b/file")
	s.runCommand(nil, "", "snapshot", "create", "s", "--prefix", "a/")
	for _, arguments := range [][]string{
		{"snapshot", "create", "a/b"}, {"snapshot", "create", ""}, {"snapshot", "create", "t", "--prefix", ""},
		{"snapshot", "create", "t", "--prefix", "/a/"}, {"get", "a/file", "--snapshot", ""}, {"get", "b/file", "--snapshot", "s"},
		{"ls", "b/", "--snapshot", "s"}, {"stat", "a/file", "--snapshot", "s", "--locations"},
		{"cp", "--snapshot", "s", "ts://a/file", "ts://b/file"}, {"snapshot", "restore", "s", "--prefix", "b/"},
		{"snapshot", "restore", "s", "--prefix", ""}, {"snapshot", "restore", "s", "--key", ""}, {"rm", object.PolicySnapshot.GetKey("s")},
	} {
		s.runCommand(clientcore.ErrInvalid, "", arguments...)
	}
	require.Contains(t, s.runCommand(nil, "", "snapshot", "create", "t", "--prefix", "mistyped/"), "the snapshot is empty")
}

func TestBackupChainCommands(t *testing.T) {
	s, passHistory := newSnapshotShell(t)
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	s.runCommand(nil, "old", "put", "a/changed")
	s.runCommand(nil, "old", "put", "a/deleted")
	s.runCommand(nil, "", "snapshot", "create", "monday", "--prefix", "a/")
	s.runCommand(nil, "new", "put", "a/changed")
	s.runCommand(nil, "", "rm", "a/deleted")
	passHistory()
	s.runCommand(nil, "", "backup", getPath("full"), "--snapshot", "monday")
	require.Contains(t, s.runCommand(nil, "", "backup", getPath("changes"), "--since", "monday"), "changed or deleted since version")
	s.runCommand(clientcore.ErrInvalid, "", "backup", getPath("none"), "--snapshot", "monday", "--since", "monday")

	destination := newObjectShell(t)
	destination.runCommand(nil, "", "restore", "--verify-only", getPath("changes"))
	destination.runCommand(clientcore.ErrInvalid, "", "restore", getPath("changes"))
	destination.runCommand(clientcore.ErrInvalid, "", "restore", getPath("full"), getPath("full"))
	destination.runCommand(clientcore.ErrInvalid, "", "restore", "-", "-")
	destination.runCommand(nil, "", "restore", "--overwrite", getPath("full"), getPath("changes"))
	destination.requireOutput("a/changed\n", "ls", "a/")
	destination.requireOutput("new", "get", "a/changed")
}

func TestHistoryWindowCommands(t *testing.T) {
	s, passHistory := newSnapshotShell(t)
	early := strings.TrimSpace(s.runCommand(nil, "early", "put", "a/file"))
	s.runCommand(clientcore.ErrExpired, "", "get", "a/file", "--at", early)
	s.runCommand(nil, "", "snapshot", "window", "set", "1h", "--prefix", "a/")
	version := strings.TrimSpace(s.runCommand(nil, "old", "put", "a/file"))
	s.runCommand(nil, "new", "put", "a/file")
	s.runCommand(nil, "", "put", "b/file")
	s.runCommand(nil, "", "snapshot", "window", "set", "1d", "--prefix", "a/")
	s.runCommand(nil, "", "snapshot", "schedule", "set", "hourly", "--every", "1h", "--keep", "3")
	require.Contains(t, s.runCommand(nil, "", "snapshot", "list"),
		"Schedule hourly takes a snapshot of (all) every 1h0m0s, and keeps 3.\nA window keeps the last 24h0m0s of a/.\n")
	for _, arguments := range [][]string{
		{"get", "a/file", "--at", "yesterday"}, {"get", "a/file", "--at", "2200-01-01T00:00:00Z"}, {"snapshot", "restore"},
		{"snapshot", "restore", "--at", version, "--prefix", "b/"}, {"snapshot", "restore", "name", "--at", version},
		{"snapshot", "window", "set", "0s"}, {"snapshot", "window", "set", "long"}, {"snapshot", "schedule", "set", "s", "--every", "1h", "--keep", "0"},
	} {
		s.runCommand(clientcore.ErrInvalid, "", arguments...)
	}
	passHistory()
	s.runCommand(clientcore.ErrExpired, "", "get", "a/file", "--at", early)
	s.requireOutput("old", "get", "a/file", "--at", version)
	s.runCommand(nil, "", "snapshot", "restore", "--at", version)
	s.requireOutput("old", "get", "a/file")
	s.runCommand(nil, "", "snapshot", "window", "delete", "--prefix", "a/")
	s.runCommand(clientcore.ErrNotFound, "", "snapshot", "window", "delete", "--prefix", "a/")
	s.runCommand(nil, "", "snapshot", "schedule", "delete", "hourly")
}
