package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
	"tierstore.example/tierstore/internal/rpc/security"
)

// testWorkload has every type of operation, on few keys so that they collide.
const testWorkload = `
warmup: 200ms
duration: 1500ms
rate: 1000
datasets:
  - {name: rows, prefix: rows/, count: 40, size: {distribution: lognormal, median: 300B, min: 1B, max: 100KiB, sigma: 2}}
  - {name: halls, prefix: halls/, count: 2, size: {median: 1001B}}
  - {name: rooms, prefix: rows/rooms/, count: 3, size: {distribution: uniform, min: 20B, max: 400B}}
  - {name: tickets, count: 0, size: {median: 64B}}
  - {name: pages, prefix: a/b/, count: 30, files_per_directory: 4, size: {distribution: uniform, min: 20B, max: 400B}}
  - {name: videos, count: 1, size: {median: 5MiB}}
operations:
  - {type: get, weight: 10, dataset: rows, keys: {distribution: zipf, theta: 1.1}}
  - {type: get, weight: 2, dataset: tickets, keys: {distribution: latest}}
  - {type: get, weight: 3, dataset: halls}
  - {type: get, weight: 2, dataset: rooms}
  - {type: get, weight: 0.05, dataset: videos}
  - {type: range_get, dataset: videos, length: 1001B}
  - {type: range_get, dataset: rows, length: 1B}
  - {type: range_get, dataset: halls, length: 50B}
  - {type: put, weight: 2, dataset: rows, keys: {distribution: zipf}}
  - {type: put, weight: 0.3, dataset: rooms}
  - {type: create, dataset: rows}
  - {type: delete, dataset: rows, keys: {distribution: zipf}}
  - {type: delete, weight: 0.1, dataset: rooms}
  - {type: delete, weight: 0.5, dataset: tickets, keys: {distribution: latest}}
  - {type: list, dataset: rows, limit: 10}
  - {type: list, dataset: tickets, limit: 1000}
  - {type: get, weight: 3, dataset: pages, calls: [fstat]}
  - {type: put, weight: 0.5, dataset: pages, calls: [fsync]}
  - {type: put, weight: 0.5, dataset: pages, calls: [fsync, rename]}
  - {type: list, dataset: pages, calls: [fstat]}
  - {type: update, dataset: rows}
  - {type: reserve, weight: 2, dataset: halls, creates: [{dataset: tickets}]}
  - {type: reserve, dataset: rooms}
  - {type: transaction, reads: [{dataset: rows}], updates: [{dataset: rows, count: 2}], creates: [{dataset: tickets}]}
  - {type: transaction, reads: [{dataset: rows, count: 3}, {dataset: halls}]}
`

// testTarget is an in-process cluster with one node per site.
type testTarget struct{ *clienttest.Cluster }

func startTarget(t *testing.T) testTarget {
	return testTarget{clienttest.Start(t, clienttest.Options{CommitDelay: 5 * time.Millisecond})}
}

func (c testTarget) connect(_ string, site int) (driver.Site, error) {
	return driver.ConnectSDK(c.GetConfig(site))
}

func (testTarget) GetName() string                                    { return "test" }
func (testTarget) Settle(context.Context) ([]string, error)           { return nil, nil }
func (testTarget) GetUsage(context.Context) (Usage, error)            { return Usage{}, nil }
func (testTarget) MeasureRoundTrips(context.Context) [3]time.Duration { return [3]time.Duration{} }

func (c testTarget) GetNodes() (nodes []cluster.Node) {
	for _, node := range c.GetConfig(0).Nodes {
		nodes = append(nodes, cluster.Node{Name: node.Name, Site: node.Site, Metadata: true})
	}
	return nodes
}

func (c testTarget) InjectFault(_ context.Context, action, target string) (Fault, error) {
	site := int(target[len(target)-1] - '0')
	undo := func() { c.SetServing(site, true) }
	if action == "kill" {
		c.Kill(site)
		undo = func() { c.Restart(site) }
	} else {
		c.SetServing(site, false)
	}
	return Fault{
		Nodes:            []string{c.GetNodes()[site].Name},
		Undo:             func(context.Context) error { undo(); return nil },
		WaitUntilServing: func(context.Context) error { return nil },
	}, nil
}

func runWorkload(t *testing.T, target Target, text string, links ...*Link) *report.Report {
	t.Helper()
	for _, link := range links {
		defer link.Close()
	}
	result, err := Run(t.Context(), target, links, Options{WorkloadText: []byte(text)})
	if err != nil {
		t.Fatalf("Run: %v", err)
	}
	return result
}

func TestEveryOperationPassesTheCheck(t *testing.T) {
	target := startTarget(t)
	result := runWorkload(t, target, testWorkload, StartGenerator(target.connect))
	if result.Violations != 0 || result.Offered != 1500 || result.Succeeded != 1500 {
		t.Fatalf("counts = %v, errors = %v, violations = %v, expected 1500 successes", result.Counts, result.Errors, result.ViolationExamples)
	}
	for _, class := range []string{"warm_read", "contended_read", "cold_read", "commit", "transaction", "list", "large_read"} {
		if result.LatencyMs[class].Count == 0 {
			t.Errorf("latency_ms.%s has no sample", class)
		}
	}
	var output bytes.Buffer
	var fields map[string]any
	if err := report.WriteJSON(&output, result); err != nil || json.Unmarshal(output.Bytes(), &fields) != nil {
		t.Fatalf("WriteJSON: %v: %s", err, &output)
	}
	for _, name := range strings.Fields("offered succeeded failed unknown violations ops_per_second commits_per_second slo_met cpu_seconds latency_ms sites tier_reads faults measured_rtt_ms") {
		if fields[name] == nil {
			t.Errorf("the JSON report has no field %q", name)
		}
	}
}

func TestCutOffSiteKeepsReceivingRequests(t *testing.T) {
	target := startTarget(t)
	result := runWorkload(t, target, testWorkload+"faults: [{at: 300ms, action: partition, target: 'site:2'}]", StartGenerator(target.connect))
	if result.Violations != 0 || result.Isolated.Offered == 0 || result.Isolated.Succeeded != 0 || !slices.Equal(result.Check.AuditedSites, []int{0, 1}) {
		t.Errorf("isolated = %v, audited sites = %v, violations = %v, expected only refusals and sites 0 and 1",
			result.Isolated.Counts, result.Check.AuditedSites, result.ViolationExamples)
	}
}

func TestRemoteGeneratorsShareOneHistory(t *testing.T) {
	target := startTarget(t)
	authority, _ := security.NewAuthority("test")
	administrator, _ := authority.IssueIdentity(security.Credential{Name: "admin", Admin: true})
	user, _ := authority.IssueIdentity(security.Credential{Name: "user"})
	var links []*Link
	var generators sync.WaitGroup
	t.Cleanup(generators.Wait)
	for _, site := range []int{0, 1, 2, 2} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		generators.Go(func() {
			role := load.Role{Site: site, Weight: 1}
			_ = AcceptCoordinators(t.Context(), listener, administrator, role, target.connect, t.Logf)
		})
		if link, err := DialGenerator(t.Context(), listener.Addr().String(), user); err == nil {
			if link.call(t.Context(), "GetRole", true, new(load.Role)) == nil {
				t.Error("the generator served a coordinator that is no administrator")
			}
			link.Close()
		}
		link, err := DialGenerator(t.Context(), listener.Addr().String(), administrator)
		if err != nil {
			t.Fatal(err)
		}
		links = append(links, link)
	}
	result := runWorkload(t, target, strings.Replace(testWorkload, "1500ms", "3s", 1)+"faults: [{at: 200ms, action: kill, target: 'site:1'}]", links...)
	if result.Violations != 0 || result.Offered != 3000 || result.Sites[1].Offered >= result.Sites[0].Offered*3/4 {
		t.Errorf("counts = %v, site 0 = %v, site 1 = %v, violations = %v, expected 3000 with site 1's clients moved",
			result.Counts, result.Sites[0].Counts, result.Sites[1].Counts, result.ViolationExamples)
	}
}

// faultyStore gives every tenth read or write to a defective implementation.
type faultyStore struct {
	driver.Store
	callCount *atomic.Int64
	read      func(driver.Store, context.Context, *driver.Read) error
	write     func(driver.Store, context.Context, driver.Write) error
}

func (s faultyStore) Read(ctx context.Context, read *driver.Read) error {
	if s.read != nil && s.callCount.Add(1)%10 == 0 {
		return s.read(s.Store, ctx, read)
	}
	return s.Store.Read(ctx, read)
}

func (s faultyStore) Write(ctx context.Context, write driver.Write) error {
	if s.write != nil && s.callCount.Add(1)%10 == 0 {
		return s.write(s.Store, ctx, write)
	}
	return s.Store.Write(ctx, write)
}

type bufferSink struct{ bytes.Buffer }

func TestDefectiveStoresAreCaught(t *testing.T) {
	const text = `{duration: 1s, rate: 1000, datasets: [{name: rows, count: 5, size: {median: 1KiB}}], operations: [{type: get, weight: 8}, {type: put}]}`
	var cache sync.Map
	for name, testCase := range map[string]struct {
		store    faultyStore
		expected history.ViolationKind
	}{
		"stale cache": {faultyStore{read: func(store driver.Store, ctx context.Context, read *driver.Read) error {
			sink, fresh := &bufferSink{}, *read
			fresh.Sink = sink
			err := store.Read(ctx, &fresh)
			data, _ := cache.LoadOrStore(read.Key, sink.Bytes())
			_, _ = read.Sink.Write(data.([]byte))
			read.IsFound = true
			return err
		}}, history.NotLinearizable},
		"short read": {faultyStore{read: func(store driver.Store, ctx context.Context, read *driver.Read) error {
			read.Length = 1000
			return store.Read(ctx, read)
		}}, history.TornValue},
		"lost write": {faultyStore{write: func(driver.Store, context.Context, driver.Write) error { return nil }}, history.NotLinearizable},
		"rejected write applies": {faultyStore{write: func(store driver.Store, ctx context.Context, write driver.Write) error {
			return fmt.Errorf("%v: %w", store.Write(ctx, write), object.ErrOverloaded) //nolint:errorlint // Only the rejection is to be seen.
		}}, history.UncommittedValue},
	} {
		t.Run(name, func(t *testing.T) {
			target := startTarget(t)
			result := runWorkload(t, target, text, StartGenerator(func(_ string, site int) (driver.Site, error) {
				stores, err := target.connect(workload.InterfaceSDK, site)
				store := testCase.store
				store.Store, store.callCount = stores.Load, &atomic.Int64{}
				stores.Load = store
				return stores, err
			}))
			if result.Violations == 0 || result.ViolationExamples[0].Kind != testCase.expected || result.SLOMet {
				t.Errorf("violations = %v, slo_met = %t, expected %s", result.ViolationExamples, result.SLOMet, testCase.expected)
			}
		})
	}
}

func TestGeneratorRefusesUnknownProtocolVersion(t *testing.T) {
	link := StartGenerator(nil)
	defer link.Close()
	if err := link.call(t.Context(), "Configure", load.Config{ProtocolVersion: 99}, nil); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Errorf("Configure with version 99: error = %v, expected one that names the version", err)
	}
}

func TestSearchFindsTheHighestRate(t *testing.T) {
	for _, capacity := range []float64{10, 300, 77_000} {
		result, err := SearchRate(1000, func(rate float64) (*report.Report, error) {
			return &report.Report{Rate: rate, SLOMet: rate <= capacity}, nil
		})
		isReachable := capacity > 1000>>maxDescentCount
		if err != nil || result.SLOMet != isReachable || isReachable && result.Rate < capacity/searchPrecision {
			t.Errorf("capacity %v: rate = %v, slo_met = %t after %d trials, error = %v", capacity, result.Rate, result.SLOMet, len(result.Search), err)
		}
	}
}
