package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/server/admin"
)

const (
	// Assessments follow each other after assessmentInterval, or after minAssessmentInterval
	// while there is a risk or the map changes, plus assessmentIntervalPerNode for each node.
	assessmentInterval        = 10 * time.Second
	minAssessmentInterval     = 250 * time.Millisecond
	assessmentIntervalPerNode = 10 * time.Millisecond
	// A check of the references that fails or finds missing blocks is repeated after
	// referenceIdleFactor times its duration, or when the map changes.
	referenceIdleFactor = 3
	// diskProbeTimeout is how long a node's status waits for the probe of its block directory.
	diskProbeTimeout = 200 * time.Millisecond
)

// assessment is the result of one background run of admin.Assess.
type assessment struct {
	survivesSitePlusNode bool
	mapVersion           uint64
	finishedAt           time.Time
	references           admin.ReferenceCheck
	// probedAt is the end of the last assessment for which the nodes probed their disks.
	probedAt time.Time
	// nextCheckAt is the earliest time of another check of the references under mapVersion.
	nextCheckAt time.Time
}

// safetyState is what a node knows of the cluster's safety beyond its own services.
type safetyState struct {
	// latest is nil unless the node is an assessor.
	latest atomic.Pointer[assessment]
	// hasFetchedBlocks says that this process has once had every block that the others offered it.
	hasFetchedBlocks atomic.Bool
	// readinessMutex admits one query of all nodes at a time, since /readyz needs no credential.
	readinessMutex sync.Mutex
}

// listAssessors returns the first running voter of each site. They export the cluster's safety
// for the alerts and keep each other's results. The first one checks the references.
func listAssessors(m *cluster.Map) (assessors []cluster.NodeID) {
	var hasAssessor [cluster.SiteCount]bool
	for _, id := range m.Voters {
		if node := m.GetNode(id); node != nil && node.State == cluster.NodeUp && m.IsActive(id) && !hasAssessor[node.Site] {
			assessors, hasAssessor[node.Site] = append(assessors, id), true
		}
	}
	return assessors
}

func (n *Node) runAssessor(ctx context.Context) {
	var last assessment
	for clock.Sleep(ctx, minAssessmentInterval) == nil {
		m := n.router.GetMap()
		rank := slices.Index(listAssessors(m), n.self.ID)
		if rank < 0 || !n.IsServing() {
			last = assessment{}
			n.safety.latest.Store(nil)
			continue
		}
		interval := time.Duration(len(m.Nodes)) * assessmentIntervalPerNode
		if last.survivesSitePlusNode && last.mapVersion == m.Version {
			interval += assessmentInterval
		}
		if time.Since(last.finishedAt) >= interval {
			next := n.assessCluster(ctx, last, rank == 0)
			last = next
			n.safety.latest.Store(&next)
		}
	}
}

// fetchStatusAfter returns the status for the assessment that follows last, and its probedAt. A probe can only add risks. So while a known
// one lasts, such as a lost site, disks are probed once in assessmentInterval. No status without a probe ends a risk or starts a check.
func fetchStatusAfter(last assessment, fetch func(admin.StatusRequest) (*admin.ClusterStatus, error)) (*admin.ClusterStatus, time.Time, error) {
	if !last.survivesSitePlusNode && time.Since(last.probedAt) < assessmentInterval {
		status, err := fetch(admin.StatusRequest{SkipsDiskProbe: true})
		if err != nil || !status.SurvivesSitePlusNode && !status.NeedsReferenceCheck() {
			return status, last.probedAt, err
		}
	}
	status, err := fetch(admin.StatusRequest{})
	return status, time.Now(), err
}

func (n *Node) assessCluster(ctx context.Context, last assessment, checksReferences bool) assessment {
	status, probedAt, err := fetchStatusAfter(last, func(request admin.StatusRequest) (*admin.ClusterStatus, error) {
		return n.getClusterStatus(ctx, request)
	})
	if err != nil {
		return assessment{}
	}
	cleared, unchecked := status.ListLostDisks()
	next := assessment{
		survivesSitePlusNode: status.SurvivesSitePlusNode, mapVersion: status.MapVersion, finishedAt: time.Now(), probedAt: probedAt,
		references: admin.ReferenceCheck{Cleared: cleared},
	}
	if !checksReferences {
		return next
	}
	if status.SurvivesSitePlusNode {
		n.announceRedundancy(ctx, slices.Concat(cleared, unchecked))
	}
	next.references.MissingBlocks = last.references.MissingBlocks
	if last.mapVersion == next.mapVersion {
		next.nextCheckAt = last.nextCheckAt
	}
	if !status.NeedsReferenceCheck() || time.Now().Before(next.nextCheckAt) {
		return next
	}
	pending := next
	n.safety.latest.Store(&pending)
	missingCount, err := n.store.CountMissingBlocks(ctx)
	next.nextCheckAt = time.Now().Add(referenceIdleFactor * time.Since(next.finishedAt))
	switch {
	case ctx.Err() != nil:
	case err != nil:
		n.logger.Warn("checking the block references failed and will be retried", "error", err)
	case missingCount > 0:
		next.references.MissingBlocks = missingCount
	default:
		next.references = admin.ReferenceCheck{Cleared: slices.Concat(cleared, unchecked)}
	}
	return next
}

// announceRedundancy tells the running nodes among disks that their losses are repaired.
func (n *Node) announceRedundancy(ctx context.Context, disks []admin.LostDisk) {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, disk := range disks {
		if !disk.IsAbsent {
			// The next assessment repeats a call that fails.
			calls.Go(func() { _, _ = admin.ConfirmRedundancy.CallNode(ctx, n.network, disk.Node, disk.Incarnation) })
		}
	}
	calls.Wait()
}

func (n *Node) confirmRedundancy(_ context.Context, incarnation uint64) (admin.None, error) {
	// The result is the current epoch only if incarnation, an admin.LostDisk.Incarnation, is of this process too.
	n.store.ConfirmRedundancy(incarnation ^ n.router.GetIncarnation())
	return admin.None{}, nil
}

// getSafetySample returns the value of the metric for the cluster's safety.
func (n *Node) getSafetySample() float64 {
	if latest := n.safety.latest.Load(); latest != nil {
		return toFloat(latest.survivesSitePlusNode)
	}
	return math.NaN()
}

// checkBlocksReady returns an error while the node has known damage, or may still
// lack blocks that it lost or missed before this process started.
func (n *Node) checkBlocksReady(ctx context.Context) error {
	if n.store.IsDiskStalled() {
		return fmt.Errorf("the disk of node %s is stalled: %w", n.self.Name, object.ErrUnavailable)
	}
	if !n.safety.hasFetchedBlocks.Load() && n.safety.readinessMutex.TryLock() {
		defer n.safety.readinessMutex.Unlock()
		status, err := n.getClusterStatus(ctx, admin.StatusRequest{})
		// A map that has just changed needs a heartbeat to reach every node.
		for start := time.Now(); err == nil && !status.IsMapAssessed() && time.Since(start) < nodeStatusTimeout; {
			if err = clock.Sleep(ctx, minAssessmentInterval); err == nil {
				status, err = n.getClusterStatus(ctx, admin.StatusRequest{})
			}
		}
		if err != nil {
			return err
		}
		self := status.FindNode(n.self.Name)
		isAssessed := self != nil && self.State == cluster.NodeUp && status.IsMapAssessed()
		stored := n.store.GetStatus()
		n.safety.hasFetchedBlocks.Store(isAssessed && stored.PendingRepairs == 0 && !stored.HasRepairBacklog && !status.HasDeferredBlocks(n.self.Site))
	}
	if stored := n.store.GetStatus(); !n.safety.hasFetchedBlocks.Load() || stored.IsDiskSuspect && !stored.IsDamageIsolated {
		return fmt.Errorf("node %s is fetching or verifying its blocks: %w", n.self.Name, object.ErrUnavailable)
	}
	return nil
}
