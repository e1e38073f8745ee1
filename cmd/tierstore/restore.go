package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/backup"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write the objects of a backup into the store",
		Long: `Write the objects of a backup into the store, with their attributes and new versions.
A restore is not atomic: start applications after it ends. Repeat an interrupted one with --overwrite,
which first verifies the whole backup unless it comes from a pipe.`,
		Example: `  tierstore restore --verify-only /backups/monday.tsb
  tierstore restore /backups/monday.tsb
  zstd -dc bookings.tsb.zst | tierstore restore --overwrite -`,
		Args: cobra.ExactArgs(1),
	}
	mayOverwrite := command.Flags().Bool("overwrite", false, "restore into a prefix that has objects; those not in the backup stay")
	isVerifyOnly := command.Flags().Bool("verify-only", false, "check the backup's checksums; needs no cluster")
	runRestore := attachClient(command, func(command *cobra.Command, store *client.Client, arguments []string) error {
		// A damaged backup must not replace some objects and then fail. A pipe cannot be read twice.
		if info, err := os.Stat(arguments[0]); *mayOverwrite && arguments[0] != "-" && err == nil && info.Mode().IsRegular() {
			if _, err := verifyBackup(command, arguments[0]); err != nil {
				return fmt.Errorf("verify %s before overwriting: %w", arguments[0], err)
			}
		}
		input, err := openInputFile(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		summary, err := backup.Restore(command.Context(), store, input, *mayOverwrite)
		return printBackupSummary(command, "restored", summary, err)
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*isVerifyOnly {
			return runRestore(command, arguments)
		}
		summary, err := verifyBackup(command, arguments[0])
		return printBackupSummary(command, "verified", summary, err)
	}
	return command
}

func verifyBackup(command *cobra.Command, path string) (backup.Summary, error) {
	input, err := openInputFile(command, path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer input.Close()
	return backup.Verify(input)
}
