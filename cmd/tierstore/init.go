package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

func newInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "init TOPOLOGY.yaml",
		Short: "Generate each node's configuration and certificates",
		Long: `Writes a deployment directory from a topology file, and refuses a topology that
cannot survive the loss of a site plus a node. To add nodes or change settings,
edit the file and run the command again on the same directory: existing nodes
keep their identity, and a new node joins the cluster when it first starts.
A node can leave the file only after cluster remove. Once the nodes of a new
deployment run, create the cluster with cluster bootstrap.

The directory holds the key of the cluster's certificate authority. Keep it
private, and copy only nodes/NAME to each host.`,
		Example: `  cat > topology.yaml <<END
  name: bookings
  sites:
    - nodes: [{host: 10.0.0.1}, {host: 10.0.0.2}, {host: 10.0.0.3}]
    - nodes: [{host: 10.1.0.1}, {host: 10.1.0.2}, {host: 10.1.0.3}]
    - nodes: [{host: 10.2.0.1}, {host: 10.2.0.2}, {host: 10.2.0.3}]
  END
  tierstore init topology.yaml --dir deployment`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			if err := checkDeploymentIsCurrent(command.Context(), description, directory); err != nil {
				return err
			}
			deployment, err := topology.Generate(description, directory)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			for _, node := range deployment.GetNodes() {
				fmt.Fprintf(output, "site %d, %s: tierstore node --config %s\n", node.Site, node.Address, deployment.GetNodeConfigPath(node.Name))
			}
			fmt.Fprintf(output, "Copy each node's directory to its host and start it. For a new cluster, then run once: tierstore cluster bootstrap --dir %s\n", directory)
			fmt.Fprintf(output, "Check it with: tierstore status --config %s\n", deployment.GetAdminConfigPath())
			return nil
		},
	}
	addDeploymentFlag(command, &directory)
	return command
}

// checkDeploymentIsCurrent compares directory with its cluster before description takes node IDs from it. If
// the cluster does not answer, its nodes later refuse a node that has the ID of another.
func checkDeploymentIsCurrent(ctx context.Context, description *topology.Topology, directory string) error {
	deployment, err := topology.Open(directory)
	if err != nil || !deployment.AddsNodes(description) {
		return nil //nolint:nilerr // Generate creates a missing directory, and reports a damaged one.
	}
	status, err := admin.FetchStatus(ctx, deployment.GetAdminConfigPath(), admin.StatusRequest{})
	if err != nil {
		return ctx.Err()
	}
	for index := range status.Nodes {
		if err := deployment.CheckKnown(status.Nodes[index].Node); err != nil {
			return err
		}
	}
	return nil
}

func addDeploymentFlag(command *cobra.Command, directory *string) {
	command.PersistentFlags().StringVar(directory, "dir", "deployment", "deployment directory, written by init or dev up")
	cobra.CheckErr(command.MarkPersistentFlagDirname("dir"))
}
