package bench

import (
	"fmt"

	"github.com/spf13/pflag"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/workload"
)

// maxClientCount is above the number of connections that a node accepts.
const maxClientCount = 20_000

// WorkloadFlags are the command-line flags that override a workload file.
type WorkloadFlags struct {
	flags            *pflag.FlagSet
	overrides        workload.Overrides
	rate             float64
	seed             int64
	clientCount      int
	warmup, duration workload.Duration
}

// Register adds the flags to flags.
func (f *WorkloadFlags) Register(flags *pflag.FlagSet) {
	f.flags = flags
	flags.StringVar(&f.overrides.Interface, "interface", "",
		"sdk, mount, mount-direct or s3, instead of the workload's")
	flags.Float64Var(&f.rate, "rate", 0, "operations per second, instead of the workload's")
	flags.Var(&f.duration, "duration", "measured time, instead of the workload's")
	flags.Var(&f.warmup, "warmup", "time before it, instead of the workload's")
	flags.Int64Var(&f.seed, "seed", 0, "seed, instead of the workload's")
	flags.IntVar(&f.clientCount, "clients", 0, "separate Go clients in each site, each with its own connections and cache (default one for each generator)")
	flags.BoolVar(&f.overrides.OmitFaults, "no-faults", false, "leave out the workload's faults")
}

// Load reads the workload file at path, and returns the options of a run of it.
func (f *WorkloadFlags) Load(path string) (*workload.Workload, Options, error) {
	options := Options{Overrides: f.overrides, ClientCount: f.clientCount}
	if f.flags.Changed("clients") && (f.clientCount < 1 || f.clientCount > maxClientCount) {
		return nil, options, fmt.Errorf("--clients is %d, expected 1 to %d: %w", f.clientCount, maxClientCount, object.ErrInvalid)
	}
	f.flags.Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "rate":
			options.Overrides.Rate = &f.rate
		case "seed":
			options.Overrides.Seed = &f.seed
		case "warmup":
			options.Overrides.Warmup = &f.warmup
		case "duration":
			options.Overrides.Duration = &f.duration
		}
	})
	var err error
	options.WorkloadText, err = workload.ReadFile(path)
	if err != nil {
		return nil, options, err
	}
	definition, err := workload.Parse(options.WorkloadText, options.Overrides)
	if err != nil {
		return nil, options, fmt.Errorf("workload %s: %w", path, err)
	}
	return definition, options, nil
}
