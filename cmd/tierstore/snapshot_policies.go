package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
)

func newSnapshotScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "schedule",
		Short:   "Take and delete snapshots periodically; needs an administrator",
		Example: `  tierstore snapshot schedule set hourly --every 1h --keep 24`,
	}
	command.AddCommand(newScheduleSetCommand(), attachClient(&cobra.Command{
		Use:     "delete NAME",
		Short:   "End a schedule; its snapshots stay",
		Example: `  tierstore snapshot schedule delete hourly`,
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		return store.DeletePolicy(command.Context(), object.PolicySchedule, arguments[0])
	}))
	return command
}

func newScheduleSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Create or change a schedule, whose snapshots are named NAME@TIME",
		Example: `  tierstore snapshot schedule set hourly --every 1h --keep 24
  tierstore snapshot schedule set bookings --every 1d --keep 30 --prefix bookings/`,
		Args: cobra.ExactArgs(1),
	}
	policy := object.Policy{Kind: object.PolicySchedule}
	command.Flags().Var(yamlfile.NewDurationFlag(&policy.Duration, 0), "every", "time between two snapshots")
	command.Flags().Int64Var(&policy.Count, "keep", 0, "number of snapshots to keep; older ones are deleted")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("every"), command.MarkFlagRequired("keep")))
	getPrefix := addPrefixFlag(command, "directory to keep (default: the whole store)")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) (err error) {
		policy.Prefix, err = getPrefix()
		if err == nil {
			_, err = store.PutPolicy(command.Context(), arguments[0], policy)
		}
		return err
	})
}

func newSnapshotWindowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "window",
		Short: "Keep every recent state of a directory; needs an administrator",
		Example: `  tierstore snapshot window set 2h --prefix bookings/
  tierstore get bookings/B17 --at 15m`,
	}
	set := &cobra.Command{
		Use:     "set DURATION",
		Short:   "Keep every version that was replaced or deleted within DURATION",
		Example: `  tierstore snapshot window set 2h --prefix bookings/`,
		Args:    cobra.ExactArgs(1),
	}
	deletion := &cobra.Command{
		Use:     "delete",
		Short:   "End the window of a directory, and free the space that only it keeps",
		Example: `  tierstore snapshot window delete --prefix bookings/`,
		Args:    cobra.NoArgs,
	}
	for _, subcommand := range []*cobra.Command{set, deletion} {
		getPrefix := addPrefixFlag(subcommand, "directory of the window (default: the whole store)")
		command.AddCommand(attachClient(subcommand, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
			prefix, err := getPrefix()
			if err != nil {
				return err
			} else if command == deletion {
				return store.DeleteHistoryWindow(command.Context(), prefix)
			}
			duration, err := yamlfile.ParseDuration(arguments[0])
			if err != nil {
				return fmt.Errorf("%w: %w", err, clientcore.ErrInvalid)
			}
			return store.SetHistoryWindow(command.Context(), clientcore.HistoryWindow{Prefix: prefix, Duration: duration})
		}))
	}
	return command
}

const pastUsage = "a time in a history window, such as 2027-01-11T09:30:00Z, 15m for that long ago, or a version"

// openPast opens the state that the value of --at names.
func openPast(ctx context.Context, store *clientcore.Client, text string) (*clientcore.Snapshot, error) {
	if version, err := strconv.ParseUint(text, 10, 64); err == nil {
		return store.OpenVersion(ctx, clientcore.Version(version))
	}
	if wallTime, err := time.Parse(time.RFC3339, text); err == nil {
		return store.OpenTime(ctx, wallTime)
	}
	if age, err := yamlfile.ParseDuration(text); err == nil && age > 0 {
		return store.OpenTime(ctx, time.Now().Add(-age))
	}
	return nil, fmt.Errorf("--at is %q, expected %s: %w", text, pastUsage, clientcore.ErrInvalid)
}
