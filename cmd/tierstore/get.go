package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY [FILE]",
		Short: "Write one version of an object to a file or to standard output",
		Example: `  tierstore get seatmaps/LH400 seats.bin
  tierstore get seatmaps/LH400 --snapshot monday
  tierstore get videos/safety.mp4 --offset 1MiB --length 64KiB | sha256sum`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeKey,
	}
	var offset, length yamlfile.Size
	command.Flags().Var(&offset, "offset", "first byte to write")
	command.Flags().Var(&length, "length", "number of bytes to write (default: to the end)")
	return attachReader(command, func(command *cobra.Command, state *clientcore.Snapshot, arguments []string) error {
		reader, err := state.OpenReader(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		defer reader.Close()
		if object.IsDirectory(arguments[0]) && reader.Size == 0 {
			return fmt.Errorf("key %q is a directory; cp -r copies it: %w", arguments[0], clientcore.ErrInvalid)
		}
		if _, err := reader.Seek(int64(offset), io.SeekStart); err != nil {
			return err
		}
		var content io.Reader = reader
		if command.Flags().Changed("length") {
			content = io.LimitReader(reader, int64(length))
		}
		if len(arguments) == 1 || arguments[1] == "-" {
			_, err = io.Copy(newCancelableWriter(command.Context(), command.OutOrStdout()), content)
			return err
		}
		return writeOutputFile(command.Context(), arguments[1], content)
	})
}
