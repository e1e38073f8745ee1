package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/node"
)

// leaveTimeout bounds a planned stop that the rest of the cluster cannot confirm.
const leaveTimeout = 8 * time.Second

func newNodeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Runs a node in the foreground and logs to standard error.

SIGTERM is a planned stop: clients and leaderships move to other nodes first.
SIGINT stops at once, and SIGHUP reloads the certificate. Killing a node at any
moment loses nothing.`,
		Example: "  tierstore node --config /etc/tierstore/node.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signals := make(chan os.Signal, 4)
			signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
			configuration, err := config.LoadNode(configPath)
			if err != nil {
				return err
			}
			syscall.Umask(0o077)
			node.TuneRuntime(&configuration.Settings)
			running, err := node.Start(configuration, command.ErrOrStderr())
			if err != nil {
				return err
			}
			if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
				return errors.Join(fmt.Errorf("notify systemd: %w", err), running.Close())
			}
			received := <-signals
			for ; received == syscall.SIGHUP; received = <-signals {
				running.Reload()
			}
			if received == syscall.SIGTERM {
				ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
				defer cancel()
				running.Leave(ctx)
			}
			return running.Close()
		},
	}
	command.Flags().StringVar(&configPath, "config", "/etc/tierstore/node.yaml", "node configuration file")
	return command
}
