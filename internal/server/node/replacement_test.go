package node_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/server/config"
)

func TestNodesJoinAndRestartAfterEveryInitialMemberIsReplaced(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{})
	runningClient := openClient(t, c.GetClientConfigPath(0))
	writeObjects(t, runningClient, "before/", objectCount)
	initialMembers := c.Nodes
	localclustertest.AddMetadataNodes(t, c, 6)
	runCommand(t, "cluster", "drain", "s?n[012]", "--dir", c.Directory)
	runCommand(t, "cluster", "remove", "s?n[012]", "--dir", c.Directory)
	for _, initialMember := range initialMembers {
		localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:"+initialMember.Name)
	}
	// This client's configuration lists only initial members.
	waitUntil(t, "the running client reaches the new nodes", func() error { return checkObject(t.Context(), runningClient, "before/", 0) })

	c, err := localcluster.Open(c.Directory)
	require.NoError(t, err)
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), localcluster.Options{NodesPerSite: 7, MetadataNodesPerSite: 6}))
	require.NoError(t, c.Up(t.Context()))

	// These nodes return with empty disks and a member list in which no other node is running.
	for _, name := range []string{"s0n6", "s1n3"} {
		path := filepath.Join(c.GetNodeDirectory(name), "members.yaml")
		members, err := config.LoadMembers(path)
		require.NoError(t, err)
		for index := range members.Nodes {
			if member := &members.Nodes[index]; member.Joined && member.Name != name {
				member.Address = initialMembers[0].Address
			}
		}
		require.NoError(t, yamlfile.Save(path, members))
		localclustertest.InjectFault(t, c, localcluster.ActionWipe, "node:"+name)
	}
	require.NoError(t, c.Heal(t.Context()))
	checkObjects(t, openClient(t, c.GetClientConfigPath(1)), "before/", objectCount)
}
