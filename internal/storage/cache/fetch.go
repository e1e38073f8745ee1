package cache

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// role is the capacity in which a node looks for a segment. Every role tries
// memory and disk first, and then differs in where it goes next.
type role uint8

const (
	// roleReader serves this node's clients. It asks the home, or a relay if the
	// home says that the segment is hot.
	roleReader role = iota
	// roleRelay is an extra home of a hot segment. It asks the home.
	roleRelay
	// roleHome is the only role that goes to the durable tier or to another site.
	roleHome
	// roleRemoteHome serves the home of another site, from this site's copies only.
	roleRemoteHome
	roleCount
)

const fetchTimeout = 2 * timeouts.BlockRead

// suspectedTimeouts holds, for each home that a miss tries in hash order, how long
// it waits if that home is suspected. When several seem silent at once, this node
// is the likelier cause, so a wrong suspicion costs fetches and never fails a read.
var suspectedTimeouts = [...]time.Duration{0, 100 * time.Millisecond, time.Second, fetchTimeout}

func (c *Cache) getSegment(ctx context.Context, key segmentKey, as role) (fill, error) {
	if content, found := c.memory.get(key); found {
		return fill{content, object.TierMemory}, nil
	}
	return c.fillSegment(ctx, key, as)
}

// fillSegment gets a segment that is not in memory, and caches it.
func (c *Cache) fillSegment(ctx context.Context, key segmentKey, as role) (fill, error) {
	if c.config.Tuning.DisableStampedeControl {
		return c.fetchSegment(ctx, key, roleHome)
	}
	return c.flights[as].run(ctx, key.Range, func() (fill, error) {
		// A flight may have ended between the caller's miss and this flight's start.
		if c.memory.contains(key) {
			if content, found := c.memory.get(key); found {
				return fill{content, object.TierMemory}, nil
			}
		}
		return c.fetchSegment(ctx, key, as)
	})
}

func (c *Cache) fetchSegment(ctx context.Context, key segmentKey, as role) (fill, error) {
	if key.isBulk && as == roleReader {
		release, err := c.acquireBulkSlot(ctx)
		if err != nil {
			return fill{}, err
		}
		defer release()
	}
	content, found := c.loadLocally(key)
	if found {
		return fill{content, object.TierDisk}, nil
	}
	if as < roleHome {
		return c.fetchFromHome(ctx, key, as)
	}
	read := c.newDurableRead(ctx, key, as)
	return read.finish(c.config.Blocks.Read(ctx, key.Range, read.options))
}

func (c *Cache) canBeHome(node *cluster.Node) bool { return !node.Draining && c.peers.IsLive(node) }

// fetchFromHome asks the segment's home in this site. All nodes replace a silent
// home by the same next one, so its failure costs one more fetch and not one per
// node. A home that answers pings is waited for, however slow its fetch.
func (c *Cache) fetchFromHome(ctx context.Context, key segmentKey, as role) (result fill, err error) {
	m := c.config.Cluster.GetMap()
	site := c.peers.GetSite(m)
	var failed []cluster.NodeID
	isEligible := func(node *cluster.Node) bool { return !slices.Contains(failed, node.ID) && c.canBeHome(node) }
	for _, suspectedTimeout := range suspectedTimeouts {
		home := c.selectHome(m, site, key, isEligible)
		if home == nil || home.ID == c.config.Self {
			return c.fillSegment(ctx, key, roleHome)
		}
		result, err = c.askNode(ctx, home.ID, fetchRequest{key: key, role: roleHome, acceptsRedirect: as == roleReader}, suspectedTimeout)
		if errors.Is(err, errRedirected) {
			isRelay := func(node *cluster.Node) bool { return node != home && isEligible(node) && !m.IsReservedVoter(node) }
			result, err = c.fetchFromRelay(ctx, key, blockstore.RankNodes(m, site, key.getRankingHash(), isRelay))
			if errors.Is(err, object.ErrUnavailable) {
				result, err = c.askNode(ctx, home.ID, fetchRequest{key: key, role: roleHome}, suspectedTimeout)
			}
		}
		if err == nil {
			result.tier = max(result.tier, object.TierNeighbor)
			isReused, class := result.tier == object.TierNeighbor, classMirror
			if key.isBulk && !isReused {
				class = classNone
			}
			c.storeLocally(key, result.segment, isReused, class)
			return result, nil
		}
		if !errors.Is(err, object.ErrUnavailable) {
			break
		}
		failed = append(failed, home.ID)
	}
	return fill{}, err
}

// fetchFromRelay asks one of the first nodes of ranking, which lacks the home. With √n
// relays for n nodes, neither the home nor a relay sends more than about √n copies.
func (c *Cache) fetchFromRelay(ctx context.Context, key segmentKey, ranking []*cluster.Node) (fill, error) {
	relayCount := int(math.Sqrt(float64(len(ranking) + 1)))
	if relayCount < 2 {
		return fill{}, object.ErrUnavailable
	}
	relays := ranking[:relayCount]
	if slices.ContainsFunc(relays, func(node *cluster.Node) bool { return node.ID == c.config.Self }) {
		return c.fillSegment(ctx, key, roleRelay)
	}
	return c.askNode(ctx, relays[int(c.config.Self)%relayCount].ID, fetchRequest{key: key, role: roleRelay}, 0)
}

var errRedirected = errors.New("the segment is hot and is served by relays")

func (c *Cache) askNode(ctx context.Context, node cluster.NodeID, request fetchRequest, suspectedTimeout time.Duration) (fill, error) {
	var reply fetchReply
	err := c.peers.Call(ctx, blockstore.Call{
		Node: node, Class: request.key.getPriority().GetClass(), Method: transport.MethodCacheFetch, Request: &request,
		Timeout: fetchTimeout, SuspectedTimeout: suspectedTimeout,
	}, &reply)
	if err != nil {
		return fill{}, err
	}
	if reply.isRedirected && request.acceptsRedirect {
		return fill{}, errRedirected
	}
	if err := reply.verify(request.key.Range); err != nil {
		// The next home may have an intact copy.
		return fill{}, fmt.Errorf("reply of node %d: %s: %w", node, err.Error(), object.ErrUnavailable)
	}
	return reply.fill, nil
}

// durableRead is a home's read of this site's replica. Without one, or if it is slow,
// a home asks the home in another site before it reads that site's replica itself.
type durableRead struct {
	cache   *Cache
	key     segmentKey
	options blockstore.ReadOptions
	// remote is read only if the alternate won, which is after it was written.
	remote fill
}

func (c *Cache) newDurableRead(ctx context.Context, key segmentKey, as role) *durableRead {
	read := &durableRead{cache: c, key: key, options: blockstore.ReadOptions{Priority: key.getPriority(), InSiteOnly: as == roleRemoteHome}}
	if !c.config.Tuning.DisableStampedeControl {
		read.options.Alternate = func() (data []byte, err error) {
			read.remote, err = c.fetchFromRemoteHome(ctx, read.key)
			return read.remote.data, err
		}
	}
	return read
}

// finish caches the block store's result.
func (r *durableRead) finish(data []byte, isAlternate bool, err error) (result fill, _ error) {
	switch {
	case err != nil:
		return fill{}, err
	case isAlternate:
		r.cache.remoteFetchCount.Add(r.key.countSegments())
		result = fill{r.remote.segment, max(r.remote.tier, object.TierRemote)}
	default:
		r.cache.durableFetchCount.Add(r.key.countSegments())
		result = fill{segment{data, r.key.ComputeChecksum(data)}, object.TierDurable}
	}
	class := classHome
	if r.key.isBulk {
		class = classScan
	}
	r.cache.storeLocally(r.key, result.segment, false, class)
	return result, nil
}

// fetchFromRemoteHome asks the segment's home in the nearest other site.
func (c *Cache) fetchFromRemoteHome(ctx context.Context, key segmentKey) (fill, error) {
	m := c.config.Cluster.GetMap()
	for _, site := range c.peers.RankRemoteSites(c.peers.GetSite(m)) {
		if home := c.selectHome(m, site, key, c.canBeHome); home != nil {
			return c.askNode(ctx, home.ID, fetchRequest{key: key, role: roleRemoteHome}, 0)
		}
	}
	return fill{}, fmt.Errorf("fetch %v: no other site has a live node: %w", key.Range, object.ErrUnavailable)
}
