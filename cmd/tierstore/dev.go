package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/server/config"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a three-site cluster on this machine and inject faults",
		Example: `  tierstore dev up --dir /tmp/cluster --mount --detach
  tierstore dev fault --dir /tmp/cluster kill site:1
  tierstore dev heal --dir /tmp/cluster
  tierstore dev down --dir /tmp/cluster`,
	}
	directory := command.PersistentFlags().String("dir", "", "directory of the cluster (required)")
	cobra.CheckErr(errors.Join(command.MarkPersistentFlagRequired("dir"), command.MarkPersistentFlagDirname("dir")))
	withCluster := func(action func(*localcluster.Cluster, context.Context) error) func(*cobra.Command, []string) error {
		return func(command *cobra.Command, _ []string) error {
			c, err := localcluster.Open(*directory)
			if err != nil {
				return err
			}
			c.Detach = true
			return action(c, command.Context())
		}
	}
	command.AddCommand(newDevNodeCommand(directory))
	command.AddCommand(newDevUpCommand(directory), newDevFaultCommand(directory), &cobra.Command{
		Use:     "heal",
		Short:   "Undo all faults, restart what is down, and wait until it serves",
		Example: "  tierstore dev heal --dir /tmp/cluster",
		Args:    cobra.NoArgs,
		RunE:    withCluster((*localcluster.Cluster).Heal),
	}, &cobra.Command{
		Use:     "down",
		Short:   "Stop the cluster and keep its data",
		Example: "  tierstore dev down --dir /tmp/cluster",
		Args:    cobra.NoArgs,
		RunE:    withCluster((*localcluster.Cluster).Down),
	})
	return command
}

// devUpFlags override the options that a cluster was last started with.
type devUpFlags struct {
	hasSupervisedMounts                               bool
	nodesPerSite, metadataNodesPerSite                int
	disksPerNode, racksPerSite                        int
	roundTrips                                        []time.Duration
	mount, detach                                     bool
	settingsFile                                      string
	memoryLimit, memoryCache, diskCache, inlineBudget yamlfile.Size
}

// register adds the flags that describe a cluster, which bench shares.
func (f *devUpFlags) register(flags *pflag.FlagSet) {
	flags.IntVar(&f.nodesPerSite, "nodes-per-site", 3, "nodes in each site; can grow on a later run")
	flags.IntVar(&f.metadataNodesPerSite, "metadata-nodes-per-site", 3, "how many of them may run the metadata service")
	flags.IntVar(&f.disksPerNode, "disks-per-node", 0, "block directories of each node; can grow on a later run (default: blocks in the data directory)")
	flags.IntVar(&f.racksPerSite, "racks-per-site", 0, "racks over which each site's nodes are spread (default: none)")
	flags.DurationSliceVar(&f.roundTrips, "rtt", localcluster.DefaultRoundTrips[:], "round trips between sites 0-1, 0-2 and 1-2")
	flags.StringVar(&f.settingsFile, "settings", "", "YAML file of node settings, as under the key settings of a topology")
	flags.Var(&f.memoryLimit, "memory-limit", "memory of each node and mount (default: a share of this machine)")
	flags.Var(&f.memoryCache, "memory-cache", "memory cache of each node (default: a quarter of its memory)")
	flags.Var(&f.diskCache, "disk-cache", "disk cache of each node (default 512MiB)")
	flags.Var(&f.inlineBudget, "inline-budget", "bytes of small values that the metadata service may hold")
}

func (f *devUpFlags) apply(flags *pflag.FlagSet, options *localcluster.Options) error {
	if len(f.roundTrips) == 1 {
		f.roundTrips = []time.Duration{f.roundTrips[0], f.roundTrips[0], f.roundTrips[0]}
	}
	if len(f.roundTrips) != len(options.RoundTrips) {
		return fmt.Errorf("--rtt has %d values, expected one, or three for sites 0-1, 0-2 and 1-2: %w", len(f.roundTrips), object.ErrInvalid)
	}
	if f.settingsFile != "" {
		options.Settings = config.Settings{}
		if err := yamlfile.Load(f.settingsFile, &options.Settings); err != nil {
			return err
		}
	}
	flags.Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "nodes-per-site":
			options.NodesPerSite = f.nodesPerSite
		case "metadata-nodes-per-site":
			options.MetadataNodesPerSite = f.metadataNodesPerSite
		case "disks-per-node":
			options.DisksPerNode = f.disksPerNode
		case "racks-per-site":
			options.RacksPerSite = f.racksPerSite
		case "rtt":
			options.RoundTrips = [3]time.Duration(f.roundTrips)
		case "mount":
			options.Mount = f.mount
		case "supervise-mounts":
			options.HasSupervisedMounts = f.hasSupervisedMounts
		case "memory-limit":
			options.Settings.MemoryLimit = f.memoryLimit
			options.MountMemoryLimit = max(f.memoryLimit, mount.MinMemoryLimit)
		case "memory-cache":
			options.Settings.MemoryCache = &f.memoryCache
		case "disk-cache":
			options.Settings.DiskCache = &f.diskCache
		case "inline-budget":
			options.Settings.InlineBudget = f.inlineBudget
		}
	})
	return nil
}

func (f *devUpFlags) prepareCluster(flags *pflag.FlagSet, directory string) (*localcluster.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if !localcluster.Exists(directory) {
		options := localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips}
		if err := f.apply(flags, &options); err != nil {
			return nil, err
		}
		return localcluster.Create(directory, binary, options)
	}
	c, err := localcluster.Open(directory)
	if err != nil {
		return nil, err
	}
	options := c.Options
	if err := f.apply(flags, &options); err != nil {
		return nil, err
	}
	return c, c.Reconfigure(binary, options)
}

func newDevUpCommand(directory *string) *cobra.Command {
	var f devUpFlags
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or restart the cluster",
		Long: `Starts each node as a process on loopback, with delay injected between sites.
A restarted cluster keeps its data and the flags that are not given again.
Without --detach, the cluster runs until this command is interrupted.`,
		Example: `  tierstore dev up --dir /tmp/cluster --mount --detach
  tierstore dev up --dir /tmp/large --nodes-per-site 30 --rtt 0 --memory-cache 32MiB`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := f.prepareCluster(command.Flags(), *directory)
			if err != nil {
				return err
			}
			ctx := command.Context()
			c.Detach = f.detach
			err = c.Up(ctx)
			if err == nil {
				err = c.WriteS3Environments(ctx)
			}
			if err != nil {
				return errors.Join(err, c.Down(ctx))
			}
			printDevCluster(command.OutOrStdout(), c)
			if f.detach {
				return nil
			}
			c.WaitUntilDown(ctx)
			if ctx.Err() == nil {
				return nil
			}
			return c.Down(ctx)
		},
	}
	flags := command.Flags()
	f.register(flags)
	flags.BoolVar(&f.mount, "mount", false, "mount DIR/mnt/0, 1 and 2, one per site")
	flags.BoolVar(&f.hasSupervisedMounts, "supervise-mounts", false, "give each mount a supervisor, for upgrade-mount")
	flags.BoolVar(&f.detach, "detach", false, "return when every site serves")
	return command
}

func printDevCluster(output io.Writer, c *localcluster.Cluster) {
	fmt.Fprintf(output, "%d nodes are serving, with round trips of %v between sites.\n", len(c.Nodes), c.Options.RoundTrips)
	for site := range cluster.SiteCount {
		fmt.Fprintf(output, "site %d: --config %s", site, c.GetClientConfigPath(site))
		fmt.Fprintf(output, ", S3 settings in %s", c.GetS3EnvironmentPath(site))
		if c.Options.Mount {
			fmt.Fprintf(output, ", mounted at %s", c.GetMountPath(site))
		}
		fmt.Fprintln(output)
	}
}

func newDevFaultCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "fault ACTION TARGET",
		Short: "Inject a fault, and return once it is in force",
		Long: `Actions:
  kill               SIGKILL
  wipe               kill and empty the disk
  pause              SIGSTOP
  partition          silently cut a link, or all links between the target and other nodes
  slow_disk          add 50 ms to each disk operation
  stop               SIGTERM: a planned stop
  partition_one_way  cut only what the target, or the first end of a link, sends
  full_disk          fail disk writes with ENOSPC
  copy_disk          save a copy of the disk
  restore_disk       kill and put the saved copy back
  corrupt            kill and change some bytes of every file

Targets: site:I, node:NAME, node:any, node:any@I, link:I-J, link:NAME-NAME, all.
Node J of site I is named sInJ.

The target disk:NODE/I is block directory I, from 0, of a cluster with --disks-per-node. The node keeps running:
  kill               fail each operation with EIO
  wipe               the same, and it is empty when it is healed
  pause              block each operation
  stop               unmount it
  slow_disk, full_disk and corrupt are as above`,
		Example: `  tierstore dev fault --dir /tmp/cluster wipe site:1
  tierstore dev fault --dir /tmp/cluster pause node:any@2
  tierstore dev fault --dir /tmp/cluster partition link:0-1`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(arguments) == 0 {
				return localcluster.Actions, cobra.ShellCompDirectiveNoFileComp
			}
			return strings.Fields("site:0 site:1 site:2 node:any link:0-1 link:0-2 link:1-2 all"), cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			c, err := localcluster.Open(*directory)
			if err != nil {
				return err
			}
			fault, err := c.InjectFault(command.Context(), arguments[0], arguments[1])
			if fault.Disk != nil {
				fault.Nodes = []string{c.GetDiskDirectory(*fault.Disk)}
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s %s: %s\n", fault.Action, fault.Target, strings.Join(fault.Nodes, " "))
			}
			return err
		},
	}
}
