package maintenance

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func FuzzRetainedRequest(f *testing.F) { codectest.FuzzMessage(f, retainedRequest{target: 1}) }

func FuzzRetainedReply(f *testing.F) {
	codectest.FuzzMessage(f, retainedReply{[]object.BlockID{{Deadline: 1, Random: 2}}})
}

func TestFullRetentionTableFitsOneMessage(t *testing.T) {
	reply := retainedReply{slices.Repeat([]object.BlockID{{Deadline: math.MaxInt64}}, maxRetainedBlocks)}
	require.LessOrEqual(t, len(codec.Append(nil, &reply)), transport.MaxPayloadBytes)
}
