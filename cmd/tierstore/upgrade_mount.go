package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/frontend/mount"
)

func newUpgradeMountCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade-mount DIR...",
		Short: "Hand running mounts over to this executable",
		Long: `Replaces the processes of each mount by this executable, with the mount's original flags.
Descriptors, uncommitted writes, locks, transactions and bind mounts stay valid, and calls only wait.
If the new process cannot take over, the previous one continues. Run it as the user who mounted DIR.`,
		Example: "  tierstore upgrade-mount /mnt/store",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) (err error) {
			for _, directory := range directories {
				err = errors.Join(err, upgradeMount(command, directory))
			}
			return err
		},
	}
}

func upgradeMount(command *cobra.Command, directory string) error {
	err := mount.HandOver(command.Context(), directory, "/proc/self/exe")
	if err != nil {
		return err
	}
	current, err := mount.ReadStatistics(directory)
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "%s runs %s after a pause of %.1f ms\n",
			directory, current.Version, 1000*current.HandoverPauseSeconds)
	}
	return err
}
