package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/snapshotfs"
)

func newMountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mount DIR",
		Short: "Mount the store, or one prefix of it, as a file system",
		Long: `Serves DIR until it is unmounted or the command gets SIGINT or SIGTERM.
Nothing is mounted if the cluster is unreachable.`,
		Example: `  tierstore mount --config cluster/client-0.yaml /mnt/store
  tierstore mount --prefix volumes/fares --read-only /mnt/fares
  tierstore mount --snapshot monday /mnt/monday`,
		Args: cobra.ExactArgs(1),
	}
	config := mount.Config{Version: getVersion()}
	command.Flags().StringVar(&config.Prefix, "prefix", "", "directory of the store that becomes the root (default: the credential's prefix)")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("prefix", completeKeyPrefix))
	command.Flags().BoolVar(&config.IsReadOnly, "read-only", false, "refuse every change")
	command.Flags().Var(&config.Acknowledgment, "acknowledge",
		"close, or fsync for a local disk's durability: much faster for tar or git, but a crash undoes the changes since the last fsync")
	isSupervised := command.Flags().Bool("supervise", true, "serve from a child process, and restart it after a crash without unmounting")
	command.Flags().StringVar(&config.ControlSocket, "control-socket", "",
		"Unix socket for upgrade-mount; its directory keeps lock holders and views across a restart (default: in /run/tierstore-mounts, or under $XDG_RUNTIME_DIR)")
	command.Flags().StringVar(&config.MetricsAddress, "metrics-address", "",
		"[HOST]:PORT that serves Prometheus metrics without authentication; HOST defaults to 127.0.0.1")
	command.Flags().Var(yamlfile.NewDurationFlag(&config.SlowThreshold, slowlog.DefaultThreshold), "slow-request-threshold",
		"duration from which a request is logged, at most once a second for each operation")
	memoryLimit := yamlfile.Size(mount.DefaultMemoryLimit)
	command.Flags().Var(&memoryLimit, "memory-limit", "memory of the serving process")
	sizeCache := func(config *clientcore.Config) { config.CacheBytes = mount.GetCacheBytes(int64(memoryLimit)) }
	openState := addSnapshotFlags(command)
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) (err error) {
		surviveClosedLog()
		config.MemoryLimit = int64(memoryLimit)
		config.Client, config.Logger = store, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		config.Timeout, err = command.Flags().GetDuration("timeout")
		if err != nil {
			return err
		}
		onMounted := func() { fmt.Fprintln(command.OutOrStdout(), "mounted", arguments[0]) }
		state, err := openState(store)
		if err != nil {
			return err
		}
		if state.GetVersion() != 0 {
			return snapshotfs.Run(command.Context(), config, state, arguments[0], onMounted)
		}
		var newWorker func() *exec.Cmd
		if *isSupervised {
			// The link stays valid after an upgrade has replaced the executable.
			newWorker = func() *exec.Cmd { return &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Stderr: os.Stderr} }
		}
		return mount.Run(command.Context(), config, arguments[0], newWorker, onMounted)
	}, sizeCache)
}
