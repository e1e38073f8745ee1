package main

import (
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func addProgressFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("progress", term.IsTerminal(int(os.Stderr.Fd())), "show a progress bar; on by default on a terminal")
}

// newByteProgressBar returns a bar whose total grows through AddMax64. One extra
// byte keeps it unfinished until endProgressBar.
func newByteProgressBar(command *cobra.Command, isVisible bool) *progressbar.ProgressBar {
	return progressbar.NewOptions64(1, progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(isVisible),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionUseIECUnits(true), progressbar.OptionThrottle(100*time.Millisecond))
}

func endProgressBar(command *cobra.Command, bar *progressbar.ProgressBar, isVisible bool, err error) {
	if err == nil {
		_ = bar.Finish()
	}
	if isVisible {
		fmt.Fprintln(command.ErrOrStderr())
	}
}
