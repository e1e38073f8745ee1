package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/test/expectedfailure"
	"tierstore.example/tierstore/internal/test/loadsim"
)

// lateReaderPeer delivers each reply after the wait of its reader in the run queue.
type lateReaderPeer struct {
	peer
	delay time.Duration
}

func (p lateReaderPeer) Go(method transport.Method, request codec.Message, timeout time.Duration, done func([]byte, error)) {
	p.peer.Go(method, request, timeout, func(payload []byte, err error) { time.AfterFunc(p.delay, func() { done(payload, err) }) })
}

// In a saturated process the monitor's timer runs on time, while replies wait for a processor. The
// nodes have eight times the capacity. See journal/bug-client-collapses-on-full-windows.md.
func TestSimulatedRunQueueOfTheClientIsNoOverloadOfItsNodes(t *testing.T) {
	const rate, runQueueDelay = 10_000, 120 * time.Millisecond
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		for _, e := range s.pool.getNodes().endpoints {
			e.requests = lateReaderPeer{e.requests, runQueueDelay}
		}
		result := s.RunPhase(rate, 6*time.Second)
		expectedfailure.Run(t, "A Go client keeps a tenth of its best rate", func(t require.TestingT) {
			require.Less(t, len(result.Errors), result.CallCount/5)
		})
	})
}
