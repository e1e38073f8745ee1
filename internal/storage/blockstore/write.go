package blockstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	maxRunningWrites = 12
	writeTimeout     = 30 * time.Second
	// A copy is late after Tuning.MinLateCopyDelay, or lateCopyFactor times the average.
	defaultLateCopyDelay = 200 * time.Millisecond
	lateCopyFactor       = 4
	// allLateDelay applies while no other site has stored a copy.
	allLateDelay = 5 * time.Second
	// A node with a slow disk answers pings, so after a late copy it is passed over
	// for latePenalty. Reconciliation later moves its blocks to it.
	latePenalty = 5 * time.Second
	// maxCopyAttempts bounds the nodes of one site that a write tries, apart from those that it is the first to find full.
	maxCopyAttempts = 5
)

// Origin says what a new block holds.
type Origin uint8

// The origins of a block. Holders keep packs in their page cache.
const (
	// OriginUpload is part of a large object.
	OriginUpload Origin = iota
	// OriginDestage is a pack of inline values.
	OriginDestage
	// OriginCompaction is a pack of the live bytes of sparse blocks.
	OriginCompaction
	// OriginCommit is a pack of values whose commits wait for it.
	OriginCommit
)

// getMaxFullness returns the highest fullness at which a disk stores such a block.
// Compaction uses the reserve, or deletes of packed objects would free nothing on a full disk.
func (o Origin) getMaxFullness() diskio.Fullness {
	if o == OriginCompaction {
		return diskio.Full
	}
	return diskio.NotFull
}

// Write stores data as a new block and returns once it is fsynced on a set of
// nodes that satisfies I1. No transaction may introduce the block after deadline.
// A failed write may leave copies, which garbage collection deletes.
func (s *Store) Write(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	return s.WriteBlock(ctx, data, deadline, OriginUpload)
}

// WriteBlock is Write of a block of any origin.
func (s *Store) WriteBlock(
	ctx context.Context, data []byte, deadline object.Timestamp, origin Origin,
) (object.Extent, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, writeTimeout, fmt.Errorf("no result within %v: %w", writeTimeout, object.ErrOverloaded))
	defer cancel()
	select {
	case s.writeSlots <- struct{}{}:
		defer func() { <-s.writeSlots }()
	case <-ctx.Done():
		return object.Extent{}, fmt.Errorf("write block: wait for one of %d running writes: %w", maxRunningWrites, context.Cause(ctx))
	}
	id := object.BlockID{Deadline: deadline, Random: rand.Uint64()}
	return s.encodeAndWrite(ctx, id, data, origin, s.replicateBlock)
}

func (s *Store) encodeAndWrite(
	ctx context.Context, id object.BlockID, data []byte, origin Origin, write func(context.Context, writeRequest) error,
) (object.Extent, error) {
	if len(data) == 0 || len(data) > MaxBlockSize || id.Deadline == 0 {
		return object.Extent{}, fmt.Errorf("write block of %d bytes with deadline %d: expected 1 to %d bytes and a deadline: %w",
			len(data), id.Deadline, MaxBlockSize, object.ErrInvalid)
	}
	if stripe.IsShard(id) {
		// A client chose the deadline of a pack, and the random bits happen to match too.
		id.Random ^= 1 << 63
	}
	// The network copies a request before Go returns.
	frames := acquireBuffer(countFrames(len(data)) * frameSize)
	defer frames.release()
	err := write(ctx, writeRequest{BlockInfo{id, uint32(len(data))}, encodeFrames(frames.data, id, data), origin})
	if err != nil {
		return object.Extent{}, fmt.Errorf("write block %v of %d bytes: %w", id, len(data), err)
	}
	return object.Extent{Block: id, Length: int64(len(data))}, nil
}

// replicateBlock returns once the block satisfies I1.
func (s *Store) replicateBlock(ctx context.Context, request writeRequest) error {
	return newReplication(s, request).run(ctx)
}

func newReplication(s *Store, request writeRequest) *replication {
	w := &replication{store: s, request: request, pending: make(map[*cluster.Node]time.Time)}
	w.replies = make(chan reply, w.rankCandidates())
	return w
}

// replication is the state of one Write.
type replication struct {
	store   *Store
	request writeRequest
	// candidates holds the nodes of each site that were not tried, best first.
	candidates [cluster.SiteCount][]*cluster.Node
	// reserves holds the nodes that follow the first maxCopyAttempts.
	reserves [cluster.SiteCount][]*cluster.Node
	pending  map[*cluster.Node]time.Time
	// latestNodes holds the node of each site that was last sent a copy.
	latestNodes [cluster.SiteCount]*cluster.Node
	copyCounts  [cluster.SiteCount]int
	sentCount   int
	// site is this node's, and slowestLatency that of the copies that are stored.
	site           int
	slowestLatency time.Duration
	replies        chan reply
	// isSiteEvicted marks, for a pack, the sites without a member in the roster. The map
	// marks their nodes as down only seconds later, and the commits would wait for each.
	isSiteEvicted [cluster.SiteCount]bool
	// fullCounts counts the nodes of each site that have refused with spaceErr.
	// failureCounts counts those that failed otherwise, the last with lastErr.
	fullCounts, failureCounts [cluster.SiteCount]int
	spaceErr, lastErr         error
}

func (w *replication) recordFailure(failed reply) {
	err := fmt.Errorf("node %s: %w", failed.Peer.Name, failed.Err)
	if errors.Is(err, object.ErrNoSpace) {
		w.fullCounts[failed.Peer.Site]++
		w.spaceErr = err
	} else {
		w.failureCounts[failed.Peer.Site]++
		w.lastErr = err
	}
}

// recordFullness adds a candidate for a node that was not known to be full, so that a
// write finds the nodes that were added to a large site whose other disks are full.
func (w *replication) recordFullness(node *cluster.Node, isFull bool) {
	wasFull := w.store.peers.getState(node.ID).isFull.Swap(isFull)
	if reserves := w.reserves[node.Site]; isFull && !wasFull && len(reserves) > 0 {
		w.candidates[node.Site], w.reserves[node.Site] = append(w.candidates[node.Site], reserves[0]), reserves[1:]
	}
}

func (w *replication) isDurableWith(moreCopyCounts [cluster.SiteCount]int) bool {
	for site, count := range w.copyCounts {
		moreCopyCounts[site] += count
	}
	return cluster.IsDurable(moreCopyCounts)
}

// getFailure returns the cause of a failed write. That is a lack of space if the
// write would have been durable only with the copies that full disks refused.
func (w *replication) getFailure() error {
	if w.isDurableWith(w.fullCounts) && !w.isDurableWith(w.failureCounts) {
		return w.spaceErr
	}
	return w.lastErr
}

func (w *replication) run(ctx context.Context) error {
	ticker := time.NewTicker(2 * probeDelay)
	defer ticker.Stop()
	w.lastErr = object.ErrUnavailable
	for !cluster.IsDurable(w.copyCounts) {
		w.sendCopies()
		if len(w.pending) == 0 {
			return fmt.Errorf("copies per site are %v and no node is left to try: %w", w.copyCounts, w.getFailure())
		}
		select {
		case reply := <-w.replies:
			w.recordFullness(reply.Peer, errors.Is(reply.Err, object.ErrNoSpace))
			if reply.Err != nil {
				w.store.peers.observeError(reply.Peer.ID, reply.Err)
				w.recordFailure(reply)
			} else {
				w.copyCounts[reply.Peer.Site]++
				average, latency := w.store.copyLatency.Load(), time.Since(w.pending[reply.Peer])
				w.store.copyLatency.Store(average + (int64(latency)-average)/16)
				w.slowestLatency = max(w.slowestLatency, latency)
			}
			delete(w.pending, reply.Peer)
		case <-ticker.C:
			for node, sentAt := range w.pending {
				w.store.peers.probeLate(node.ID, transport.ClassBulk, time.Since(sentAt))
			}
		case <-ctx.Done():
			return fmt.Errorf("copies per site are %v: %w", w.copyCounts, context.Cause(ctx))
		}
	}
	if w.sentCount > cluster.SiteCount {
		w.store.fallbackWriteCount.Add(1)
	} else if w.request.origin == OriginCommit {
		w.connectToSecondHolders()
	}
	now := time.Now()
	for node, sentAt := range w.pending {
		if now.Sub(sentAt) >= w.getLateDelay() {
			w.store.peers.getState(node.ID).lateAt.Store(&now)
		}
	}
	return nil
}

// connectToSecondHolders dials the nodes that get the group's next packs if a site is lost. All
// groups would otherwise need their handshakes at the same instant, while commits wait.
func (w *replication) connectToSecondHolders() {
	for site, candidates := range w.candidates {
		if len(candidates) == 0 {
			continue
		}
		if node := candidates[w.selectCandidate(site)]; w.store.peers.IsLive(node) {
			w.store.config.Network.Connect(node.ID, transport.ClassBulk)
		}
	}
}

func (w *replication) getLateDelay() time.Duration {
	delay := max(w.store.config.Tuning.MinLateCopyDelay, lateCopyFactor*time.Duration(w.store.copyLatency.Load()))
	// A full link delays every copy, and more copies would add to its load. So a copy
	// is judged against those of the same block, which one slow node does not delay.
	if len(w.pending) == w.sentCount || len(w.pending) == w.sentCount-1 && w.copyCounts[w.site] == 1 {
		return max(delay, allLateDelay)
	}
	return max(delay, 2*w.slowestLatency)
}

// rankCandidates orders each site's nodes by placement, prompt ones first and
// silent ones last, and returns their number.
func (w *replication) rankCandidates() (nodeCount int) {
	m, hash := w.store.config.Cluster.GetMap(), GetGroupHash(w.request.ID)
	w.site = w.store.peers.GetSite(m)
	for site := range w.candidates {
		w.isSiteEvicted[site] = w.request.origin == OriginCommit && len(m.Roster) > 0 && !m.HasActiveMember(site)
		var prompt, late, full, silent []*cluster.Node
		for rank, node := range rankWritableNodes(m, site, hash) {
			state := w.store.peers.getState(node.ID)
			switch lateAt := state.lateAt.Load(); {
			case !w.store.peers.IsLive(node):
				silent = append(silent, node)
			case rank > 0 && state.isFull.Load(): // The target is always tried, which notices freed space.
				full = append(full, node)
			case lateAt != nil && time.Since(*lateAt) < latePenalty:
				late = append(late, node)
			default:
				prompt = append(prompt, node)
			}
		}
		nodes := slices.Concat(prompt, late, full, silent)
		count := min(len(nodes), maxCopyAttempts)
		w.candidates[site], w.reserves[site] = nodes[:count:count], nodes[count:]
		nodeCount += len(nodes)
	}
	return nodeCount
}

// rankWritableNodes returns the targets of site or, without any, its running voters. Those
// are draining, but cannot be removed before the site has other nodes to take their blocks.
func rankWritableNodes(m *cluster.Map, site int, hash uint64) []*cluster.Node {
	if targets := RankNodes(m, site, hash, getTargetFilter(m)); len(targets) > 0 {
		return targets
	}
	return RankNodes(m, site, hash, func(node *cluster.Node) bool {
		return node.State == cluster.NodeUp && slices.Contains(m.Voters, node.ID)
	})
}

// sendCopies aims for one copy in every site. While a site is late or has no
// live node to try, it also aims for two in each of the others.
func (w *replication) sendCopies() {
	peers, lateDelay := w.store.peers, w.getLateDelay()
	// expectedCounts counts the stored copies and those that are not late.
	expectedCounts, isLate := w.copyCounts, w.isSiteEvicted
	for node, sentAt := range w.pending {
		if peers.IsLive(node) && time.Since(sentAt) < lateDelay {
			expectedCounts[node.Site]++
		} else {
			isLate[node.Site] = true
		}
	}
	fill := func(site, goal int) {
		for expectedCounts[site] < goal && len(w.candidates[site]) > 0 && peers.IsLive(w.candidates[site][0]) {
			w.sendCopy(site)
			expectedCounts[site]++
		}
	}
	for site := range w.candidates {
		if !isLate[site] {
			fill(site, 1)
		}
	}
	// Sites without a late copy go first, as a late node's neighbors may be late too.
	for _, includesLate := range []bool{false, true} {
		for site := range w.candidates {
			if isLate[site] == includesLate && !cluster.IsDurable(expectedCounts) {
				fill(site, 2)
			}
		}
	}
	if len(w.pending) > 0 {
		return
	}
	// Only nodes that seem to be down are left, and that view may be outdated.
	for site := range w.candidates {
		if w.copyCounts[site] < 2 && len(w.candidates[site]) > 0 {
			w.sendCopy(site)
		}
	}
}

// selectCandidate returns the index of the best candidate of site. A second copy avoids the rack of the first.
func (w *replication) selectCandidate(site int) int {
	first := w.latestNodes[site]
	if _, isPending := w.pending[first]; first == nil || first.Rack == "" || !isPending && w.copyCounts[site] == 0 {
		return 0
	}
	return max(0, slices.IndexFunc(w.candidates[site], func(node *cluster.Node) bool { return !node.SharesRack(first) && w.store.peers.IsLive(node) }))
}

func (w *replication) sendCopy(site int) {
	index := w.selectCandidate(site)
	node, replies := w.candidates[site][index], w.replies
	w.candidates[site] = slices.Delete(w.candidates[site], index, index+1)
	w.latestNodes[site] = node
	w.pending[node] = time.Now()
	w.sentCount++
	w.store.config.Network.Go(node.ID, transport.ClassBulk, transport.MethodBlockWrite, &w.request, writeTimeout,
		func(_ []byte, err error) {
			replies <- reply{Peer: node, Err: err}
		})
}
