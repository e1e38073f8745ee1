package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/server/admin"
)

// activityReporter writes what has happened since its previous call, or since its creation.
type activityReporter func(output io.Writer) error

func newTopCommand() *cobra.Command {
	const clearScreen = "\x1b[H\x1b[2J"
	var configPath, mountPath string
	var interval time.Duration
	var reportCount, rowCount uint
	var listsNodes bool
	command := &cobra.Command{
		Use:   "top",
		Short: "Show live rates and latency, slow requests and disks, and hot keys and clients",
		Example: `  tierstore top --config deployment/admin.yaml
  tierstore top --nodes --rows 10 --interval 10s --count 1
  tierstore top --mount /mnt/store`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if interval <= 0 {
				return fmt.Errorf("--interval is %v, expected a positive duration: %w", interval, object.ErrInvalid)
			} else if rowCount > admin.MaxRowCount {
				return fmt.Errorf("--rows is %d, expected at most %d: %w", rowCount, admin.MaxRowCount, object.ErrInvalid)
			}
			ctx, output := command.Context(), newCancelableWriter(command.Context(), command.OutOrStdout())
			var writeReport activityReporter
			if mountPath != "" {
				writeReport, err = newMountReporter(mountPath)
			} else {
				writeReport, err = newClusterReporter(ctx, configPath, listsNodes, int(rowCount))
			}
			for index := uint(0); err == nil && (reportCount == 0 || index < reportCount) && clock.Sleep(ctx, interval) == nil; index++ {
				var report bytes.Buffer
				if reportCount == 0 && term.IsTerminal(int(os.Stdout.Fd())) {
					report.WriteString(clearScreen)
				}
				if reportErr := writeReport(&report); reportErr != nil {
					fmt.Fprintln(&report, "no status:", reportErr)
				}
				if ctx.Err() == nil {
					_, err = report.WriteTo(output)
				}
			}
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().Var(yamlfile.NewDurationFlag(&interval, 2*time.Second), "interval",
		"time between reports")
	command.Flags().UintVar(&reportCount, "count", 0, "exit after this many reports (default: run until interrupted)")
	command.Flags().BoolVar(&listsNodes, "nodes", false, "show a row for each node")
	command.Flags().UintVar(&rowCount, "rows", 3, "slow requests, disks, keys, prefixes and clients to show; at most 10")
	command.Flags().StringVar(&mountPath, "mount", "", "show the operations of the mount that contains this path instead")
	command.MarkFlagsMutuallyExclusive("mount", "nodes")
	command.MarkFlagsMutuallyExclusive("mount", "rows")
	return command
}

func newClusterReporter(ctx context.Context, configPath string, listsNodes bool, rowCount int) (activityReporter, error) {
	request := admin.ActivityRequest
	previous, err := admin.FetchStatus(ctx, configPath, request)
	request.NeedsDiagnosis = rowCount > 0
	return func(output io.Writer) error {
		current, err := admin.FetchStatus(ctx, configPath, request)
		if err != nil {
			return err
		}
		err = errors.Join(admin.WriteActivity(output, previous, current, listsNodes), current.Diagnosis.WriteText(output, rowCount))
		previous = current
		return err
	}, err
}
