package localcluster

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/diskfault"
)

// createCluster returns a cluster whose nodes are processes that only sleep.
// Node IDs are 1-3 in site 0, 4-6 in site 1 and 7-9 in site 2.
func createCluster(t *testing.T) *Cluster {
	binary := filepath.Join(t.TempDir(), "sleeper")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\nexec sleep 600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	c, err := Create(t.TempDir(), binary, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Down(t.Context()); err != nil {
			t.Error(err)
		}
	})
	if err := c.updateState(func(s *state) error { return c.startNodes(s, c.Nodes) }); err != nil {
		t.Fatal(err)
	}
	return c
}

func injectFault(t *testing.T, c *Cluster, action, target string) Fault {
	t.Helper()
	fault, err := c.InjectFault(t.Context(), action, target)
	if err != nil {
		t.Fatalf("InjectFault(%s, %s) = %v", action, target, err)
	}
	return fault
}

func healFault(t *testing.T, c *Cluster, fault Fault) {
	t.Helper()
	if err := c.HealFault(t.Context(), fault); err != nil {
		t.Fatalf("HealFault(%+v) = %v", fault, err)
	}
}

// getProcessState returns T for a paused node, "" for a dead one and otherwise R.
func getProcessState(t *testing.T, c *Cluster, name string) string {
	pids, err := c.GetPIDs()
	if err != nil {
		t.Fatal(err)
	}
	if pids[name] == 0 {
		return ""
	}
	if stat, _ := readProcessStat(pids[name]); stat.State == "T" {
		return "T"
	}
	return "R"
}

func TestHealingOneFaultKeepsAnOverlappingOne(t *testing.T) {
	c := createCluster(t)
	for action, expected := range map[string]string{ActionKill: "", ActionPause: "T"} {
		site, node := injectFault(t, c, action, "site:1"), injectFault(t, c, action, "node:s1n1")
		healFault(t, c, site)
		if healed, retained := getProcessState(t, c, "s1n0"), getProcessState(t, c, "s1n1"); healed != "R" || retained != expected {
			t.Errorf("%s: states are %q and %q, expected R and %q", action, healed, retained, expected)
		}
		healFault(t, c, node)
		if getProcessState(t, c, "s1n1") != "R" {
			t.Errorf("%s: s1n1 does not run after both faults are healed", action)
		}
	}
	site := injectFault(t, c, ActionPartition, "site:0")
	injectFault(t, c, ActionPartitionOneWay, "link:0-1")
	if !c.faults.IsCut(7, 1) || c.faults.IsCut(1, 2) || c.faults.IsCut(4, 7) {
		t.Error("partition of site 0 must cut exactly its links to the other sites")
	}
	healFault(t, c, site)
	if !c.faults.IsCut(1, 4) || c.faults.IsCut(4, 1) || c.faults.IsCut(1, 7) {
		t.Error("only the direction from site 0 to site 1 must stay cut")
	}
}

func TestAnyNodeIsAlwaysAnotherOne(t *testing.T) {
	c := createCluster(t)
	chosen := make(map[string]bool)
	for range 3 {
		chosen[injectFault(t, c, ActionPause, "node:any@2").Nodes[0]] = true
	}
	if _, err := c.InjectFault(t.Context(), ActionKill, "node:any@2"); !errors.Is(err, object.ErrNotFound) || !chosen["s2n0"] || !chosen["s2n1"] || !chosen["s2n2"] {
		t.Errorf("chose %v and then %v, expected each node of site 2 and then ErrNotFound", chosen, err)
	}
}

func TestInvalidFaultsAreRefused(t *testing.T) {
	c := createCluster(t)
	for _, fault := range [][2]string{{"melt", "site:0"}, {"kill", "site:3"}, {"kill", "link:0-1"}, {"partition", "link:1-1"}, {"kill", "node:s9"}, {"kill", "node:any@x"}, {"kill", ""}} {
		if _, err := c.InjectFault(t.Context(), fault[0], fault[1]); !errors.Is(err, object.ErrInvalid) {
			t.Errorf("InjectFault(%q) = %v, expected ErrInvalid", fault, err)
		}
	}
}

func TestDiskFaults(t *testing.T) {
	c := createCluster(t)
	path, original := filepath.Join(c.GetDataDirectory("s0n0"), "file"), bytes.Repeat([]byte("a"), 1000)
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, original, 0o600)); err != nil {
		t.Fatal(err)
	}
	fs := diskfault.Wrap(vfs.Default, c.faults, 1)
	slow, full, start := injectFault(t, c, ActionSlowDisk, "node:s0n0"), injectFault(t, c, ActionFullDisk, "site:0"), time.Now()
	_, statErr := fs.Stat(path)
	if _, err := fs.Create(path+"2", vfs.WriteCategoryUnspecified); statErr != nil || time.Since(start) < SlowDiskDelay || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Stat = %v and Create = %v after %v, expected a delay and ENOSPC", statErr, err, time.Since(start))
	}
	healFault(t, c, slow)
	healFault(t, c, full)
	if c.faults.IsDiskFull(1) || c.faults.GetDiskDelay(1) != 0 {
		t.Error("disk faults are still in force after healing")
	}
	for _, step := range []struct {
		action             string
		exists, isOriginal bool
	}{{ActionCopyDisk, true, true}, {ActionCorrupt, true, false}, {ActionWipe, false, false}, {ActionRestoreDisk, true, true}} {
		injectFault(t, c, step.action, "node:s0n0")
		if actual, err := os.ReadFile(path); (err == nil) != step.exists || bytes.Equal(actual, original) != step.isOriginal {
			t.Errorf("after %s: read %d bytes, %v, expected %+v", step.action, len(actual), err, step)
		}
	}
}
