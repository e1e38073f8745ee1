package main

import (
	"errors"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/frontend/mount/batch"
)

const (
	// conflictExitStatus is EX_TEMPFAIL.
	conflictExitStatus = 75
	// signalExitStatus plus the number of a signal is the status that a shell reports.
	signalExitStatus = 128
)

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "batch [flags] -- COMMAND [ARGUMENT...]",
		Short: "Run a command in one transaction on a mount",
		Long: `Runs COMMAND in a private view of its directory, and commits all of its changes
at once if it exits with status 0. With CAP_SYS_ADMIN, COMMAND has the view in place of
the volume. Otherwise a change of the volume by an absolute path gets EROFS, and a command
that stores the path of its working directory in a file fails.

The exit status is that of COMMAND, or 75 if the commit met a conflict.`,
		Example: `  tierstore batch -- tar -xf /tmp/fares.tar
  tierstore batch --directory /mnt/store/reports -- rm -r 2026`,
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().SetInterspersed(false)
	directory := command.Flags().StringP("directory", "C", ".", "working directory of COMMAND, on a mount")
	isRelaxed := command.Flags().Bool("relaxed", false, "ignore changes of the times that COMMAND has seen, if it decides nothing by them")
	cobra.CheckErr(command.MarkFlagDirname("directory"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		program := exec.CommandContext(command.Context(), arguments[0], arguments[1:]...)
		program.Stdin, program.Stdout, program.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
		program.Cancel = func() error { return program.Process.Signal(syscall.SIGTERM) }
		return addBatchExitStatus(batch.Run(command.Context(), *directory, program, *isRelaxed))
	}
	return command
}

func addBatchExitStatus(err error) error {
	if errors.Is(err, syscall.ECANCELED) {
		return exitStatusError{err, conflictExitStatus}
	}
	failure, hasFailed := errors.AsType[*exec.ExitError](err)
	if !hasFailed {
		return err
	}
	if status := failure.Sys().(syscall.WaitStatus); status.Signaled() {
		return exitStatusError{err, signalExitStatus + int(status.Signal())}
	}
	return exitStatusError{err, failure.ExitCode()}
}
