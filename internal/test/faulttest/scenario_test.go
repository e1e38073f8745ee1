package faulttest

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/server/admin"
)

// rebuildTimeout bounds the return to full redundancy.
const rebuildTimeout = time.Minute

var (
	nodesPerSiteFlag = flag.Int("nodes-per-site", 3, "metadata nodes in each site of a scenario that does not set a number")
	settingsFlag     = flag.String("settings", "", "YAML file of node settings that replace those of each scenario")
)

// fatalLogPattern matches what no fault may make a process log.
var fatalLogPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*|.*replicas have diverged.*`)

// scenario is a local cluster under load.
type scenario struct {
	*observer
	cluster *localcluster.Cluster
}

// startScenario returns once every node has served reads and writes. Without
// FUSE the load lacks the mounts.
func startScenario(t *testing.T, options localcluster.Options, preparations ...func(*localcluster.Cluster)) *scenario {
	return startScenarioInSlots(t, 1, options, preparations...)
}

// startScenarioInSlots is startScenario for one that needs the cores of slotCount ordinary ones.
func startScenarioInSlots(t *testing.T, slotCount int, options localcluster.Options, preparations ...func(*localcluster.Cluster)) *scenario {
	if device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0); err != nil {
		t.Logf("running without mounts: %v", err)
	} else {
		options.Mount = true
		device.Close()
	}
	s := startIdleScenarioInSlots(t, slotCount, options, preparations...)
	s.startOpenLoop()
	for _, reader := range s.busy {
		if !strings.EqualFold(options.Settings.Metadata.CacheCoherence, "validate") {
			s.waitForHit(reader)
		}
	}
	return s
}

// startIdleScenario is startScenario without load, and with mounts only if options.Mount is set.
func startIdleScenario(t *testing.T, options localcluster.Options, preparations ...func(*localcluster.Cluster)) *scenario {
	return startIdleScenarioInSlots(t, 1, options, preparations...)
}

func startIdleScenarioInSlots(t *testing.T, slotCount int, options localcluster.Options, preparations ...func(*localcluster.Cluster)) *scenario {
	releaseSlots := acquireSlots(t, slotCount)
	if options.NodesPerSite == 0 {
		options.NodesPerSite, options.MetadataNodesPerSite = *nodesPerSiteFlag, *nodesPerSiteFlag
	}
	if *settingsFlag != "" {
		if err := yamlfile.Load(*settingsFlag, &options.Settings); err != nil {
			t.Fatal(err)
		}
	}
	options.RoundTrips = cmp.Or(options.RoundTrips, localcluster.DefaultRoundTrips)
	c := localclustertest.Start(t, options, preparations...)
	// The cluster is idle while it stops, which takes 10 s if a mount has lost its site.
	t.Cleanup(releaseSlots)
	key, err := c.GetS3AccessKey(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	e := endpoints{configPath: c.GetAdminConfigPath(), s3URLs: map[string]string{}, s3AccessKey: key}
	for site := range cluster.SiteCount {
		e.s3URLs[fmt.Sprintf("s%dn0", site)] = c.GetS3URLs(site)[0]
		if options.Mount {
			e.mountPaths = append(e.mountPaths, c.GetMountPath(site))
		}
	}
	s := &scenario{cluster: c}
	t.Cleanup(func() {
		for _, name := range s.getProcessNames() {
			if line := fatalLogPattern.FindString(s.readLog(name)); line != "" {
				t.Errorf("%s logged %q\n%s", name, line, c.GetLogTail(name))
			}
		}
	})
	s.observer = newObserver(t, e)
	return s
}

func (s *scenario) getProcessNames() (names []string) {
	for _, node := range s.cluster.Nodes {
		names = append(names, node.Name)
	}
	for site := 0; site < cluster.SiteCount && s.cluster.Options.Mount; site++ {
		names = append(names, getMountName(site))
	}
	return names
}

func (s *scenario) getPID(name string) int {
	s.t.Helper()
	pids, err := s.cluster.GetPIDs()
	if err != nil || pids[name] == 0 {
		s.t.Fatalf("GetPIDs() = %v, %v, expected a process called %s", pids, err, name)
	}
	return pids[name]
}

func (s *scenario) readLog(name string) string {
	data, _ := os.ReadFile(s.cluster.GetLogPath(name))
	return string(data)
}

// waitForLogLine returns when the process called name has logged a match of pattern.
func (s *scenario) waitForLogLine(name, pattern string) {
	s.t.Helper()
	expression := regexp.MustCompile(".*(" + pattern + ").*")
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		line := expression.FindString(s.readLog(name))
		if line == "" {
			return fmt.Errorf("the log of %s has no match of %q", name, pattern)
		}
		s.logEvent("%s logged: %s", name, line)
		return nil
	})
}

func (s *scenario) injectFault(action, target string) localcluster.Fault {
	s.t.Helper()
	fault := localclustertest.InjectFault(s.t, s.cluster, action, target)
	s.logEvent("%s %s %v", action, target, fault.Nodes)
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

// splitSessions divides the pinned sessions by whether faults target all their nodes.
func (s *scenario) splitSessions(faults ...localcluster.Fault) (affected, unaffected []*session) {
	var faultyNodes []string
	for _, fault := range faults {
		faultyNodes = append(faultyNodes, fault.Nodes...)
	}
	for _, pinned := range s.pinned {
		if slices.ContainsFunc(pinned.nodes, func(name string) bool { return !slices.Contains(faultyNodes, name) }) {
			unaffected = append(unaffected, pinned)
		} else {
			affected = append(affected, pinned)
		}
	}
	return affected, unaffected
}

// waitForService waits for progress on the sessions that faults leave a node,
// and on the failover session of every site.
func (s *scenario) waitForService(faults ...localcluster.Fault) {
	s.t.Helper()
	_, unaffected := s.splitSessions(faults...)
	s.waitForProgress(append(unaffected, s.failover...)...)
}

// auditKeys audits through every session that faults leave a node.
func (s *scenario) auditKeys(faults ...localcluster.Fault) {
	s.t.Helper()
	_, unaffected := s.splitSessions(faults...)
	s.auditSessions(unaffected)
}

// waitForStatus returns when check accepts the cluster's status.
func (s *scenario) waitForStatus(timeout time.Duration, check func(*admin.ClusterStatus) error) {
	s.t.Helper()
	s.waitUntil(time.Now().Add(timeout), func() error {
		status, err := s.cluster.GetStatus(s.t.Context())
		if err == nil {
			err = check(status)
		}
		if err != nil {
			time.Sleep(4 * pollInterval)
		}
		return err
	})
}

// waitUntilRedundant returns when the cluster says that it would survive the
// loss of a site plus a node.
func (s *scenario) waitUntilRedundant() {
	s.t.Helper()
	s.waitForStatus(rebuildTimeout, func(status *admin.ClusterStatus) error {
		if !status.SurvivesSitePlusNode {
			return fmt.Errorf("status has the risks %q, expected none", status.Risks)
		}
		return nil
	})
	s.logEvent("status reports full redundancy")
}

// waitUntilLogIsTruncated returns when every executor has flushed the writes so
// far, and the nodes have had several heartbeats to drop them from their logs.
func (s *scenario) waitUntilLogIsTruncated() {
	s.t.Helper()
	version, err := s.failover[0].driver.(clientDriver).PutBytes(s.t.Context(), "marker", nil)
	if err != nil {
		s.t.Fatal(err)
	}
	s.waitForStatus(recoveryTimeout, func(status *admin.ClusterStatus) error { return checkFlushed(status, version) })
	time.Sleep(5 * timeouts.Heartbeat)
	s.logEvent("the log is truncated")
}

func decodeReplicaStatus(node admin.NodeReport) (status replica.Status, err error) {
	if node.Status == nil {
		return status, fmt.Errorf("%s does not answer: %s", node.Name, node.Error)
	}
	data, err := json.Marshal(node.Status.Details["metadata"])
	return status, errors.Join(err, json.Unmarshal(data, &status))
}

// checkFlushed returns nil if every executor holds version durably.
func checkFlushed(status *admin.ClusterStatus, version clientcore.Version) error {
	for _, node := range status.Nodes {
		metadata, err := decodeReplicaStatus(node)
		if err != nil {
			return err
		}
		if len(metadata.Executors) == 0 {
			return fmt.Errorf("%s reports no executor", node.Name)
		}
		for _, executor := range metadata.Executors {
			if executor.Durable < version {
				return fmt.Errorf("an executor of %s has flushed version %d, expected %d", node.Name, executor.Durable, version)
			}
		}
	}
	return nil
}
