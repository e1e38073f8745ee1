package cache

import "tierstore.example/tierstore/internal/base/object"

// StartRead is Read of a non-empty range without a goroutine, for the usual misses
// of a small object: its bytes are in the page cache, or this node is their home.
// Otherwise it returns false and does nothing. It never blocks. done runs once,
// possibly before StartRead returns or on a connection's reader, and must not block.
func (c *Cache) StartRead(key string, value object.Value, offset, length int64, done func([]byte, object.Tier, error)) bool {
	if available, err := clampRange(value, offset, length); err != nil || available != length || c.config.Tuning.DisableStampedeControl {
		return false
	}
	var only piece
	for only = range iteratePieces(getHomeKey(key, value), value, offset, length) {
		break
	}
	if int64(only.length) != length || !only.isStored() || only.key.isBulk {
		return false
	}
	return c.startFill(only.key, func(result fill, err error) {
		if err != nil {
			done(nil, 0, err)
			return
		}
		c.segmentReadCounts[result.tier].Add(1)
		done(only.slice(result.data), result.tier, nil)
	})
}

func (c *Cache) startFill(key segmentKey, done func(fill, error)) bool {
	content, found := c.disk.tryGet(key.Range)
	if found {
		c.memory.put(key, content, true)
		done(fill{content, object.TierDisk}, nil)
		return true
	}
	m, flights := c.config.Cluster.GetMap(), &c.flights[roleHome]
	if home := c.selectHome(m, c.peers.GetSite(m), key, c.canBeHome); home == nil || home.ID != c.config.Self {
		return false
	}
	own := flights.tryStart(key.Range)
	if own == nil {
		return false
	}
	// The disk would have blocked, or another flight has ended since the miss.
	if c.hasSegment(key) {
		own.isAbandoned = true
		flights.finish(key.Range, own)
		return false
	}
	read := c.newDurableRead(c.lifetime, key, roleHome)
	c.config.Blocks.StartRead(c.lifetime, key.Range, read.options, func(data []byte, isAlternate bool, err error) {
		own.fill, own.err = read.finish(data, isAlternate, err)
		if err != nil && c.lifetime.Err() != nil {
			own.err = object.ErrUnavailable
		}
		flights.finish(key.Range, own)
		done(own.fill, own.err)
	})
	return true
}
