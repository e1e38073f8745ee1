package faulttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/history"
	"tierstore.example/tierstore/internal/localcluster"
	"tierstore.example/tierstore/internal/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/stream"
)

const (
	loadSeed = 1
	// requestInterval is the open-loop period of each session.
	requestInterval = 25 * time.Millisecond
	requestTimeout  = 4 * time.Second
	// recoveryTimeout bounds each wait for service. It detects a cluster that
	// does not recover; the benchmark measures how long recovery takes.
	recoveryTimeout = 20 * time.Second
	// progressCount is the reads and the writes that show a session to be served.
	progressCount = 10
	pollInterval  = 50 * time.Millisecond
)

// explicitErrors are the only errors that a fault may cause.
var explicitErrors = []error{client.ErrConflict, client.ErrUnavailable, client.ErrOverloaded, client.ErrUnknownOutcome, client.ErrExpired}

// scenario is a cluster under load.
type scenario struct {
	recorder
	t       *testing.T
	cluster *localcluster.Cluster
	// pinned holds one session for each node, which keeps sending to that node
	// during a fault. failover holds one for each site, which may use any node.
	pinned, failover []*session
	// stopLoad returns when every request of the load has ended.
	stopLoad func()
}

// startScenario returns once every node has served reads and writes.
func startScenario(t *testing.T, options localcluster.Options) *scenario {
	options.RoundTrips = localcluster.DefaultRoundTrips
	s := &scenario{t: t, cluster: localclustertest.Start(t, options)}
	s.startTime = time.Now()
	for _, node := range s.cluster.Nodes {
		s.pinned = append(s.pinned, s.openSession(node.Name, node.Site, node.Name))
	}
	for site := range cluster.SiteCount {
		s.failover = append(s.failover, s.openSession(fmt.Sprint("failover-", site), site))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	s.stopLoad = func() {
		cancel()
		requests.Wait()
	}
	t.Cleanup(s.checkHistory)
	for index, target := range slices.Concat(s.pinned, s.failover) {
		requests.Go(func() { s.offerLoad(ctx, &requests, target, rand.New(rand.NewPCG(loadSeed, uint64(index)))) })
	}
	s.waitForProgress(s.pinned...)
	return s
}

func (s *scenario) openSession(name string, site int, pinnedNodes ...string) *session {
	config, err := client.LoadConfig(s.cluster.GetClientConfigPath(site))
	if err != nil {
		s.t.Fatal(err)
	}
	config.PinnedNodes, config.Timeout = pinnedNodes, requestTimeout
	return &session{Client: clienttest.Connect(s.t, config), name: name, site: site}
}

func (s *scenario) offerLoad(ctx context.Context, requests *sync.WaitGroup, target *session, random *rand.Rand) {
	for ticks := time.Tick(requestInterval); ctx.Err() == nil; <-ticks {
		operation := s.drawOperation(random, target)
		requests.Go(func() { operation(ctx) })
	}
}

func (s *scenario) logEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%6.2fs %s", s.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *scenario) injectFault(action, target string) localcluster.Fault {
	s.t.Helper()
	fault := localclustertest.InjectFault(s.t, s.cluster, action, target)
	s.logEvent("%s %s", action, target)
	return fault
}

// healFault does not wait for the nodes to serve.
func (s *scenario) healFault(fault localcluster.Fault) {
	s.t.Helper()
	if err := s.cluster.HealFault(s.t.Context(), fault); err != nil {
		s.t.Fatalf("HealFault(%s %s) = %v", fault.Action, fault.Target, err)
	}
	s.logEvent("healed %s %s", fault.Action, fault.Target)
}

// splitSessions divides the pinned sessions by whether one of faults targets their node.
func (s *scenario) splitSessions(faults ...localcluster.Fault) (affected, unaffected []*session) {
	for _, pinned := range s.pinned {
		if slices.ContainsFunc(faults, func(fault localcluster.Fault) bool { return slices.Contains(fault.Nodes, pinned.name) }) {
			affected = append(affected, pinned)
		} else {
			unaffected = append(unaffected, pinned)
		}
	}
	return affected, unaffected
}

// waitForService waits for progress on the nodes that faults do not target, and
// on the failover session of every site.
func (s *scenario) waitForService(faults ...localcluster.Fault) {
	s.t.Helper()
	_, unaffected := s.splitSessions(faults...)
	s.waitForProgress(append(unaffected, s.failover...)...)
}

// waitForProgress returns when each session has completed new reads and writes.
func (s *scenario) waitForProgress(sessions ...*session) {
	s.t.Helper()
	start := s.getTime()
	for _, target := range sessions {
		for ; ; time.Sleep(pollInterval) {
			successCounts, lastErr := map[bool]int{}, error(nil)
			for _, r := range s.selectResponses(func(r response) bool { return r.session == target && r.callTime >= start }) {
				if r.err == nil {
					successCounts[r.isWrite]++
				} else {
					lastErr = r.err
				}
			}
			if min(successCounts[false], successCounts[true]) >= progressCount {
				break
			}
			if s.getTime()-start > recoveryTimeout {
				s.t.Fatalf("%s completed %d reads and %d writes in %v, expected %d of each; last error: %v",
					target.name, successCounts[false], successCounts[true], recoveryTimeout, progressCount, lastErr)
			}
		}
	}
	s.logEvent("%d sessions completed reads and writes", len(sessions))
}

// auditKeys stops the load and reads every key through each node that faults do
// not target. checkHistory then finds any acknowledged write that is missing.
func (s *scenario) auditKeys(faults ...localcluster.Fault) {
	const batchLength = 32
	s.t.Helper()
	s.stopLoad()
	keys := make([]history.Key, s.getKeyCount())
	for index := range keys {
		keys[index] = history.Key(index)
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	var audits sync.WaitGroup
	_, unaffected := s.splitSessions(faults...)
	for _, target := range unaffected {
		audits.Go(func() {
			for batch := range slices.Chunk(keys, batchLength) {
				for err := s.readKeys(ctx, target, batch...); err != nil; err = s.readKeys(ctx, target, batch...) {
					if time.Sleep(pollInterval); ctx.Err() != nil {
						s.t.Errorf("audit of %d keys from %s through %s: %v", len(batch), formatKey(batch[0]), target.name, err)
						return
					}
				}
			}
		})
	}
	audits.Wait()
	s.logEvent("audited %d keys through %d nodes", len(keys), len(unaffected))
}

// checkHistory runs at the end of every test, whether or not it has failed.
func (s *scenario) checkHistory() {
	s.stopLoad()
	unexpected := s.selectResponses(func(r response) bool {
		return r.err != nil && !slices.ContainsFunc(explicitErrors, func(expected error) bool { return errors.Is(r.err, expected) })
	})
	s.reportResponses(unexpected, "an error other than "+fmt.Sprint(explicitErrors))
	result := s.history.Check(history.Options{FormatKey: formatKey, Timeout: time.Minute})
	if err := result.Err(); err != nil {
		s.t.Errorf("history with seed %d: %v", loadSeed, err)
	}
	writes := s.selectResponses(func(r response) bool { return r.isWrite && r.err == nil })
	var longestGap time.Duration
	for index := 1; index < len(writes); index++ {
		longestGap = max(longestGap, writes[index].returnTime-writes[index-1].returnTime)
	}
	s.t.Logf("checked %d accesses to %d keys; %d writes were acknowledged, at most %v apart",
		result.AccessCount, result.RegisterCount, len(writes), longestGap.Round(time.Millisecond))
}

// reportResponses fails the test unless responses is empty.
func (s *scenario) reportResponses(responses []response, description string) {
	const exampleCount = 5
	s.t.Helper()
	for _, r := range responses[:min(len(responses), exampleCount)] {
		s.t.Errorf("%d requests got %s; for example session=%s is_write=%t call=%v return=%v error=%v",
			len(responses), description, r.session.name, r.isWrite, r.callTime, r.returnTime, r.err)
	}
}

// waitUntilLogIsTruncated returns when every executor has flushed the writes so
// far, and the nodes have had several heartbeats to drop them from their logs.
func (s *scenario) waitUntilLogIsTruncated() {
	s.t.Helper()
	version, err := s.failover[0].PutBytes(s.t.Context(), "marker", nil)
	if err != nil {
		s.t.Fatal(err)
	}
	for deadline := time.Now().Add(recoveryTimeout); s.getFlushedVersion() < version; time.Sleep(10 * pollInterval) {
		if time.Now().After(deadline) {
			s.t.Fatalf("executors have flushed version %d after %v, expected %d", s.getFlushedVersion(), recoveryTimeout, version)
		}
	}
	time.Sleep(5 * stream.HeartbeatInterval)
	s.logEvent("the log is truncated")
}

// getFlushedVersion returns the lowest version that any executor holds durably,
// or zero if a node does not answer.
func (s *scenario) getFlushedVersion() client.Version {
	status, err := s.cluster.GetStatus(s.t.Context())
	if err != nil {
		return 0
	}
	lowest := client.UncommittedVersion
	for _, node := range status.Nodes {
		if node.Status == nil {
			return 0
		}
		var metadata replica.Status
		data, err := json.Marshal(node.Status.Details["metadata"])
		if err = errors.Join(err, json.Unmarshal(data, &metadata)); err != nil || len(metadata.Executors) == 0 {
			s.t.Fatalf("metadata status of %s is %s with error %v, expected executors", node.Name, data, err)
		}
		for _, executor := range metadata.Executors {
			lowest = min(lowest, executor.Durable)
		}
	}
	return lowest
}
