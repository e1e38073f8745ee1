package executor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestEventsOutlastJumpOfLogTime(t *testing.T) {
	h := newHarness(t, 1)
	h.clusterVersion = protocol.V6
	cursor := h.closed
	h.applyMutations(newPut("unread", ""))
	h.checkpointPartitions()
	jumps := object.TimeJumps{{Start: h.closed, End: h.closed.Add(2 * object.EventRetention)}}
	h.closed = jumps[0].End
	h.applyMutations(object.Mutation{Kind: object.Put, Key: object.TimeJumpsKey, Attributes: jumps.GetAttributes()})
	h.checkpointPartitions()

	_, err := h.readEvents([]int{0}, "", cursor)
	expectedfailure.Run(t, "A running watch gets ErrExpired", func(t require.TestingT) { require.NoError(t, err) })
}
