package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// A client's read ends after maxRejectedFetches rejections, because decoding multiplies the load.
	maxRejectedFetches = 3
	// A background read waits backgroundLateDelay for a suspected node, because the next choice may cross the WAN.
	backgroundLateDelay = 2 * time.Second
)

// shardReply is the answer of one node about one shard.
type shardReply struct {
	reply
	index stripe.Index
}

// shardFetch holds the requests for one shard.
type shardFetch struct {
	asked, pending []*cluster.Node
	startedAt      time.Time
}

// stripeRead carries out a stripe.Read.
type stripeRead struct {
	// search supplies the request, the map and the record of failures.
	*search
	id        stripe.ID
	requested stripe.Index
	plan      *stripe.Read
	rows      [cluster.SiteCount]*stripe.Row
	fetches   [stripe.IndexCount]shardFetch
	shards    stripe.Shards
	replies   chan shardReply
	// done is closed when nobody receives from replies any more.
	done          chan struct{}
	rejectedCount int
	hasFoundShard bool
}

// readShard is Read of a range of a shard. It decodes the range if no node supplies it.
func (s *Store) readShard(ctx context.Context, r Range, priority Priority) (data []byte, err error) {
	id, requested := stripe.SplitID(r.Block)
	if int(r.Offset+r.Length) > id.GetShardLength() {
		return nil, fmt.Errorf("read %v: the shard has %d bytes: %w", r, id.GetShardLength(), object.ErrInvalid)
	}
	// A shard that moves during a search can be missed at both of its locations.
	for range 2 {
		q := &stripeRead{
			search: &search{store: s, request: readRequest{r, priority}, m: s.config.Cluster.GetMap(), startedAt: time.Now()},
			id:     id, requested: requested, replies: make(chan shardReply, stripe.IndexCount), done: make(chan struct{}),
		}
		q.site = s.peers.GetSite(q.m)
		q.plan = stripe.NewRead(id.GetCode(), requested, q.site, priority == PriorityBackground)
		data, err = q.run(ctx)
		if !errors.Is(err, object.ErrExpired) {
			break
		}
	}
	return data, err
}

// startShardRead is StartRead of a range of a shard.
func (s *Store) startShardRead(ctx context.Context, r Range, priority Priority, done func([]byte, bool, error)) {
	go func() {
		data, err := s.readShard(ctx, r, priority)
		done(data, false, err)
	}()
}

func (q *stripeRead) run(ctx context.Context) ([]byte, error) {
	defer close(q.done)
	timer := attempt.StartTimer(probeDelay)
	defer attempt.ReleaseTimer(timer)
	for !q.plan.IsComplete() {
		if q.rejectedCount < maxRejectedFetches {
			q.startFetches()
		}
		if q.plan.GetPending() == 0 {
			return nil, q.getStripeError()
		}
		select {
		case next := <-q.replies:
			q.recordReply(next)
		case <-timer.C:
			q.markLateFetches()
			timer.Reset(getPollInterval(time.Since(q.startedAt)))
		case <-ctx.Done():
			return nil, fmt.Errorf("read %v: %w", q.request.Range, ctx.Err())
		}
	}
	if q.shards[q.requested] == nil {
		q.store.decodedBytes.Add(int64(q.request.Length))
	}
	err := q.id.GetCode().Recover(&q.shards, q.requested)
	return q.shards[q.requested], err
}

// startFetches sends nothing for a choice of shards of which one has no node to ask.
func (q *stripeRead) startFetches() {
	var nodes [stripe.IndexCount][]*cluster.Node
	var selected stripe.Set
	for isFeasible := false; !isFeasible; {
		selected, isFeasible = q.plan.SelectFetches(), true
		for index := range selected.Iterate() {
			if nodes[index] = q.listNodes(index); len(nodes[index]) == 0 {
				q.plan.FinishFetch(index, false)
				isFeasible = false
			}
		}
	}
	for index := range selected.Iterate() {
		fetch, request := &q.fetches[index], readRequest{q.getRange(index), q.request.priority}
		fetch.asked, fetch.pending, fetch.startedAt = append(fetch.asked, nodes[index]...), slices.Clone(nodes[index]), time.Now()
		q.plan.StartFetch(index)
		for _, node := range nodes[index] {
			q.store.config.Network.Go(node.ID, request.priority.GetClass(), transport.MethodBlockRead, &request, timeouts.BlockRead,
				func(payload []byte, err error) {
					q.deliverReply(shardReply{reply{Peer: node, Payload: payload, Err: err}, index})
				})
		}
	}
}

// deliverReply runs on a connection's reader, and so never blocks.
func (q *stripeRead) deliverReply(next shardReply) {
	select {
	case q.replies <- next:
	default:
		go func() {
			select {
			case q.replies <- next:
			case <-q.done:
			}
		}()
	}
}

func (q *stripeRead) getRange(index stripe.Index) Range {
	return Range{q.id.GetShard(index), q.request.Offset, q.request.Length}
}

// listNodes returns the nodes that the next fetch of shard index asks. Only the last scope includes those that seem to be down.
func (q *stripeRead) listNodes(index stripe.Index) []*cluster.Node {
	scope := q.plan.GetScope(index)
	isLive := func(node *cluster.Node) bool {
		return q.store.peers.IsLive(node) || q.request.priority == PriorityBackground && node.State == cluster.NodeUp
	}
	if scope == stripe.ScopeTarget {
		if q.rows[index.GetSite()] == nil {
			q.rows[index.GetSite()] = stripe.PlaceRow(q.m, q.id, index.GetSite())
		}
		target := q.rows[index.GetSite()].Targets[index.GetPosition()]
		if target != nil && isLive(target) {
			return []*cluster.Node{target}
		}
		return nil
	}
	nodes := stripe.RankSite(q.m, q.id.GetShard(index))
	if scope == stripe.ScopeNearby {
		nodes = nodes[:min(len(nodes), stripe.NearbyCount)]
	}
	return slices.DeleteFunc(nodes, func(node *cluster.Node) bool {
		return slices.Contains(q.fetches[index].asked, node) || scope == stripe.ScopeNearby && !isLive(node)
	})
}

func (q *stripeRead) recordReply(next shardReply) {
	if !q.plan.GetPending().Contains(next.index) {
		return
	}
	var message framesReply
	err := next.Err
	if err == nil {
		err = codec.Decode(next.Payload, &message)
	}
	if err == nil {
		q.shards[next.index], err = decodeFrames(q.getRange(next.index), message.frames)
	}
	fetch := &q.fetches[next.index]
	fetch.pending = slices.DeleteFunc(fetch.pending, func(node *cluster.Node) bool { return node == next.Peer })
	if err == nil || len(fetch.pending) == 0 {
		q.plan.FinishFetch(next.index, err == nil)
	}
	switch {
	case err == nil:
		q.recordFetchedShard(next.Peer)
		return
	case errors.Is(err, object.ErrNotFound):
		q.plan.MarkDenied(next.index)
	case !errors.Is(err, object.ErrOverloaded):
	case q.request.priority == PriorityBackground:
		q.rejectedCount = maxRejectedFetches
	default:
		q.rejectedCount++
	}
	q.recordFailure(next.Peer, err)
}

func (q *stripeRead) recordFetchedShard(holder *cluster.Node) {
	q.hasFoundShard = true
	q.store.fetchedShardBytes.Add(int64(q.request.Length))
	if holder.Site != q.site {
		q.store.remoteShardBytes.Add(int64(q.request.Length))
	}
	if time.Since(q.startedAt) < timeouts.RemoteBlockHedge {
		q.store.hedgeBudget.RecordSuccess()
	}
}

// markLateFetches probes the nodes that have not answered.
func (q *stripeRead) markLateFetches() {
	s, isBackground := q.store, q.request.priority == PriorityBackground
	for index := range q.plan.GetPending().Iterate() {
		elapsed, isAnyLive := time.Since(q.fetches[index].startedAt), false
		if q.plan.IsLate(index) || elapsed < probeDelay {
			continue
		}
		isSlow := !isBackground && elapsed >= max(timeouts.RemoteBlockHedge, s.config.Tuning.MinHedgeDelay)
		for _, node := range q.fetches[index].pending {
			isSlow = s.peers.probeLate(node.ID, q.request.priority.GetClass(), elapsed) && isSlow
			isAnyLive = isAnyLive || s.peers.IsLive(node)
		}
		if !isAnyLive && (!isBackground || elapsed >= backgroundLateDelay) || isSlow && s.hedgeBudget.TrySpend() {
			q.plan.MarkLate(index)
			s.hedgedReadCount.Add(1)
		}
	}
}

// getStripeError is getError, except that a shard which exists shows that the unreachable ones may exist too.
func (q *stripeRead) getStripeError() error {
	err := q.getError()
	if errors.Is(err, object.ErrExpired) && q.hasFoundShard && q.lastErr != nil || errors.Is(err, object.ErrInvalid) {
		return fmt.Errorf("read %v: too few shards of its %v stripe are reachable (%s): %w",
			q.request.Range, q.id.GetCode(), fmt.Sprint(errors.Join(q.lastErr, q.invalidErr)), object.ErrUnavailable)
	}
	return err
}
