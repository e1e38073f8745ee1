package blockstore

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Commits wait for a pack, and a dial across the WAN takes several round trips. So a node's packs
// go to packGroupCount placement groups at a time, each of which is replaced after packGroupLifetime.
const (
	packGroupCount    = 32
	packGroupLifetime = 2 * time.Minute
)

// maxPackGroupAttempts bounds the search for a group without metadata nodes. If half of the nodes
// of each site have that role, it fails for 2% of the groups.
const maxPackGroupAttempts = 256

// A commit waits for the slowest holder of its pack, and in a large cluster some node is always slow. So a pack
// takes the best of packChoiceCount random groups. A group's delay halves in delayHalfLife, so that it is tried again.
const (
	packChoiceCount = 8
	delayHalfLife   = 4 * time.Second
)

// A delegate adds two hops and the queues of its machine to a commit. So the writer sends every copy itself,
// for up to maxDirectPackRate bytes of packs per second. The rest of its link is for lookups and leases.
const (
	maxDirectPackRate = 6 << 20
	maxDirectBurst    = 250 * time.Millisecond
)

// directBudget bounds the rate of the packs that their writer replicates. The zero value is ready.
type directBudget struct {
	mutex sync.Mutex
	// idleAt is the time at which the bytes so far have been sent at maxDirectPackRate.
	idleAt time.Duration
}

// trySpend charges size bytes if they fit.
func (b *directBudget) trySpend(now time.Duration, size uint32) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	idleAt := max(b.idleAt, now) + time.Duration(size)*time.Second/maxDirectPackRate
	if idleAt > now+maxDirectBurst {
		return false
	}
	b.idleAt = idleAt
	return true
}

// packGroups holds the placement groups of one node's packs. It is safe for concurrent use.
type packGroups struct {
	mutex  sync.Mutex
	groups [packGroupCount]*packGroup
	// minLatency follows the fastest writes, and meanLatency all.
	minLatency, meanLatency time.Duration
}

// packGroup has the result of selectPackGroup for seed under the map of mapVersion.
type packGroup struct {
	seed, mapVersion, number uint64
	// delay is the time by which the writes until finishedAt exceeded minLatency.
	delay, finishedAt time.Duration
	// runningCount writes are in progress, none of which has ended since busyAt.
	runningCount int
	busyAt       time.Duration
}

func (g *packGroup) getRecentDelay(now time.Duration) time.Duration {
	return g.delay >> min((now-g.finishedAt)/delayHalfLife, 63)
}

// getDelay estimates the time that the group's holders would add to a write.
func (g *packGroup) getDelay(now, minLatency time.Duration) time.Duration {
	delay := g.getRecentDelay(now)
	if g.runningCount > 0 {
		delay = max(delay, now-g.busyAt-minLatency)
	}
	return delay
}

// startWrite returns a random ID in one of the groups that node writer uses for deadline, and
// that group, which the caller passes to finishWrite.
func (g *packGroups) startWrite(now time.Duration, m *cluster.Map, writer cluster.NodeID, deadline object.Timestamp) (object.BlockID, *packGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var best *packGroup
	for range packChoiceCount {
		group := g.getGroup(rand.Uint64N(packGroupCount), m, writer, deadline)
		if best == nil || group.getDelay(now, g.minLatency) < best.getDelay(now, g.minLatency) {
			best = group
		}
	}
	if best.runningCount == 0 {
		best.busyAt = now
	}
	best.runningCount++
	return object.BlockID{Deadline: deadline, Random: rand.Uint64()/cluster.GroupCount*cluster.GroupCount + best.number}, best
}

func (g *packGroups) getGroup(index uint64, m *cluster.Map, writer cluster.NodeID, deadline object.Timestamp) *packGroup {
	phase := time.Duration(index) * packGroupLifetime / packGroupCount
	epoch := uint64((deadline.GetLogTime() + phase) / packGroupLifetime)
	seed, group := cluster.ScoreNode(cluster.MixBits(epoch*packGroupCount+index), writer), g.groups[index]
	if group == nil || group.seed != seed || group.mapVersion != m.Version {
		number := selectPackGroup(m, seed)
		if group == nil || group.number != number {
			group = &packGroup{number: number}
		}
		group.seed, group.mapVersion, g.groups[index] = seed, m.Version, group
	}
	return group
}

// finishWrite records a write that has taken latency. A failed one must count as a long one.
func (g *packGroups) finishWrite(now time.Duration, group *packGroup, latency time.Duration) {
	// minLatency rises slowly, so that it follows the loss of a near site.
	const riseDivisor, meanDivisor = 256, 16
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.minLatency = min(latency, cmp.Or(g.minLatency+g.minLatency/riseDivisor, latency))
	g.meanLatency += (latency - g.meanLatency) / meanDivisor
	group.runningCount--
	// A host that pauses is fast between its pauses, so one fast write only halves the delay.
	group.delay, group.finishedAt, group.busyAt = max(latency-g.minLatency, group.getRecentDelay(now)/2), now, now
}

// getSuspectedTimeout returns the wait for a delegate that is late with a ping. On busy machines that is
// common, and replacing the delegate costs the writer four copies and the handshakes with their holders.
func (g *packGroups) getSuspectedTimeout() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return min(2*g.meanLatency, timeouts.PackWrite/2)
}

// selectPackGroup returns a group whose copies no spared node holds, even while a site is down. Every
// commit waits for the executors' processors and links, and for the syncs of their disks.
func selectPackGroup(m *cluster.Map, seed uint64) uint64 {
	sparesSite, isTarget := findSparingSites(m), getTargetFilter(m)
	hasSparedHolder := func(hash uint64) bool {
		for site, isSparing := range sparesSite {
			if !isSparing {
				continue
			}
			first := SelectNode(m, site, hash, isTarget)
			if first.Metadata || SelectNode(m, site, hash, func(node *cluster.Node) bool {
				return node != first && isTarget(node)
			}).Metadata {
				return true
			}
		}
		return false
	}
	for attempt := 1; attempt < maxPackGroupAttempts && hasSparedHolder(cluster.GetGroupHash(seed)); attempt++ {
		seed = cluster.MixBits(seed + 1)
	}
	return seed % cluster.GroupCount
}

// findSparingSites reports for each site whether its other nodes can hold the packs of its metadata nodes.
func findSparingSites(m *cluster.Map) (sparesSite [cluster.SiteCount]bool) {
	const minOtherCount = 4
	var metadataCounts, otherCounts [cluster.SiteCount]int
	isTarget := getTargetFilter(m)
	for index := range m.Nodes {
		switch node := &m.Nodes[index]; {
		case !isTarget(node):
		case node.Metadata:
			metadataCounts[node.Site]++
		default:
			otherCounts[node.Site]++
		}
	}
	for site := range sparesSite {
		sparesSite[site] = otherCounts[site] >= max(metadataCounts[site], minOtherCount)
	}
	return sparesSite
}

// WritePack is Write for the values of transactions that are about to be ordered.
// The caller bounds the bytes in flight.
func (s *Store) WritePack(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	startedAt := clock.GetUptime()
	id, group := s.packGroups.startWrite(startedAt, s.config.Cluster.GetMap(), s.config.Self, deadline)
	extent, err := s.encodeAndWrite(ctx, id, data, OriginCommit, s.replicatePack)
	now := clock.GetUptime()
	latency := now - startedAt
	if err != nil {
		latency = max(latency, timeouts.PackWrite)
	}
	s.packGroups.finishWrite(now, group, latency)
	return extent, err
}

// replicatePack delegates beyond the directBudget, and until the writer has its connections to the holders.
// A node dials few peers at a time, so the delegates share the handshakes of the first packs.
func (s *Store) replicatePack(ctx context.Context, request writeRequest) error {
	write := newReplication(s, request)
	if write.connectToHolders() && s.directBudget.trySpend(clock.GetUptime(), request.Length) {
		return write.run(ctx)
	}
	return s.delegateReplication(ctx, request)
}

// connectToHolders dials the first two candidates of each site, and reports whether all those dials have ended.
func (w *replication) connectToHolders() (isReady bool) {
	isReady = true
	for site, candidates := range w.candidates {
		for _, node := range candidates[:min(len(candidates), 2)] {
			if network := w.store.config.Network; !w.isSiteEvicted[site] && w.store.peers.IsLive(node) {
				network.Connect(node.ID, transport.ClassBulk)
				isReady = isReady && !network.IsDialing(node.ID, transport.ClassBulk)
			}
		}
	}
	return isReady
}

// delegateReplication lets the block's target in this site send the other copies. It replicates the block itself if that
// delegate fails or is silent. One that is only slow replaces its late holders, and a second replication would wait for the same ones.
func (s *Store) delegateReplication(ctx context.Context, request writeRequest) error {
	m := s.config.Cluster.GetMap()
	isTarget := getTargetFilter(m)
	delegate := SelectNode(m, s.peers.GetSite(m), GetGroupHash(request.ID), func(node *cluster.Node) bool {
		return isTarget(node) && s.peers.IsLive(node)
	})
	if delegate != nil && delegate.ID != s.config.Self {
		err := s.peers.Call(ctx, Call{
			Node: delegate.ID, Class: transport.ClassBulk, Method: transport.MethodBlockReplicate, Request: &request,
			Timeout: timeouts.PackWrite, SuspectedTimeout: s.packGroups.getSuspectedTimeout(),
		}, &codec.Empty{})
		if err == nil || errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, transport.ErrNotSent) {
			return err
		}
	}
	return s.replicateBlock(ctx, request)
}

func (s *Store) handleReplicate(request *transport.Request) {
	var write writeRequest
	if !DecodeRequest(request, &write) {
		return
	}
	s.delegations.Submit(PriorityClient, request, func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.PackWrite)
		defer cancel()
		Respond(request, &codec.Empty{}, s.replicateBlock(ctx, write))
	})
}
