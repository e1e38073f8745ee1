package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write one consistent snapshot to a file while writes continue",
		Example: `  tierstore backup /backups/monday.tsb
  tierstore backup --prefix bookings/ - | zstd > bookings.tsb.zst
  tierstore backup --snapshot tuesday --since monday /backups/tuesday.tsb
  tierstore backup --recipients-file backup-keys.txt /backups/monday.tsb.age`,
		Args: cobra.ExactArgs(1),
	}
	prefix := command.Flags().String("prefix", "", "back up only the keys that start with this")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefix", completeKeyPrefix))
	baseName := command.Flags().String("since", "", "back up only the changes since this snapshot, whose backup a restore then needs too")
	publicKeys := command.Flags().StringArray("recipient", nil, "encrypt to this age public key; may be repeated")
	recipientPaths := command.Flags().StringArray("recipients-file", nil, "encrypt to the age public keys in this file, one a line; may be repeated")
	return attachReader(command, func(command *cobra.Command, state *clientcore.Snapshot, arguments []string) error {
		recipients, err := loadRecipients(*publicKeys, *recipientPaths)
		if err != nil {
			return err
		}
		store, source := state.GetClient(), backup.Source{Prefix: *prefix}
		if state.GetVersion() != 0 {
			source.Snapshot, source.Prefix = state, cmp.Or(*prefix, state.GetInfo().Prefix)
		}
		if command.Flags().Changed("since") {
			source.Base, err = store.OpenSnapshot(command.Context(), *baseName)
			if err != nil {
				return err
			}
			source.Prefix = cmp.Or(source.Prefix, source.Base.GetInfo().Prefix)
		}
		var summary backup.Summary
		if path := arguments[0]; path == "-" {
			summary, err = writeBackup(command.Context(), store, source, newCancelableWriter(command.Context(), command.OutOrStdout()), recipients)
		} else {
			summary, err = writeBackupFile(command.Context(), store, source, path, recipients...)
		}
		return printBackupSummary(command, "backed up", summary, err)
	})
}

func writeBackup(ctx context.Context, store *clientcore.Client, source backup.Source, output io.Writer, recipients []age.Recipient) (summary backup.Summary, _ error) {
	err := backup.Encrypt(output, recipients, func(plaintext io.Writer) (err error) {
		summary, err = backup.WriteSource(ctx, store, source, plaintext)
		return err
	})
	return summary, err
}

// writeBackupFile replaces path only by a complete backup that is on disk.
func writeBackupFile(ctx context.Context, store *clientcore.Client, source backup.Source, path string, recipients ...age.Recipient) (summary backup.Summary, _ error) {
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
	summary, err = writeBackup(ctx, store, source, file, recipients)
	err = cmp.Or(err, file.Sync(), file.Close())
	if err != nil {
		return summary, err
	}
	return summary, cmp.Or(os.Rename(file.Name(), target), directory.Sync())
}

func printBackupSummary(command *cobra.Command, action string, summary backup.Summary, err error) error {
	if err == nil {
		var since string
		if summary.Base != 0 {
			since = fmt.Sprintf(", changed or deleted since version %d", summary.Base)
		}
		_, err = fmt.Fprintf(command.ErrOrStderr(), "%s %d objects, %d bytes, of prefix %q at version %d%s\n",
			action, summary.ObjectCount, summary.ObjectBytes, summary.Prefix, summary.Snapshot, since)
	}
	return err
}
