package clientcore_test

import (
	"bytes"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const streamedBlockCount = 6

var streamedContent = make([]byte, streamedBlockCount*clientwire.BlockSize)

// To a client, a saturated link looks like a pause of every node.
func TestBlocksAreNotSentAgainWhileAllNodesAreBrieflySilent(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c := cluster.NewClient(t, 0)
	requireError(t, "Put", getError(c.PutBytes(t.Context(), "connect", nil)), nil)
	setAllPaused := func(isPaused bool) {
		for index := range 3 {
			cluster.SetPaused(index, isPaused)
		}
	}
	setAllPaused(true)
	time.AfterFunc(700*time.Millisecond, func() { setAllPaused(false) })
	requireError(t, "Put", getError(c.Put(t.Context(), "key", bytes.NewReader(streamedContent))), nil)
	if count := cluster.Storage.GetBlockCount(); count != streamedBlockCount {
		t.Errorf("the nodes stored %d blocks, expected %d", count, streamedBlockCount)
	}
}

func TestBlocksLeaveASilentNode(t *testing.T) {
	// The first timeout ends the attempts before their node's long silence does.
	for _, timeout := range []time.Duration{1500 * time.Millisecond, time.Minute} {
		cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2})
		config := cluster.GetConfig(0)
		config.Timeout = timeout
		c := clienttest.Connect(t, config)
		content := bytes.Repeat(streamedContent, 2)
		requireError(t, "Put", getError(c.Put(t.Context(), "connect", bytes.NewReader(content))), nil)
		cluster.SetPaused(0, true)
		requireError(t, "Put with timeout "+timeout.String(), getError(c.Put(t.Context(), "key", bytes.NewReader(content))), nil)
	}
}
