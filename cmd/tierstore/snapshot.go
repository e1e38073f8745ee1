package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep a past state of the store, and bring it back",
		Example: `  tierstore snapshot create monday --prefix bookings/
  tierstore get bookings/B17 --snapshot monday
  tierstore snapshot restore monday`,
	}
	command.AddCommand(newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand(), newSnapshotRestoreCommand(),
		newSnapshotScheduleCommand(), newSnapshotWindowCommand())
	return command
}

// addSnapshotFlags returns the function that opens the state which the flags select.
func addSnapshotFlags(command *cobra.Command) func(*clientcore.Client) (*clientcore.Snapshot, error) {
	name := command.Flags().String("snapshot", "", "read this snapshot instead of the current state")
	past := command.Flags().String("at", "", "read the state at "+pastUsage)
	command.MarkFlagsMutuallyExclusive("snapshot", "at")
	return func(store *clientcore.Client) (*clientcore.Snapshot, error) {
		// An unset shell variable must not select the current state.
		switch {
		case command.Flags().Changed("snapshot"):
			return store.OpenSnapshot(command.Context(), *name)
		case command.Flags().Changed("at"):
			return openPast(command.Context(), store, *past)
		}
		return store.GetCurrentState(), nil
	}
}

// attachReader is attachClient for a command that reads the current state or a snapshot.
func attachReader(command *cobra.Command, run func(*cobra.Command, *clientcore.Snapshot, []string) error) *cobra.Command {
	openState := addSnapshotFlags(command)
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		state, err := openState(store)
		if err != nil {
			return err
		}
		return run(command, state, arguments)
	})
}

// addPrefixFlag adds --prefix, whose value is a directory with or without its final slash.
func addPrefixFlag(command *cobra.Command, usage string) (getPrefix func() (string, error)) {
	prefix := command.Flags().String("prefix", "", usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefix", completeKeyPrefix))
	return func() (string, error) {
		// An unset shell variable must not select the whole store.
		if command.Flags().Changed("prefix") && *prefix == "" {
			return "", fmt.Errorf("--prefix is empty: %w", clientcore.ErrInvalid)
		}
		return object.GetDirectoryPrefix(*prefix), checkDestinationKey(*prefix)
	}
}

func formatPrefix(prefix string) string { return cmp.Or(formatKey(prefix), "(all)") }

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Keep the current state of the store or of one directory; needs an administrator",
		Example: `  tierstore snapshot create before-migration
  tierstore snapshot create monday --prefix bookings/`,
		Args: cobra.ExactArgs(1),
	}
	getPrefix := addPrefixFlag(command, "directory to keep (default: the whole store)")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		prefix, err := getPrefix()
		if err != nil {
			return err
		}
		info, err := store.CreateSnapshot(command.Context(), arguments[0], prefix)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "created snapshot %s of %s at version %d\n", info.Name, formatPrefix(prefix), info.Version)
		if page, err := store.List(command.Context(), clientcore.ListRequest{Prefix: prefix, Limit: 1}); err == nil && len(page.Entries) == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "warning: no key starts with %q, so the snapshot is empty\n", prefix)
		}
		return nil
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	return attachClient(&cobra.Command{
		Use:     "delete NAME...",
		Short:   "Delete snapshots, and free the space that only they keep; needs an administrator",
		Example: `  tierstore snapshot delete monday tuesday`,
		Args:    cobra.MinimumNArgs(1),
	}, func(command *cobra.Command, store *clientcore.Client, names []string) (failures error) {
		for _, name := range names {
			failures = errors.Join(failures, store.DeleteSnapshot(command.Context(), name))
		}
		return failures
	})
}

func newSnapshotRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore NAME | --at TIME",
		Short: "Make the current objects equal to those of a snapshot",
		Long: `Make the current objects equal to those of a snapshot. Objects that were created since are deleted, unless
--keep-new is set. No bytes move. A restore is not atomic, so stop the writers first. Repeat an interrupted one.`,
		Example: `  tierstore snapshot restore monday --dry-run
  tierstore snapshot restore monday --prefix bookings/2027/
  tierstore snapshot restore monday --key bookings/B17
  tierstore snapshot restore --at 15m --prefix bookings/`,
		Args: cobra.MaximumNArgs(1),
	}
	var options snapshotrestore.Options
	getPrefix := addPrefixFlag(command, "restore only this directory (default: the snapshot's prefix)")
	command.Flags().StringVar(&options.Key, "key", "", "restore only this object")
	command.Flags().BoolVar(&options.KeepsNewObjects, "keep-new", false, "keep the objects that the snapshot lacks")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only count what would change")
	past := command.Flags().String("at", "", "instead of a named snapshot, restore the state at "+pastUsage)
	command.MarkFlagsMutuallyExclusive("key", "prefix")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) (err error) {
		if command.Flags().Changed("key") && options.Key == "" {
			return fmt.Errorf("--key is empty: %w", clientcore.ErrInvalid)
		}
		options.Prefix, err = getPrefix()
		if err != nil {
			return err
		}
		var snapshot *clientcore.Snapshot
		switch isPast := command.Flags().Changed("at"); {
		case isPast == (len(arguments) == 1):
			err = fmt.Errorf("pass either the name of a snapshot or --at: %w", clientcore.ErrInvalid)
		case isPast:
			snapshot, err = openPast(command.Context(), store, *past)
		default:
			snapshot, err = store.OpenSnapshot(command.Context(), arguments[0])
		}
		if err != nil {
			return err
		}
		summary, err := snapshotrestore.Restore(command.Context(), snapshot, options)
		if err != nil {
			return fmt.Errorf("at version %d: %w", snapshot.GetVersion(), err)
		}
		format := "restored %d objects and deleted %d; %d were unchanged\n"
		if options.IsDryRun {
			format = "would restore %d objects and delete %d; %d are unchanged\n"
		}
		if len(arguments) == 0 {
			// A relative time names another state when the command is repeated.
			format = fmt.Sprintf("at version %d: %s", snapshot.GetVersion(), format)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), format, summary.RestoredCount, summary.DeletedCount, summary.UnchangedCount)
		return err
	})
}
