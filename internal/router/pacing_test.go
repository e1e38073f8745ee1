package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

func TestForwardedTransactionsWaitUpToALimit(t *testing.T) {
	const size = 1 << 20
	var running []func(object.Outcome, error)
	next := func(_ *object.Transaction, _ []byte, done func(object.Outcome, error)) {
		running = append(running, done)
	}
	pacer, encoded := newForwardedPacer(), make([]byte, size)
	var errs []error
	for range maxForwardedBytes/size + 1 {
		pacer.submit(next, nil, encoded, func(_ object.Outcome, err error) { errs = append(errs, err) })
	}
	require.Len(t, running, 1)
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], object.ErrOverloaded)
	for index := 0; index < len(running); index++ {
		running[index](object.Outcome{}, nil)
	}
	require.Equal(t, make([]error, maxForwardedBytes/size), errs[1:])
	require.Zero(t, pacer.limiter.GetCount())
}

func TestLargeTransactionIsNotHedgedEarlyAtAnActiveNode(t *testing.T) {
	var attemptCount atomic.Int32
	r, _ := startRouter(t, methodSubmit, func(request *transport.Request) {
		if attemptCount.Add(1) > 1 {
			request.Reply(&object.Outcome{Status: object.StatusApplied})
		}
	})
	withoutRoster := *r.GetMap()
	withRoster := withoutRoster
	withoutRoster.Roster, withRoster.Roster = nil, nil
	for _, node := range withRoster.Nodes {
		withRoster.Roster = append(withRoster.Roster, cluster.Member{Node: node.ID})
	}
	r.clusterMap.Store(&withRoster)
	mutation := object.Mutation{Kind: object.Put, Key: "key", Value: object.NewInlineValue(make([]byte, minLargeSubmitBytes))}
	errs := make(chan error, 1)
	r.StartSubmit(&object.Transaction{ID: object.NewTransactionID(), Mutations: []object.Mutation{mutation}}, func(_ object.Outcome, err error) { errs <- err })
	time.Sleep(slowHedgeDelay + 8*sweepInterval)
	require.EqualValues(t, 1, attemptCount.Load())
	r.clusterMap.Store(&withoutRoster)
	require.NoError(t, <-errs)
}
