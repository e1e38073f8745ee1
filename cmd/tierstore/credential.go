package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

type deploymentAction func(command *cobra.Command, deployment *topology.Deployment, arguments []string) error

// withDeployment adapts action to a command whose parent called addDeploymentFlag.
func withDeployment(action deploymentAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		deployment, err := topology.Open(command.Flag("dir").Value.String())
		if err != nil {
			return err
		}
		return action(command, deployment, arguments)
	}
}

// callAsAdministrator runs procedure on a serving node other than excludedNames.
func callAsAdministrator[Request, Response any](ctx context.Context, deployment *topology.Deployment, procedure transport.Procedure[Request, Response], request Request, excludedNames ...string) (response Response, err error) {
	client, err := admin.Connect(ctx, deployment.GetAdminConfigPath(), excludedNames...)
	if err != nil {
		return response, err
	}
	defer client.Close()
	return procedure.Call(ctx, client, request)
}

func newCredentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credential",
		Short: "Create, list, revoke and rotate certificates",
		Example: `  tierstore credential create reports --read-only --prefix reports/
  tierstore credential revoke reports`,
	}
	addDeploymentFlag(command, new(string))
	command.AddCommand(newCredentialCreateCommand(), newCredentialRevokeCommand(), newCredentialRotateCommand(), &cobra.Command{
		Use:     "list",
		Short:   "List the credentials that the deployment has issued",
		Example: "  tierstore credential list --dir deployment",
		Args:    cobra.NoArgs,
		RunE:    withDeployment(listCredentials),
	})
	return command
}

func newCredentialCreateCommand() *cobra.Command {
	var credential security.Credential
	var site int
	var validity time.Duration
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Write a client credential and a configuration that uses it",
		Example: `  tierstore credential create bookings --prefix bookings/ --site 1
  tierstore credential create prometheus --read-only --validity 2160h`,
		Args: cobra.ExactArgs(1),
		RunE: withDeployment(func(command *cobra.Command, deployment *topology.Deployment, arguments []string) error {
			credential.Name = arguments[0]
			path, err := deployment.CreateCredential(credential, site, validity)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.BoolVar(&credential.ReadOnly, "read-only", false, "forbid writes")
	flags.StringVar(&credential.Prefix, "prefix", "", "limit access to this directory")
	flags.BoolVar(&credential.Admin, "admin", false, "allow administration and profiling")
	flags.IntVar(&site, "site", 0, "site that the client runs in")
	flags.Var(yamlfile.NewDurationFlag(&validity, security.DefaultValidity), "validity",
		"lifetime of the certificate")
	return command
}

func listCredentials(command *cobra.Command, deployment *topology.Deployment, _ []string) error {
	credentials, err := deployment.ListCredentials()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tACCESS\tPREFIX\tEXPIRES\tSERIAL")
	for _, issued := range credentials {
		current, access := issued.Current, "read-write"
		switch {
		case current == nil:
			fmt.Fprintf(table, "%s\tno file (revoked or moved)\t-\t-\t-\n", issued.Name)
			continue
		case current.Node != 0:
			access = "node"
		case current.Admin:
			access = "admin"
		case current.ReadOnly:
			access = "read-only"
		}
		fmt.Fprintf(table, "%s\t%s\t%q\t%s\t%s\n", issued.Name, access, current.Prefix, current.NotAfter.Format(time.DateOnly), current.Serial)
	}
	return table.Flush()
}

func newCredentialRevokeCommand() *cobra.Command {
	var keepsCurrent, skipsSilentNodes bool
	command := &cobra.Command{
		Use:   "revoke NAME...",
		Short: "Revoke the certificates issued to a name",
		Long: `Nodes close the credential's connections and refuse new ones within a few seconds.
Revoking a node's certificates also rewrites the credential files of all clients,
which refuse those certificates once they have the new file.`,
		Example: `  tierstore credential revoke reports
  tierstore credential revoke admin 10.0.0.1 --superseded`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeIssuedName(false),
		RunE: withDeployment(func(command *cobra.Command, deployment *topology.Deployment, names []string) (err error) {
			revoker := credentialRevoker{command: command, deployment: deployment}
			defer func() { err = errors.Join(err, revoker.recordSerials()) }()
			if keepsCurrent {
				isSelected := func(name string) bool { return slices.Contains(names, name) }
				if err := checkCertificatesDeployed(command, deployment, isSelected, skipsSilentNodes); err != nil {
					return err
				}
			}
			for _, name := range names {
				issued, err := deployment.GetCredential(name)
				if err != nil {
					return err
				}
				switch current := issued.Current; {
				case keepsCurrent && current == nil:
					return newMissingCredentialError(deployment, name)
				case keepsCurrent:
					issued.Serials = slices.DeleteFunc(issued.Serials, func(serial string) bool { return serial == current.Serial })
				case name == "admin" || deployment.IsNode(name) && isInCluster(command, deployment, name):
					return fmt.Errorf("the cluster needs credential %q: rotate it and pass --superseded, or for a node use `cluster remove`: %w", name, object.ErrInvalid)
				}
				if err := revoker.revokeCredential(issued, name); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&keepsCurrent, "superseded", false, "revoke only the certificates that a rotation has replaced")
	command.Flags().BoolVar(&skipsSilentNodes, "offline", false, "with --superseded, do not check nodes that do not answer")
	return command
}

func newMissingCredentialError(deployment *topology.Deployment, name string) error {
	return fmt.Errorf("%s has no file of credential %q, so its current certificate is unknown; copy the file back, or rotate a node's: %w",
		deployment.Directory, name, object.ErrNotFound)
}

// isInCluster is also true if the cluster does not answer.
func isInCluster(command *cobra.Command, deployment *topology.Deployment, name string) bool {
	status, err := callAsAdministrator(command.Context(), deployment, admin.GetClusterStatus, admin.StatusRequest{}, name)
	return err != nil || status.FindNode(name) != nil
}

// credentialRevoker revokes credentials one by one, and rewrites the nodes' files once.
type credentialRevoker struct {
	command    *cobra.Command
	deployment *topology.Deployment
	// serials is the cluster's list after the last revocation.
	serials []string
}

// revokeCredential revokes issued.Serials, and deletes the file if they include its certificate.
func (r *credentialRevoker) revokeCredential(issued topology.IssuedCredential, excludedNames ...string) error {
	serials, err := callAsAdministrator(r.command.Context(), r.deployment, admin.Revoke, issued.Serials, excludedNames...)
	if err != nil {
		return fmt.Errorf("revoke %s: %w", issued.Name, err)
	}
	r.serials = serials
	fmt.Fprintf(r.command.OutOrStdout(), "%s: revoked %d certificates\n", issued.Name, len(issued.Serials))
	return r.deployment.RecordRevocation(issued)
}

func (r *credentialRevoker) recordSerials() error {
	if len(r.serials) == 0 {
		return nil
	}
	return r.deployment.RecordRevokedSerials(r.serials)
}

var errCertificatesUnknown = errors.New("cannot check which certificates the nodes use")

// checkCertificatesDeployed returns an error if a node may still use another
// certificate than its file in the deployment. isSelected chooses the nodes.
func checkCertificatesDeployed(command *cobra.Command, deployment *topology.Deployment, isSelected func(name string) bool, skipsSilentNodes bool) error {
	status, err := admin.FetchStatus(command.Context(), deployment.GetAdminConfigPath(), admin.StatusRequest{})
	if err != nil {
		return fmt.Errorf("%w: %w", errCertificatesUnknown, err)
	}
	for _, node := range status.Nodes {
		if !isSelected(node.Name) || node.Status == nil && (skipsSilentNodes || deployment.IsRemoved(node.Name)) {
			continue
		}
		if node.Status == nil {
			return fmt.Errorf("node %s does not answer, and may use an older certificate; wait for it, or pass --offline: %w", node.Name, object.ErrUnavailable)
		}
		if deployment.IsRemoved(node.Name) {
			return fmt.Errorf("node %s runs in the cluster, but gets no new certificates; list it in the topology and run init, or remove it: %w",
				node.Name, object.ErrConflict)
		}
		issued, err := deployment.GetCredential(node.Name)
		if err != nil {
			return err
		}
		if issued.Current == nil {
			return newMissingCredentialError(deployment, node.Name)
		}
		if issued.Current.Serial != node.Status.CertificateSerial {
			return fmt.Errorf("node %s uses certificate %s, expected %s; copy %s to its host first: %w",
				node.Name, node.Status.CertificateSerial, issued.Current.Serial, deployment.GetNodeDirectory(node.Name), object.ErrConflict)
		}
	}
	return nil
}

func newCredentialRotateCommand() *cobra.Command {
	var authorityStep string
	var skipsSilentNodes bool
	var secret secretRotation
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Give every node and client a new key and certificate, or the nodes a new secret",
		Long: `Rewrites the credential files and prints their paths. Copy each over the old one:
nodes and clients pick it up without a restart, and the old certificate stays
valid until it expires or is revoked.

To replace the certificate authority as well, run this three times, with
--authority add, switch and retire, and distribute the files after each.

--secret replaces the nodes' secret instead of any certificate, in the same three
steps. retire first waits until every node has signed with the new secret for
5 minutes. --secret check confirms that the nodes have the files of the last step.`,
		Example: `  tierstore credential rotate --dir deployment
  tierstore credential rotate --authority add
  tierstore credential rotate --secret add`,
		Args: cobra.NoArgs,
		RunE: withDeployment(func(command *cobra.Command, deployment *topology.Deployment, _ []string) error {
			if command.Flags().Changed("secret") {
				secret.skipsSilentNodes = skipsSilentNodes
				return secret.runStep(command, deployment)
			}
			if secret.skipsWait {
				return fmt.Errorf("--no-wait needs --secret %s: %w", topology.SecretRetire, object.ErrInvalid)
			}
			if authorityStep == topology.AuthoritySwitch || authorityStep == topology.AuthorityRetire {
				err := checkCertificatesDeployed(command, deployment, func(string) bool { return true }, skipsSilentNodes)
				if skipsSilentNodes && errors.Is(err, errCertificatesUnknown) {
					err = command.Context().Err()
				}
				if err != nil {
					return err
				}
			}
			paths, err := deployment.Rotate(authorityStep)
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		}),
	}
	command.Flags().StringVar(&authorityStep, "authority", "", "step in replacing the certificate authority: add, switch or retire")
	addFlagChoices(command, "authority", topology.AuthorityAdd, topology.AuthoritySwitch, topology.AuthorityRetire)
	command.Flags().BoolVar(&skipsSilentNodes, "offline", false, "with --authority or --secret, do not check nodes that do not answer")
	command.Flags().StringVar(&secret.step, "secret", "", "step in replacing the nodes' secret: add, switch, retire or check")
	addFlagChoices(command, "secret", topology.SecretAdd, topology.SecretSwitch, topology.SecretRetire, secretCheckStep)
	command.Flags().BoolVar(&secret.skipsWait, "no-wait", false, "with --secret retire, do not wait; uploads and reads in progress may fail")
	command.MarkFlagsMutuallyExclusive("authority", "secret")
	return command
}
