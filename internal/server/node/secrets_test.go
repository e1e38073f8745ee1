package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/security"
)

func TestSecretRotationAndAuditLog(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{})
	t.Run("rotation", func(t *testing.T) { checkSecretRotation(t, c) })
	t.Run("audit log", func(t *testing.T) { checkAuditLog(t, c) })
}

func checkSecretRotation(t *testing.T, c *localcluster.Cluster) {
	// A command that is refused changes nothing. It is refused for another cause while a node is slow to answer.
	awaitStep := func(arguments, expected string) {
		waitUntil(t, "--secret "+arguments+" prints "+expected, func() error {
			output, err := tryCommand(t, append([]string{"credential", "rotate", "--dir", c.Directory, "--secret"}, strings.Fields(arguments)...)...)
			if strings.Contains(output, expected) {
				return nil
			}
			require.Error(t, err, output)
			return err
		})
	}
	path := filepath.Join(c.Directory, "nodes", "s1n1", "secret")
	original := readFile(t, path)
	awaitStep("switch", "expected add")
	awaitStep("add", path)
	added := readFile(t, path)
	awaitStep("switch", path)
	switched := readFile(t, path)

	require.NoError(t, os.WriteFile(path, added, 0o600))
	awaitStep("retire --no-wait", "node s1n1 has the secrets")
	require.NoError(t, os.WriteFile(path, switched, 0o600))
	awaitStep("check", "the next step is retire")
	awaitStep("retire --no-wait", path)
	awaitStep("check", "no rotation is in progress")

	retired, err := security.LoadSecrets(path)
	require.NoError(t, err)
	require.Len(t, retired.Keys, 1)
	require.NotEqual(t, original, retired.Keys[0])
}
