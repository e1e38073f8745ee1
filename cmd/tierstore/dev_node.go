package main

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/diskfault"
	"tierstore.example/tierstore/internal/dev/faulttable"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/node"
)

// newDevNodeCommand returns the only command that runs a node with fault injection or measurement switches.
func newDevNodeCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use: "node", Short: "Run one node of a development cluster", Hidden: true, Args: cobra.NoArgs,
		Example: "  tierstore dev node --config /tmp/cluster/nodes/s0n0/node.yaml --dir /tmp/cluster",
	}
	configPath := command.Flags().String("config", "", "node configuration file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := config.LoadDevelopmentNode(*configPath)
		if err != nil {
			return err
		}
		faults, err := localcluster.OpenFaultTable(*directory)
		if err != nil {
			return err
		}
		diskFaults, err := localcluster.OpenDiskTable(*directory)
		if err != nil {
			return err
		}
		return runNode(command, configuration, node.Environment{
			Links: faults,
			WrapFS: func(fs vfs.FS, id cluster.NodeID, directory string) vfs.FS {
				index := slices.Index(configuration.BlockDirectories, directory)
				if index < 0 || index >= faulttable.MaxDiskCount {
					return diskfault.Wrap(fs, faults, id)
				}
				return diskfault.WrapDisk(fs, faults, id, func() faulttable.DiskFaults { return diskFaults.GetFaults(id, index) })
			},
		})
	}
	return command
}
