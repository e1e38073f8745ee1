package service

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// stepTrigger stops all background work at its stopStep-th step: a file operation
// that changes a block directory, or the start or end of a metadata call.
type stepTrigger struct {
	stepCount atomic.Int64
	stopStep  int64
}

func (s *stepTrigger) countStep() error {
	if s.stepCount.Add(1) > s.stopStep {
		return object.ErrUnknownOutcome
	}
	return nil
}

func (s *stepTrigger) install(c *testCluster) {
	var around aroundHook = func(run func()) error {
		if err := s.countStep(); err != nil {
			return err
		}
		run()
		return s.countStep()
	}
	c.metadata.aroundSubmit.Store(&around)
	c.metadata.aroundScan.Store(&around)
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			isStep := slices.Contains([]errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpFileSync, errorfs.OpRemove}, op.Kind)
			if isStep {
				return s.countStep()
			}
			return nil
		})
	}
}

// At each step of destaging, compaction and collection the whole cluster loses
// power, and a site plus a node come back with empty disks.
func TestPowerLossAtEachStepOfMaintenance(t *testing.T) {
	runEachPowerLoss(t, 1, disableReconciliation, func(c *testCluster) (map[string][]byte, func()) {
		contents := c.putObjects("old", 30, 2000)
		c.destageAll()
		c.deleteObjects(contents, 5)
		maps.Copy(contents, c.putObjects("new", 1, 2000))
		return contents, func() { _ = c.nodes[0].DestageKey(c.t.Context(), "new00000") }
	})
}

// powerLossSetup stores the contents that must survive. It also returns the work that precedes two collections.
type powerLossSetup func(*testCluster) (contents map[string][]byte, runFirstSteps func())

// runEachPowerLoss cuts the power at each step whose index is a multiple of stride.
func runEachPowerLoss(t *testing.T, stride int, configure func(*Config), setUp powerLossSetup) {
	const minStepCount = 30
	stepCount := runMaintenanceUntilPowerLoss(t, configure, setUp, math.MaxInt)
	if stepCount < minStepCount {
		t.Fatalf("maintenance has %d steps, expected at least %d", stepCount, minStepCount)
	}
	for stopStep := 0; stopStep < stepCount; stopStep += stride {
		t.Run(fmt.Sprint("step ", stopStep), func(t *testing.T) {
			t.Parallel()
			runMaintenanceUntilPowerLoss(t, configure, setUp, stopStep)
		})
	}
}

// runMaintenanceUntilPowerLoss returns the number of steps that were attempted.
func runMaintenanceUntilPowerLoss(t *testing.T, configure func(*Config), setUp powerLossSetup, stopStep int) int {
	c := startCluster(t, 3, configure)
	contents, runFirstSteps := setUp(c)
	trigger := &stepTrigger{stopStep: int64(stopStep)}
	trigger.install(c)
	runFirstSteps()
	for range 2 {
		c.metadata.AdvanceLogTime(2 * time.Minute)
		_, _ = c.nodes[0].maintenance.Collect(t.Context())
	}
	c.crash(c.nodes...)
	c.metadata.aroundSubmit.Store(nil)
	c.metadata.aroundScan.Store(nil)
	for _, node := range c.nodes {
		node.setDiskHook(nil)
	}
	lostSite := stopStep % cluster.SiteCount
	c.wipe(c.getSiteNodes(lostSite)...)
	c.wipe(c.getSiteNodes((lostSite + 1) % cluster.SiteCount)[stopStep/3%3])
	c.restart(c.nodes...)
	c.checkObjects(c.nodes[4], contents)
	c.collectAfterDeadlines()
	if result := c.collectAfterDeadlines(); result.UnreferencedBlocks != 0 || result.MissingBlocks != 0 {
		t.Errorf("after recovery the check found %+v, expected no unreferenced and no missing block", result.CheckReport)
	}
	c.checkObjects(c.nodes[4], contents)
	return int(trigger.stepCount.Load())
}
