package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	// ReadTimeout bounds the wait for one replica.
	ReadTimeout = 5 * time.Second
	// A read is hedged after these delays. Hedging crosses the WAN, so it pays
	// only once the replica has taken about a round trip between sites.
	inSiteHedgeDelay = 20 * time.Millisecond
	remoteHedgeDelay = 150 * time.Millisecond
	// nearbyCandidateCount is the number of nodes that a read tries in its own site
	// before any other: the target, and the nodes that a fallback write or an older
	// map would have used.
	nearbyCandidateCount = 3
	// maxPendingReads bounds the requests in flight of one read.
	maxPendingReads = 8
)

// hedgeBudget limits hedges to a quarter of the reads, plus a burst, so that
// hedging cannot double the load on a tier that is slow because it is overloaded.
type hedgeBudget struct{ debt atomic.Int64 }

const hedgeCost, maxHedgeDebt = 4, 4 * 16

func (b *hedgeBudget) recordRead() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *hedgeBudget) tryHedge() bool {
	if b.debt.Load() >= maxHedgeDebt {
		return false
	}
	b.debt.Add(hedgeCost)
	return true
}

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
// ErrOverloaded or ErrUnavailable.
func (s *Store) Read(ctx context.Context, r Range, options ReadOptions) (data []byte, isAlternate bool, err error) {
	s.hedgeBudget.recordRead()
	q := s.newSearch(r, options)
	q.sendFirst()
	return q.finish(ctx)
}

// StartRead is Read without a goroutine, as long as the expected replica answers in
// time. It never blocks. done runs once, possibly before StartRead returns or on a
// connection's reader, and must not block.
func (s *Store) StartRead(ctx context.Context, r Range, options ReadOptions, done func(data []byte, isAlternate bool, err error)) {
	s.hedgeBudget.recordRead()
	q := s.newSearch(r, options)
	finish := func() { done(q.finish(ctx)) }
	if q.first == nil {
		q.sendFirst()
		go finish()
		return
	}
	if q.first.ID == s.config.Self && s.disk.tryReadFrames(r, func(frames []byte) {
		s.servedReadCount.Add(1)
		done(copyContent(r, frames), false, nil)
	}) {
		return
	}
	q.pending = append(q.pending, q.first)
	// Whoever stops or runs the timer owns the search.
	timer := time.AfterFunc(inSiteHedgeDelay, finish)
	q.call(q.first, func(first reply) {
		if !timer.Stop() {
			q.replies <- first
		} else if data, err := q.decode(first); err == nil {
			done(data, false, nil)
		} else {
			q.replies <- first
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
	pending    []*cluster.Node
	replies    chan reply
	startedAt  time.Time

	failureCount int
	// uncertainSites marks the sites in which some node may hold a copy.
	uncertainSites          [cluster.SiteCount]bool
	isCorrupt, isOverloaded bool
	lastErr                 error
}

func (s *Store) newSearch(r Range, options ReadOptions) *search {
	q := &search{
		store: s, request: readRequest{r, options.Priority}, options: options, m: s.config.Cluster.GetMap(),
		replies: make(chan reply, maxPendingReads), startedAt: time.Now(),
	}
	q.site = s.peers.GetSite(q.m)
	q.first = SelectNode(q.m, q.site, GetGroupHash(r.Block), s.peers.IsLive)
	return q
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
	timer := startTimer(inSiteHedgeDelay - time.Since(q.startedAt))
	defer stopTimer(timer)
	for lastSend := q.startedAt; len(q.pending) > 0; {
		select {
		case reply := <-q.replies:
			index := slices.Index(q.pending, reply.node)
			q.pending = slices.Delete(q.pending, index, index+1)
			data, err := q.decode(reply)
			if err == nil {
				return data, reply.node == nil, nil
			}
			if errors.Is(err, object.ErrInvalid) {
				return nil, false, err
			}
			q.recordFailure(reply.node, err)
			// Once the likely holders have failed, the search widens.
			for range 1 + q.failureCount/(2*nearbyCandidateCount) {
				q.sendNext()
			}
			lastSend = time.Now()
		case <-timer.C:
			if q.shouldHedge(time.Since(lastSend)) && q.sendNext() {
				q.store.hedgedReadCount.Add(1)
				lastSend = time.Now()
			}
			timer.Reset(probeDelay)
		case <-ctx.Done():
			return nil, false, fmt.Errorf("read %v: %w", q.request.Range, ctx.Err())
		}
	}
	return nil, false, q.getError()
}

// shouldHedge probes the nodes that have not answered after elapsed.
func (q *search) shouldHedge(elapsed time.Duration) bool {
	isAnyLive, delay := false, inSiteHedgeDelay
	for _, node := range q.pending {
		if node == nil || node.Site != q.site {
			delay = remoteHedgeDelay
		}
		if node != nil {
			q.store.peers.probe(node.ID)
		}
		isAnyLive = isAnyLive || node == nil || q.store.peers.IsLive(node)
	}
	if q.options.Priority != PriorityClient {
		delay = remoteHedgeDelay
	}
	canHedge := q.options.Priority != PriorityBackground && !q.options.InSiteOnly && len(q.pending) == 1
	return !isAnyLive || canHedge && elapsed >= delay && q.store.hedgeBudget.tryHedge()
}

func (q *search) send(node *cluster.Node) {
	q.pending = append(q.pending, node)
	replies := q.replies
	if alternate := q.options.Alternate; node == nil {
		go func() {
			data, err := alternate()
			replies <- reply{payload: data, err: err}
		}()
		return
	}
	q.call(node, func(result reply) { replies <- result })
}

func (q *search) call(node *cluster.Node, done func(reply)) {
	request := q.request
	q.store.config.Network.Go(node.ID, request.priority.GetClass(), methodRead, &request, ReadTimeout, func(payload []byte, err error) {
		done(reply{node, payload, err})
	})
}

// sendNext reports whether it found another source to try.
func (q *search) sendNext() bool {
	if !q.isExpanded {
		q.isExpanded, q.candidates = true, q.listCandidates()
	}
	// An overloaded tier is not searched exhaustively: that would add to its load.
	isAbandoned := q.isOverloaded && q.failureCount >= 2*nearbyCandidateCount
	if len(q.candidates) == 0 || len(q.pending) == maxPendingReads || isAbandoned {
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
	if reply.err != nil || reply.node == nil {
		return reply.payload, reply.err
	}
	var message framesReply
	if err := codec.Decode(reply.payload, &message); err != nil {
		return nil, err
	}
	return decodeFrames(q.request.Range, message.frames)
}

func (q *search) recordFailure(node *cluster.Node, err error) {
	q.failureCount++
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
	case uncertainCount <= 1:
		// By I1, a block that exists has a copy in one of any two sites.
		return fmt.Errorf("read %v: the block no longer exists: %w", r, object.ErrExpired)
	default:
		return fmt.Errorf("read %v: no reachable node has a copy (%s): %w", r, cause, object.ErrUnavailable)
	}
}
