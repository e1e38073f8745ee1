package main

import (
	"strings"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/treecopy"
)

func newCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cp SOURCE DESTINATION",
		Short: "Copy files into, out of or within the store",
		Long: `Copy files into, out of or within the store. An argument that starts with ts:// is a key.
With -r, the entries of the directory SOURCE are copied into the directory DESTINATION.
A copy within the store moves no bytes.`,
		Example: `  tierstore cp -r ./fares ts://fares/
  tierstore cp -r ts://fares/ ./fares
  tierstore cp ts://seatmaps/LH400 ts://archive/`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeCopyArgument,
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "copy a directory")
	showsProgress := addProgressFlag(command)
	return attachReader(command, func(command *cobra.Command, state *clientcore.Snapshot, arguments []string) error {
		if key, isKey := strings.CutPrefix(arguments[1], treecopy.Scheme); isKey {
			err := checkDestinationKey(key)
			if err != nil {
				return err
			}
		}
		bar := newByteProgressBar(command, *showsProgress)
		job := treecopy.Job{
			Client: state.GetClient(), Source: arguments[0], Destination: arguments[1], IsRecursive: *isRecursive,
			// A failure to draw the bar, or a file that grows, must not fail the copy.
			AddCopied: func(size int64) { _ = bar.Add64(size) },
		}
		if state.GetVersion() != 0 {
			job.Snapshot = state
		}
		if *showsProgress {
			size, err := job.MeasureSource(command.Context())
			if err != nil {
				return err
			}
			bar.AddMax64(size)
		}
		err := job.Run(command.Context())
		endProgressBar(command, bar, *showsProgress, err)
		return err
	})
}
