package main

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stalledPipe calls cancel at each read or write, and then blocks until closed is closed.
type stalledPipe struct {
	cancel context.CancelFunc
	closed <-chan struct{}
}

func (p stalledPipe) Read([]byte) (int, error) {
	p.cancel()
	<-p.closed
	return 0, io.ErrClosedPipe
}

func (p stalledPipe) Write(data []byte) (int, error) { return p.Read(data) }

func createBackupFile(t *testing.T) (configPath, backupPath string) {
	s, backupPath := newObjectShell(t), filepath.Join(t.TempDir(), "backup.tsb")
	s.runCommand(nil, "content", "put", "key")
	s.runCommand(nil, "", "backup", backupPath)
	return s.configPath, backupPath
}

func TestCancellationEndsCommandWithStalledPipe(t *testing.T) {
	configPath, backupPath := createBackupFile(t)
	for name, arguments := range map[string][]string{
		"restore":     {"restore", "-"},
		"verify":      {"restore", "--verify-only", "-"},
		"list input":  {"restore", "--list", "-"},
		"list output": {"restore", "--list", backupPath},
		"backup":      {"backup", "-"},
		"get":         {"get", "key"},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			root, pipe := newRootCommand(), stalledPipe{cancel, t.Context().Done()}
			root.SetArgs(append(arguments, "--config", configPath))
			root.SetIn(pipe)
			root.SetOut(pipe)
			result := make(chan error, 1)
			go func() { result <- root.ExecuteContext(ctx) }()
			select {
			case err := <-result:
				require.ErrorIs(t, err, context.Canceled)
			case <-time.After(20 * time.Second):
				t.Fatalf("tierstore %s ignores the cancellation", strings.Join(arguments, " "))
			}
		})
	}
}

func TestCancellationEndsVerificationOfFile(t *testing.T) {
	_, backupPath := createBackupFile(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	root := newRootCommand()
	root.SetArgs([]string{"restore", "--verify-only", backupPath})
	require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled)
}
