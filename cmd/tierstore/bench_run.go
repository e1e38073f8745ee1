package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/bench/target"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/workload"
)

// inheritedSocket as a generator's address means its standard input.
const inheritedSocket = "-"

type benchFlags struct {
	workload  bench.WorkloadFlags
	cluster   devUpFlags
	endpoints driver.Endpoints

	printsJSON, isDryRun, isSearch, clearsCaches, keepsCluster bool
	logsEverySecond                                            bool
	directory, faultCommand, profileDirectory                  string
	rates                                                      []float64
	generatorAddresses                                         []string
	generatorProcessCount                                      int
	startAt                                                    int64
	checkTimeout                                               time.Duration
}

// benchTarget is a tierstore cluster under test.
type benchTarget interface {
	bench.Target
	SaveProfiles(ctx context.Context, directory string, duration time.Duration)
}

// benchRun is one run of a workload by the bench command.
type benchRun struct {
	*benchFlags
	flags      *pflag.FlagSet
	binary     string
	definition *workload.Workload
	options    bench.Options
}

func (f *benchFlags) run(command *cobra.Command, path string) error {
	definition, options, err := f.workload.Load(path)
	if err != nil {
		return err
	}
	if f.isDryRun {
		return yaml.NewEncoder(command.OutOrStdout()).Encode(definition)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	options.CheckTimeout = f.checkTimeout
	options.LogsEverySecond = f.logsEverySecond
	options.LogProgress = func(format string, arguments ...any) { command.PrintErrf("bench: "+format+"\n", arguments...) }
	if f.startAt != 0 {
		options.StartAt = time.Unix(f.startAt, 0)
	}
	runAt := func(rate float64) (*report.Report, error) {
		run := benchRun{f, command.Flags(), binary, definition, options}
		run.options.Overrides.Rate = &rate
		result, err := run.execute(command.Context())
		if err == nil && (f.isSearch || f.rates != nil) {
			options.LogProgress("%.0f ops/s: slo_met=%t %s", rate, result.SLOMet, strings.Join(result.SLOMisses, "; "))
		}
		return result, err
	}
	var result *report.Report
	switch {
	case f.isSearch:
		result, err = bench.SearchRate(definition.Rate, runAt)
	case f.rates != nil:
		result, err = bench.SweepRates(f.rates, runAt)
	default:
		result, err = runAt(definition.Rate)
	}
	if err != nil {
		return err
	}
	if result.IsVoid {
		options.LogProgress("the run is void: the generator fell behind its schedule")
	}
	if f.printsJSON {
		err = report.WriteJSON(command.OutOrStdout(), result)
	} else {
		err = result.WriteText(command.OutOrStdout())
	}
	if result.Violations > 0 {
		return fmt.Errorf("the history has %d violations, such as: %s", result.Violations, result.ViolationExamples[0].Message)
	}
	return err
}

func (r *benchRun) execute(ctx context.Context) (*report.Report, error) {
	isOwnCluster := r.directory == "" && r.endpoints.ConfigPath == ""
	switch {
	case isOwnCluster && r.generatorAddresses != nil:
		return nil, fmt.Errorf("--generators needs --config or --dir: %w", object.ErrInvalid)
	case !isOwnCluster:
		// A fresh directory keeps the run apart from earlier ones and from real data.
		r.options.KeyRoot = fmt.Sprintf("bench-%08x/", rand.Uint32())
		r.options.LogProgress("using the keys under %s", r.options.KeyRoot)
	case r.definition.Interface == workload.InterfaceS3:
		r.options.KeyRoot = "bench/"
	}
	switch {
	case isOwnCluster:
		return r.executeOnOwnCluster(ctx)
	case r.directory != "":
		return r.executeOnDevCluster(ctx)
	case len(r.definition.Faults) > 0 && r.faultCommand == "":
		return nil, fmt.Errorf("the workload has faults, so --config needs --fault-command or --no-faults: %w", object.ErrInvalid)
	}
	deployed, err := target.NewDeployed(ctx, r.endpoints.ConfigPath, r.faultCommand, r.definition.Seed, r.getPreparation())
	if err != nil {
		return nil, err
	}
	defer deployed.Close()
	return r.executeOn(ctx, deployed, r.endpoints, r.endpoints.ConfigPath)
}

func (r *benchRun) getPreparation() target.Preparation {
	return target.Preparation{InlineBudget: int64(r.cluster.inlineBudget), ClearCaches: r.clearsCaches, LogProgress: r.options.LogProgress}
}

func (r *benchRun) executeOnOwnCluster(ctx context.Context) (result *report.Report, err error) {
	options := localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips, Mount: workload.UsesMount(r.definition.Interface)}
	if err := r.cluster.apply(r.flags, &options); err != nil {
		return nil, err
	}
	target.ApplyLimits(r.definition, r.cluster.nodesPerSite, &options.Settings)
	directory, err := os.MkdirTemp("", "tierstore-bench-")
	if err != nil {
		return nil, err
	}
	c, err := localcluster.Create(directory, r.binary, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	defer func() {
		// Removing a directory that is still mounted would delete through the mount.
		if downErr := c.Down(ctx); downErr != nil || r.keepsCluster {
			r.options.LogProgress("the cluster's files and logs are in %s", directory)
			err = errors.Join(err, downErr)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	r.options.LogProgress("starting %d nodes", len(c.Nodes))
	if err := c.Up(ctx); err != nil {
		return nil, err
	}
	return r.executeOnLocalCluster(ctx, c)
}

// executeOnDevCluster heals the cluster afterwards, so that it can be used again.
func (r *benchRun) executeOnDevCluster(ctx context.Context) (*report.Report, error) {
	c, err := localcluster.Open(r.directory)
	if err != nil {
		return nil, err
	}
	c.Detach = true
	if workload.UsesMount(r.definition.Interface) && !c.Options.Mount {
		return nil, fmt.Errorf("the cluster in %s has no mounts; run dev up with --mount: %w", r.directory, object.ErrInvalid)
	}
	result, err := r.executeOnLocalCluster(ctx, c)
	if len(r.definition.Faults) > 0 {
		err = errors.Join(err, c.Heal(context.WithoutCancel(ctx)))
	}
	return result, err
}

func (r *benchRun) executeOnLocalCluster(ctx context.Context, c *localcluster.Cluster) (*report.Report, error) {
	c.Random = rand.New(rand.NewPCG(uint64(r.definition.Seed), 0))
	local, err := target.NewLocal(ctx, c, r.binary, r.definition.Interface, r.getPreparation())
	if err != nil {
		return nil, err
	}
	defer local.Close()
	result, err := r.executeOn(ctx, local, local.Endpoints, c.GetAdminConfigPath())
	crashes := local.DescribeCrashes()
	if err != nil {
		return nil, errors.Join(err, crashes)
	}
	if crashes != nil {
		result.Notes = append(result.Notes, crashes.Error())
	}
	return result, nil
}

func (r *benchRun) executeOn(ctx context.Context, store benchTarget, endpoints driver.Endpoints, adminConfigPath string) (*report.Report, error) {
	links, err := r.startGenerators(ctx, endpoints, adminConfigPath)
	for _, link := range links {
		defer link.Close()
	}
	if err != nil {
		return nil, err
	}
	if r.profileDirectory != "" {
		r.options.Observe = func(ctx context.Context, duration time.Duration) error { return r.saveProfiles(ctx, store, duration) }
	}
	result, err := bench.Run(ctx, store, links, r.options)
	if err == nil && (r.directory != "" || r.endpoints.ConfigPath != "") && r.definition.Limits != (workload.Limits{}) {
		result.Notes = append(result.Notes, "the workload's limits were not applied, because the cluster was already running")
	}
	return result, err
}

func (r *benchRun) startGenerators(ctx context.Context, endpoints driver.Endpoints, adminConfigPath string) (links []*bench.Link, _ error) {
	if len(r.generatorAddresses) > 0 {
		identity, err := target.LoadIdentity(adminConfigPath)
		if err != nil {
			return nil, err
		}
		return bench.DialGenerators(ctx, r.generatorAddresses, identity)
	}
	// This process starts others to undo faults, so it cannot hold files on a mount.
	if r.generatorProcessCount <= 0 && !workload.UsesMount(r.definition.Interface) {
		return []*bench.Link{bench.StartGenerator(endpoints.Connect)}, nil
	}
	for range max(1, r.generatorProcessCount) {
		command := exec.Command(r.binary, "bench", "generator", "--listen", inheritedSocket, "--config", endpoints.ConfigPath,
			"--mounts", strings.Join(endpoints.MountPaths, ","), "--s3-endpoints", strings.Join(endpoints.S3URLs, ","))
		command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+endpoints.S3AccessKeyID, "AWS_SECRET_ACCESS_KEY="+endpoints.S3SecretAccessKey)
		link, err := bench.StartGeneratorProcess(command)
		if err != nil {
			return links, err
		}
		links = append(links, link)
	}
	return links, nil
}

func (r *benchRun) saveProfiles(ctx context.Context, store benchTarget, duration time.Duration) error {
	if err := os.MkdirAll(r.profileDirectory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(r.profileDirectory, "bench.pprof"))
	if err != nil {
		return err
	}
	err = pprof.StartCPUProfile(file)
	if err == nil {
		store.SaveProfiles(ctx, r.profileDirectory, duration)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
