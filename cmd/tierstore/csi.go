package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/csi"
	"tierstore.example/tierstore/internal/frontend/mount"
)

func newProcessMounter(command *cobra.Command, stateDirectory string) (mounter csi.ProcessMounter, err error) {
	mounter.ConfigPath = command.Flag("config").Value.String()
	mounter.Flags = []string{"--memory-limit=" + command.Flag("mount-memory-limit").Value.String()}
	mounter.StateDirectory, err = filepath.Abs(stateDirectory)
	if err == nil {
		mounter.Executable, err = os.Executable()
	}
	return mounter, err
}

func newCSICommand() *cobra.Command {
	var config csi.Config
	var hasExternalMounter bool
	var snapshotConfigPath string
	command := attachClient(&cobra.Command{
		Use:   "csi",
		Short: "Run the Container Storage Interface driver",
		Long: `Serves the identity and controller services, and with --node-id the node service.
Each published volume has its own mount process, which outlives the driver.`,
		Example: `  tierstore csi --config client.yaml --endpoint unix:///csi/csi.sock
  tierstore csi --config client.yaml --endpoint unix:///csi/csi.sock --node-id "$HOSTNAME"`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, store *clientcore.Client, _ []string) error {
		mounter, err := newProcessMounter(command, config.StateDirectory)
		if err != nil {
			return err
		}
		config.Store, config.StateDirectory, config.Mounter = store, mounter.StateDirectory, mounter
		if hasExternalMounter {
			config.Mounter = csi.RemoteMounter{StateDirectory: mounter.StateDirectory}
		}
		if snapshotConfigPath != "" {
			if config.Administrator, err = clientcore.Open(snapshotConfigPath); err != nil {
				return fmt.Errorf("--snapshot-config: %w", err)
			}
			defer config.Administrator.Close()
		}
		config.Version, config.Logger = getVersion(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return csi.Serve(command.Context(), config)
	})
	flags := command.Flags()
	flags.StringVar(&config.Endpoint, "endpoint", "unix:///csi/csi.sock", "Unix socket to serve on")
	flags.StringVar(&config.NodeID, "node-id", "", "name of this host in the orchestrator; enables the node service")
	flags.StringVar(&config.VolumePrefix, "volume-prefix", "volumes/", "directory of the store that holds dynamic volumes")
	flags.StringVar(&config.MetricsAddress, "metrics-address", "",
		"[HOST]:PORT that serves the mounts' Prometheus metrics without authentication; HOST defaults to 127.0.0.1")
	flags.StringVar(&snapshotConfigPath, "snapshot-config", "", "client configuration of an administrator, with which the controller takes and deletes snapshots")
	flags.BoolVar(&hasExternalMounter, "external-mounter", false, "have a running 'tierstore csi mounter' start the mount processes")
	command.PersistentFlags().StringVar(&config.StateDirectory, "state-dir", "/var/lib/tierstore-csi", "directory for this host's mounts, their records and their logs")
	command.PersistentFlags().Var(new(yamlfile.Size(mount.DefaultMemoryLimit)), "mount-memory-limit",
		"memory of each mount process")
	command.AddCommand(newCSIMounterCommand(&config.StateDirectory))
	return command
}

func newCSIMounterCommand(stateDirectory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "mounter",
		Short: "Own the mount processes of a driver that runs with --external-mounter",
		Long: `A container runtime kills every process of a container that stops. Run this in
its own container, so that the driver's container can restart without unmounting.`,
		Example: "  tierstore csi mounter --config client.yaml --state-dir /var/lib/tierstore-csi",
		Args:    cobra.NoArgs,
	}
	var configPath string
	addConfigFlag(command, &configPath)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := clientcore.LoadConfig(configPath); err != nil {
			return err
		}
		mounter, err := newProcessMounter(command, *stateDirectory)
		if err != nil {
			return err
		}
		return csi.ServeMounter(command.Context(), mounter)
	}
	return command
}
