package service

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func (c *testCluster) generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = c.random.Read(data)
	return data
}

// testBlock is a value and its expected content.
type testBlock struct {
	value object.Value
	data  []byte
}

func (b testBlock) getID() object.BlockID { return b.value[0].Block }

// split returns the block as small objects of length bytes, as in a pack.
func (b testBlock) split(length int) (objects []testBlock) {
	for offset := 0; offset+length <= len(b.data); offset += length {
		objects = append(objects, testBlock{b.value.Slice(int64(offset), int64(length)), b.data[offset : offset+length]})
	}
	return objects
}

func (c *testCluster) writeBlock(node *testNode, length int) testBlock {
	c.t.Helper()
	return c.writeBlockWith(node.WriteBlock, length)
}

func (c *testCluster) writeBlockWith(
	write func(context.Context, []byte, object.Timestamp) (object.Extent, error), length int,
) testBlock {
	c.t.Helper()
	data := c.generateBytes(length)
	extent, err := write(c.t.Context(), data, c.metadata.GetLogTime().Add(time.Minute))
	if err != nil {
		c.t.Fatalf("write a block of %d bytes: %v", length, err)
	}
	return testBlock{object.Value{extent}, data}
}

func (c *testCluster) writeBlocks(node *testNode, count, length int) (blocks []testBlock) {
	c.t.Helper()
	for range count {
		blocks = append(blocks, c.writeBlock(node, length))
	}
	return blocks
}

// checkRead reads all of block. It may be called from any goroutine.
func (c *testCluster) checkRead(node *testNode, block testBlock) object.Tier {
	c.t.Helper()
	var tier object.Tier
	results := make(chan error, 1)
	// The order is that of the object server.
	data, isInMemory := node.TryRead(block.value, 0, int64(len(block.data)))
	if isInMemory {
		results <- nil
	} else if !node.StartRead("", block.value, 0, int64(len(block.data)), func(result []byte, source object.Tier, err error) {
		data, tier = result, source
		results <- err
	}) {
		var err error
		data, tier, err = node.Read(c.t.Context(), "", block.value, 0, int64(len(block.data)))
		results <- err
	}
	err := <-results
	if err != nil || !bytes.Equal(data, block.data) {
		c.t.Errorf("Read(node %d) = %d bytes, error %v; expected the %d bytes written", node.id, len(data), err, len(block.data))
	}
	return tier
}

func (c *testCluster) checkReads(node *testNode, blocks []testBlock) {
	c.t.Helper()
	for _, block := range blocks {
		c.checkRead(node, block)
	}
}

// readConcurrently has every one of nodes read blocks, twice at the same time.
func (c *testCluster) readConcurrently(nodes []*testNode, blocks []testBlock) {
	var readers sync.WaitGroup
	for _, node := range slices.Concat(nodes, nodes) {
		readers.Go(func() { c.checkReads(node, blocks) })
	}
	readers.Wait()
}

func (c *testCluster) clearCaches() {
	for _, node := range c.nodes {
		if !node.isRunning {
			continue
		}
		if err := node.ClearCaches(); err != nil {
			c.t.Fatalf("ClearCaches(node %d) = %v", node.id, err)
		}
	}
}

func (c *testCluster) sumStatus(nodes []*testNode, getField func(Status) int64) (total int64) {
	for _, node := range nodes {
		total += getField(node.GetStatus())
	}
	return total
}

// listBlockFiles returns the paths of the files in the block directory of node and in its subdirectories.
func listBlockFiles(node *testNode) (paths []string) {
	names, _ := node.fs.List(blockDirectory)
	for _, name := range names {
		path := node.fs.PathJoin(blockDirectory, name)
		children, err := node.fs.List(path)
		if err != nil {
			paths = append(paths, path)
		}
		for _, child := range children {
			paths = append(paths, node.fs.PathJoin(path, child))
		}
	}
	return paths
}

// findBlockFile returns the path of the copy of block id on node, or "".
func findBlockFile(node *testNode, id object.BlockID) string {
	for _, directory := range []string{blockDirectory, fmt.Sprintf("%s/%02x", blockDirectory, uint8(id.Random))} {
		names, _ := node.fs.List(directory)
		for _, name := range names {
			if strings.HasPrefix(name, id.String()) && !strings.HasSuffix(name, ".tmp") {
				return node.fs.PathJoin(directory, name)
			}
		}
	}
	return ""
}

// findHolders returns the running nodes that have a file for block id.
func (c *testCluster) findHolders(id object.BlockID) (holders []*testNode) {
	for _, node := range c.nodes {
		if node.isRunning && findBlockFile(node, id) != "" {
			holders = append(holders, node)
		}
	}
	return holders
}

func (c *testCluster) countCopies(id object.BlockID) (copyCounts [cluster.SiteCount]int) {
	for _, node := range c.findHolders(id) {
		copyCounts[node.site]++
	}
	return copyCounts
}

func (c *testCluster) getTargets(id object.BlockID) (targets []*testNode) {
	for _, node := range blockstore.GetTargets(c.sharedMap.Load(), id) {
		targets = append(targets, c.nodes[node.ID-1])
	}
	slices.SortFunc(targets, func(a, b *testNode) int { return int(a.id) - int(b.id) })
	return targets
}

// getHome returns the home of block in site 0.
func (c *testCluster) getHome(block testBlock) *testNode {
	r, _ := blockstore.NewRange(&block.value[0])
	m := c.sharedMap.Load()
	isEligible := func(node *cluster.Node) bool { return !m.IsReservedVoter(node) }
	return c.nodes[blockstore.SelectNode(m, 0, r.GetHash(), isEligible).ID-1]
}

// waitUntilSettled waits until exactly the targets hold blocks and say so.
func (c *testCluster) waitUntilSettled(blocks []testBlock) {
	c.t.Helper()
	for _, block := range blocks {
		c.waitUntil(fmt.Sprintf("block %v is on its targets only", block.getID()), func() bool {
			return slices.Equal(c.findHolders(block.getID()), c.getTargets(block.getID()))
		})
	}
	c.waitUntil("redundancy is full", c.isRedundancyFull)
}

func (c *testCluster) isRedundancyFull() bool {
	return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isRunning && !node.GetStatus().IsRedundancyFull })
}

// flipByte inverts one byte of a file in place.
func (c *testCluster) flipByte(node *testNode, path string, offset int64) {
	c.t.Helper()
	file, err := node.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		c.t.Fatal(err)
	}
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	if err == nil {
		_, err = file.WriteAt([]byte{^value[0]}, offset)
	}
	if err != nil {
		c.t.Fatalf("flip byte %d of %q: %v", offset, path, err)
	}
}
