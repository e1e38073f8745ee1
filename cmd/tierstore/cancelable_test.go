package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
		"ls":          {"ls"},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			root, pipe := newRootCommand(), stalledPipe{cancel, t.Context().Done()}
			root.SetArgs(append(arguments, "--config", configPath))
			root.SetIn(pipe)
			root.SetOut(pipe)
			checkCommandIsCanceled(ctx, t, root)
		})
	}
}

func checkCommandIsCanceled(ctx context.Context, t *testing.T, root *cobra.Command) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- root.ExecuteContext(ctx) }()
	select {
	case err := <-result:
		require.ErrorIs(t, err, context.Canceled)
	case <-time.After(20 * time.Second):
		t.Fatal("the command ignores the cancellation")
	}
}

func TestCancellationEndsCommandThatWaitsForFIFO(t *testing.T) {
	s := newObjectShell(t)
	s.runCommand(nil, strings.Repeat("x", 1<<20), "put", "key")
	for name, test := range map[string]struct {
		arguments []string
		hasPeer   bool
	}{
		"put without a writer":      {[]string{"put", "other"}, false},
		"restore without a writer":  {[]string{"restore"}, false},
		"get without a reader":      {[]string{"get", "key"}, false},
		"get with a stalled reader": {[]string{"get", "key"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "fifo")
			require.NoError(t, unix.Mkfifo(path, 0o600))
			if test.hasPeer {
				peer, err := os.OpenFile(path, os.O_RDWR, 0)
				require.NoError(t, err)
				defer peer.Close()
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(500*time.Millisecond, cancel).Stop()
			root := newRootCommand()
			root.SetArgs(append(test.arguments, path, "--config", s.configPath))
			checkCommandIsCanceled(ctx, t, root)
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
