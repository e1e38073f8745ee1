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

	"tierstore.example/tierstore/internal/base/runtimeconfig"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/node"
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
SIGINT stops at once, and SIGHUP reloads the certificate and the secret. Killing a
node at any moment loses nothing.`,
		Example: "  tierstore node --config /etc/tierstore/node.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := config.LoadNode(configPath)
			if err != nil {
				return err
			}
			return runNode(command, configuration, node.Environment{})
		},
	}
	command.Flags().StringVar(&configPath, "config", "/etc/tierstore/node.yaml", "node configuration file")
	return command
}

func runNode(command *cobra.Command, configuration *config.Node, environment node.Environment) error {
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	surviveClosedLog()
	configuration.Release = getVersion()
	syscall.Umask(0o077)
	runtimeconfig.LimitNodeHeap(configuration.GetMemoryLimit(), configuration.UsesHugePages)
	running, err := node.Start(configuration, environment, command.ErrOrStderr())
	if err != nil {
		return err
	}
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		return errors.Join(fmt.Errorf("notify systemd: %w", err), running.Close())
	}
	return errors.Join(serveUntilStopped(running, signals), running.Close())
}

func serveUntilStopped(running *node.Node, signals <-chan os.Signal) error {
	for {
		select {
		case err := <-running.GetFailures():
			return err
		case received := <-signals:
			if received == syscall.SIGHUP {
				running.Reload()
				continue
			}
			if received == syscall.SIGTERM {
				runUntilStopSignal(running.DrainS3)
				ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
				running.Leave(ctx)
				cancel()
			}
			return nil
		}
	}
}
