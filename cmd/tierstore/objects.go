package main

import (
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/client"
)

func addConfigFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "config", "", "client configuration file (default $TIERSTORE_CONFIG)")
}

// attachClient gives command the flags of a client, and makes it call run with one.
func attachClient(command *cobra.Command, run func(command *cobra.Command, store *client.Client, arguments []string) error) *cobra.Command {
	var configPath string
	addConfigFlag(command, &configPath)
	timeout := command.Flags().Duration("timeout", client.DefaultTimeout, "limit for each request, with its retries")
	preferredNode := command.Flags().String("prefer-node", "", "node that gets every request while it serves, such as the one on this host")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefer-node", completeConfiguredNode))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := client.LoadConfig(configPath)
		if err != nil {
			return err
		}
		config.Timeout, config.PreferredNode = *timeout, *preferredNode
		store, err := client.New(config)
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
	return os.Open(path)
}

// formatKey quotes a key that a terminal or a line-based script would misread.
func formatKey(key string) string {
	if !utf8.ValidString(key) || strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(key)
	}
	return key
}
