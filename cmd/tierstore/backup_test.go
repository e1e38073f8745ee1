package main

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/backup"
)

// hangupMetadata sends SIGHUP to the process, and blocks a listing until it is cancelled.
type hangupMetadata struct {
	object.Metadata
	sendHangup func() error
}

func (m hangupMetadata) List(ctx context.Context, _ object.ListRequest) (object.ListPage, error) {
	if err := m.sendHangup(); err != nil {
		return object.ListPage{}, err
	}
	<-ctx.Done()
	return object.ListPage{}, ctx.Err()
}

func TestHangupLeavesNoPartialBackup(t *testing.T) {
	// The test may run under nohup.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	// The signal of a hedged listing could follow signal.Stop, and end the process.
	sendHangup := sync.OnceValue(func() error { return syscall.Kill(os.Getpid(), syscall.SIGHUP) })
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return hangupMetadata{metadata, sendHangup}
	}})
	directory := t.TempDir()
	_, err := writeBackupFile(t.Context(), cluster.NewClient(t, 0), backup.Source{}, filepath.Join(directory, "backup.tsb"))
	require.ErrorIs(t, err, context.Canceled)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBackupFollowsSymbolicLink(t *testing.T) {
	s, link, target := newObjectShell(t), filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "backup.tsb")
	require.NoError(t, os.Symlink(target, link))
	s.runCommand(object.ErrInvalid, "", "backup", link)
	require.NoError(t, os.WriteFile(target, []byte("old"), 0o600))
	s.runCommand(nil, "", "backup", link)
	s.runCommand(nil, "", "restore", "--verify-only", target)
	_, err := os.Readlink(link)
	require.NoError(t, err)
}
