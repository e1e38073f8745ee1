package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func TestKeyDamagedInMemoryIsDetected(t *testing.T) {
	for name, run := range map[string]func(*harness) error{
		"lookup": func(h *harness) error {
			_, err := h.executors[0].Peek("seat0")
			return err
		},
		"listing": func(h *harness) error {
			_, err := h.listPage(0, object.ListRequest{Limit: 10})
			return err
		},
		"checkpoint": func(h *harness) error {
			h.executors[0].RequireDurable(h.closed)
			return h.executors[0].Maintain(h.now+time.Minute, h.closed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, mutation := range []object.Mutation{newPut("seat0", "sold"), newDelete("seat0")} {
				h := newHarness(t, 1)
				h.applyMutations(newPut("seat0", "free"))
				h.checkpointAll()
				h.applyMutations(mutation)
				h.executors[0].DamageKey("seat0")
				require.ErrorContains(t, run(h), object.ErrMemoryDamaged.Error())
			}
		})
	}
}

func TestNewKeyDamagedInMemoryIsNotReportedAbsent(t *testing.T) {
	h := newHarness(t, 1)
	// A read of an absent key makes the next Maintain build the key filter.
	h.requireContent("first", absent)
	h.checkpoint(0, true, h.closed)
	h.applyMutations(newPut("seat0", "sold"))
	e := h.executors[0]
	_, isAnswered := e.TryLookup("other", h.closed)
	require.True(t, isAnswered, "the key filter must answer for an absent key")
	e.DamageKey("seat0")
	_, isAnswered = e.TryLookup("seat0", h.closed)
	require.False(t, isAnswered)
	require.ErrorIs(t, e.GetReadFailure(), object.ErrMemoryDamaged)
}

// The damaged key sorts before the page, or misleads the search for other keys, before or after it has been indexed.
func TestListingDoesNotOmitKeyDamagedInMemory(t *testing.T) {
	for _, keyCount := range []int{1, 100} {
		for damaged := range keyCount {
			for _, isIndexed := range []bool{false, true} {
				h := newHarness(t, 1)
				var mutations []object.Mutation
				for index := range keyCount {
					mutations = append(mutations, newPut(fmt.Sprintf("seat%02d1", index), "sold"))
				}
				h.applyMutations(mutations...)
				request := object.ListRequest{After: fmt.Sprintf("seat%02d0", damaged), Limit: 1}
				if isIndexed {
					_, err := h.listPage(0, request)
					require.NoError(t, err)
				}
				h.executors[0].DamageKey(mutations[damaged].Key)
				_, err := h.listPage(0, request)
				require.ErrorContains(t, err, object.ErrMemoryDamaged.Error(), "key %d of %d, isIndexed=%t", damaged, keyCount, isIndexed)
			}
		}
	}
}

func TestTransactionDamagedAfterItsDecodingIsNotApplied(t *testing.T) {
	for name, damage := range map[string]func(batch []executor.Ordered){
		"key":       func(batch []executor.Ordered) { batch[1].Mutations[0].Key = "seats/1" },
		"value":     func(batch []executor.Ordered) { batch[1].Mutations[0].Value[0].Data[0] ^= 1 },
		"condition": func(batch []executor.Ordered) { batch[1].Conditions[0].Version ^= 1 },
		"parent":    func(batch []executor.Ordered) { batch[0].Creations[0].Directory = "seatr/" },
	} {
		h := newHarness(t, 1)
		h.appendBatch(h.newTransaction([]object.Condition{{Key: "seats/0"}}, newPut("seats/0", "sold")))
		batch := h.decodeLastBatch()
		damage(batch)
		h.executors[0].Enqueue([][]executor.Ordered{batch}, h.closed)
		_, err := h.executors[0].Run()
		require.ErrorIs(t, err, object.ErrMemoryDamaged, name)
	}
}
