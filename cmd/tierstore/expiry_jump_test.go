package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestJumpOfLogTimeShortensNoTTL(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	s, directory := objectShell{t, cluster.WriteConfig(0)}, t.TempDir()
	before, after, changes := filepath.Join(directory, "before"), filepath.Join(directory, "after"), filepath.Join(directory, "changes")
	requireHours := func(expected float64, arguments ...string) {
		t.Helper()
		require.InDelta(t, expected*3600, s.getExpiry(t, arguments...).RemainingSeconds, 600)
	}
	s.runCommand(nil, "anna", "put", "holds/14C", "--ttl", "10h")
	restricted := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "holds/"}))
	hold, err := restricted.Stat(t.Context(), "holds/14C")
	require.NoError(t, err)
	s.runCommand(nil, "", "snapshot", "create", "before")
	s.runCommand(nil, "", "backup", before, "--snapshot", "before")

	jumps := object.TimeJumps{{Start: cluster.Metadata.GetLogTime()}}
	cluster.Metadata.AdvanceLogTime(5 * time.Hour)
	jumps[0].End = cluster.Metadata.GetLogTime()
	record := clientcore.Put(object.TimeJumpsKey, clientcore.Value{}).WithAttributes(jumps.GetAttributes(), 0)
	_, err = cluster.NewClient(t, 0).Apply(t.Context(), record)
	require.NoError(t, err)
	cluster.Metadata.AdvanceLogTime(time.Hour)

	requireHours(9, "holds/14C")
	remaining, _, err := restricted.GetRemainingTTL(t.Context(), &hold)
	require.NoError(t, err)
	require.InDelta(t, 9*3600, remaining.Seconds(), 600)
	_, err = restricted.Apply(t.Context(), record)
	require.ErrorIs(t, err, clientcore.ErrPermission)

	s.runCommand(nil, "", "snapshot", "create", "after")
	s.runCommand(nil, "", "backup", after)
	s.runCommand(nil, "", "backup", changes, "--since", "before")
	requireHours(10, "holds/14C", "--snapshot", "before")
	requireHours(9, "holds/14C", "--snapshot", "after")
	s.runCommand(nil, "", "rm", "holds/14C")
	s.runCommand(nil, "", "snapshot", "restore", "after")
	requireHours(9, "holds/14C")
	s.runCommand(nil, "", "restore", after, "--prefix", "holds/", "--to", "full/")
	requireHours(9, "full/14C")
	s.runCommand(nil, "", "restore", before, changes, "--prefix", "holds/", "--to", "chain/")
	requireHours(9, "chain/14C")
	require.Equal(t, "anna", s.runCommand(nil, "", "get", "chain/14C"))
}

func TestJumpShortensNoTTLBeforeItIsRecorded(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	s := objectShell{t, cluster.WriteConfig(0)}
	s.runCommand(nil, "anna", "put", "holds/14C", "--ttl", "10h")
	cluster.Metadata.AdvanceLogTime(5 * time.Hour)
	s.runCommand(nil, "", "snapshot", "create", "after")
	remainingSeconds := s.getExpiry(t, "holds/14C", "--snapshot", "after").RemainingSeconds
	expectedfailure.Run(t, "A restored object expires early", func(t require.TestingT) { require.InDelta(t, 10*3600, remainingSeconds, 600) })
}
