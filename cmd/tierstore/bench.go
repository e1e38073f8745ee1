package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/bench/target"
	"tierstore.example/tierstore/internal/dev/workload"
	"tierstore.example/tierstore/internal/server/admin"
)

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench WORKLOAD.yaml",
		Short: "Run a workload, inject its faults and check every answer",
		Long: `Offers the workload open loop, and reports throughput, latency, CPU and the effect of faults.
It starts and removes a cluster of its own unless --dir or --config names one.
The exit status is non-zero if any answer was wrong.`,
		Example: `  tierstore bench workloads/booking.yaml --interface sdk --rate 5000 --json
  tierstore bench workloads/booking.yaml --search
  tierstore bench workloads/peer-mix.yaml --config admin.yaml --generators host1:7700,host2:7700`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	flags := command.Flags()
	f.workload.Register(flags)
	f.cluster.register(flags)
	registerEndpointFlags(flags, &f.endpoints)
	flags.BoolVar(&f.printsJSON, "json", false, "print the report as one JSON object")
	flags.BoolVar(&f.logsEverySecond, "progress", false, "print the outcomes and latencies of each second of load")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "only read the workload, and print it with its defaults")
	flags.BoolVar(&f.isSearch, "search", false, "find the highest rate inside the SLO, starting from the workload's rate")
	flags.Float64SliceVar(&f.rates, "rates", nil, "run once at each of these rates, for a plot of latency against load")
	flags.StringVar(&f.directory, "dir", "", "use the running cluster of dev up in this directory")
	flags.StringVar(&f.faultCommand, "fault-command", "", "with --config: program that is run as PROGRAM inject|undo ACTION TARGET")
	flags.StringSliceVar(&f.generatorAddresses, "generators", nil, "with --config or --dir: HOST:PORT of each bench generator that offers the load")
	flags.IntVar(&f.generatorProcessCount, "generator-processes", 0, "offer the load from this many processes on this machine")
	flags.BoolVar(&f.clearsCaches, "clear-caches", false, "empty every cache after the preload")
	flags.BoolVar(&f.keepsCluster, "keep", false, "keep the directory of the benchmark's own cluster, with its logs")
	flags.StringVar(&f.profileDirectory, "profile-dir", "", "write CPU profiles of the nodes and of this process here")
	flags.Int64Var(&f.startAt, "start-at", 0, "Unix time at which the warmup ends, to line up with outside faults")
	flags.Var(yamlfile.NewDurationFlag(&f.checkTimeout, 10*time.Minute), "check-timeout",
		"time after which the checker has failed")
	command.MarkFlagsMutuallyExclusive("dir", "config")
	command.MarkFlagsMutuallyExclusive("search", "rates")
	command.MarkFlagsMutuallyExclusive("generators", "generator-processes")
	command.AddCommand(newBenchGeneratorCommand(), newBenchPlotCommand())
	return command
}

func registerEndpointFlags(flags *pflag.FlagSet, endpoints *driver.Endpoints) {
	flags.StringVar(&endpoints.ConfigPath, "config", "", "administrator's client configuration of a deployed cluster")
	flags.StringSliceVar(&endpoints.MountPaths, "mounts", nil, "with --config: mount point for each site")
	flags.StringSliceVar(&endpoints.S3URLs, "s3-endpoints", nil, "with --config: S3 URL for each site; the key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	endpoints.S3AccessKeyID, endpoints.S3SecretAccessKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
}

func newBenchGeneratorCommand() *cobra.Command {
	var endpoints driver.Endpoints
	var address string
	var role load.Role
	command := &cobra.Command{
		Use:     "generator",
		Short:   "Offer a share of the load for bench --generators on another machine",
		Example: "  tierstore bench generator --config admin.yaml --listen :7700 --site 1 --mounts /mnt/tierstore",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if role.Site < load.AllSites || role.Site >= workload.SiteCount {
				return fmt.Errorf("--site is %d, expected 0, 1 or 2: %w", role.Site, object.ErrInvalid)
			}
			if role.Weight < 1 || role.Weight > load.MaxWeight {
				return fmt.Errorf("--weight is %d, expected 1 to %d: %w", role.Weight, load.MaxWeight, object.ErrInvalid)
			}
			if address == inheritedSocket {
				bench.ServeGenerator(command.Context(), os.Stdin, role, endpoints.Connect, load.DiscardLog)
				return nil
			}
			identity, err := target.LoadIdentity(endpoints.ConfigPath)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "listening on", listener.Addr())
			logError := func(err error) { command.PrintErrln(err) }
			listener = checkedListener{listener, logError, func() error {
				ctx, cancel := context.WithTimeout(command.Context(), clientcore.DefaultTimeout)
				defer cancel()
				return cmp.Or(identity.Reload(), admin.SyncRevocations(ctx, endpoints.ConfigPath, identity))
			}}
			log := func(format string, arguments ...any) { command.PrintErrf(format+"\n", arguments...) }
			return bench.AcceptCoordinators(command.Context(), listener, identity, role, endpoints.Connect, log)
		},
	}
	registerEndpointFlags(command.Flags(), &endpoints)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7700", "HOST:PORT to serve on, with mutual TLS")
	command.Flags().IntVar(&role.Site, "site", load.AllSites, "drive only this site, in which this machine is; -1 drives all three")
	command.Flags().IntVar(&role.Weight, "weight", 1, "share of the load, relative to the site's other generators")
	command.Flags().StringVar(&role.Interface, "interface", "", "use this interface, whatever the workload's")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

// checkedListener closes each connection for which check fails.
type checkedListener struct {
	net.Listener
	logError func(error)
	check    func() error
}

// Accept implements net.Listener.
func (l checkedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if err = l.check(); err == nil {
			return connection, nil
		}
		l.logError(errors.Join(fmt.Errorf("coordinator at %v: %w", connection.RemoteAddr(), err), connection.Close()))
	}
}

func newBenchPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot timeline|load REPORT.json...",
		Short: "Draw a run second by second, or latency against load, as SVG",
		Example: `  tierstore bench plot timeline booking.json > site-loss.svg
  tierstore bench plot load sdk.json mount.json > latency.svg`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			reports := make([]*report.Report, len(arguments)-1)
			for index, path := range arguments[1:] {
				reports[index], err = report.Load(path)
				if err != nil {
					return err
				}
			}
			switch {
			case arguments[0] == "load":
				return report.WriteLoadPlot(command.OutOrStdout(), reports)
			case arguments[0] == "timeline" && len(reports) == 1:
				return report.WriteTimelinePlot(command.OutOrStdout(), reports[0])
			default:
				return errors.New("expected timeline with one report, or load with any number")
			}
		},
	}
}
