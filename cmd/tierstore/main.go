// Command tierstore runs, mounts, inspects and benchmarks a tierstore cluster.
package main

import (
	"context"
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
	root.AddCommand(newDevCommand(), newInitCommand())
	root.AddCommand(newStatusCommand(), newTopCommand(), newCredentialCommand(), newClusterCommand())
	root.AddCommand(newPutCommand(), newGetCommand(), newListCommand(), newStatCommand(), newRemoveCommand())
	root.AddCommand(newCopyCommand(), newBackupCommand(), newRestoreCommand())
	root.AddCommand(newWarmupCommand(), newFsckCommand())
	root.AddCommand(newS3Command(), newCSICommand())
	root.AddCommand(newMountCommand())
	root.AddCommand(newBenchCommand())
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tierstore:", err)
		os.Exit(1)
	}
}
