package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestCertificateThatMayBeInUseIsNotRevoked(t *testing.T) {
	t.Parallel()
	c, copied := localclustertest.Start(t, localcluster.Options{}), t.TempDir()
	for _, path := range []string{"nodes", "issued", "ca.pem", "ca.crt", "members.yaml", "admin.yaml", "admin.pem"} {
		require.NoError(t, exec.Command("cp", "-a", filepath.Join(c.Directory, path), copied).Run())
	}
	requireRefusal := func(arguments, expected string) {
		output, err := tryCommand(t, append([]string{"credential", "--dir", copied}, strings.Fields(arguments)...)...)
		require.Error(t, err, arguments)
		require.Regexp(t, expected, output, arguments)
	}
	// The files of this node and of the client have been moved to their hosts.
	movedDirectory := filepath.Join(copied, "nodes", "s1n1")
	require.NoError(t, os.RemoveAll(movedDirectory))
	requireRefusal("revoke --superseded s1n1", "has no file|s1n1 does not answer")
	requireRefusal("revoke --superseded client", "has no file")
	requireRefusal("revoke s1n1", "the cluster needs credential")
	require.Contains(t, runCommand(t, "credential", "rotate", "--dir", copied), movedDirectory)

	localclustertest.InjectFault(t, c, localcluster.ActionPause, "node:s2n2")
	requireRefusal("revoke --superseded s2n2", "s2n2 does not answer")
}
