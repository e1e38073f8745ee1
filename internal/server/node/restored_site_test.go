package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// Site 2 misses a write, site 0 is restored from before it, and site 1, which holds it, returns last.
func TestSiteRestoredWithCpLosesNoAcknowledgedWrite(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	writer := openClient(t, c.GetClientConfigPath(0))
	putSeat := func(value string) {
		waitUntil(t, "the seat is "+value, func() error {
			_, err := writer.PutBytes(t.Context(), "seat", []byte(value))
			return err
		})
	}
	third := localclustertest.InjectFault(t, c, localcluster.ActionKill, "site:2")
	putSeat("free")
	localclustertest.InjectFault(t, c, localcluster.ActionCopyDisk, "site:0")
	putSeat("sold")
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "site:1")
	restored := localclustertest.InjectFault(t, c, localcluster.ActionKill, "site:0")
	for _, name := range restored.Nodes {
		output, err := exec.Command("cp", "-r", c.GetDataDirectory(name)+".copy/.", c.GetDataDirectory(name)).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.NoError(t, c.HealFault(t.Context(), restored))
	require.NoError(t, c.HealFault(t.Context(), third))
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); {
		output, err := tryCommand(t, "get", "seat", "--timeout", "1s", "--config", c.GetClientConfigPath(2))
		require.True(t, err != nil || output == "sold", "without site 1 the seat is %q", output)
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, c.Heal(t.Context()))
	waitUntilRedundant(t, c)
	require.Equal(t, "sold", runCommand(t, "get", "seat", "--config", c.GetClientConfigPath(2)))

	// Saved entries are a risk until the operator takes them away.
	path := filepath.Join(c.GetDataDirectory("s1n0"), "metadata", "replaced-entries-0-1")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	waitUntil(t, "the check reports the saved entries", func() error {
		output, err := tryCommand(t, "status", "--check", "--config", c.GetAdminConfigPath())
		if err == nil || !strings.Contains(output, "replaced-entries-* files elsewhere: s1n0") {
			return fmt.Errorf("status --check printed %s", output)
		}
		return nil
	})
	require.NoError(t, os.Remove(path))
	waitUntilRedundant(t, c)
}
