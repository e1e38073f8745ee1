package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/server/admin"
)

const (
	// credentialCheckInterval bounds how long a replaced certificate file or an expired certificate goes unnoticed.
	credentialCheckInterval = 2 * time.Second
	startupPollInterval     = 50 * time.Millisecond
	// nodeStatusTimeout is how long a cluster status waits for a silent node.
	nodeStatusTimeout    = 1500 * time.Millisecond
	roundTripSampleCount = 9
)

func (n *Node) startAdministration() error {
	n.registerMetrics()
	n.network.Handle(transport.MethodAdminPing, transport.AccessNode,
		func(request *transport.Request) { request.Reply(nil) })
	admin.CheckReady.Handle(n.network, func(context.Context, admin.None) (admin.None, error) { return admin.None{}, n.checkReady() })
	admin.GetNodeStatus.Handle(n.network, n.getNodeStatus)
	admin.GetClusterStatus.Handle(n.network, n.getClusterStatus)
	admin.ConfirmRedundancy.Handle(n.network, n.confirmRedundancy)
	admin.MeasureRoundTrip.Handle(n.network, n.measureRoundTrip)
	admin.ClearCaches.Handle(n.network, func(context.Context, admin.None) (admin.None, error) {
		n.router.ClearCache()
		return admin.None{}, n.store.ClearCaches()
	})
	admin.SetDraining.Handle(n.network, func(ctx context.Context, request admin.DrainRequest) (admin.None, error) {
		return admin.None{}, n.router.SetDraining(ctx, request.Node, request.IsDraining)
	})
	admin.RemoveNode.Handle(n.network, func(ctx context.Context, id cluster.NodeID) (admin.None, error) {
		return admin.None{}, n.router.RemoveNode(ctx, id)
	})
	admin.Revoke.Handle(n.network, func(ctx context.Context, serials []string) ([]string, error) {
		if err := revokeSerials(ctx, n.router, serials); err != nil {
			return nil, err
		}
		return n.revocations.refresh(ctx, n.router)
	})
	admin.FinalizeUpgrade.Handle(n.network, n.finalizeUpgrade)
	n.runInBackground(n.refreshRevocations)
	n.runInBackground(n.checkCredentials)
	n.runInBackground(n.runAssessor)
	n.runInBackground(n.watchClusterVersion)
	n.runInBackground(n.publishDescription)
	n.runInBackground(n.slowLog.Run)
	n.runInBackground(n.rotateWindows)
	n.runInBackground(n.measureUsage)
	if n.self.Metadata {
		admin.Bootstrap.Handle(n.network, n.handleBootstrap)
		n.runInBackground(n.bootstrapWithToken)
		n.runInBackground(n.confirmRevocations)
	}
	if n.self.Joined {
		n.runInBackground(n.joinCluster)
	}
	return nil
}

func (n *Node) refreshRevocations(ctx context.Context) {
	// Nodes that share a machine would otherwise keep it busy while they wait.
	retryInterval := max(startupPollInterval, time.Duration(len(n.members.Nodes))*time.Millisecond/2)
	revokedCount := 0
	for interval := retryInterval; clock.Sleep(ctx, interval) == nil; {
		start := clock.Now()
		serials, err := n.revocations.refresh(ctx, n.router)
		if err != nil {
			interval = retryInterval
			continue
		}
		n.clientGate.recordLaterReading(start, n.router.IsServing)
		if len(serials) > revokedCount {
			revokedCount = len(serials)
			n.network.CloseUnauthorized()
		}
		if err := n.revocations.publishMissing(ctx, n.router); err != nil && ctx.Err() == nil {
			n.logger.Warn("cannot add this node's revoked certificates to the cluster's list", "error", err)
		}
		interval = max(0, start+revocationRefreshInterval-clock.Now())
	}
}

// confirmRevocations keeps the list valid while refreshRevocations waits for a lease. In a starved
// cluster most leases have ended when their grants arrive. See journal/starvation.md.
func (n *Node) confirmRevocations(ctx context.Context) {
	const minAge = 2 * revocationRefreshInterval
	for interval := minAge; clock.Sleep(ctx, interval) == nil; {
		reading, local := n.clientGate.current.Load(), n.service.GetReplica()
		if reading == nil || local == nil {
			continue
		}
		age := clock.Now() - reading.startedAt
		interval = max(minAge-age, startupPollInterval)
		if age < minAge {
			continue
		}
		if record, currentAt, ok := local.TryLookupRecent(revocationsKey); ok && n.revocations.hasVersion(record.GetVersion()) {
			n.clientGate.recordLaterReading(currentAt, n.router.IsServing)
		}
	}
}

func (n *Node) checkCredentials(ctx context.Context) {
	for clock.Sleep(ctx, credentialCheckInterval) == nil {
		n.Reload()
		n.network.CloseUnauthorized()
	}
}

// joinCluster adds the node to the cluster map, once for each bootstrap. A removed node cannot return
// this way, because its certificate is revoked.
func (n *Node) joinCluster(ctx context.Context) {
	var joinedMap *cluster.Map
	for interval := startupPollInterval; clock.Sleep(ctx, interval) == nil; interval = min(2*interval, credentialCheckInterval) {
		clusterMap := n.router.GetMap()
		if clusterMap.Version == 0 || joinedMap != nil && joinedMap.BootstrapLogTime == clusterMap.BootstrapLogTime {
			continue
		}
		if clusterMap.GetNode(n.self.ID) != nil {
			joinedMap = clusterMap
			continue
		}
		attemptCtx, cancel := context.WithTimeout(ctx, revocationTimeout)
		if err := n.router.AddNode(attemptCtx, n.self.GetNode()); err != nil {
			n.logger.Warn("joining the cluster failed", "error", err)
		}
		cancel()
	}
}

func (n *Node) getNodeStatus(ctx context.Context, request admin.StatusRequest) (*admin.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, diskProbeTimeout)
	defer cancel()
	if !request.SkipsDiskProbe {
		n.store.ProbeDisk(ctx)
	}
	if request.ReloadsSecrets {
		n.reloadSecrets()
	}
	credential, stored := n.identity.GetCredential(), n.store.GetStatus()
	status := &admin.NodeStatus{
		Release: n.config.Release, Versions: protocol.GetSupported(),
		IsServing: n.IsServing(), IsReady: n.checkReady() == nil, UptimeSeconds: time.Since(n.startTime).Seconds(),
		CertificateSerial: credential.Serial, CertificateExpiry: credential.NotAfter, DiskFreeBytes: n.getDiskFreeBytes(),
		MemoryCacheBytes: stored.MemoryCacheBytes, DiskCacheBytes: stored.DiskCacheBytes,
		BlockCount: stored.BlockCount, BlockBytes: stored.BlockBytes, IsRedundancyFull: stored.IsRedundancyFull,
		UnderReplicatedBlocks: stored.UnderReplicatedBlocks, RepairedBlocks: stored.RepairedBlocks, DeferredBlocks: stored.DeferredBlocks,
		MisplacedBlocks: stored.MisplacedBlocks, DamagedBlocks: stored.DamagedBlocks,
		Details: map[string]any{"storage": stored}, Stall: n.router.GetStall(), EncodingProblem: stored.EncodingProblem,
	}
	status.Incarnation, status.HasStartedEmpty = n.router.GetIncarnation(), stored.MayHaveLostBlocks
	status.IsDiskStalled, status.Disks, status.StorageEpoch = stored.IsDiskStalled, stored.Disks, stored.StorageEpoch
	if n.config.CacheDirectory != "" {
		status.CacheProblem = stored.DiskCacheProblem
	}
	status.MapVersion, status.IsMapAssessed = stored.MapVersion, stored.IsMapAssessed
	status.Secrets = n.secrets.getStatus()
	status.RelayedSites = n.network.GetRelayedSites()
	if latest := n.safety.latest.Load(); latest != nil {
		status.References = latest.references
	}
	status.IsDiskFull = diskio.GetSpace(n.fs, n.config.DataDirectory).GetFullness(0) != diskio.NotFull
	if n.service != nil {
		if failure := n.service.GetFailure(); failure != nil {
			status.Failure = failure.Error()
		}
		if current := n.service.GetReplica(); current != nil {
			status.IsChangingVoters = current.IsChangingVoters()
		}
		status.ReplacedEntriesPath = n.service.GetReplacedEntriesPath()
		metadataStatus := n.service.GetStatus()
		status.Details["metadata"] = metadataStatus
		for _, executor := range metadataStatus.Executors {
			if !executor.IsReady {
				status.LoadingPartitionCount++
			}
		}
	}
	if request.NeedsDiagnosis {
		status.Diagnosis = n.getDiagnosis()
	}
	var err error
	status.Samples, err = n.gatherSamples(request.SamplePrefixes)
	return status, err
}

func (n *Node) getDiskFreeBytes() int64 {
	usage, _ := n.fs.GetDiskUsage(n.config.DataDirectory) // An unreadable disk reports no free space.
	return int64(usage.AvailBytes)
}

func (n *Node) getClusterStatus(ctx context.Context, request admin.StatusRequest) (*admin.ClusterStatus, error) {
	clusterMap := n.router.GetMap()
	// The first status of a large cluster includes a handshake with every node.
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout+time.Duration(len(clusterMap.Nodes))*2*time.Millisecond)
	defer cancel()
	reports := make([]admin.NodeReport, len(clusterMap.Nodes))
	var group sync.WaitGroup
	for index, node := range clusterMap.Nodes {
		group.Go(func() {
			var err error
			reports[index].Status, err = admin.GetNodeStatus.CallNode(ctx, n.network, node.ID, request)
			if err != nil {
				reports[index].Error = err.Error()
			}
		})
	}
	group.Wait()
	status := admin.Assess(clusterMap, reports, time.Now())
	status.ReportedBy = n.self.Name
	if request.NeedsDiagnosis {
		status.MergeDiagnoses()
		n.withholdKeysIfStale(status.Diagnosis)
	}
	return status, nil
}

func (n *Node) measureRoundTrip(ctx context.Context, to cluster.NodeID) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	samples := make([]time.Duration, roundTripSampleCount)
	for index := range samples {
		start := time.Now()
		if err := n.network.Call(ctx, to, transport.ClassControl, transport.MethodAdminPing, nil, nil); err != nil {
			return 0, err
		}
		samples[index] = time.Since(start)
	}
	slices.Sort(samples)
	return samples[len(samples)/2], nil
}
