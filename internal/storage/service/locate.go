package service

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/cache"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// NodeLocation is the part of a value that one node holds in each tier.
type NodeLocation struct {
	Node string `json:"node"`
	Site int    `json:"site"`
	cache.Residency
	DurableBytes  int64 `json:"durable_bytes"`
	IsUnreachable bool  `json:"is_unreachable,omitempty"`
}

// Locations says where the bytes of a value are.
type Locations struct {
	// InlineBytes are held by the executors of the key's partition, and StoredBytes
	// by the block store.
	InlineBytes int64 `json:"inline_bytes"`
	StoredBytes int64 `json:"stored_bytes"`
	BlockCount  int   `json:"block_count"`
	// Nodes lists the nodes that hold any stored byte, are its home, or did not answer.
	Nodes []NodeLocation `json:"nodes"`
	// BindingHolders names the nodes that cache the key's record, with any inline bytes.
	BindingHolders []string `json:"binding_holders"`
}

// String returns a table for a terminal.
func (l Locations) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d bytes inline in the executors, %d bytes in %d blocks\n", l.InlineBytes, l.StoredBytes, l.BlockCount)
	if len(l.BindingHolders) > 0 {
		fmt.Fprintf(&text, "record cached by %s\n", strings.Join(l.BindingHolders, " "))
	}
	if len(l.Nodes) == 0 {
		return text.String()
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSITE\tMEMORY\tDISK\tDURABLE\tHOME OF")
	for _, node := range l.Nodes {
		if node.IsUnreachable {
			fmt.Fprintf(table, "%s\t%d\t?\t?\t?\tunreachable\n", node.Node, node.Site)
		} else {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\n", node.Node, node.Site, node.MemoryBytes, node.DiskBytes, node.DurableBytes, node.HomeBytes)
		}
	}
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}

// Locate asks every node how much of value, the content of key, it holds.
func (s *Store) Locate(ctx context.Context, key string, value object.Value) (Locations, error) {
	locations, m := Locations{InlineBytes: value.GetInlineSize()}, s.config.Cluster.GetMap()
	holders, err := s.config.Metadata.GetHolders(ctx, key)
	if err != nil {
		return locations, err
	}
	for _, id := range holders {
		if node := m.GetNode(id); node != nil {
			locations.BindingHolders = append(locations.BindingHolders, node.Name)
		}
	}
	var blocks []blockstore.BlockInfo
	bytesByBlock := make(map[object.BlockID]int64)
	for _, extent := range value {
		if !extent.IsStored() {
			continue
		}
		if bytesByBlock[extent.Block] == 0 {
			blocks = append(blocks, blockstore.BlockInfo{ID: extent.Block})
		}
		bytesByBlock[extent.Block] += extent.Length
		locations.StoredBytes += extent.Length
	}
	locations.BlockCount = len(blocks)
	if len(blocks) == 0 {
		return locations, nil
	}
	results := make(map[cluster.NodeID]*NodeLocation, len(m.Nodes))
	for _, node := range m.Nodes {
		results[node.ID] = &NodeLocation{Node: node.Name, Site: node.Site}
	}
	maintenance.VisitNodes(m.Nodes, func(node cluster.Node) {
		result := results[node.ID]
		isHeld, err := s.blocks.CheckBlocks(ctx, node.ID, blocks, blockstore.CheckOptions{})
		if err == nil {
			result.Residency, err = s.cache.Inspect(ctx, node.ID, key, value)
		}
		result.IsUnreachable = err != nil
		for index := range isHeld {
			if isHeld[index] {
				result.DurableBytes += bytesByBlock[blocks[index].ID]
			}
		}
	})
	for _, node := range m.Nodes {
		if result := results[node.ID]; *result != (NodeLocation{Node: node.Name, Site: node.Site}) {
			locations.Nodes = append(locations.Nodes, *result)
		}
	}
	return locations, ctx.Err()
}
