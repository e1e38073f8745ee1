package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/server/admin"
	storage "tierstore.example/tierstore/internal/storage/service"
)

func newFsckCommand() *cobra.Command {
	var configPath string
	var request storage.CheckRequest
	var printsJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check that every block that an object refers to has full redundancy",
		Long: `Compares the objects' references with the blocks on every node, while the cluster
serves. It changes nothing without --repair or --collect, and needs the
administrator's configuration. Exits with status 1 if a block is missing, damaged
or would not survive the loss of a site plus a node.`,
		Example: `  tierstore fsck --config deployment/admin.yaml
  tierstore fsck --verify --repair`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := admin.Connect(command.Context(), configPath)
			if err != nil {
				return err
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			result, err := storage.CheckProcedure.Call(ctx, client, request)
			if err != nil {
				return fmt.Errorf("check the durable tier: %w", err)
			}
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(result)
			} else {
				err = writeCheckResult(command.OutOrStdout(), &result)
			}
			if !result.IsHealthy() {
				return fmt.Errorf("found %d missing blocks, %d under-replicated blocks and %d damaged copies",
					result.MissingBlocks, result.UnderReplicatedBlocks, result.DamagedCopies)
			}
			return err
		},
	}
	addConfigFlag(command, &configPath)
	command.Flags().BoolVar(&request.Verify, "verify", false, "read every copy and check its checksums; slow on a large cluster")
	command.Flags().BoolVar(&request.Repair, "repair", false, "start repairing what is found now, in the background")
	command.Flags().BoolVar(&request.Collect, "collect", false, "collect garbage and compact packs first; waits for the readers' grace period")
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	command.Flags().Var(yamlfile.NewDurationFlag(&timeout, 24*time.Hour), "timeout",
		"limit for the whole check")
	return command
}

func writeCheckResult(output io.Writer, result *storage.CheckResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if collection := result.Collection; collection != nil {
		fmt.Fprintf(table, "Deleted blocks\t%d (%s)\n", collection.DeletedBlocks, admin.FormatBytes(collection.DeletedBytes))
		fmt.Fprintf(table, "Compacted blocks\t%d (%s copied)\n", collection.CompactedBlocks, admin.FormatBytes(collection.CompactedBytes))
		if collection.EncodedBytes > 0 {
			fmt.Fprintf(table, "Newly encoded\t%s\n", admin.FormatBytes(collection.EncodedBytes))
		}
	}
	fmt.Fprintf(table, "Referenced blocks\t%d (%s live)\n", result.ReferencedBlocks, admin.FormatBytes(result.LiveBytes))
	if result.Stripes > 0 {
		fmt.Fprintf(table, "Stripes among them\t%d (%s live)\n", result.Stripes, admin.FormatBytes(result.CodedBytes))
	}
	fmt.Fprintf(table, "Unreferenced blocks\t%d\n", result.UnreferencedBlocks)
	fmt.Fprintf(table, "Size of all copies\t%s\n", admin.FormatBytes(result.DiskBytes))
	fmt.Fprintf(table, "Damaged copies\t%d\n", result.DamagedCopies)
	fmt.Fprintf(table, "Under-replicated blocks\t%d\n", result.UnderReplicatedBlocks)
	fmt.Fprintf(table, "Missing blocks\t%d\n", result.MissingBlocks)
	if len(result.UnreachableNodes) > 0 {
		fmt.Fprintf(table, "Unreachable nodes\t%s\n", strings.Join(result.UnreachableNodes, ", "))
	}
	if len(result.Problems) > 0 {
		fmt.Fprintln(table, "\nBLOCK\tINTACT COPIES\tKEY")
	}
	for _, problem := range result.Problems {
		fmt.Fprintf(table, "%s\t[%s]\t%s\n", problem.Block, strings.Join(problem.Holders, " "), formatKey(problem.Key))
	}
	return table.Flush()
}
