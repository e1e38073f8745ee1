package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/server/admin"
)

func newTopCommand() *cobra.Command {
	const clearScreen = "\x1b[H\x1b[2J"
	var configPath string
	var interval time.Duration
	var reportCount uint
	var listsNodes bool
	command := &cobra.Command{
		Use:   "top",
		Short: "Show live rates, latency and reads per tier",
		Example: `  tierstore top --config deployment/admin.yaml
  tierstore top --nodes --interval 10s --count 1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if interval <= 0 {
				return fmt.Errorf("--interval is %v, expected a positive duration: %w", interval, object.ErrInvalid)
			}
			ctx, output := command.Context(), newCancelableWriter(command.Context(), command.OutOrStdout())
			previous, err := admin.FetchStatus(ctx, configPath, admin.ActivityRequest)
			for index := uint(0); err == nil && (reportCount == 0 || index < reportCount) && clock.Sleep(ctx, interval) == nil; index++ {
				current, fetchErr := admin.FetchStatus(ctx, configPath, admin.ActivityRequest)
				if reportCount == 0 && term.IsTerminal(int(os.Stdout.Fd())) {
					fmt.Fprint(output, clearScreen)
				}
				if fetchErr != nil {
					fmt.Fprintln(output, "no status:", fetchErr)
					continue
				}
				previous, err = current, admin.WriteActivity(output, previous, current, listsNodes)
			}
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().Var(yamlfile.NewDurationFlag(&interval, 2*time.Second), "interval",
		"time between reports")
	command.Flags().UintVar(&reportCount, "count", 0, "exit after this many reports (default: run until interrupted)")
	command.Flags().BoolVar(&listsNodes, "nodes", false, "show a row for each node")
	return command
}
