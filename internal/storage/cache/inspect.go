package cache

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const inspectTimeout = 10 * time.Second

// Residency is the number of a value's stored bytes in one node's cache tiers.
type Residency struct {
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
	// HomeBytes counts the bytes that the node is the home of, cached or not.
	HomeBytes int64 `json:"home_bytes"`
}

// Code implements codec.Message.
func (r *Residency) Code(c *codec.Coder) {
	codec.Int(c, &r.MemoryBytes)
	codec.Int(c, &r.DiskBytes)
	codec.Int(c, &r.HomeBytes)
}

// inspectRequest holds the stored extents of an object.
type inspectRequest struct {
	// key is empty unless it selects the home.
	key   string
	value object.Value
}

func (r *inspectRequest) Code(c *codec.Coder) {
	codec.String(c, &r.key)
	r.value.Code(c)
}

// Inspect asks node how much of value, the content of key, it caches, without affecting eviction.
func (c *Cache) Inspect(ctx context.Context, node cluster.NodeID, key string, value object.Value) (Residency, error) {
	stored := inspectRequest{key: getHomeKey(key, value)}
	for _, extent := range value {
		if extent.IsStored() {
			stored.value = append(stored.value, extent)
		}
	}
	return c.inspectExtents(ctx, node, stored)
}

func (c *Cache) inspectExtents(ctx context.Context, node cluster.NodeID, stored inspectRequest) (Residency, error) {
	var residency Residency
	call := blockstore.Call{
		Node: node, Class: transport.ClassBulk, Method: transport.MethodCacheInspect, Request: &stored,
		Timeout: inspectTimeout, SuspectedTimeout: inspectTimeout / 5,
	}
	if err := c.peers.Call(ctx, call, &residency); err != nil {
		return Residency{}, fmt.Errorf("inspect the cache of node %d: %w", node, err)
	}
	return residency, nil
}

func (c *Cache) handleInspect(request *transport.Request) {
	var stored inspectRequest
	if !blockstore.DecodeRequest(request, &stored) {
		return
	}
	c.admissions[roleReader].Submit(blockstore.PriorityBackground, request, func() {
		m := c.config.Cluster.GetMap()
		var residency Residency
		length, err := clampRange(stored.value, 0, object.MaxObjectSize)
		for next := range iteratePieces(stored.key, stored.value, 0, length) {
			if !next.isStored() {
				continue
			}
			if c.memory.contains(next.key) {
				residency.MemoryBytes += int64(next.length)
			}
			if c.disk.contains(next.key.Range) {
				residency.DiskBytes += int64(next.length)
			}
			if home := c.selectHome(m, c.peers.GetSite(m), next.key, c.canBeHome); home != nil && home.ID == c.config.Self {
				residency.HomeBytes += int64(next.length)
			}
		}
		blockstore.Respond(request, &residency, err)
	})
}
