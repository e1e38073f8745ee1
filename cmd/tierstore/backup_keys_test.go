package main

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestChainOfEncryptedBackups(t *testing.T) {
	s, directory := newObjectShell(t), t.TempDir()
	writeKeyFile := func(name, key string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte("\ufeff# comment\r\n\r\n"+key+" \r\n"), 0o600))
		return path
	}
	classic, err := age.GenerateX25519Identity() //nolint:staticcheck // Users have such keys.
	require.NoError(t, err)
	hybrid, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	classicPath, hybridPath := writeKeyFile("classic", classic.String()), writeKeyFile("hybrid", hybrid.String())
	full, incremental := filepath.Join(directory, "full"), filepath.Join(directory, "incremental")

	s.runCommand(nil, "first", "put", "a/first")
	s.runCommand(nil, "", "snapshot", "create", "monday")
	s.runCommand(nil, "", "backup", "--snapshot", "monday", "--recipient", classic.Recipient().String(), full)
	s.runCommand(nil, "second", "put", "a/second")
	recipientsPath := writeKeyFile("recipients", hybrid.Recipient().String())
	s.runCommand(nil, "", "backup", "--since", "monday", "--recipients-file", recipientsPath, incremental)

	s.runCommand(object.ErrPermission, "", "restore", "--verify-only", full)
	s.runCommand(object.ErrPermission, "", "restore", "--list", "--identity", classicPath, full, incremental)
	destination := newObjectShell(t)
	destination.runCommand(nil, "", "restore", "--overwrite", "--identity", classicPath, "--identity", hybridPath, full, incremental)
	destination.requireOutput("first", "get", "a/first")
	destination.requireOutput("second", "get", "a/second")

	// An unset shell variable must not give a backup in plaintext.
	s.runCommand(object.ErrInvalid, "", "backup", "--recipient", "", full)
	s.runCommand(object.ErrInvalid, "", "backup", "--recipients-file", writeKeyFile("empty", ""), full)
	for _, path := range []string{classicPath, classic.String()} {
		_, err = loadRecipients(nil, []string{path})
		require.ErrorIs(t, err, object.ErrInvalid)
		require.NotContains(t, err.Error(), classic.String())
	}
}
