package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/treecopy"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [FILE]",
		Short: "Store a file, or standard input, under a key, and print the new version",
		Example: `  tierstore put seatmaps/LH400 seats.bin
  echo open | tierstore put flights/LH400 --if-version 0
  echo anna | tierstore put holds/LH400/14C --if-version 0 --ttl 15m`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeKey,
	}
	version := command.Flags().Uint64("if-version", 0, "store only if the key has this version; 0 means absent")
	var ttl time.Duration
	command.Flags().Var(yamlfile.NewDurationFlag(&ttl, 0), "ttl", "delete the object after this time, such as 90s, 15m or 30d; without it the object is permanent")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		key, path := arguments[0], append(arguments, "-")[1]
		err := checkDestinationKey(key)
		hasTTL := command.Flags().Changed("ttl")
		if err == nil && hasTTL {
			err = object.ValidateTTL(key, ttl)
		}
		if err != nil {
			return err
		}
		input, err := openInputFile(command, path)
		if err != nil {
			return err
		}
		defer input.Close()
		uploader := store.NewUploader(command.Context())
		defer uploader.Close()
		content := newCancelableReader(command.Context(), input)
		defer content.Close()
		if object.IsDirectory(key) {
			if _, err := io.CopyN(io.Discard, content, 1); !errors.Is(err, io.EOF) {
				return cmp.Or(err, fmt.Errorf("key %q is a directory, which has no content; add the file's name: %w", key, clientcore.ErrInvalid))
			}
		}
		guard, err := treecopy.NewCollisionGuard(command.Context(), store, key)
		if err != nil {
			return err
		}
		if _, err := uploader.ReadFrom(content); err != nil {
			return err
		}
		value, err := uploader.Flush()
		if err != nil {
			return err
		}
		transaction := clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.NewExplicitPut(key, value)}}
		if hasTTL {
			transaction.Mutations[0] = transaction.Mutations[0].WithTTL(ttl)
		}
		if command.Flags().Changed("if-version") {
			transaction.Conditions = []clientcore.Condition{clientcore.IfVersion(key, clientcore.Version(*version))}
		}
		result, err := guard.Commit(command.Context(), transaction)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), result.Version)
		return err
	})
}

// newCancelableReader returns the content of input, and fails when ctx ends even if input blocks.
func newCancelableReader(ctx context.Context, input io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}
