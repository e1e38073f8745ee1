package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

const (
	drainPollInterval = time.Second
	// maxRemovalChecks gives the nodes time to assess a cluster map that has just changed.
	maxRemovalChecks = 5
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Bootstrap a cluster, drain and remove nodes, and finalize an upgrade",
		Long: `A target is the name of a node, or a shell-style pattern such as '10.1.0.*'.

To replace a node or a site, add the new nodes to the topology file, run init
again and start them. Then drain and remove the old ones.`,
		Example: `  tierstore cluster drain 10.0.0.4
  tierstore cluster remove 10.0.0.4`,
	}
	addDeploymentFlag(command, new(string))
	command.AddCommand(newBootstrapCommand(), newDrainCommand(), newFinalizeCommand(), &cobra.Command{
		Use:   "remove TARGET...",
		Short: "Take drained or lost nodes out of the cluster for good",
		Long: `Removes the nodes from the cluster map and revokes their certificates. A node
that still answers must have been drained. Afterwards, stop the nodes and delete
them from the topology file. A node that has never joined is removed by its name.`,
		Example:           "  tierstore cluster remove 10.0.0.4 --dir deployment",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeIssuedName(true),
		RunE:              withDeployment(removeNodes),
	})
	return command
}

func selectNodes(command *cobra.Command, deployment *topology.Deployment, targets []string) (*admin.ClusterStatus, []*admin.NodeReport, error) {
	status, err := admin.FetchStatus(command.Context(), deployment.GetAdminConfigPath(), admin.StatusRequest{})
	if err != nil {
		return nil, nil, err
	}
	nodes, err := status.SelectNodes(targets)
	return status, nodes, err
}

func newDrainCommand() *cobra.Command {
	var cancels, returnsAtOnce bool
	command := &cobra.Command{
		Use:   "drain TARGET...",
		Short: "Move every replica and vote off nodes, and wait until they are empty",
		Example: `  tierstore cluster drain 10.0.0.4 10.0.0.5
  tierstore cluster drain 10.0.0.4 --cancel`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeIssuedName(true),
		RunE: withDeployment(func(command *cobra.Command, deployment *topology.Deployment, targets []string) error {
			status, nodes, err := selectNodes(command, deployment, targets)
			if err == nil && !cancels {
				err = status.CheckCanDrain(nodes)
			}
			for index := 0; err == nil && index < len(nodes); index++ {
				_, err = callAsAdministrator(command.Context(), deployment, admin.SetDraining, admin.DrainRequest{Node: nodes[index].ID, IsDraining: !cancels})
			}
			if err != nil || cancels || returnsAtOnce {
				return err
			}
			return waitUntilDrained(command, deployment, targets)
		}),
	}
	command.Flags().BoolVar(&cancels, "cancel", false, "return the nodes to service")
	command.Flags().BoolVar(&returnsAtOnce, "no-wait", false, "return once draining has begun")
	return command
}

func waitUntilDrained(command *cobra.Command, deployment *topology.Deployment, targets []string) error {
	lastReported := make(map[string]string)
	for clock.Sleep(command.Context(), drainPollInterval) == nil {
		status, nodes, err := selectNodes(command, deployment, targets)
		if err != nil {
			return err
		}
		isFinished := true
		for _, node := range nodes {
			progress := "drained"
			if err := status.CheckRemovable(node); err != nil {
				progress, isFinished = err.Error(), false
			}
			if lastReported[node.Name] != progress {
				lastReported[node.Name] = progress
				fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", node.Name, progress)
			}
		}
		if isFinished {
			return nil
		}
	}
	return fmt.Errorf("stopped waiting, and draining continues: %w", command.Context().Err())
}

// selectRemovableNodes returns the nodes that match targets, if nothing depends on them.
func selectRemovableNodes(
	command *cobra.Command, deployment *topology.Deployment, targets []string,
) ([]*admin.NodeReport, error) {
	for checkCount := 1; ; checkCount++ {
		status, nodes, err := selectNodes(command, deployment, targets)
		if err != nil {
			return nil, err
		}
		if err := status.CheckCanSpare(nodes); err != nil {
			return nil, err
		}
		for _, node := range nodes {
			if cause := status.CheckRemovable(node); cause != nil && err == nil {
				err = fmt.Errorf("run `tierstore cluster drain %s` first: %w", node.Name, cause)
			}
		}
		if err == nil || checkCount == maxRemovalChecks || clock.Sleep(command.Context(), drainPollInterval) != nil {
			return nodes, err
		}
	}
}

// findUnjoinedNodes returns the nodes of the deployment that targets name and the serving cluster lacks, and the other targets.
func findUnjoinedNodes(command *cobra.Command, deployment *topology.Deployment, targets []string) (unjoined []cluster.Node, others []string, _ error) {
	status, err := admin.FetchStatus(command.Context(), deployment.GetAdminConfigPath(), admin.StatusRequest{})
	if err != nil {
		return nil, nil, err
	}
	for _, node := range deployment.GetNodes() {
		if status.IsServing && status.FindNode(node.Name) == nil && slices.Contains(targets, node.Name) {
			unjoined = append(unjoined, node)
		}
	}
	return unjoined, slices.DeleteFunc(slices.Clone(targets), func(target string) bool {
		return slices.ContainsFunc(unjoined, func(node cluster.Node) bool { return node.Name == target })
	}), nil
}

func removeNodes(command *cobra.Command, deployment *topology.Deployment, targets []string) (err error) {
	nodes, targets, err := findUnjoinedNodes(command, deployment, targets)
	if err != nil {
		return err
	}
	unjoinedCount := len(nodes)
	if len(targets) > 0 {
		reports, err := selectRemovableNodes(command, deployment, targets)
		if err != nil {
			return err
		}
		for _, report := range reports {
			nodes = append(nodes, report.Node)
		}
	}
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	revoker := credentialRevoker{command: command, deployment: deployment}
	defer func() { err = errors.Join(err, revoker.recordSerials()) }()
	for index, node := range nodes {
		issued, err := deployment.GetCredential(node.Name)
		if err != nil {
			return err
		}
		if index >= unjoinedCount {
			if _, err := callAsAdministrator(command.Context(), deployment, admin.RemoveNode, node.ID, names...); err != nil {
				return fmt.Errorf("remove node %s: %w", node.Name, err)
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: removed\n", node.Name)
		if err := errors.Join(deployment.MarkRemoved(node.ID), revoker.revokeCredential(issued, names...)); err != nil {
			return fmt.Errorf("finish with `tierstore credential revoke %s`: %w", node.Name, err)
		}
	}
	fmt.Fprintln(command.OutOrStdout(), "Stop these nodes, delete them from the topology, and distribute the rewritten client files.")
	return nil
}

func newFinalizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "finalize",
		Short: "Turn on the formats and rules of the release that all nodes run",
		Long: `Ends a rolling upgrade by raising the cluster version. Every node must answer
and run the new release. Afterwards no node can return to the previous one.`,
		Example: "  tierstore cluster finalize --dir deployment",
		Args:    cobra.NoArgs,
		RunE:    withDeployment(finalizeUpgrade),
	}
}

func finalizeUpgrade(command *cobra.Command, deployment *topology.Deployment, _ []string) error {
	upgrade, err := callAsAdministrator(command.Context(), deployment, admin.FinalizeUpgrade, admin.None{})
	if err != nil {
		return err
	}
	format := "The cluster version is now %d.\n"
	if upgrade.TargetVersion == upgrade.ClusterVersion {
		format = "The cluster version is already %d, and no node supports a newer one.\n"
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), format, upgrade.TargetVersion)
	return err
}
