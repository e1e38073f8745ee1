package executor_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// serialModel executes transactions one at a time on a single map.
type serialModel struct {
	records   map[string]*object.Record
	changedAt map[string]object.Timestamp
	decisions map[object.TransactionID]object.Outcome
}

func newSerialModel() *serialModel {
	return &serialModel{
		map[string]*object.Record{}, map[string]object.Timestamp{}, map[object.TransactionID]object.Outcome{},
	}
}

func (m *serialModel) OwnsKey(string) bool                 { return true }
func (m *serialModel) GetRecord(key string) *object.Record { return m.records[key] }

func (m *serialModel) IsPrefixChanged(prefix string, since object.Timestamp) bool {
	for key, version := range m.changedAt {
		if version > since && strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

func (m *serialModel) installWrites(writes []object.KeyedRecord, version object.Timestamp) {
	for _, write := range writes {
		m.records[write.Key] = write.Record
		if write.Record == nil {
			delete(m.records, write.Key)
		}
		if write.Record == nil || write.Record.Version == version {
			m.changedAt[write.Key] = version
		}
	}
}

func (m *serialModel) execute(ordered *executor.Ordered) object.Outcome {
	if outcome, found := m.decisions[ordered.ID]; found {
		return outcome
	}
	outcome, writes := object.Evaluate(&ordered.Transaction, ordered.Version, m)
	if outcome.Status == object.StatusApplied {
		m.installWrites(writes, ordered.Version)
		m.installWrites(object.CreateParents(&ordered.Transaction, ordered.Creations, ordered.Version, m), ordered.Version)
	}
	if outcome.Status != object.StatusStale {
		m.decisions[ordered.ID] = outcome
	}
	return outcome
}

var modelKeys = []string{"a", "a/", "a/b", "a/b/", "a/b/c", "a/b/d", "a/e", "a0", "f/", "f/g", "f/h/i", "j", "k", "\xff/\xff"}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawTransaction(h *harness, random *rand.Rand, model *serialModel) object.Transaction {
	transaction := h.newTransaction(nil)
	transaction.WallTime = int64(h.lastID % 7)
	for range random.IntN(3) {
		key := drawElement(random, modelKeys...)
		transaction.Conditions = append(transaction.Conditions, drawElement(random,
			object.Condition{Kind: object.IfVersion, Key: key, Version: model.records[key].GetVersion()},
			object.Condition{Kind: object.IfRevision, Key: key, Version: model.records[key].GetRevision()},
			object.Condition{Kind: object.IfExists, Key: key},
			object.Condition{Kind: object.IfPrefixUnchanged, Key: key, Version: h.closed - object.Timestamp(random.IntN(1<<24))}))
	}
	for range 1 + random.IntN(3) {
		mutation := newPut(drawElement(random, modelKeys...), fmt.Sprint(random.IntN(100)))
		mutation.Kind = drawElement(random, object.Put, object.Put, object.Delete, object.Delete, object.Patch, object.Append, object.Truncate, object.Add, object.Relayout)
		mutation.Number, mutation.Attributes.UID = random.Int64N(3), uint32(len(transaction.Mutations))
		if record := model.records[mutation.Key]; mutation.Kind == object.Relayout && record != nil && record.Size > 0 {
			mutation.Number, mutation.Digest = 0, record.Value.GetDigest()
			mutation.Value = object.Value{{Length: record.Size, Block: object.BlockID{Deadline: transaction.Deadline}}}
		}
		transaction.Mutations = append(transaction.Mutations, mutation)
	}
	return transaction
}

// compareListing compares all pages of a random listing of partition with records.
func compareListing(h *harness, random *rand.Rand, partition int, at object.Timestamp, records map[string]*object.Record) {
	request := object.ListRequest{Prefix: drawElement(random, "", "a", "a/", "f/", "\xff"), Delimiter: drawElement(random, "", "/"), Limit: 1 + random.IntN(3), At: at}
	var actual, expected []object.ListEntry
	for _, key := range slices.Sorted(maps.Keys(records)) {
		suffix, hasPrefix := strings.CutPrefix(key, request.Prefix)
		if !hasPrefix || !h.executors[partition].OwnsKey(key) {
			continue
		}
		entry := object.ListEntry{Key: key, Info: records[key].Info}
		if name, remainder, found := strings.Cut(suffix, "/"); found && request.Delimiter != "" {
			entry.IsPrefix = true
			if remainder != "" {
				entry.Key, entry.Info = request.Prefix+name+"/", object.Info{}
			}
		}
		if len(expected) == 0 || expected[len(expected)-1].Key != entry.Key {
			expected = append(expected, entry)
		}
	}
	for {
		page, err := h.listPage(partition, request)
		require.NoError(h, err)
		actual = append(actual, page.Entries...)
		if !page.HasMore {
			break
		}
		request.After = actual[len(actual)-1].Key
	}
	h.requireEqual(fmt.Sprintf("listing %+v", request), actual, expected)
}

func compareRecords(h *harness, model *serialModel) {
	for partition, e := range h.executors {
		var usage object.Usage
		var expected, actual []string
		for _, key := range slices.Sorted(maps.Keys(model.records)) {
			if record := model.records[key]; e.OwnsKey(key) {
				usage.ObjectCount, usage.ObjectBytes, usage.InlineBytes = usage.ObjectCount+1, usage.ObjectBytes+record.Size, usage.InlineBytes+record.GetInlineSize()
				if record.GetInlineSize() > 0 {
					expected = append(expected, key)
				}
			}
		}
		h.requireEqual("usage", e.GetProgress().Usage, usage)
		for range 2 {
			actual = nil
			for after := ""; ; after = actual[len(actual)-1] {
				records, err := e.ScanInline(after, 1)
				require.NoError(h, err)
				if len(records) == 0 {
					break
				}
				actual = append(actual, records[0].Key)
			}
			h.requireEqual("keys with inline bytes", actual, expected)
			h.checkpoint(partition, true, 0)
		}
	}
	for _, key := range modelKeys {
		record, err := h.getOwner(key).Peek(key)
		require.NoError(h, err)
		h.requireEqual("record of "+key, record, model.records[key])
	}
}

// The schedule delays and repeats verdicts, checkpoints, and crashes executors. From
// firstSlicedSeed on, it also suspends about half of the transactions at almost every key.
func TestI2PartitionsMatchSerialModel(t *testing.T) {
	const firstSlicedSeed = 30
	for seed := range uint64(2 * firstSlicedSeed) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newHarness(t, 1+random.IntN(4))
			if seed >= firstSlicedSeed {
				h.sliceCost, h.runsOneSlice = 6<<10, true
				for partition := range h.executors {
					h.openExecutor(partition)
				}
			}
			model := newSerialModel()
			expected := make(map[object.Timestamp]object.Outcome)
			snapshots := make(map[object.Timestamp]map[string]*object.Record)
			for step := range 600 {
				partition := random.IntN(len(h.executors))
				switch choice := random.IntN(40); {
				case choice < 10 || step == 0:
					batch := []object.Transaction{drawTransaction(h, random, model), drawTransaction(h, random, model)}
					if choice < 2 && step > 0 {
						batch[1] = drawElement(random, h.log[max(0, len(h.log)-5):]...)[0].Transaction
					}
					h.appendBatch(batch...)
					for _, ordered := range h.log[len(h.log)-1] {
						expected[ordered.Version] = model.execute(&ordered)
					}
					snapshots[h.closed] = maps.Clone(model.records)
					h.stable.Advance(h.closed)
				case choice < 33:
					h.pullVerdicts(partition, random.IntN(len(h.executors)))
				case choice < 36:
					// The applied timestamp is between two batches while one is blocked.
					at := h.executors[partition].GetApplied()
					if records, found := snapshots[at]; found {
						compareListing(h, random, partition, at, records)
					} else if records, found := snapshots[at.Add(time.Microsecond-time.Millisecond)]; found {
						compareListing(h, random, partition, at, records)
					}
				case choice < 39:
					h.checkpoint(partition, choice == 36, 0)
				default:
					h.restartExecutor(partition)
				}
			}
			h.runsOneSlice = false
			h.applyLog()
			for _, version := range slices.Sorted(maps.Keys(expected)) {
				h.requireEqual(fmt.Sprint("outcome at ", version), h.outcomes[version], expected[version])
			}
			for partition := range h.executors {
				compareListing(h, random, partition, 0, model.records)
			}
			compareRecords(h, model)
		})
	}
}

func FuzzVerdict(f *testing.F) {
	codectest.FuzzMessage(f, executor.Verdict{Version: 1, Recipients: 2, Outcome: object.Outcome{Results: []object.Result{{Number: -1}}}})
}

func FuzzPartialPage(f *testing.F) {
	codectest.FuzzMessage(f, executor.PartialPage{ListPage: object.ListPage{Entries: []object.ListEntry{{Key: "a/", IsPrefix: true}}}})
}
