package main

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func (s objectShell) getExpiry(t *testing.T, arguments ...string) *expiryReport {
	var report objectReport
	require.NoError(t, json.Unmarshal([]byte(s.runCommand(nil, "", append([]string{"stat", "--json"}, arguments...)...)), &report))
	return report.Expiry
}

func TestPutSetsATTLThatNoCopyHas(t *testing.T) {
	s, _ := newSnapshotShell(t)
	s.runCommand(nil, "anna", "put", "holds/14C", "--ttl", "2d")
	require.Regexp(t, `ttl: +4[78]h.* left of 48h0m0s\n`, s.runCommand(nil, "", "stat", "holds/14C"))
	s.runCommand(nil, "", "cp", "ts://holds/14C", "ts://holds/copy")
	require.Nil(t, s.getExpiry(t, "holds/copy"))
	s.runCommand(nil, "anna", "put", "holds/14C")
	require.Nil(t, s.getExpiry(t, "holds/14C"))
	for _, arguments := range [][]string{{"key", "--ttl", "0s"}, {"key", "--ttl", "-1s"}, {"key", "--ttl", "40000d"}, {"directory/", "--ttl", "1s"}} {
		s.runCommand(clientcore.ErrInvalid, "", append([]string{"put"}, arguments...)...)
	}
}

func TestRestoresUseTheTimeThatRemained(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	s, directory := objectShell{t, cluster.WriteConfig(0)}, t.TempDir()
	full, changes := filepath.Join(directory, "full"), filepath.Join(directory, "changes")
	requireHours := func(expected float64, arguments ...string) {
		t.Helper()
		require.InDelta(t, expected*3600, s.getExpiry(t, arguments...).RemainingSeconds, 600)
	}
	s.runCommand(nil, "anna", "put", "holds/14C", "--ttl", "10h")
	s.runCommand(nil, "bert", "put", "holds/permanent")
	cluster.Metadata.AdvanceLogTime(time.Hour)
	s.runCommand(nil, "", "snapshot", "create", "first")
	s.runCommand(nil, "", "backup", full, "--snapshot", "first")
	cluster.Metadata.AdvanceLogTime(2 * time.Hour)
	s.runCommand(nil, "", "backup", changes, "--since", "first")
	cluster.Metadata.AdvanceLogTime(4 * time.Hour)
	requireHours(9, "holds/14C", "--snapshot", "first")

	s.runCommand(nil, "", "rm", "holds/14C")
	s.runCommand(nil, "", "snapshot", "restore", "first")
	requireHours(9, "holds/14C")
	s.runCommand(nil, "", "restore", full, "--prefix", "holds/", "--to", "full/")
	requireHours(9, "full/14C")
	s.runCommand(nil, "", "restore", full, changes, "--prefix", "holds/", "--to", "chain/")
	requireHours(7, "chain/14C")
	require.Nil(t, s.getExpiry(t, "chain/permanent"))
}

func TestTTLNeedsAFinalizedCluster(t *testing.T) {
	s := objectShell{t, clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.V5}).WriteConfig(0)}
	s.runCommand(clientcore.ErrInvalid, "", "put", "hold", "--ttl", "1h")
	s.runCommand(clientcore.ErrNotFound, "", "stat", "hold")
}
