package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
)

func addConfigFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "config", "", "client configuration file (default $TIERSTORE_CONFIG)")
}

// attachClient gives command the flags of a client, and makes it call run with one.
func attachClient(
	command *cobra.Command, run func(command *cobra.Command, store *clientcore.Client, arguments []string) error,
	options ...func(*clientcore.Config),
) *cobra.Command {
	var configPath string
	addConfigFlag(command, &configPath)
	var timeout time.Duration
	command.Flags().Var(yamlfile.NewDurationFlag(&timeout, clientcore.DefaultTimeout), "timeout",
		"limit for each request, with its retries")
	preferredNode := command.Flags().String("prefer-node", "", "node that gets every request while it serves, such as the one on this host")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefer-node", completeConfiguredNode))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := clientcore.LoadConfig(configPath)
		if err != nil {
			return err
		}
		config.Timeout, config.PreferredNode = timeout, *preferredNode
		for _, applyOption := range options {
			applyOption(&config)
		}
		store, err := clientcore.New(config)
		if err != nil {
			return err
		}
		defer store.Close()
		return run(command, store, arguments)
	}
	return command
}

// openInputFile opens path, or standard input if path is "-".
func openInputFile(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return openCancelable(command.Context(), path, os.O_RDONLY)
}

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

// formatKey quotes a key that a terminal or a line-based script would misread.
func formatKey(key string) string {
	if !isPrintable(key) || strings.HasPrefix(key, `"`) {
		return strconv.Quote(key)
	}
	return key
}

// formatError returns the message of err as printable lines. Package os does not quote
// paths, which can come from keys.
func formatError(err error) string {
	var paths []string
	if pathErr, isPathError := errors.AsType[*os.PathError](err); isPathError {
		paths = []string{pathErr.Path, formatKey(pathErr.Path)}
	} else if linkErr, isLinkError := errors.AsType[*os.LinkError](err); isLinkError {
		paths = []string{linkErr.Old, formatKey(linkErr.Old), linkErr.New, formatKey(linkErr.New)}
	}
	lines := strings.Split(strings.NewReplacer(paths...).Replace(err.Error()), "\n")
	for index, line := range lines {
		if !isPrintable(strings.ReplaceAll(line, "\t", " ")) {
			lines[index] = strconv.Quote(line)
		}
	}
	return strings.Join(lines, "\n")
}

// checkDestinationKey refuses a key that was probably meant as a path from the root.
func checkDestinationKey(key string) error {
	if strings.HasPrefix(key, "/") {
		return fmt.Errorf("key %q starts with a slash; the key of that path is %q: %w",
			key, strings.TrimLeft(key, "/"), clientcore.ErrInvalid)
	}
	return nil
}
