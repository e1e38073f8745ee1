package main

import (
	"fmt"
	"log/slog"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3"
)

func newS3Command() *cobra.Command {
	var settings s3.Config
	var auditConfig audit.Config
	command := attachClient(&cobra.Command{
		Use:   "s3",
		Short: "Serve the S3 API, and manage its access keys",
		Long: `Runs an S3 endpoint outside the nodes; the node setting s3 runs one inside.
Every s3 command needs an administrator's credential.`,
		Example: `  tierstore s3 --config admin.yaml --listen 127.0.0.1:9000
  tierstore s3 key create --config admin.yaml reports --prefix bookings/2027/ --read-only`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, store *clientcore.Client, _ []string) error {
		if _, err := s3.ListAccessKeys(command.Context(), store); err != nil {
			return err
		}
		logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if auditConfig != (audit.Config{}) {
			if _, err := os.Stat(auditConfig.Directory); err != nil {
				return fmt.Errorf("--audit-directory must name a directory that exists: %w", err)
			}
			if err := auditConfig.Validate(); err != nil {
				return err
			}
			settings.Audit = audit.Open(auditConfig, auditConfig.Directory, "s3@"+settings.Listen, logger)
			defer settings.Audit.Close()
		}
		server, err := s3.Start(store, settings, logger, nil)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "serving S3 at", server.GetURL())
		<-command.Context().Done()
		runUntilStopSignal(server.Drain)
		return server.Close()
	})
	flags := command.Flags()
	flags.Var(yamlfile.NewDurationFlag(&settings.UploadLifetime, s3.DefaultUploadLifetime), "upload-lifetime",
		"time without a new part after which a multipart upload is aborted")
	flags.StringVar(&settings.Listen, "listen", "127.0.0.1:9000", "HOST:PORT to serve on")
	flags.StringVar(&settings.Domain, "domain", "", "also serve virtual-hosted requests to BUCKET.DOMAIN")
	flags.StringVar(&settings.TLSCertificateFile, "tls-certificate-file", "", "PEM certificate chain that enables HTTPS")
	flags.StringVar(&settings.TLSKeyFile, "tls-key-file", "", "PEM private key of the certificate")
	flags.IntVar(&settings.MaxRequests, "max-requests", s3.DefaultMaxRequests, "requests in progress before 503 SlowDown")
	flags.IntVar(&settings.MaxTransfers, "max-transfers", s3.DefaultMaxTransfers, "bodies over 1 MiB in progress before 503 SlowDown")
	flags.StringVar(&auditConfig.Directory, "audit-directory", "", "absolute path of a directory for this endpoint's audit log")
	flags.BoolVar(&auditConfig.RecordsChanges, "audit-changes", false, "also record each write in the audit log")
	flags.Var(&auditConfig.MaxSize, "audit-max-size", "disk space for each category of the audit log (default 64MiB)")

	keyCommand := &cobra.Command{Use: "key", Short: "Manage S3 access keys", Example: "  tierstore s3 key list --config admin.yaml"}
	keyCommand.AddCommand(newS3KeyCreateCommand(), newS3KeyListCommand(), newS3KeyRevokeCommand())
	command.AddCommand(keyCommand)
	return command
}

func newS3KeyCreateCommand() *cobra.Command {
	var access clientcore.Access
	command := attachClient(&cobra.Command{
		Use:   "create NAME",
		Short: "Create an access key and print it as shell commands",
		Example: `  eval "$(tierstore s3 key create --config admin.yaml uploader)"
  tierstore s3 key create --config admin.yaml reports --prefix bookings/2027/ --read-only`,
		Args: cobra.ExactArgs(1),
	}, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		key, err := s3.CreateAccessKey(command.Context(), store, arguments[0], access)
		if err == nil {
			_, err = fmt.Fprint(command.OutOrStdout(), key.FormatEnvironment())
		}
		return err
	})
	command.Flags().StringVar(&access.Prefix, "prefix", "", "limit the key to BUCKET or BUCKET/DIRECTORY")
	command.Flags().BoolVar(&access.IsReadOnly, "read-only", false, "refuse writes")
	return command
}

func newS3KeyListCommand() *cobra.Command {
	return attachClient(&cobra.Command{
		Use:     "list",
		Short:   "List the access keys, without their secrets",
		Example: "  tierstore s3 key list --config admin.yaml",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, store *clientcore.Client, _ []string) error {
		keys, err := s3.ListAccessKeys(command.Context(), store)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ID\tNAME\tCREATED\tREAD-ONLY\tPREFIX")
		for _, key := range keys {
			fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%s\n", key.ID, formatKey(key.Name), key.CreatedAt.UTC().Format(time.RFC3339), key.IsReadOnly, formatKey(key.Prefix))
		}
		return table.Flush()
	})
}

func newS3KeyRevokeCommand() *cobra.Command {
	return attachClient(&cobra.Command{
		Use:     "revoke ID",
		Short:   "Revoke an access key and the URLs that it presigned, at every endpoint",
		Example: "  tierstore s3 key revoke --config admin.yaml TSK7QHD2M4XWB5ZRNC3F",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		return s3.RevokeAccessKey(command.Context(), store, arguments[0])
	})
}
