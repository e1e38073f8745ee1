package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/treecopy"
	"tierstore.example/tierstore/internal/server/topology"
)

const (
	completionTimeout  = 2 * time.Second
	maxCompletionCount = 500
)

// addCompletionCommand adds cobra's command with examples.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	command, _, _ := root.Find([]string{"completion"})
	examples := map[string]string{
		"bash":       "  source <(tierstore completion bash)",
		"zsh":        "  source <(tierstore completion zsh)",
		"fish":       "  tierstore completion fish | source",
		"powershell": "  tierstore completion powershell | Out-String | Invoke-Expression",
	}
	command.Example = examples["bash"]
	for _, shell := range command.Commands() {
		shell.Example = examples[shell.Name()]
	}
	rejectUnknownSubcommands(command)
}

// completeKey completes an argument of a command from attachClient, one directory at a time.
func completeKey(command *cobra.Command, arguments []string, prefix string) (keys []string, directive cobra.ShellCompDirective) {
	if len(arguments) > 0 && strings.HasSuffix(command.Use, "[FILE]") {
		return nil, cobra.ShellCompDirectiveDefault
	}
	store, err := clientcore.Open(command.Flag("config").Value.String())
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	directive = cobra.ShellCompDirectiveNoFileComp
	for entry, err := range store.ListAll(ctx, clientcore.ListRequest{Prefix: prefix, Delimiter: "/", Limit: maxCompletionCount}) {
		if err != nil || len(keys) == maxCompletionCount {
			break
		}
		if formatKey(entry.Key) == entry.Key && entry.Key != clientcore.ReservedPrefix && (entry.Key != prefix || !strings.HasSuffix(prefix, "/")) {
			keys = append(keys, entry.Key)
		}
	}
	if len(keys) == 1 && strings.HasSuffix(keys[0], "/") {
		directive |= cobra.ShellCompDirectiveNoSpace
	}
	return keys, directive
}

// completeKeyPrefix completes the value of a flag that takes a prefix of keys.
func completeKeyPrefix(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
	return completeKey(command, nil, prefix)
}

// completeCopyArgument completes a key after the scheme, and otherwise a local path.
func completeCopyArgument(command *cobra.Command, _ []string, argument string) ([]string, cobra.ShellCompDirective) {
	prefix, isKey := strings.CutPrefix(argument, treecopy.Scheme)
	if !isKey {
		return nil, cobra.ShellCompDirectiveDefault
	}
	keys, directive := completeKey(command, nil, prefix)
	for index, key := range keys {
		keys[index] = treecopy.Scheme + key
	}
	return keys, directive
}

// completeConfiguredNode completes the name of a node that the client configuration lists.
func completeConfiguredNode(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	config, err := clientcore.LoadConfig(command.Flag("config").Value.String())
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	for _, node := range config.Nodes {
		names = append(names, node.Name)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// addFlagChoices makes the shell complete the value of a flag from choices.
func addFlagChoices(command *cobra.Command, flagName string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// completeIssuedName returns a completion of the credentials in the deployment, or of its nodes.
func completeIssuedName(isNodesOnly bool) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		deployment, err := topology.Open(command.Flag("dir").Value.String())
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		credentials, _ := deployment.ListCredentials() // Those before an error are still useful.
		for _, issued := range credentials {
			if issued.Current != nil && (!isNodesOnly || issued.Current.Node != 0) {
				names = append(names, issued.Name)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
