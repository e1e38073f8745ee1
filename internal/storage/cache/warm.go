package cache

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
)

// LoadHomes makes the homes in this site fetch the extents of value, the content of key, that overlap
// [offset, offset+length), and returns the bytes that they lacked. Unlike a read, it accepts neither
// another node's copy nor a substitute for a silent home, because later reads look only at the home.
func (c *Cache) LoadHomes(ctx context.Context, key string, value object.Value, offset, length int64) (int64, error) {
	m := c.config.Cluster.GetMap()
	key = getHomeKey(key, value)
	isEligible := func(node *cluster.Node) bool { return !node.Draining && node.State != cluster.NodeOut }
	var homes []*cluster.Node
	extents := make(map[*cluster.Node]object.Value)
	stored, err := listReadExtents(value, offset, length)
	if err != nil {
		return 0, err
	}
	for _, extent := range stored {
		// All segments of an extent have one home.
		first := getSegmentKey(&extent, 0)
		first.objectKey = key
		home := c.selectHome(m, c.peers.GetSite(m), first, isEligible)
		if home == nil {
			return 0, fmt.Errorf("every node of site %d is draining or out: %w", c.peers.GetSite(m), object.ErrUnavailable)
		}
		if extents[home] == nil {
			homes = append(homes, home)
		}
		extents[home] = append(extents[home], extent)
	}
	var missingBytes atomic.Int64
	err = workerpool.ForEach(ctx, len(homes), maxParallelFills, func(ctx context.Context, index int) error {
		home := homes[index]
		if err := c.loadHome(ctx, home.ID, inspectRequest{key, extents[home]}, &missingBytes); err != nil {
			return fmt.Errorf("load the cache of node %s: %w", home.Name, err)
		}
		return nil
	})
	return missingBytes.Load(), err
}

// listReadExtents returns extents whose segments include those that Read uses for a range of value.
func listReadExtents(value object.Value, offset, length int64) (extents object.Value, _ error) {
	length, err := clampRange(value, offset, length)
	var short []piece
	for next := range iteratePieces("", value, offset, length) {
		if next.isStored() && !next.key.isBulk {
			short = append(short, next)
		}
	}
	covers, short := findCovers(short)
	for _, next := range covers {
		short = append(short, piece{key: next.key})
	}
	for _, next := range short {
		extents = append(extents, object.Extent{Block: next.key.Block, Offset: int64(next.key.Offset), Length: int64(next.key.Length)})
	}
	var end int64
	for _, extent := range value {
		end += extent.Length
		if extent.IsStored() && extent.Length > SegmentSize && end > offset && end-extent.Length < offset+length {
			extents = append(extents, extent)
		}
	}
	return extents, err
}

func (c *Cache) loadHome(ctx context.Context, home cluster.NodeID, stored inspectRequest, missingBytes *atomic.Int64) error {
	// An inspection moves no bytes and does not count as a use.
	residency, err := c.inspectExtents(ctx, home, stored)
	size := stored.value.GetSize()
	if err != nil || max(residency.MemoryBytes, residency.DiskBytes) == size {
		return err
	}
	pieces := slices.Collect(iteratePieces(stored.key, stored.value, 0, size))
	return runInParallel(ctx, pieces, func(ctx context.Context, next piece) error {
		result, err := c.askNode(ctx, home, fetchRequest{key: next.key, role: roleHome}, fetchTimeout)
		if result.tier > object.TierDisk {
			missingBytes.Add(int64(next.length))
		}
		return err
	})
}
