package executor_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
)

// partCopy is a copy of one part of a partition in progress.
type partCopy struct {
	request executor.PageRequest
	store   *executortest.Store
}

func newPartCopy(session uint64, index, count int) *partCopy {
	return &partCopy{executor.PageRequest{Session: session, Partition: cluster.Partition{Index: index, Count: count}}, executortest.NewStore()}
}

// copyPage requests the next page twice, as after a lost reply, and imports it.
// After the last page the part becomes an executor of the harness.
func (h *harness) copyPage(c *partCopy) (isLast bool) {
	parent := h.executors[c.request.Partition.Index%h.partitions[0].Count]
	// Exports do not expire, however far checkpoints move the clock.
	const now = 1000 * time.Hour
	_, firstErr := parent.Export(now, c.request)
	page, err := parent.Export(now, c.request)
	require.NoError(h, errors.Join(firstErr, err))
	require.NoError(h, executor.Import(c.store, page))
	c.request.Number++
	if page.IsLast {
		h.addExecutor(c.request.Partition, c.store)
		h.requireEqual("timestamp of the copy", h.executors[len(h.executors)-1].GetApplied(), page.Timestamp)
	}
	return page.IsLast
}

func (h *harness) copyPart(index, count int) {
	for c, isLast := newPartCopy(uint64(1+index), index, count), false; !isLast; {
		isLast = h.copyPage(c)
	}
}

func TestH1DecisionsMoveWithTheirSlots(t *testing.T) {
	h := newHarness(t, 1)
	transaction := h.newTransaction(nil, object.Mutation{Kind: object.Add, Key: "counter", Number: 1})
	expected := h.commitTransaction(transaction)
	h.checkpoint(0, true, h.closed)
	h.copyPart(cluster.GetPartition("counter", 2), 2)
	version := h.appendBatch(transaction)
	h.runExecutor(1)
	h.requireEqual("outcome of a retry at the part", h.outcomes[version], expected)
}

func TestH6PartNeedsVerdictsFromInsideItsParent(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("first", "x")))
	h.checkpoint(0, true, 0)
	h.copyPart(0, 2)
	owned, other := h.findKey("owned", 1), "other"
	for h.executors[1].OwnsKey(other) {
		other += "x"
	}
	h.appendBatch(h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: other}}, newPut(owned, "x")))
	h.runExecutor(0)
	h.stable.Advance(h.closed)
	h.checkpoint(0, true, 0)
	h.restartExecutor(0)
	h.runExecutor(1)
	h.requireEqual("missing slots", h.executors[1].GetProgress().Missing, cluster.GetKeySlots(other, 1))
	h.pullVerdicts(1, 0)
	h.requireEqual("applied timestamp and object count", []any{h.executors[1].GetApplied(), h.executors[1].GetProgress().Usage.ObjectCount},
		[]any{h.closed, map[bool]int{true: 1}[h.executors[1].OwnsKey("first")]})
}

// Each part is copied twice, from checkpoints that keep changing, and then runs
// beside its parent. runExecutor requires all of them to report the same outcomes,
// also for IDs that are reused with other keys.
func TestI2PartsMatchTheirParents(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			parentCount := 1 + random.IntN(2)
			h, partCount := newHarness(t, parentCount), parentCount*(2+random.IntN(2))
			var copies []*partCopy
			for index := range 2 * partCount {
				copies = append(copies, newPartCopy(uint64(index), index%partCount, partCount))
			}
			for stepCount := 0; stepCount < 300 || len(copies) > 0; stepCount++ {
				index := random.IntN(len(h.executors))
				switch choice := random.IntN(20); {
				case choice < 4 || stepCount == 0:
					transaction := drawTransaction(h, random, &serialModel{})
					if choice == 0 && stepCount > 0 {
						earlier := drawElement(random, h.log...)[0]
						transaction.ID, transaction.Deadline = earlier.ID, earlier.Deadline
					}
					h.appendBatch(transaction)
					h.stable.Advance(h.closed)
				case choice < 15:
					h.pullVerdicts(index, random.IntN(len(h.executors)))
				case choice < 16:
					h.checkpoint(index, true, 0)
				case choice < 17 && index >= parentCount:
					h.restartExecutor(index)
				case len(copies) > 0:
					for range 3 {
						index = random.IntN(min(3, len(copies)))
						if h.copyPage(copies[index]) {
							copies = slices.Delete(copies, index, index+1)
							break
						}
					}
				}
				if stepCount%20 == 0 {
					h.applyLog()
				}
			}
			h.applyLog()
			compareParts(h, parentCount)
		})
	}
}

// compareParts checks the records, usage and hash of each executor after the first parentCount.
func compareParts(h *harness, parentCount int) {
	var mutations []object.Mutation
	for index := range 100 {
		mutations = append(mutations, newPut(fmt.Sprint("last", index), ""))
	}
	// A write in a new second makes every executor sample its hash.
	h.closed = h.closed.Add(time.Second)
	h.commitTransaction(h.newTransaction(nil, mutations...))
	var hashSum uint64
	for index, e := range h.executors {
		progress, factor := e.GetProgress(), uint64(1)
		if index < parentCount {
			factor = ^uint64(1) // Minus two, for the two copies of each part.
		}
		hashSum += factor * (progress.Hashes[len(progress.Hashes)-1].Hash + uint64(progress.Usage.ObjectCount+progress.Usage.InlineBytes))
		for _, key := range modelKeys {
			record, err := e.Peek(key)
			expected, parentErr := h.getOwner(key).Peek(key)
			require.NoError(h, errors.Join(err, parentErr))
			if !e.OwnsKey(key) {
				expected = nil
			}
			h.requireEqual(fmt.Sprintf("record of %q in partition %v", key, e.GetPartition()), record, expected)
		}
	}
	h.requireEqual("hash and usage of the parts minus those of the parents", hashSum, 0)
}

func FuzzPage(f *testing.F) {
	request := executor.PageRequest{Session: 1, Number: 2, Partition: cluster.Partition{Index: 1, Count: 3}}
	codectest.FuzzMessage(f, executor.Page{PageRequest: request, Pairs: []executor.Pair{{Key: []byte("k")}}})
}
