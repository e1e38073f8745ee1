package main

import (
	"bufio"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls [PREFIX]",
		Short: "List the keys that start with a prefix",
		Example: `  tierstore ls
  tierstore ls -l bookings/
  tierstore ls -r bookings/2027-`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKey,
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "list the keys inside directories too")
	isLong := command.Flags().BoolP("long", "l", false, "show size, modification time and version")
	return attachReader(command, func(command *cobra.Command, state *clientcore.Snapshot, arguments []string) error {
		request := clientcore.ListRequest{Prefix: append(arguments, state.GetInfo().Prefix)[0], Delimiter: "/", Limit: clientcore.MaxListLimit}
		if *isRecursive {
			request.Delimiter = ""
		}
		output := bufio.NewWriter(newCancelableWriter(command.Context(), command.OutOrStdout()))
		showsReserved := strings.HasPrefix(request.Prefix, clientcore.ReservedPrefix)
		for entry, err := range state.ListAllNames(command.Context(), request) {
			if err != nil {
				return cmp.Or(err, output.Flush())
			}
			isOwnMarker := entry.Key == request.Prefix && strings.HasSuffix(entry.Key, "/")
			if isOwnMarker || !showsReserved && strings.HasPrefix(entry.Key, clientcore.ReservedPrefix) {
				continue
			}
			if *isLong {
				fmt.Fprintf(output, "%13d  %s  %18d  ", entry.Size, formatWallTime(entry.ModifyTime), entry.Version)
			}
			fmt.Fprintln(output, formatKey(entry.Key))
		}
		return output.Flush()
	})
}

func formatWallTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339)
}
