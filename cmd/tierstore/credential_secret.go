package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

// secretCheckStep only compares the nodes' secrets with those of the deployment.
const secretCheckStep = "check"

// secretRotation holds the flags of `credential rotate --secret`.
type secretRotation struct {
	step                        string
	skipsSilentNodes, skipsWait bool
}

// runStep performs the step once every node has the file of the previous one.
func (r secretRotation) runStep(command *cobra.Command, deployment *topology.Deployment) error {
	secrets, err := deployment.LoadSecrets()
	if err == nil && r.step != secretCheckStep {
		err = topology.CheckSecretStep(secrets, r.step)
	}
	if err == nil {
		err = r.waitForNodes(command, deployment, secrets.GetFingerprints())
	}
	if err != nil {
		return err
	}
	if r.step == secretCheckStep {
		state := "no rotation is in progress"
		if len(secrets.Keys) > 1 {
			state = "the next step is " + topology.GetNextSecretStep(secrets)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "the nodes accept only the secrets %v; %s\n", secrets.GetFingerprints(), state)
		return err
	}
	paths, err := deployment.RotateSecret(r.step)
	for _, path := range paths {
		fmt.Fprintln(command.OutOrStdout(), path)
	}
	return err
}

// waitForNodes checks the nodes' secrets, and before a retirement waits until no client needs the previous one.
func (r secretRotation) waitForNodes(command *cobra.Command, deployment *topology.Deployment, expectedFingerprints []string) error {
	for {
		status, err := admin.FetchStatus(command.Context(), deployment.GetAdminConfigPath(), admin.StatusRequest{ReloadsSecrets: true})
		if err != nil {
			return fmt.Errorf("cannot check which secrets the nodes have: %w", err)
		}
		signingTime, err := status.CheckSecrets(expectedFingerprints, func(name string) bool { return r.skipsSilentNodes || deployment.IsRemoved(name) })
		remaining := admin.SecretRetirementDelay - signingTime
		if err != nil || r.step != topology.SecretRetire || r.skipsWait || remaining <= 0 {
			return err
		}
		remaining = remaining.Truncate(time.Second) + time.Second
		fmt.Fprintf(command.ErrOrStderr(), "waiting %v for the uploads and readers that use the previous secret\n", remaining)
		if err := clock.Sleep(command.Context(), remaining); err != nil {
			return err
		}
	}
}
