// Package cachelease tests and measures cache leases on clusters of real processes.
package cachelease

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/attempt"
)

const (
	metadataNodesPerSite = 3
	maxKeyCount          = 1000
)

// holder is a node that only caches, with a client that uses no other node.
type holder struct {
	name   string
	client *clientcore.Client
}

type testCluster struct {
	*localcluster.Cluster
	t testing.TB
	// holders alternates between the sites.
	holders []holder
	writers [cluster.SiteCount]*clientcore.Client
	// acknowledged holds the highest version of each key that a writer has seen.
	acknowledged [maxKeyCount]atomic.Uint64
}

func startCluster(t testing.TB, coherence string, holdersPerSite int) *testCluster {
	options := localcluster.Options{NodesPerSite: metadataNodesPerSite + holdersPerSite, RoundTrips: localcluster.DefaultRoundTrips}
	options.Settings.Metadata.CacheCoherence = coherence
	c := &testCluster{Cluster: localclustertest.Start(t, options), t: t}
	for site := range c.writers {
		c.writers[site] = c.connect(site, fmt.Sprintf("s%dn0", site))
	}
	for index := range cluster.SiteCount * holdersPerSite {
		site := index % cluster.SiteCount
		name := fmt.Sprintf("s%dn%d", site, metadataNodesPerSite+index/cluster.SiteCount)
		c.holders = append(c.holders, holder{name, c.connect(site, name)})
	}
	return c
}

func (c *testCluster) connect(site int, name string) *clientcore.Client {
	config, err := clientcore.LoadConfig(c.GetClientConfigPath(site))
	if err != nil {
		c.t.Fatal(err)
	}
	config.Nodes = slices.DeleteFunc(config.Nodes, func(node clientcore.Node) bool { return node.Name != name })
	config.PinnedNodes, config.Timeout = []string{name}, time.Minute
	return clienttest.Connect(c.t, config)
}

func formatKey(key int) string { return fmt.Sprint("hot/", key) }

func (c *testCluster) putObject(site int, key string) clientcore.Version {
	version, err := c.writers[site].Put(c.t.Context(), key, bytes.NewReader(make([]byte, 1<<10)))
	if err != nil {
		c.t.Errorf("Put(%s) = %v", key, err)
	}
	return version
}

func (c *testCluster) writeKey(site, key int) {
	version, highest := uint64(c.putObject(site, formatKey(key))), &c.acknowledged[key]
	for previous := highest.Load(); previous < version && !highest.CompareAndSwap(previous, version); {
		previous = highest.Load()
	}
}

// readKey fails the test if h returns a version older than an acknowledged one.
func (c *testCluster) readKey(h holder, key int) {
	c.readKeyWithRetries(h, key, func(error) bool { return false })
}

// readWokenKey is readKey at a node that has been stopped since stoppedAt. Its client may have to
// reconnect, but the node itself may refuse only after a pause of timeouts.Request or more.
func (c *testCluster) readWokenKey(h holder, key int, stoppedAt time.Time) {
	c.readKeyWithRetries(h, key, func(err error) bool { return attempt.IsUnanswered(err) || time.Since(stoppedAt) >= timeouts.Request })
}

func (c *testCluster) readKeyWithRetries(h holder, key int, isRetryable func(error) bool) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		// Each attempt must see the writes that were acknowledged before it began.
		expected := clientcore.Version(c.acknowledged[key].Load())
		found, err := h.client.Get(c.t.Context(), formatKey(key))
		if errors.Is(err, clientcore.ErrUnavailable) && isRetryable(err) && time.Now().Before(deadline) {
			continue
		}
		if err != nil || found.Version < expected {
			c.t.Errorf("%s returned version %d of key %d and error %v, expected version %d or later", h.name, found.Version, key, err, expected)
		}
		return
	}
}

// sumCounters adds up each Prometheus sample over the selected nodes.
func (c *testCluster) sumCounters(isSelected func(cluster.Node) bool) map[string]float64 {
	totals := make(map[string]float64)
	for _, node := range c.Nodes {
		if !isSelected(node) {
			continue
		}
		samples, err := c.GetCounters(c.t.Context(), node.Name)
		if err != nil {
			c.t.Fatalf("GetCounters(%s) = %v", node.Name, err)
		}
		for name, value := range samples {
			totals[name] += value
		}
	}
	return totals
}

// bindKey reads key at h until the node answers from a binding.
func (c *testCluster) bindKey(h holder, key int) {
	getHitCount := func() float64 {
		return c.sumCounters(func(node cluster.Node) bool { return node.Name == h.name })["tierstore_router_binding_hits_total"]
	}
	for before, deadline := getHitCount(), time.Now().Add(time.Minute); getHitCount() == before; {
		if time.Now().After(deadline) {
			c.t.Fatalf("%s has no binding of key %d after a minute of reads", h.name, key)
		}
		for range 100 {
			// NeedsValidity bypasses the client's own memory.
			if _, err := h.client.Read(c.t.Context(), clientcore.ReadRequest{Key: formatKey(key), NeedsValidity: true}); err != nil {
				c.t.Fatalf("%s: Read(key %d) = %v", h.name, key, err)
			}
		}
	}
}

// latencies is safe for concurrent use.
type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) measure(operation func()) {
	start := time.Now()
	operation()
	elapsed := time.Since(start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, elapsed)
}

func (l *latencies) getMilliseconds(quantile float64) float64 {
	slices.Sort(l.samples)
	return l.samples[int(quantile*float64(len(l.samples)-1))].Seconds() * 1000
}

// repeatAtRate calls operation rate times a second, from a random phase, until
// ctx ends. It drops the calls that fall more than 10 ms behind.
func repeatAtRate(ctx context.Context, rate float64, operation func()) {
	interval := time.Duration(float64(time.Second) / rate)
	for next := time.Now().Add(rand.N(interval)); ; next = next.Add(interval/2 + rand.N(interval)) {
		if time.Since(next) > 10*time.Millisecond {
			next = time.Now()
		}
		time.Sleep(time.Until(next))
		if ctx.Err() != nil {
			return
		}
		operation()
	}
}
