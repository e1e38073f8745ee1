package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/mount"
)

func newMountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mount DIR",
		Short: "Mount the store, or one prefix of it, as a file system",
		Long: `Serves DIR until it is unmounted or the command gets SIGINT or SIGTERM.
Nothing is mounted if the cluster is unreachable.`,
		Example: `  tierstore mount --config cluster/client-0.yaml /mnt/store
  tierstore mount --prefix volumes/fares --read-only /mnt/fares`,
		Args: cobra.ExactArgs(1),
	}
	var config mount.Config
	command.Flags().StringVar(&config.Prefix, "prefix", "", "directory of the store that becomes the root (default: the credential's prefix)")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefix", completeKeyPrefix))
	command.Flags().BoolVar(&config.IsReadOnly, "read-only", false, "refuse every change")
	isSupervised := command.Flags().Bool("supervise", true, "serve from a child process, and restart it after a crash without unmounting")
	return attachClient(command, func(command *cobra.Command, store *client.Client, arguments []string) (err error) {
		config.Client, config.Logger = store, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if config.Timeout, err = command.Flags().GetDuration("timeout"); err != nil {
			return err
		}
		var newWorker func() *exec.Cmd
		if *isSupervised {
			// The link stays valid after an upgrade has replaced the executable.
			newWorker = func() *exec.Cmd { return &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Stderr: os.Stderr} }
		}
		return mount.Run(command.Context(), config, arguments[0], newWorker, func() {
			fmt.Fprintln(command.OutOrStdout(), "mounted", arguments[0])
		})
	})
}
