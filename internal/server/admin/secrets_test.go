package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func newSecretReport(name string, signingSeconds float64, fingerprints ...string) NodeReport {
	return NodeReport{Node: cluster.Node{Name: name}, Status: &NodeStatus{Secrets: SecretStatus{fingerprints, signingSeconds}}}
}

func TestSecretStepNeedsEveryNode(t *testing.T) {
	expected, skipNone := []string{"new", "old"}, func(string) bool { return false }
	status := ClusterStatus{Nodes: []NodeReport{newSecretReport("a", 900, expected...), newSecretReport("b", 20, expected...)}}
	status.Upgrade.ClusterVersion = protocol.V5
	_, err := status.CheckSecrets(expected, skipNone)
	require.ErrorContains(t, err, "finalize")

	status.Upgrade.ClusterVersion = protocol.V6
	signingTime, err := status.CheckSecrets(expected, skipNone)
	require.NoError(t, err)
	require.Equal(t, 20*time.Second, signingTime)

	status.Nodes[1] = newSecretReport("b", 20, "old", "new")
	_, err = status.CheckSecrets(expected, func(string) bool { return true })
	require.ErrorIs(t, err, object.ErrConflict)

	status.Nodes[1].Status = nil
	_, err = status.CheckSecrets(expected, skipNone)
	require.ErrorIs(t, err, object.ErrUnavailable)
	signingTime, err = status.CheckSecrets(expected, func(name string) bool { return name == "b" })
	require.NoError(t, err)
	require.Equal(t, SecretRetirementDelay, signingTime)
}

func TestStatusWarnsOfDifferentSecrets(t *testing.T) {
	status := ClusterStatus{Nodes: []NodeReport{newSecretReport("a", 0, "old"), newSecretReport("previous-release", 0), {}}}
	status.assessSecrets()
	require.Empty(t, status.Warnings)
	status.Nodes = append(status.Nodes, newSecretReport("b", 0, "new", "old"))
	status.assessSecrets()
	require.Regexp(t, "^nodes that accept two secrets.*: b\nnodes that refuse a secret.*: a$", strings.Join(status.Warnings, "\n"))
}
