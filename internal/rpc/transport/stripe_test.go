package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// UseAllStripes fixes the measured rate to a node, and returns the number of messages striped so far.
func (n *Network) UseAllStripes(to cluster.NodeID) uint64 {
	link := n.getStripedLink(to)
	link.rate, link.windowStart = maxStripeCount*stripeRate, clock.GetUptime()+time.Hour
	return link.sequence
}

func TestLostPiecesCostOneTimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		queue := &new(Network).getStripedLink(1).stripes[1]
		for _, step := range []struct {
			name     string
			arriving []piece
			sequence uint64
			isFound  bool
			wait     time.Duration
		}{
			{"after a piece of an earlier process", []piece{{Session: 9, Sequence: 7}, {Sequence: 1}}, 1, true, 1},
			{"a later piece proves the loss", []piece{{Sequence: 3}}, 2, false, 1},
			{"that piece is kept", nil, 3, true, 0},
			{"silent connection", nil, 4, false, pieceTimeout},
			{"still silent", nil, 5, false, 0},
		} {
			time.AfterFunc(1, func() {
				for _, added := range step.arriving {
					queue.addPiece(added)
				}
			})
			start := time.Now()
			_, found := queue.awaitPiece(&piece{Sequence: step.sequence})
			require.Equal(t, step.isFound, found, step.name)
			require.Equal(t, step.wait, time.Since(start), step.name)
		}
		queue.addPiece(piece{Sequence: 5})
		time.AfterFunc(1, func() { queue.addPiece(piece{Sequence: 6}) })
		_, found := queue.awaitPiece(&piece{Sequence: 6})
		require.True(t, found, "after the connection has returned")
		require.Empty(t, queue.pieces)
	})
}

func FuzzPiece(f *testing.F) {
	codectest.FuzzMessage(f, piece{Session: 1, Sequence: 2, Index: 1, Count: 2, Method: 1, Data: []byte("data")})
}
