// Command tierstore runs, mounts, inspects and benchmarks a tierstore cluster.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tierstore",
		Short:         "A three-site object store that containers mount as a volume",
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "Run a cluster:", newDevCommand(), newInitCommand(), newNodeCommand())
	addGroup(root, "Serve the volume:", newMountCommand(), newUpgradeMountCommand(),
		newBatchCommand(), newS3Command(), newCSICommand())
	addGroup(root, "Work with objects:", newPutCommand(), newGetCommand(), newListCommand(), newStatCommand(), newRemoveCommand(), newCopyCommand(),
		newWatchCommand(), newWarmupCommand())
	addGroup(root, "Inspect:", newStatusCommand(), newTopCommand(), newFsckCommand(), newBenchCommand())
	addGroup(root, "Administer:", newCredentialCommand(), newClusterCommand(), newSnapshotCommand(), newBackupCommand(), newRestoreCommand())
	addCompletionCommand(root)
	return root
}

// addGroup adds commands under one heading of the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		rejectUnknownSubcommands(command)
	}
	root.AddCommand(commands...)
}

// rejectUnknownSubcommands makes a mistyped subcommand fail. By default cobra
// prints the help and exits with status 0.
func rejectUnknownSubcommands(command *cobra.Command) {
	if !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, subcommand := range command.Commands() {
		rejectUnknownSubcommands(subcommand)
	}
}

// exitStatusError makes the process exit with a status other than 1.
type exitStatusError struct {
	error
	status int
}

// runUntilStopSignal calls run with a context that the next SIGINT or SIGTERM ends.
func runUntilStopSignal(run func(context.Context)) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run(ctx)
}

// surviveClosedLog keeps a server running when the reader of its standard error has exited. signal.Ignore would
// also apply to the programs that it starts.
func surviveClosedLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

func main() {
	var err error
	runUntilStopSignal(func(ctx context.Context) { err = newRootCommand().ExecuteContext(ctx) })
	if err != nil {
		fmt.Fprintln(os.Stderr, "tierstore:", formatError(err))
		failure, _ := errors.AsType[exitStatusError](err)
		os.Exit(cmp.Or(failure.status, 1))
	}
}
