package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/costtest"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func TestI10UnrelatedTransactionsFinishDuringAnExpensiveOne(t *testing.T) {
	// A slice may grow a map or a list that holds every key of the transaction.
	const maxSliceWork = 16 << 20
	for _, shape := range costtest.LargestShapes[1:] {
		t.Run(fmt.Sprint(shape.Type, shape.Count), func(t *testing.T) {
			h := newHarness(t, 1)
			h.applyMutations(append(shape.NewState("cost/"), newPut("cost/other", "old"))...)
			store, e := h.reopenCold(), h.executors[0]
			expensive := shape.NewTransaction("cost/", h.closed)
			expensive.Deadline = h.closed.Add(time.Second)
			expensiveVersion := h.appendBatch(expensive)
			h.runsOneSlice = true
			h.runExecutor(0)
			unrelatedVersion := h.appendBatch(h.newTransaction(nil, newPut("unrelated", "new")))
			h.runExecutor(0)
			require.Contains(t, h.outcomes, unrelatedVersion)
			require.NotContains(t, h.outcomes, expensiveVersion)
			require.Zero(t, e.GetProgress().Missing)

			var completions []executor.Completion
			for e.GetApplied() < h.closed {
				work := store.measureWork(func() {
					output, err := e.Run()
					require.NoError(t, err)
					completions = append(completions, output.Completions...)
				})
				require.Less(t, work, int64(maxSliceWork))
			}
			require.Equal(t, object.StatusApplied, completions[0].Outcome.Status)
		})
	}
}

func TestCloseEndsASuspendedTransaction(t *testing.T) {
	h := newHarness(t, 1)
	h.appendBatch(h.newTransaction(nil, costtest.LargestShapes[1].NewTransaction("cost/", 0).Mutations...))
	h.runsOneSlice = true
	h.runExecutor(0)
	require.NoError(t, h.executors[0].Close())
	_, err := h.executors[0].Run()
	require.ErrorIs(t, err, object.ErrUnavailable)
	require.Less(t, h.executors[0].GetApplied(), h.closed)
}
