package faulttest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/frontend/s3"
	"tierstore.example/tierstore/internal/test/polltest"
)

var seedFlag = flag.Uint64("seed", 1, "seed of the load and of random faults")

const (
	requestTimeout = 4 * time.Second
	// recoveryTimeout bounds each wait for service. It detects a cluster that
	// does not recover; the benchmark measures how long recovery takes.
	recoveryTimeout = 20 * time.Second
	// progressCount is the reads and the writes that show a session to be served.
	progressCount = 10
	pollInterval  = 50 * time.Millisecond
)

var (
	errInterrupted = errors.New("file call was interrupted by a signal")
	errClockSkew   = errors.New("S3 signature is outside the endpoint's time window")
	errHung        = errors.New("file call has not returned")
)

// explicitErrors are the only errors that a fault may cause.
var explicitErrors = []error{clientcore.ErrConflict, clientcore.ErrUnavailable, clientcore.ErrOverloaded, clientcore.ErrUnknownOutcome, clientcore.ErrExpired, errInterrupted}

// endpoints says how applications reach a cluster.
type endpoints struct {
	// configPath is a client configuration that lists every node.
	configPath string
	// mountPaths is indexed by site. Each mount uses only the nodes of its site.
	mountPaths []string
	// s3URLs is indexed by node name.
	s3URLs      map[string]string
	s3AccessKey s3.AccessKey
}

// observer offers load to a cluster through every interface, and checks the answers.
type observer struct {
	*load
	t      *testing.T
	config clientcore.Config
	// pinned holds a client for each node, and for each site an S3 client and the
	// ordinary and the direct calls on a mount. They keep sending to their nodes during
	// a fault. failover holds a client for each site, which may use any node.
	pinned, failover []*session
	// busy holds a client for each site that knows only the nodes of that site. busyLoad
	// makes it read so often that it answers from its own memory, which a pinned one never does.
	busy           []*session
	busyLoad       *load
	expectedErrors []error
	journal        journal
	trees          treeTable
}

// newObserver opens the sessions, and offers no load yet.
func newObserver(t *testing.T, e endpoints) *observer {
	config, err := clientcore.LoadConfig(e.configPath)
	if err != nil {
		t.Fatal(err)
	}
	o := &observer{load: newLoad(t.Context(), &recorder{startTime: time.Now()}), t: t, config: config, expectedErrors: slices.Clip(explicitErrors)}
	for _, node := range config.Nodes {
		o.pinned = append(o.pinned, o.openClient(node.Name, node.Site, node.Name))
		if url, hasS3 := e.s3URLs[node.Name]; hasS3 {
			o.pinned = append(o.pinned, &session{newS3Driver(t, url, e.s3AccessKey), "s3-" + node.Name, node.Site, []string{node.Name}})
		}
	}
	for site, path := range e.mountPaths {
		mount := startMountDriver(t, path)
		o.pinned = append(o.pinned, &session{mount, getMountName(site), site, o.getSiteNodes(site)})
		mount.isDirect = true
		o.pinned = append(o.pinned, &session{mount, getDirectName(site), site, o.getSiteNodes(site)})
	}
	for site := range cluster.SiteCount {
		o.failover = append(o.failover, o.openClient(fmt.Sprint("failover-", site), site))
		nodes := o.getSiteNodes(site)
		o.busy = append(o.busy, &session{clientDriver{clienttest.Connect(t, o.getClientConfig(site, nodes))}, fmt.Sprint("busy-", site), site, nodes})
	}
	o.logEvent("the time is %s", time.Now().Format(time.StampMilli))
	o.busyLoad = newLoad(o.ctx, o.recorder)
	t.Cleanup(o.checkHistory)
	for key := history.Key(sharedKeyCount); key < firstBulkKey; key++ {
		if err := o.putKey(t.Context(), o.failover[0], key); err != nil {
			t.Fatalf("create %s: %v", formatKey(key), err)
		}
	}
	if _, err := o.failover[0].execute(t.Context(), request{Kind: kindPut, Writes: []item{{Key: journalKey}}}); err != nil {
		t.Fatalf("create %s: %v", journalKey, err)
	}
	return o
}

// startOpenLoop returns once every session has completed reads and writes.
func (o *observer) startOpenLoop() {
	sessions := slices.Concat(o.pinned, o.failover)
	for index, target := range sessions {
		o.offerMix(target, requestInterval, rand.New(rand.NewPCG(*seedFlag, uint64(index))))
		if !target.isS3() {
			o.repeat(appendInterval, func() { o.requests.Go(func() { o.appendRecord(target) }) })
		}
	}
	for _, reader := range o.busy {
		o.busyLoad.repeat(time.Millisecond, func() { _ = o.readKeys(o.busyLoad.ctx, reader, probedKey) })
	}
	o.offerProbes(o.failover, slices.Concat(sessions, o.busy))
	o.waitForProgress(o.pinned...)
}

// startClosedLoop sends one request at a time in each session, so that a slow machine is not overloaded.
func (o *observer) startClosedLoop() {
	for index, target := range slices.Concat(o.pinned, o.failover) {
		random := rand.New(rand.NewPCG(*seedFlag, uint64(index)))
		o.repeat(requestInterval, func() { _ = o.runOperation(o.ctx, target, o.drawOperation(random, target)) })
	}
}

func getMountName(site int) string { return fmt.Sprint("mount-", site) }

// stop returns when every request of the observer's own loads has ended.
func (o *observer) stop() {
	o.load.stop()
	o.busyLoad.stop()
}

func (o *observer) getSiteNodes(site int) (names []string) {
	for _, node := range o.config.Nodes {
		if node.Site == site {
			names = append(names, node.Name)
		}
	}
	return names
}

// getClientConfig returns the configuration of a client that knows only the named nodes.
func (o *observer) getClientConfig(site int, names []string) clientcore.Config {
	config := o.config
	config.Site, config.Timeout = site, requestTimeout
	config.Nodes = slices.DeleteFunc(slices.Clone(config.Nodes), func(node clientcore.Node) bool { return !slices.Contains(names, node.Name) })
	config.HasStaticNodes = true
	return config
}

func (o *observer) openClient(name string, site int, pinnedNodes ...string) *session {
	config := o.config
	config.Site, config.PinnedNodes, config.Timeout = site, pinnedNodes, requestTimeout
	return &session{clientDriver{clienttest.Connect(o.t, config)}, name, site, pinnedNodes}
}

// selectSessions returns the pinned sessions for which isSelected holds.
func (o *observer) selectSessions(isSelected func(*session) bool) []*session {
	return slices.DeleteFunc(slices.Clone(o.pinned), func(candidate *session) bool { return !isSelected(candidate) })
}

func (o *observer) getSessions(names ...string) []*session {
	return o.selectSessions(func(pinned *session) bool { return slices.Contains(names, pinned.name) })
}

func (o *observer) logEvent(format string, arguments ...any) {
	o.t.Helper()
	o.t.Logf("%6.2fs %s", o.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// waitUntil fails the test unless check returns nil before deadline.
func (o *observer) waitUntil(deadline time.Time, check func() error) {
	o.t.Helper()
	start, description := time.Now(), "first attempt"
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			o.t.Fatalf("%6.2fs timeout: %v", o.getTime().Seconds(), err)
		}
		description = err.Error()
		time.Sleep(pollInterval)
	}
	polltest.LogMargin(o.t, description, time.Since(start), deadline.Sub(start))
}

// waitForProgress returns when each session has completed new reads and writes.
func (o *observer) waitForProgress(sessions ...*session) {
	o.t.Helper()
	start, deadline := o.getTime(), time.Now().Add(recoveryTimeout)
	for _, target := range sessions {
		o.waitUntil(deadline, func() error {
			successCounts, lastErr := map[bool]int{}, errors.New("none")
			for _, r := range o.selectResponses(func(r response) bool { return r.session == target && r.callTime >= start && r.kind != kindAppend }) {
				if r.err != nil {
					lastErr = r.err
				} else if !target.isDirect() || r.kind.hasDirectCall() {
					successCounts[r.isWrite]++
				}
			}
			if min(successCounts[false], successCounts[true]) >= progressCount {
				return nil
			}
			return fmt.Errorf("%s completed %d reads and %d writes in %v, expected %d of each; last error: %w",
				target.name, successCounts[false], successCounts[true], recoveryTimeout, progressCount, lastErr)
		})
	}
	polltest.LogMargin(o.t, "progress of all sessions", o.getTime()-start, recoveryTimeout)
	o.logEvent("%d sessions completed reads and writes", len(sessions))
}

// countHits returns the reads that reader has answered from its own memory.
func (o *observer) countHits(reader *session) int {
	return len(o.selectResponses(func(r response) bool { return r.session == reader && r.isHit }))
}

// waitForHit returns within about a millisecond of reader's next answer from its own memory.
func (o *observer) waitForHit(reader *session) {
	o.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		start := o.getTime()
		_ = o.readKeys(o.ctx, reader, probedKey)
		if o.hasRecentHit(reader, start) {
			return
		}
	}
	o.t.Fatalf("%6.2fs %s answered no read from its own memory in %v", o.getTime().Seconds(), reader.name, recoveryTimeout)
}

// retryAudit repeats read, which reads keys through target, until it succeeds, ctx ends or recoveryTimeout has passed.
func retryAudit(ctx context.Context, target *session, keys []history.Key, read func(context.Context, *session, ...history.Key) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for err := read(ctx, target, keys...); err != nil; err = read(ctx, target, keys...) {
		time.Sleep(pollInterval)
		if ctx.Err() != nil {
			return fmt.Errorf("audit of %d keys from %s through %s: %w", len(keys), formatKey(keys[0]), target.name, err)
		}
	}
	return nil
}

// auditSessions stops the load and reads every key through each of sessions.
// checkHistory then finds any acknowledged write that is missing.
func (o *observer) auditSessions(sessions []*session) {
	const batchLength, batchesPerSession, keysPerTimeout = 32, 2, 5000
	o.t.Helper()
	o.stop()
	keys := make([]history.Key, o.getKeyCount())
	for index := range keys {
		keys[index] = history.Key(index)
	}
	start, timeout := time.Now(), recoveryTimeout*time.Duration(1+len(keys)/keysPerTimeout)
	ctx, cancel := context.WithTimeout(o.t.Context(), timeout)
	defer cancel()
	var audits errgroup.Group
	audits.SetLimit(batchesPerSession * len(sessions))
	for batch := range slices.Chunk(keys, batchLength) {
		for _, target := range sessions {
			audits.Go(func() error {
				return retryAudit(ctx, target, batch, o.readKeys)
			})
		}
	}
	if err := errors.Join(audits.Wait(), o.auditTrees(ctx, sessions)); err != nil {
		o.t.Error(err)
	}
	polltest.LogMargin(o.t, "audit", time.Since(start), timeout)
	o.auditJournal()
	o.logEvent("audited %d keys and %d trees through %d sessions", len(keys), len(o.trees.fileSizes), len(sessions))
}

// checkHistory runs at the end of every test, whether or not it has failed.
func (o *observer) checkHistory() {
	const minLoggedStall = 400 * time.Millisecond
	o.stop()
	o.reportResponses("an error other than "+fmt.Sprint(o.expectedErrors), func(r response) bool {
		return errors.Is(r.err, errHung) || r.err != nil && !slices.ContainsFunc(o.expectedErrors, func(expected error) bool { return errors.Is(r.err, expected) })
	})
	// This also shows that tracedContext counts no other read as a hit.
	o.reportResponses("an answer from the memory of a pinned client", func(r response) bool { return r.isHit && slices.Contains(o.pinned, r.session) })
	o.reportShortTransfers()
	o.logResponses()
	checkStart := time.Now()
	result := o.history.Check(history.Options{FormatKey: formatKey, Timeout: time.Minute})
	polltest.LogMargin(o.t, "history check", time.Since(checkStart), time.Minute)
	if err := result.Err(); err != nil {
		o.t.Errorf("history with seed %d: %v", *seedFlag, err)
	}
	if result.IsUndecided {
		o.t.Errorf("history with seed %d: the search for a serial order reached its limit", *seedFlag)
	}
	writes := o.selectResponses(func(r response) bool { return r.isWrite && r.err == nil })
	var stalls []string
	for index := 1; index < len(writes); index++ {
		if start := writes[index-1].returnTime; writes[index].returnTime-start > minLoggedStall {
			stalls = append(stalls, fmt.Sprintf("%d ms at %.1fs", (writes[index].returnTime-start).Milliseconds(), start.Seconds()))
		}
	}
	o.t.Logf("checked %d accesses to %d keys; clients answered %d reads from their own memory; %d writes were acknowledged, with stalls of [%s]",
		result.AccessCount, result.RegisterCount, len(o.selectResponses(func(r response) bool { return r.isHit })), len(writes), strings.Join(stalls, ", "))
}

// reportResponses fails the test if isWrong holds for any response.
func (o *observer) reportResponses(description string, isWrong func(response) bool) {
	const exampleCount = 5
	o.t.Helper()
	responses := o.selectResponses(isWrong)
	for _, r := range responses[:min(len(responses), exampleCount)] {
		o.t.Errorf("%d requests got %s; for example session=%s kind=%d call=%v return=%v error=%v",
			len(responses), description, r.session.name, r.kind, r.callTime, r.returnTime, r.err)
	}
}

// reportShortTransfers accepts a short sendfile only from a mount that has failed other
// requests, because the kernel returns a short count in place of a later read's error.
func (o *observer) reportShortTransfers() {
	o.t.Helper()
	var hasFailed [cluster.SiteCount]bool
	for _, r := range o.selectResponses(func(r response) bool { return r.session.isMount() && r.isFailure() }) {
		hasFailed[r.session.site] = hasFailed[r.session.site] || !errors.Is(r.err, context.Canceled)
	}
	o.reportResponses("a short count from sendfile although their mount failed no request", func(r response) bool {
		return r.isResumed && !hasFailed[r.session.site]
	})
}

// reportFailures fails the test if a request of sessions that was sent after
// start has failed for any reason but a concurrent write.
func (o *observer) reportFailures(start time.Duration, sessions []*session) {
	o.t.Helper()
	o.reportResponses("an error although their nodes had no fault", func(r response) bool {
		return r.isFailure() && r.callTime > start && slices.Contains(sessions, r.session)
	})
}
