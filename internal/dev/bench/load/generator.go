// Package load is the open-loop load generator. It preloads, offers and audits
// its share of a workload, and records a history and timing samples. A
// coordinator calls the methods of Generator through net/rpc, in this process
// or in another.
package load

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

// ProtocolVersion changes with any type that crosses between processes.
const ProtocolVersion = 3

// AllSites is the site of a generator that drives every site.
const AllSites = -1

// None is an empty argument or result.
type None = bool

// Connect returns the stores of site for one of workload's interfaces.
type Connect func(interfaceName string, site int) (driver.Site, error)

// Log receives one line of a generator's progress.
type Log func(format string, arguments ...any)

// DiscardLog is the Log of a generator without an output of its own.
func DiscardLog(string, ...any) {}

// Config is a generator's part in a run.
type Config struct {
	ProtocolVersion int
	WorkloadText    []byte
	Overrides       workload.Overrides
	// KeyRoot precedes every key.
	KeyRoot string
	// Index numbers the generator among all Count.
	Index, Count int
	// SiteShare is its share of the operations of its site, and KeyShare that of all created keys.
	SiteShare, KeyShare Share
	// ClientCount is the number of separate clients in each site, over all generators. Zero is one for each generator.
	ClientCount int
	// Routing applies until AddRouting replaces it.
	Routing Routing
	// ReportsProgress enables TakeProgress.
	ReportsProgress bool
}

// Generator offers one share of one run. Its exported methods have the form
// that net/rpc requires, and are called in the order of their declaration.
type Generator struct {
	ctx     context.Context
	connect Connect
	role    Role
	log     Log
	// origin is the zero of the generator's clock.
	origin time.Time

	config   Config
	workload *workload.Workload
	datasets []*dataset
	sites    [workload.SiteCount]driver.Site
	weights  []float64
	// retryTimeout bounds the retries of a transaction, and timeout an operation.
	retryTimeout, timeout time.Duration

	// measureStart is the end of the warmup. Recorded times count from it.
	measureStart time.Time
	routings     atomic.Pointer[[]Routing]
	writerCount  atomic.Uint64
	recording    *Recording
	heap         heapReserve
	errors       errorCounter
	progress     progressCounter
	// mutex guards recording.Summary.
	mutex sync.Mutex
}

// dataset is a workload.Dataset with the state of one generator.
type dataset struct {
	*workload.Dataset
	keyPrefix string
	// createdCount counts the keys that this generator began to create.
	createdCount atomic.Int64
}

// keyIndexBits splits a history.Key into a dataset and an index.
const keyIndexBits = 44

// GetHistoryKey returns the number of key index of dataset in a history.
func GetHistoryKey(dataset *workload.Dataset, index int64) history.Key {
	return history.Key(dataset.Index)<<keyIndexBits | history.Key(index)
}

// SplitHistoryKey is the inverse of GetHistoryKey. The dataset index is out of
// range for the seats of a replaced seat map.
func SplitHistoryKey(key history.Key) (datasetIndex int, index int64) {
	return int(key >> keyIndexBits), int64(key & (1<<keyIndexBits - 1))
}

// Recording is what a generator observed.
type Recording struct {
	History history.History
	Samples report.Samples
	Summary
	// pendingParts is what TakePart has yet to return.
	pendingParts []Part
}

// Summary is the part of a Recording that does not grow with the run.
type Summary struct {
	Lag            *hdrhistogram.Snapshot
	Errors         map[string]report.ErrorCount
	ConflictCount  int64
	AuditReadCount int64
}

// NewGenerator returns a generator with role. ctx governs its work.
func NewGenerator(ctx context.Context, role Role, connect Connect, log Log) *Generator {
	return &Generator{ctx: ctx, role: role, log: log, connect: connect, origin: time.Now(), recording: new(Recording), errors: make(errorCounter, len(errorKinds)+1)}
}

// GetRole returns the generator's role.
func (g *Generator) GetRole(_ None, role *Role) error {
	*role = g.role
	return nil
}

// ReadClock returns the time on the generator's clock.
func (g *Generator) ReadClock(_ None, now *time.Duration) error {
	*now = time.Since(g.origin)
	return nil
}

// GetCPUSeconds returns the CPU time of the generator's process.
func (g *Generator) GetCPUSeconds(_ None, seconds *float64) error {
	var usage unix.Rusage
	err := unix.Getrusage(unix.RUSAGE_SELF, &usage)
	*seconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	return err
}

// Configure parses the workload and connects to the store.
func (g *Generator) Configure(config Config, _ *None) (err error) {
	if config.ProtocolVersion != ProtocolVersion {
		return fmt.Errorf("the coordinator has protocol version %d, expected %d: %w", config.ProtocolVersion, ProtocolVersion, object.ErrInvalid)
	}
	config.Overrides.Interface = cmp.Or(g.role.Interface, config.Overrides.Interface)
	g.workload, err = workload.Parse(config.WorkloadText, config.Overrides)
	if err != nil {
		return err
	}
	g.config, g.retryTimeout = config, smallRetryTimeout
	for _, definition := range g.workload.Datasets {
		g.datasets = append(g.datasets, &dataset{Dataset: definition, keyPrefix: config.KeyRoot + definition.GetKeyPrefix()})
		if definition.Size.Max > maxSmallRetrySize {
			g.retryTimeout = max(g.retryTimeout, largeRetryTimeout, time.Duration(definition.Size.Max/minBytesPerSecond)*time.Second)
		}
	}
	g.timeout = 2 * g.retryTimeout
	for _, operation := range g.workload.Operations {
		g.weights = append(g.weights, *operation.Weight)
	}
	startThreads(g.getThreadCount())
	growDescriptorTable(2 * workload.SiteCount * driver.MaxMountCallCount)
	g.routings.Store(&[]Routing{{From: -workload.MaxDuration, Sites: config.Routing.Sites}})
	debug.SetMaxThreads(10_000 + workload.SiteCount*driver.MaxMountCallCount)
	for site := range g.sites {
		if g.drivesSite(site) {
			if err := g.connectSite(site); err != nil {
				return fmt.Errorf("connect to site %d: %w", site, err)
			}
		}
	}
	return nil
}

func (g *Generator) connectSite(site int) (err error) {
	stores := &g.sites[site]
	*stores, err = g.connect(g.workload.Interface, site)
	switch {
	case err != nil || g.config.ClientCount == 0:
	case stores.ConnectClients != nil:
		stores.Load, err = stores.ConnectClients(g.config.SiteShare.divideCount(g.config.ClientCount))
	case g.role.Interface == "":
		err = fmt.Errorf("--clients needs tierstore's interface %s, and the run has %s: %w", workload.InterfaceSDK, g.workload.Interface, object.ErrInvalid)
	}
	return err
}

func (g *Generator) drivesSite(site int) bool { return g.role.Site == AllSites || g.role.Site == site }

// getTime returns the time since the end of the warmup.
func (g *Generator) getTime() time.Duration { return time.Since(g.measureStart) }

// GetRecording returns the recording of a generator in this process.
func GetRecording(generator *Generator) *Recording { return generator.recording }

// Close releases the connections of generator.
func Close(generator *Generator) {
	generator.heap.release()
	for _, site := range generator.sites {
		if site.Close != nil {
			site.Close()
		}
	}
}
