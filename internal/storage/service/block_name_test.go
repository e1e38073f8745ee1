package service

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestDamagedLengthInFileNameIsCorrected(t *testing.T) {
	for _, damagedLength := range []int{200000, 299999, 700000} {
		t.Run(fmt.Sprint(damagedLength), func(t *testing.T) {
			c := startCluster(t, 1, nil)
			blocks, node := c.writeBlocks(c.nodes[0], 1, 300000), c.nodes[1]
			c.waitUntilSettled(blocks)
			path := damageLength(c, node, findBlockFile(node, blocks[0].getID()), damagedLength)
			c.waitUntil("the file has its name again", func() bool { return findBlockFile(node, blocks[0].getID()) == path })
			c.checkSoleCopies(blocks)
		})
	}
}

func TestDrainDropsCopyWithDamagedLength(t *testing.T) {
	c := startCluster(t, 2, nil)
	blocks := c.writeBlocks(c.nodes[0], 1, 300000)
	c.waitUntilSettled(blocks)
	node := c.findHolders(blocks[0].getID())[0]
	c.crash(node)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, node)
	path := findBlockFile(node, blocks[0].getID())
	require.NoError(t, node.fs.Rename(path, strings.Replace(path, "-300000.", "-700000.", 1)))
	c.restart(node)
	c.checkReads(node, blocks)
	c.waitUntilSettled(blocks)
}

// truncateCopy replaces the copy of a stopped node by one of length bytes with valid checksums.
func (c *testCluster) truncateCopy(node *testNode, block testBlock, length int) {
	c.writeCopy(node, c.renameCopy(node, block, length), block, length)
}

// writeCopy creates a synced file at path with the first length bytes of block.
func (c *testCluster) writeCopy(node *testNode, path string, block testBlock, length int) {
	const chunkSize, frameSize = 1024, 1028
	var frames []byte
	for offset := 0; offset < length; offset += chunkSize {
		chunk := make([]byte, chunkSize, frameSize)
		copy(chunk, block.data[offset:length])
		checksum := blockstore.Range{Block: block.getID(), Offset: uint32(offset), Length: chunkSize}.ComputeChecksum(chunk)
		frames = append(frames, binary.LittleEndian.AppendUint32(chunk, checksum)...)
	}
	file, err := node.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.Write(frames)
	require.NoError(c.t, errors.Join(err, file.Sync(), file.Close()))
}

// renameCopy changes the length in the name of the copy of a stopped node, and returns the new path.
func (c *testCluster) renameCopy(node *testNode, block testBlock, length int) string {
	path := findBlockFile(node, block.getID())
	renamed := strings.Replace(path, fmt.Sprintf("-%d.", len(block.data)), fmt.Sprintf("-%d.", length), 1)
	require.NoError(c.t, node.fs.Rename(path, renamed))
	return renamed
}

// putBlock writes a block of 300000 bytes that ends with zeroCount zeros, and commits it as "key".
func (c *testCluster) putBlock(zeroCount int) testBlock {
	data := append(c.generateBytes(300000-zeroCount), make([]byte, zeroCount)...)
	extent, err := c.nodes[0].WriteBlock(c.t.Context(), data, c.metadata.GetLogTime().Add(time.Minute))
	require.NoError(c.t, err)
	c.submit(object.Mutation{Kind: object.Put, Key: "key", Value: object.Value{extent}})
	return testBlock{object.Value{extent}, data}
}

var verifyRequest = CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}}

func TestCheckReportsCopiesThatAreShorterThanAReference(t *testing.T) {
	for _, truncatedCount := range []int{1, 2, 3} {
		for _, length := range []int{102400, 299999} {
			t.Run(fmt.Sprintf("%d copies of %d bytes", truncatedCount, length), func(t *testing.T) {
				c := startCluster(t, 1, disableReconciliation)
				block := c.putBlock(0)
				c.crash(c.nodes...)
				for _, node := range c.nodes[:truncatedCount] {
					c.truncateCopy(node, block, length)
				}
				c.restart(c.nodes...)
				for _, request := range []CheckRequest{{}, verifyRequest} {
					result := c.check(request)
					require.EqualValues(t, truncatedCount, result.DamagedCopies, "%+v", result)
					require.Equal(t, truncatedCount == 3, result.MissingBlocks == 1, "the block counts as missing")
					require.Equal(t, "key", result.Problems[0].Key)
				}
				if truncatedCount < 3 {
					c.checkRead(c.nodes[0], block)
				}
			})
		}
	}
}

func TestEmptyNodesGetWholeCopiesFromAHolderWithAShortName(t *testing.T) {
	for _, testCase := range []struct{ length, zeroCount int }{{102400, 0}, {200000, 0}, {299999, 0}, {200000, 5000}, {0, 0}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			c := startCluster(t, 1, nil)
			block := c.putBlock(testCase.zeroCount)
			c.wipe(c.nodes[:2]...)
			c.crash(c.nodes[2])
			c.renameCopy(c.nodes[2], block, testCase.length)
			c.restart(c.nodes...)
			c.waitUntilSettled([]testBlock{block})
			result := c.check(verifyRequest)
			require.True(t, result.IsHealthy(), "%+v", result)
			c.checkSoleCopies([]testBlock{block})
		})
	}
}

// The zeros that pad the last frame of a truncated copy must not become content.
func TestCopyThatIsTruncatedInsideItsLastFrameIsReplaced(t *testing.T) {
	c := startCluster(t, 1, nil)
	block, node := c.putBlock(0), c.nodes[0]
	c.crash(node)
	c.truncateCopy(node, block, 299990)
	c.restart(node)
	c.waitUntil("the name has the whole length", func() bool { return strings.Contains(findBlockFile(node, block.getID()), "-300000.") })
	c.checkSoleCopies([]testBlock{block})
}

func TestDrainKeepsTheOnlyCopyOfABlocksEnd(t *testing.T) {
	for name, damage := range map[string]func(*testCluster, *testNode, testBlock){
		"short name": func(c *testCluster, node *testNode, block testBlock) { c.renameCopy(node, block, 102400) },
		"flipped byte": func(c *testCluster, node *testNode, block testBlock) {
			c.flipByte(node, findBlockFile(node, block.getID()), 0)
		},
		"short name and flipped byte": func(c *testCluster, node *testNode, block testBlock) {
			c.flipByte(node, c.renameCopy(node, block, 102400), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, nil)
			block := c.putBlock(0)
			holders := c.findHolders(block.getID())
			c.crash(holders...)
			damage(c, holders[0], block)
			for _, node := range holders[1:] {
				c.truncateCopy(node, block, 102400)
			}
			c.editMap(func(node *cluster.Node) { node.Draining = true }, holders[0])
			c.restart(holders...)
			c.waitUntilSettled([]testBlock{block})
			c.checkRead(c.nodes[0], block)
		})
	}
}

// An empty node stores such a copy if a holder offers it a damaged length.
func TestTruncatedCopyWithValidChecksumsIsReplaced(t *testing.T) {
	const frameCount, chunkSize, frameSize = 100, 1024, 1028
	c := startCluster(t, 1, nil)
	blocks, node := c.writeBlocks(c.nodes[0], 1, 300000), c.nodes[1]
	c.waitUntilSettled(blocks)
	path := findBlockFile(node, blocks[0].getID())
	require.NoError(t, vfs.LimitedCopy(node.fs, path, path+".short", frameCount*frameSize))
	require.NoError(t, node.fs.Rename(path+".short", path))
	require.NoError(t, diskio.SyncDirectory(node.fs, node.fs.PathDir(path)))
	damageLength(c, node, path, frameCount*chunkSize)
	c.waitUntil("the copy is replaced", func() bool { return node.GetStatus().RepairedBlocks > 0 })
	require.Equal(t, path, findBlockFile(node, blocks[0].getID()))
	c.checkSoleCopies(blocks)
}

func TestReadSkipsCopyWithDamagedLength(t *testing.T) {
	c := startCluster(t, 1, disableReconciliation)
	block, node := c.writeBlock(c.nodes[0], 300000), c.nodes[1]
	damageLength(c, node, findBlockFile(node, block.getID()), 200000)
	c.checkRead(node, block)
}

// damageLength restarts node with length instead of 300000 in the name of the block file at path, and returns path.
func damageLength(c *testCluster, node *testNode, path string, length int) string {
	c.crash(node)
	require.NoError(c.t, node.fs.Rename(path, strings.Replace(path, "-300000.", fmt.Sprintf("-%d.", length), 1)))
	c.restart(node)
	return path
}
