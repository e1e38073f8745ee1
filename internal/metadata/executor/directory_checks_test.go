package executor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func requireDirectory(key string, fileID uint64) object.Condition {
	return object.Condition{Kind: object.IfFileID, Key: key, Number: int64(fileID)}
}

func TestH31DirectoryIsCheckedOncePerBatch(t *testing.T) {
	for fileID, expected := range map[uint64]object.Status{7: object.StatusApplied, 9: object.StatusConflict} {
		h := newHarness(t, 2)
		h.commitTransaction(h.newTransaction(nil, object.Mutation{Kind: object.Put, Key: "d/", FileID: 7}))
		owner := slices.Index(h.executors, h.getOwner("d/"))
		// A full batch has no version left for a check.
		for createCount, expectedVerdictCount := range map[int]int{100: 1, object.MaxBatchLength: object.MaxBatchLength} {
			var creates []object.Transaction
			for index := range createCount {
				put := newPut(h.findKey(fmt.Sprintf("d/%d-", index), 1-owner), "content")
				creates = append(creates, h.newTransaction([]object.Condition{requireDirectory("d/", fileID)}, put))
			}
			start := h.closed
			first := h.appendBatch(creates...)
			h.applyLog()
			for index := range object.Timestamp(createCount) {
				require.Equal(t, object.Outcome{Version: first + index, Status: expected}, h.outcomes[first+index])
			}
			verdicts, _ := h.executors[owner].GetVerdicts(h.getSlots(1-owner), start)
			require.Len(t, verdicts, expectedVerdictCount)
		}
	}
}

// drawCheckedTransaction adds directory conditions, at any position, that held before the batch or are wrong.
func drawCheckedTransaction(h *harness, random *rand.Rand, model *serialModel) object.Transaction {
	transaction := drawTransaction(h, random, model)
	for range random.IntN(3) {
		condition := requireDirectory(drawElement(random, "a/", "a/b/", "f/h/"), 2)
		if record := model.records[condition.Key]; record != nil && random.IntN(4) > 0 {
			condition.Number = int64(record.FileID)
		}
		position := random.IntN(len(transaction.Conditions) + 1)
		transaction.Conditions = slices.Insert(transaction.Conditions, position, condition)
	}
	return transaction
}

// The schedule delays verdicts, repeats transactions, checkpoints, and crashes executors.
func TestDirectoryChecksMatchSerialModel(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, model := newHarness(t, 1+random.IntN(4)), newSerialModel()
		expected := make(map[object.Timestamp]object.Outcome)
		var previous []object.Transaction
		checkCount := 0
		for range 300 {
			partition := random.IntN(len(h.executors))
			switch choice := random.IntN(20); {
			case choice < 5:
				var batch []object.Transaction
				for range 8 {
					if len(previous) > 0 && random.IntN(8) == 0 {
						batch = append(batch, drawElement(random, previous...))
					} else {
						batch = append(batch, drawCheckedTransaction(h, random, model))
					}
				}
				first := h.appendBatch(batch...).GetBatchIndex()
				for _, ordered := range h.log[len(h.log)-1] {
					expected[ordered.Version] = model.execute(&ordered)
				}
				h.stable.Advance(h.closed)
				previous, checkCount = batch, checkCount+first
			case choice < 17:
				h.pullVerdicts(partition, random.IntN(len(h.executors)))
			case choice < 19:
				h.checkpoint(partition, true, 0)
			default:
				h.restartExecutor(partition)
			}
		}
		h.applyLog()
		require.Positive(t, checkCount, "seed %d", seed)
		require.Equal(t, expected, h.outcomes, "seed %d", seed)
		compareRecords(h, model)
	}
}
