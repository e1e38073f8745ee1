package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write one consistent snapshot to a file while writes continue",
		Example: `  tierstore backup /backups/monday.tsb
  tierstore backup --prefix bookings/ - | zstd > bookings.tsb.zst`,
		Args: cobra.ExactArgs(1),
	}
	prefix := command.Flags().String("prefix", "", "back up only the keys that start with this")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefix", completeKeyPrefix))
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) (err error) {
		var summary backup.Summary
		if path := arguments[0]; path == "-" {
			summary, err = backup.Write(command.Context(), store, *prefix, newCancelableWriter(command.Context(), command.OutOrStdout()))
		} else {
			summary, err = writeBackupFile(command.Context(), store, *prefix, path)
		}
		return printBackupSummary(command, "backed up", summary, err)
	})
}

// writeBackupFile replaces path only by a complete backup that is on disk.
func writeBackupFile(ctx context.Context, store *clientcore.Client, prefix, path string) (summary backup.Summary, _ error) {
	// A closed terminal must not leave the partial file. Under nohup the signal stays ignored.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	info, err := os.Stat(path)
	target, hasTarget := resolveLinks(path)
	if err == nil && !info.Mode().IsRegular() || !hasTarget {
		return summary, fmt.Errorf("%q is not a regular file; use - to write to standard output: %w", path, clientcore.ErrInvalid)
	}
	directory, err := os.Open(filepath.Dir(target))
	if err != nil {
		return summary, err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), filepath.Base(target)+".partial-*")
	if err != nil {
		return summary, err
	}
	defer os.Remove(file.Name())
	summary, err = backup.Write(ctx, store, prefix, file)
	err = cmp.Or(err, file.Sync(), file.Close())
	if err != nil {
		return summary, err
	}
	return summary, cmp.Or(os.Rename(file.Name(), target), directory.Sync())
}

func printBackupSummary(command *cobra.Command, action string, summary backup.Summary, err error) error {
	if err == nil {
		_, err = fmt.Fprintf(command.ErrOrStderr(), "%s %d objects, %d bytes, of prefix %q at version %d\n",
			action, summary.ObjectCount, summary.ObjectBytes, summary.Prefix, summary.Snapshot)
	}
	return err
}
