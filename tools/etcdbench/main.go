// Command etcdbench runs one workload on etcd and on tierstore, alternately, with
// the same generator, checker, delays and cores, and prints the ratios. It is a
// module of its own so that etcd stays out of tierstore's binary.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/workload"
)

// memberVariable in the environment makes this program an etcd member.
const memberVariable = "ETCDBENCH_MEMBER"

type comparison struct {
	flags      *pflag.FlagSet
	workload   bench.WorkloadFlags
	tierstore  string
	roundTrips []time.Duration
	etcdRate   float64
	repeats    int

	hasKeyPerSeat, printsJSON bool
}

// results has the reports of each store in the order of their runs.
type results struct {
	Etcd      []*report.Report `json:"etcd"`
	Tierstore []*report.Report `json:"tierstore"`
}

func main() {
	if os.Getenv(memberVariable) != "" {
		etcdmain.Main(os.Args)
		return
	}
	c := &comparison{flags: pflag.NewFlagSet("etcdbench WORKLOAD.yaml [-- TIERSTORE-BENCH-FLAGS]", pflag.ExitOnError)}
	c.workload.Register(c.flags)
	c.flags.StringVar(&c.tierstore, "tierstore", "", "path of the tierstore binary; without it only etcd runs")
	c.flags.DurationSliceVar(&c.roundTrips, "rtt", localcluster.DefaultRoundTrips[:], "round trips between sites 0-1, 0-2 and 1-2")
	c.flags.Float64Var(&c.etcdRate, "etcd-rate", 0, "operations per second for etcd, if they differ from tierstore's")
	c.flags.IntVar(&c.repeats, "repeats", 3, "runs of each store")
	c.flags.BoolVar(&c.hasKeyPerSeat, "key-per-seat", false, "store each seat of a seat map under its own etcd key")
	c.flags.BoolVar(&c.printsJSON, "json", false, "print every report in one JSON object")
	_ = c.flags.Parse(os.Args[1:]) // It exits on an error.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcdbench:", err)
		os.Exit(1)
	}
}

func (c *comparison) run(ctx context.Context) error {
	if len(c.roundTrips) == 1 {
		c.roundTrips = slices.Repeat(c.roundTrips, 3)
	}
	if c.flags.NArg() == 0 || len(c.roundTrips) != 3 || c.repeats < 1 {
		return errors.New("expected a workload file, one or three values of --rtt, and --repeats above 0; see --help")
	}
	definition, options, err := c.workload.Load(c.flags.Arg(0))
	if err != nil {
		return err
	}
	if c.hasKeyPerSeat && slices.ContainsFunc(definition.Datasets, func(dataset *workload.Dataset) bool { return dataset.HasSeats && dataset.IsRewritten }) {
		return errors.New("--key-per-seat needs seat maps that only reserve operations change")
	}
	options.Overrides.Interface, options.Overrides.Rate = workload.InterfaceSDK, new(cmp.Or(c.etcdRate, definition.Rate))
	options.LogProgress = func(format string, arguments ...any) { fmt.Fprintf(os.Stderr, "etcd: "+format+"\n", arguments...) }
	var all results
	for range c.repeats {
		result, err := runEtcd(ctx, [3]time.Duration(c.roundTrips), c.hasKeyPerSeat, options)
		if err != nil {
			return err
		}
		if all.Etcd = append(all.Etcd, result); c.tierstore != "" {
			if result, err = c.runTierstore(ctx); err != nil {
				return err
			}
			all.Tierstore = append(all.Tierstore, result)
		}
	}
	if c.printsJSON {
		err = report.WriteJSON(os.Stdout, all)
	} else {
		err = all.writeText()
	}
	for _, result := range all.Etcd {
		if result.Violations > 0 {
			return fmt.Errorf("etcd's history has %d violations, such as: %s", result.Violations, result.ViolationExamples[0].Message)
		}
	}
	return err
}

func runEtcd(ctx context.Context, roundTrips [3]time.Duration, hasKeyPerSeat bool, options bench.Options) (*report.Report, error) {
	target, err := startCluster(ctx, roundTrips)
	if err != nil {
		return nil, err
	}
	defer target.close()
	target.hasKeyPerSeat = hasKeyPerSeat
	link := bench.StartGenerator(target.connect)
	defer link.Close()
	return bench.Run(ctx, target, []*bench.Link{link}, options)
}

func (c *comparison) runTierstore(ctx context.Context) (*report.Report, error) {
	arguments := []string{"bench", "--json", fmt.Sprintf("--rtt=%v,%v,%v", c.roundTrips[0], c.roundTrips[1], c.roundTrips[2])}
	c.flags.Visit(func(flag *pflag.Flag) {
		if slices.Contains([]string{"interface", "rate", "duration", "warmup", "seed", "no-faults"}, flag.Name) {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	command := exec.CommandContext(ctx, c.tierstore, append(arguments, c.flags.Args()...)...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", command, err)
	}
	result := &report.Report{}
	return result, json.Unmarshal(output, result)
}

// summarize returns the median of a figure over reports, and its text with the range.
func summarize(reports []*report.Report, getFigure func(*report.Report) float64) (float64, string) {
	var figures []float64
	for _, result := range reports {
		figures = append(figures, getFigure(result))
	}
	if slices.Sort(figures); len(figures) == 0 || figures[len(figures)-1] == 0 {
		return 0, "-"
	}
	median := (figures[(len(figures)-1)/2] + figures[len(figures)/2]) / 2
	format := "%.0f (%.0f-%.0f)"
	if median < 100 {
		format = "%.2f (%.2f-%.2f)"
	}
	return median, fmt.Sprintf(format, median, figures[0], figures[len(figures)-1])
}

func (r results) writeText() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "median (range) of %d runs\t%s\ttierstore\ttierstore / etcd\n", len(r.Etcd), r.Etcd[0].Store)
	addRow := func(name string, getFigure func(*report.Report) float64) {
		etcd, etcdText := summarize(r.Etcd, getFigure)
		tierstore, tierstoreText := summarize(r.Tierstore, getFigure)
		if etcd > 0 && tierstore > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\t%.3g\n", name, etcdText, tierstoreText, tierstore/etcd)
		} else if etcd > 0 || tierstore > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\t\n", name, etcdText, tierstoreText)
		}
	}
	addRow("offered ops/s", func(r *report.Report) float64 { return r.Rate })
	addRow("ops/s", func(r *report.Report) float64 { return r.OpsPerSecond })
	addRow("commits/s", func(r *report.Report) float64 { return r.CommitsPerSecond })
	addRow("failed or unknown", func(r *report.Report) float64 { return float64(r.Failed + r.Unknown) })
	addRow("ops per cluster CPU second", func(r *report.Report) float64 { return r.OpsPerClusterCPUSecond })
	addRow("client CPU seconds", func(r *report.Report) float64 { return r.CPUSeconds.Client })
	for _, class := range []string{"warm_read", "contended_read", "cold_read", "commit", "transaction"} {
		addRow(class+" p50, ms", func(r *report.Report) float64 { return r.LatencyMs[class].P50 })
		addRow(class+" p99, ms", func(r *report.Report) float64 { return r.LatencyMs[class].P99 })
	}
	for index, fault := range r.Etcd[0].Faults {
		addRow(fmt.Sprintf("write stall of %s %s, ms", fault.Action, fault.Target), func(r *report.Report) float64 { return r.Faults[index].WriteStallMs })
	}
	for index, pair := range sitePairs {
		addRow(fmt.Sprintf("round trip %d-%d, ms", pair[0], pair[1]), func(r *report.Report) float64 { return r.MeasuredRTTMs[index] })
	}
	fmt.Fprintf(table, "SLO\t%s\t%s\t\n", listVerdicts(r.Etcd), listVerdicts(r.Tierstore))
	return table.Flush()
}

func listVerdicts(reports []*report.Report) string {
	var verdicts []string
	for _, result := range reports {
		switch {
		case result.IsVoid:
			verdicts = append(verdicts, "void")
		case result.SLOMet:
			verdicts = append(verdicts, "met")
		default:
			verdicts = append(verdicts, "missed")
		}
	}
	return strings.Join(verdicts, " ")
}
