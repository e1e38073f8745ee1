package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

const bootstrapPollInterval = 200 * time.Millisecond

func newBootstrapCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create a new, empty cluster on the started nodes",
		Long: `Run it once, after the nodes of a new deployment have been started. It waits
until every metadata node has answered, and returns when the cluster serves.
If the disk of any of them belongs to a cluster, it creates nothing.

Empty disks never create a cluster by themselves, so do not run this command
from a service's start script.`,
		Example: "  tierstore cluster bootstrap --dir deployment",
		Args:    cobra.NoArgs,
		RunE: withDeployment(func(command *cobra.Command, deployment *topology.Deployment, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			summary, err := bootstrapCluster(ctx, deployment)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), summary)
			return err
		}),
	}
	command.Flags().Var(yamlfile.NewDurationFlag(&timeout, 2*time.Minute), "timeout", "how long to wait for the nodes")
	return command
}

// bootstrapCluster returns a sentence that says whether it has created the cluster.
func bootstrapCluster(ctx context.Context, deployment *topology.Deployment) (summary string, err error) {
	identity, err := security.LoadIdentity(deployment.GetAdminCredentialPath())
	if err != nil {
		return "", err
	}
	node := deployment.GetBootstrapNode()
	if err := deployment.RevokeBootstrapToken(); err != nil {
		return "", err
	}
	client := admin.NewClient(identity, node.Address)
	defer client.Close()
	isPermitted := false
	var existing string
	err = retryUntilDone(ctx, func() error {
		status, err := admin.Bootstrap.Call(ctx, client, deployment.Members.GetMetadataNodes())
		if existing = status.Existing; err == nil && existing == "" {
			isPermitted = true
			return fmt.Errorf("the bootstrap has not finished: %w", object.ErrUnavailable)
		}
		return err
	})
	if err == nil {
		err = retryUntilDone(ctx, func() error {
			_, err := admin.CheckReady.Call(ctx, client, admin.None{})
			return err
		})
	}
	switch {
	case err != nil && existing != "":
		return "", fmt.Errorf("%s, but node %s is not ready: %w", existing, node.Name, err)
	case err != nil:
		return "", fmt.Errorf("bootstrap through node %s: %w", node.Name, err)
	case isPermitted:
		return "The cluster has been created, and serves.", nil
	}
	return "The cluster already exists, and serves.", nil
}

// retryUntilDone repeats call until it succeeds or is refused. When ctx ends, it returns the last error before that.
func retryUntilDone(ctx context.Context, call func() error) error {
	err := call()
	for err != nil && !errors.Is(err, object.ErrInvalid) && !errors.Is(err, object.ErrPermission) && clock.Sleep(ctx, bootstrapPollInterval) == nil {
		if next := call(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}
