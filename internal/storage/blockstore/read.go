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
	// nearbyCandidateCount is the number of nodes that a read tries in its own site
	// before any other: the target, and the nodes that a fallback write or an older
	// map would have used.
	nearbyCandidateCount = 3
	// maxPendingReads bounds the requests in flight of one read.
	maxPendingReads = 8
)

// ReadOptions steers a Read.
type ReadOptions struct {
	Priority Priority
	// InSiteOnly restricts the read to the likely replicas of this site.
	InSiteOnly bool
	// Alternate, if set, is tried after this site's replicas and before those of
	// other sites, on its own goroutine. It returns verified bytes.
	Alternate func() ([]byte, error)
}

// Read returns the verified bytes of r from the nearest replica that has them,
// and whether they came from options.Alternate. If the block is not where the
// map puts it, every node is asked. The error is ErrExpired if the block does
// not exist, ErrCorrupt if every copy of the range is damaged, and otherwise
// ErrOverloaded or ErrUnavailable. A read of a shard uses only options.Priority.
func (s *Store) Read(ctx context.Context, r Range, options ReadOptions) (data []byte, isAlternate bool, err error) {
	if stripe.IsShard(r.Block) {
		data, err = s.readShard(ctx, r, options.Priority)
		return data, false, err
	}
	q := s.newSearch(r, options)
	q.sendFirst()
	return q.finish(ctx)
}

// StartRead is Read without a goroutine, as long as the expected replica answers in
// time. It never blocks. done runs once, possibly before StartRead returns or on a
// connection's reader, and must not block.
func (s *Store) StartRead(ctx context.Context, r Range, options ReadOptions, done func(data []byte, isAlternate bool, err error)) {
	if stripe.IsShard(r.Block) {
		s.startShardRead(ctx, r, options.Priority, done)
		return
	}
	q := s.newSearch(r, options)
	finish := func() { done(q.finish(ctx)) }
	if q.first == nil {
		q.sendFirst()
		go finish()
		return
	}
	if q.first.ID == s.config.Self && s.devices.tryReadFrames(r, func(frames []byte) {
		s.servedReadCount.Add(1)
		done(copyContent(r, frames), false, nil)
	}) {
		return
	}
	q.attempts.Start(q.first)
	// Whoever stops or runs the timer owns the search.
	timer := time.AfterFunc(timeouts.BlockHedge, finish)
	q.call(q.first, func(first reply) {
		if !timer.Stop() {
			q.attempts.Deliver(first)
		} else if data, err := q.decode(first); err == nil {
			done(data, false, nil)
		} else {
			q.attempts.Deliver(first)
			go finish()
		}
	})
}

// search is one pass over the possible holders of a block.
type search struct {
	store   *Store
	request readRequest
	options ReadOptions
	m       *cluster.Map
	site    int
	// candidates holds the sources not yet tried; nil stands for the alternate.
	// It is computed only when first, the expected replica, fails or is late.
	first      *cluster.Node
	candidates []*cluster.Node
	isExpanded bool
	attempts   attempt.Scheduler[*cluster.Node]
	startedAt  time.Time

	failureCount int
	// uncertainSites marks the sites in which some node may hold a copy.
	uncertainSites          [cluster.SiteCount]bool
	isCorrupt, isOverloaded bool
	lastErr, invalidErr     error
}

func (s *Store) newSearch(r Range, options ReadOptions) *search {
	q := &search{
		store: s, request: readRequest{r, options.Priority}, options: options, m: s.config.Cluster.GetMap(),
		attempts: attempt.NewScheduler[*cluster.Node](maxPendingReads), startedAt: time.Now(),
	}
	q.site = s.peers.GetSite(q.m)
	q.first = s.selectHolder(q.m, q.site, r.Block)
	return q
}

// selectHolder returns the node of site that a read of block id asks first, or nil.
func (s *Store) selectHolder(m *cluster.Map, site int, id object.BlockID) *cluster.Node {
	return SelectNode(m, site, GetGroupHash(id), func(node *cluster.Node) bool {
		return s.peers.IsLive(node) && !m.IsReservedVoter(node)
	})
}

// SortByHolder makes the blocks adjacent that are read from the same node.
func (s *Store) SortByHolder(ids []object.BlockID) {
	m := s.config.Cluster.GetMap()
	site, holders := s.peers.GetSite(m), make(map[object.BlockID]cluster.NodeID, len(ids))
	for _, id := range ids {
		holder := s.selectHolder(m, site, id)
		if holder != nil {
			holders[id] = holder.ID
		}
	}
	slices.SortFunc(ids, func(a, b object.BlockID) int { return int(holders[a]) - int(holders[b]) })
}

func (q *search) sendFirst() {
	if q.first != nil {
		q.send(q.first)
	} else {
		q.sendNext()
	}
}

// finish returns the result of a search whose first request has been sent.
func (q *search) finish(ctx context.Context) ([]byte, bool, error) {
	data, isAlternate, err := q.wait(ctx)
	if !errors.Is(err, object.ErrExpired) {
		return data, isAlternate, err
	}
	// A block that moves during a search can be missed at both of its locations.
	second := q.store.newSearch(q.request.Range, q.options)
	second.sendFirst()
	return second.wait(ctx)
}

func (q *search) wait(ctx context.Context) ([]byte, bool, error) {
	timer := attempt.StartTimer(timeouts.BlockHedge - time.Since(q.startedAt))
	defer attempt.ReleaseTimer(timer)
	for lastSend := q.startedAt; q.attempts.HasPending(); {
		reply, event := q.attempts.Wait(ctx, attempt.Triggers{Timer: timer.C})
		switch event {
		case attempt.Delivered:
			data, err := q.decode(reply)
			q.attempts.Finish(reply.Peer, err)
			if err == nil {
				return data, reply.Peer == nil, nil
			}
			q.recordFailure(reply.Peer, err)
			// Once the likely holders have failed, the search widens.
			for range 1 + q.failureCount/(2*nearbyCandidateCount) {
				q.sendNext()
			}
			lastSend = time.Now()
		case attempt.TimerExpired:
			if q.shouldHedge(time.Since(lastSend)) && q.sendNext() {
				q.store.hedgedReadCount.Add(1)
				lastSend = time.Now()
			}
			timer.Reset(getPollInterval(time.Since(lastSend)))
		case attempt.Canceled:
			return nil, false, fmt.Errorf("read %v: %w", q.request.Range, ctx.Err())
		}
	}
	return nil, false, q.getError()
}

// shouldHedge probes the nodes that have not answered after elapsed.
func (q *search) shouldHedge(elapsed time.Duration) bool {
	isAnyLive, isLate, delay := false, true, timeouts.BlockHedge
	for _, node := range q.attempts.GetPending() {
		if node == nil || node.Site != q.site {
			delay = timeouts.RemoteBlockHedge
		}
		if node != nil {
			isLate = q.store.peers.probeLate(node.ID, q.request.priority.GetClass(), elapsed)
		}
		isAnyLive = isAnyLive || node == nil || q.store.peers.IsLive(node)
	}
	if q.options.Priority != PriorityClient {
		delay = timeouts.RemoteBlockHedge
	}
	delay = max(delay, q.store.config.Tuning.MinHedgeDelay)
	canHedge := q.options.Priority != PriorityBackground && !q.options.InSiteOnly && len(q.attempts.GetPending()) == 1
	return !isAnyLive || canHedge && isLate && elapsed >= delay && q.store.hedgeBudget.TrySpend()
}

func (q *search) send(node *cluster.Node) {
	q.attempts.Start(node)
	if alternate := q.options.Alternate; node == nil {
		go func() {
			data, err := alternate()
			q.attempts.Deliver(reply{Payload: data, Err: err})
		}()
		return
	}
	q.call(node, q.attempts.Deliver)
}

func (q *search) call(node *cluster.Node, done func(reply)) {
	request := q.request
	q.store.config.Network.Go(node.ID, request.priority.GetClass(), transport.MethodBlockRead, &request,
		timeouts.BlockRead, func(payload []byte, err error) {
			done(reply{Peer: node, Payload: payload, Err: err})
		})
}

// sendNext reports whether it found another source to try.
func (q *search) sendNext() bool {
	if !q.isExpanded {
		q.isExpanded, q.candidates = true, q.listCandidates()
	}
	// An overloaded tier is not searched exhaustively: that would add to its load.
	isAbandoned := q.isOverloaded && q.failureCount >= 2*nearbyCandidateCount
	if len(q.candidates) == 0 || q.attempts.IsFull() || isAbandoned {
		return false
	}
	q.send(q.candidates[0])
	q.candidates = q.candidates[1:]
	return true
}

// listCandidates returns the nearby nodes, the alternate, the other live nodes
// by rank, and then the nodes that seem to be down.
func (q *search) listCandidates() (candidates []*cluster.Node) {
	var live [cluster.SiteCount][]*cluster.Node
	var silent []*cluster.Node
	hash := GetGroupHash(q.request.Block)
	remoteSites := q.store.peers.RankRemoteSites(q.site)
	for distance, site := range append([]int{q.site}, remoteSites[:]...) {
		for _, node := range RankNodes(q.m, site, hash, func(node *cluster.Node) bool { return node != q.first }) {
			if q.store.peers.IsLive(node) {
				live[distance] = append(live[distance], node)
			} else {
				silent = append(silent, node)
			}
		}
	}
	nearbyCount := min(len(live[0]), nearbyCandidateCount-1)
	candidates, live[0] = slices.Clone(live[0][:nearbyCount]), live[0][nearbyCount:]
	if q.options.InSiteOnly {
		return candidates
	}
	if q.options.Alternate != nil {
		candidates = append(candidates, nil)
	}
	for rank := range len(q.m.Nodes) {
		for _, nodes := range live {
			if rank < len(nodes) {
				candidates = append(candidates, nodes[rank])
			}
		}
	}
	return append(candidates, silent...)
}

func (q *search) decode(reply reply) ([]byte, error) {
	if reply.Err != nil || reply.Peer == nil {
		return reply.Payload, reply.Err
	}
	var message framesReply
	if err := codec.Decode(reply.Payload, &message); err != nil {
		return nil, err
	}
	if time.Since(q.startedAt) < timeouts.BlockHedge {
		q.store.hedgeBudget.RecordSuccess()
	}
	return decodeFrames(q.request.Range, message.frames)
}

func (q *search) recordFailure(node *cluster.Node, err error) {
	q.failureCount++
	if errors.Is(err, object.ErrInvalid) {
		// The copy is too short, and another may be whole.
		q.invalidErr = err
		return
	}
	if node == nil || errors.Is(err, object.ErrNotFound) {
		return
	}
	q.store.peers.observeError(node.ID, err)
	q.uncertainSites[node.Site] = true
	q.isCorrupt = q.isCorrupt || errors.Is(err, object.ErrCorrupt)
	q.isOverloaded = q.isOverloaded || errors.Is(err, object.ErrOverloaded)
	q.lastErr = fmt.Errorf("node %s: %w", node.Name, err)
}

func (q *search) getError() error {
	uncertainCount := 0
	for _, isUncertain := range q.uncertainSites {
		if isUncertain {
			uncertainCount++
		}
	}
	// The cause is quoted rather than wrapped, so that exactly one sentinel matches.
	cause := fmt.Sprint(q.lastErr)
	switch r := q.request.Range; {
	case q.isOverloaded:
		return fmt.Errorf("read %v: the replicas rejected the read (%s): %w", r, cause, object.ErrOverloaded)
	case q.isCorrupt:
		return fmt.Errorf("read %v: no reachable copy is intact (%s): %w", r, cause, object.ErrCorrupt)
	case q.options.InSiteOnly:
		return fmt.Errorf("read %v: no copy is reachable in site %d: %w", r, q.site, object.ErrUnavailable)
	case uncertainCount <= 1 && q.invalidErr != nil:
		return q.invalidErr
	case uncertainCount <= 1:
		// By I1, a block that exists has a copy in one of any two sites.
		return fmt.Errorf("read %v: the block no longer exists: %w", r, object.ErrExpired)
	default:
		return fmt.Errorf("read %v: no reachable node has a copy (%s): %w", r, cause, object.ErrUnavailable)
	}
}
