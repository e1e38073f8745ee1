// Package target presents a tierstore cluster to the benchmark: one that runs
// on this machine, or a deployed one.
package target

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
)

const (
	cpuSample       = "process_cpu_seconds_total"
	tierReadsSample = "tierstore_client_reads_total"
	// pollTimeout bounds the wait for a node that may be dead or paused.
	pollTimeout = 2 * time.Second
	// pollSpread is the time over which the calls of one poll start. Each costs a
	// metrics scrape, and all at once they stall the measured reads.
	pollSpread = 200 * time.Millisecond
	// destageStallTimeout ends the wait for destaging that makes no progress.
	destageStallTimeout = 30 * time.Second
	maxParallelCalls    = 256
)

// Preparation says what happens between the preload and the warmup.
type Preparation struct {
	// InlineBudget, unless zero, is the inline bytes to wait for.
	InlineBudget int64
	ClearCaches  bool
	LogProgress  func(format string, arguments ...any)
}

// administered is what every tierstore target does through the admin protocol.
type administered struct {
	Preparation
	configPath string
	identity   *security.Identity
	nodes      []cluster.Node
	// connections stay open, by node name, so that a poll needs no TLS handshake.
	connections map[string]*admin.Client

	mutex sync.Mutex
	// lastStatuses has each node's latest answer, and totals the sum of the
	// increases of each sample, which survives a node's restart.
	lastStatuses map[string]*admin.NodeStatus
	totals       map[string]float64
	// polling keeps polls in order.
	polling sync.Mutex
}

func newAdministered(configPath string, nodes []cluster.Node, preparation Preparation) (*administered, error) {
	identity, err := LoadIdentity(configPath)
	if err != nil {
		return nil, err
	}
	connections := make(map[string]*admin.Client, len(nodes))
	for _, node := range nodes {
		connections[node.Name] = admin.NewClient(identity, node.Address)
	}
	return &administered{
		Preparation: preparation, configPath: configPath, identity: identity, nodes: nodes, connections: connections,
		lastStatuses: map[string]*admin.NodeStatus{}, totals: map[string]float64{},
	}, nil
}

// Close closes the connections to the nodes.
func (a *administered) Close() {
	for _, connection := range a.connections {
		connection.Close()
	}
}

// LoadIdentity returns the credential of a client configuration.
func LoadIdentity(configPath string) (*security.Identity, error) {
	config, err := clientcore.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return security.LoadIdentity(config.CredentialFile)
}

func (a *administered) GetName() string { return "tierstore" }

func (a *administered) GetNodes() []cluster.Node { return a.nodes }

func (a *administered) callNodes(nodes []cluster.Node, call func(cluster.Node, *admin.Client) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for _, node := range nodes {
		group.Go(func() error {
			if err := call(node, a.connections[node.Name]); err != nil {
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// GetUsage skips the nodes that do not answer.
func (a *administered) GetUsage(ctx context.Context) (usage bench.Usage, _ error) {
	a.polling.Lock()
	defer a.polling.Unlock()
	limiter := rate.NewLimiter(rate.Limit(float64(len(a.nodes))/pollSpread.Seconds()), 1)
	_ = a.callNodes(a.nodes, func(node cluster.Node, connection *admin.Client) error {
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		status, err := admin.GetNodeStatus.Call(ctx, connection, admin.StatusRequest{SamplePrefixes: []string{cpuSample, tierReadsSample}})
		if err != nil {
			return err
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		last := a.lastStatuses[node.Name]
		for name, value := range status.Samples {
			a.totals[name] += value
			if last != nil && last.UptimeSeconds <= status.UptimeSeconds && last.Samples[name] <= value {
				a.totals[name] -= last.Samples[name]
			}
		}
		a.lastStatuses[node.Name] = status
		return nil
	})
	usage.CPUSeconds = a.totals[cpuSample]
	for tier := range object.TierCount {
		usage.TierReads[tier] = int64(a.totals[fmt.Sprintf("%s{tier=%q}", tierReadsSample, tier)])
	}
	return usage, ctx.Err()
}

func (a *administered) MeasureRoundTrips(ctx context.Context) (roundTrips [3]time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout)
	defer cancel()
	findNode := func(site int) cluster.Node {
		return a.nodes[max(0, slices.IndexFunc(a.nodes, func(node cluster.Node) bool { return node.Site == site }))]
	}
	var group sync.WaitGroup
	for index, pair := range [3][2]int{{0, 1}, {0, 2}, {1, 2}} {
		group.Go(func() {
			_ = a.callNodes([]cluster.Node{findNode(pair[0])}, func(_ cluster.Node, connection *admin.Client) (err error) {
				roundTrips[index], err = admin.MeasureRoundTrip.Call(ctx, connection, findNode(pair[1]).ID)
				return err
			})
		})
	}
	group.Wait()
	return roundTrips
}

// waitUntilServing returns when the named nodes are ready.
func (a *administered) waitUntilServing(ctx context.Context, names []string) error {
	nodes := slices.DeleteFunc(slices.Clone(a.nodes), func(node cluster.Node) bool { return !slices.Contains(names, node.Name) })
	return a.callNodes(nodes, func(_ cluster.Node, connection *admin.Client) error {
		for {
			_, err := admin.CheckReady.Call(ctx, connection, admin.None{})
			if err == nil || ctx.Err() != nil {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func (a *administered) Settle(ctx context.Context) (notes []string, err error) {
	if a.InlineBudget > 0 {
		inlineBytes, err := a.waitForDestaging(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait for destaging: %w", err)
		}
		if inlineBytes > a.InlineBudget {
			notes = append(notes, fmt.Sprintf("destaging stopped at %d inline bytes, above the budget of %d", inlineBytes, a.InlineBudget))
		}
	}
	if a.ClearCaches {
		err = a.callNodes(a.nodes, func(_ cluster.Node, connection *admin.Client) error {
			_, err := admin.ClearCaches.Call(ctx, connection, admin.None{})
			return err
		})
	}
	if err == nil {
		// The first poll opens the connections, which must not happen under the measured load.
		_, err = a.GetUsage(ctx)
	}
	return notes, err
}

// waitForDestaging returns the inline bytes once they are within the budget or
// have stopped falling.
func (a *administered) waitForDestaging(ctx context.Context) (int64, error) {
	store, err := clientcore.Open(a.configPath)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	start := time.Now()
	lastBytes, lastChange := int64(-1), start
	for {
		time.Sleep(250 * time.Millisecond)
		usage, err := store.GetUsage(ctx)
		if err != nil {
			return 0, err
		}
		if usage.InlineBytes != lastBytes {
			lastBytes, lastChange = usage.InlineBytes, time.Now()
		}
		if lastBytes <= a.InlineBudget || time.Since(lastChange) > destageStallTimeout {
			a.LogProgress("destaged to %.1f MiB inline in %.1f s", float64(lastBytes)/(1<<20), time.Since(start).Seconds())
			return lastBytes, nil
		}
	}
}
