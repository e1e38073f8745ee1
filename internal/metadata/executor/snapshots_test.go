package executor_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/router"
)

// snapshotModel is a serialModel with policies, which keeps the whole state after each transaction.
type snapshotModel struct {
	*serialModel
	policies *object.PolicySet
	// states is ordered by version, and omits the retained versions.
	states []modelState
}

type modelState struct {
	version object.Timestamp
	records map[string]*object.Record
}

func (m *snapshotModel) GetPolicies() *object.PolicySet { return m.policies }

// GetRecord finds a retained version among the states, and so does not depend on the executor's rule for keeping it.
func (m *snapshotModel) GetRecord(key string) *object.Record {
	objectKey := object.GetObjectKey(key)
	for _, state := range slices.Backward(m.states) {
		if record := state.records[objectKey]; objectKey != key && record != nil && object.GetRetainedKey(objectKey, record.Version) == key {
			return record
		}
	}
	return m.records[key]
}

func (m *snapshotModel) execute(ordered *executor.Ordered) object.Outcome {
	if outcome, found := m.decisions[ordered.ID]; found {
		return outcome
	}
	outcome, writes := object.Evaluate(&ordered.Transaction, ordered.Version, m)
	if outcome.Status == object.StatusApplied {
		m.installWrites(writes, ordered.Version)
		m.installWrites(object.CreateParents(&ordered.Transaction, ordered.Creations, ordered.Version, m), ordered.Version)
		if ordered.GetPolicyChange() != nil {
			m.policies = m.policies.ApplyChange(&ordered.Transaction, ordered.Version)
		}
	}
	if outcome.Status != object.StatusStale {
		m.decisions[ordered.ID] = outcome
	}
	m.states = append(m.states, modelState{ordered.Version, maps.Clone(m.records)})
	return outcome
}

func (m *snapshotModel) getState(at object.Timestamp) map[string]*object.Record {
	count := sort.Search(len(m.states), func(index int) bool { return m.states[index].version > at })
	return m.states[count-1].records
}

func (h *harness) newPolicyChange(kind object.MutationKind, name string, policy object.Policy) object.Transaction {
	mutation := policy.NewMutation(kind, name)
	if kind == object.Put && policy.Kind != object.PolicyWindow {
		return h.newTransaction([]object.Condition{{Kind: object.IfVersion, Key: mutation.Key}}, mutation)
	}
	return h.newTransaction(nil, mutation)
}

func (h *harness) createSnapshot(name, prefix string) object.Timestamp {
	outcome := h.commitTransaction(h.newPolicyChange(object.Put, name, object.Policy{Prefix: prefix}))
	require.Equal(h, object.StatusApplied, outcome.Status)
	return outcome.Version
}

func (h *harness) deleteSnapshot(name string) {
	h.commitTransaction(h.newPolicyChange(object.Delete, name, object.Policy{}))
}

// findUnneededVersions returns the deletions that the pruning of partition would submit.
func (h *harness) findUnneededVersions(partition int) (deletions []object.Mutation) {
	for page := (executor.UnneededPage{Next: object.RetainedPrefix}); page.Next != ""; {
		var err error
		page, err = h.executors[partition].FindUnneededVersions(page.Next, 3)
		require.NoError(h, err)
		for _, key := range page.Keys {
			deletions = append(deletions, object.Mutation{Kind: object.Delete, Key: key})
		}
	}
	return deletions
}

func (h *harness) pruneAndCheckpoint() {
	for partition := range h.executors {
		if deletions := h.findUnneededVersions(partition); len(deletions) > 0 {
			h.applyMutations(deletions...)
		}
	}
	h.checkpointPartitions()
}

func (h *harness) checkpointPartitions() {
	for partition := range h.executors {
		h.checkpoint(partition, true, 0)
	}
}

func (h *harness) lookUpAt(e *executor.Executor, key string, at object.Timestamp) (record *object.Record, err error) {
	err = errWaiting
	e.Lookup(key, at, h.closed, func(result *object.Record, cause error) { record, err = result, cause })
	return record, err
}

// listMerged returns all entries of the partitions at indexes as the router does, and the number of its rounds.
func (h *harness) listMerged(indexes []int, request object.ListRequest) (entries []object.ListEntry, roundCount int) {
	for resumeKey := ""; ; {
		roundCount++
		pages := make([]executor.PartialPage, len(indexes))
		for position, index := range indexes {
			h.executors[index].List(request, resumeKey, h.closed, runAtOnce, func(page executor.PartialPage, err error) {
				require.NoError(h, err)
				pages[position] = page
			})
		}
		page := router.MergePages(pages, request.Limit, request.At)
		require.LessOrEqual(h, len(page.Entries), request.Limit)
		entries = append(entries, page.Entries...)
		switch {
		case !page.HasMore:
			return entries, roundCount
		case len(page.Entries) == 0:
			require.Greater(h, router.GetResumeKey(pages), resumeKey)
			resumeKey = router.GetResumeKey(pages)
		default:
			request.After, resumeKey = entries[len(entries)-1].Key, ""
		}
	}
}

func listModel(records map[string]*object.Record, request *object.ListRequest) (entries []object.ListEntry) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		entry := object.ListEntry{Key: key, Info: records[key].Info}
		if prefix, isFolded := request.GetCommonPrefix(key); isFolded {
			entry.IsPrefix = true
			if prefix != key {
				entry.Key, entry.Info = prefix, object.Info{}
			}
		}
		if strings.HasPrefix(key, request.Prefix) && (len(entries) == 0 || entries[len(entries)-1].Key != entry.Key) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// comparePastState compares the keys and a listing under prefix at position at, in the partitions at indexes.
func comparePastState(h *harness, random *rand.Rand, model *snapshotModel, indexes []int, prefix string, at object.Timestamp) {
	state := model.getState(at)
	for _, key := range snapshotModelKeys {
		isCovered := strings.HasPrefix(key, prefix) || object.IsDirectory(key) && strings.HasPrefix(prefix, key)
		for _, index := range indexes {
			if !isCovered || !h.executors[index].OwnsKey(key) {
				continue
			}
			record, err := h.lookUpAt(h.executors[index], key, at)
			require.NoError(h, err, "key %q at %d", key, at)
			require.Equal(h, state[key] == nil, record == nil, "absence of key %q at %d", key, at)
			if record != nil {
				h.requireEqual(fmt.Sprintf("key %q at %d", key, at), record.Info, state[key].Info)
				// A later relayout may have moved the bytes to a block.
				if data, isInline := record.Value.GetBytes(); isInline {
					h.requireEqual("content of "+key, string(data), formatContent(state[key]))
				}
			}
		}
	}
	request := object.ListRequest{Prefix: prefix + drawElement(random, "", "", "a", "b"), Delimiter: drawElement(random, "", "/"), Limit: 1 + random.IntN(4), At: at}
	actual, _ := h.listMerged(indexes, request)
	h.requireEqual(fmt.Sprintf("listing %+v", request), actual, listModel(state, &request))
}

var snapshotModelKeys = append([]string{"a/b\x00", "a/b\x00\x01", "a/b\x01"}, modelKeys...)

func drawSnapshotTransaction(h *harness, random *rand.Rand, model *snapshotModel) object.Transaction {
	name, prefix := fmt.Sprint(random.IntN(4)), drawElement(random, "", "a/", "a/b/", "f/")
	snapshots, key := model.policies.GetPolicies(object.PolicySnapshot), drawElement(random, snapshotModelKeys...)
	switch choice := random.IntN(40); {
	case choice < 4:
		return h.newPolicyChange(drawElement(random, object.Put, object.Put, object.Delete), name, object.Policy{Prefix: prefix})
	case choice < 5:
		window := object.Policy{Kind: object.PolicyWindow, Prefix: "f/", Duration: drawElement(random, time.Second, 2*time.Second)}
		window.Count = int64(h.closed.Add(-window.Duration))
		return h.newPolicyChange(drawElement(random, object.Put, object.Put, object.Delete), "window", window)
	case choice < 10 && len(snapshots) > 0:
		snapshot := drawElement(random, snapshots...)
		if record := model.getState(snapshot.Version)[key]; record != nil && strings.HasPrefix(key, snapshot.Prefix) {
			restore := object.Mutation{Key: key}
			restore.MarkRestore(record.Version)
			// The other mutation makes the restore wait for a verdict.
			return h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: snapshot.GetKey()}}, restore, newPut("k", name))
		}
	case choice < 14:
		return h.newTransaction(nil, newPut(key, name))
	}
	transaction := drawTransaction(h, random, model.serialModel)
	// The model does not know the revisions that a pruning or a retention adds.
	transaction.Conditions = slices.DeleteFunc(transaction.Conditions, func(n object.Condition) bool { return n.Kind == object.IfRevision })
	return transaction
}

// The schedule delays verdicts, suspends transactions, checkpoints, crashes executors, prunes, and at last splits each partition.
func TestI2SnapshotsMatchMultiversionModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			h, model := newHarness(t, 1+random.IntN(3)), &snapshotModel{serialModel: newSerialModel()}
			partitionCount, expected := len(h.executors), make(map[object.Timestamp]object.Outcome)
			h.clusterVersion = protocol.V6
			var indexes []int
			for index := range partitionCount {
				h.sliceCost, h.runsOneSlice = int64(seed%2)*6<<10, seed%2 == 1
				h.openExecutor(index)
				indexes = append(indexes, index)
			}
			comparePolicies := func() {
				runsOneSlice := h.runsOneSlice
				h.runsOneSlice = false
				h.applyLog()
				h.runsOneSlice = runsOneSlice
				compareEvents(h, random, model, indexes)
				for _, snapshot := range model.policies.GetPolicies(object.PolicySnapshot) {
					comparePastState(h, random, model, indexes, snapshot.Prefix, snapshot.Version)
				}
				for _, window := range model.policies.GetPolicies(object.PolicyWindow) {
					horizon := min(window.Since, h.closed)
					comparePastState(h, random, model, indexes, window.Prefix, horizon+object.Timestamp(random.Uint64N(uint64(h.closed-horizon)+1)))
				}
			}
			for step := range 700 {
				partition := random.IntN(partitionCount)
				switch choice := random.IntN(50); {
				case choice < 14 || step == 0:
					h.closed = h.closed.Add(time.Duration(random.IntN(60)) * time.Millisecond)
					// A restore is drawn from the model, so it must be first in its batch.
					batch := []object.Transaction{drawSnapshotTransaction(h, random, model), h.newTransaction(nil, newPut(drawElement(random, modelKeys...), "2"))}
					if choice < 2 && step > 0 {
						batch[1] = drawElement(random, h.log[max(0, len(h.log)-5):]...)[0].Transaction
					}
					h.appendBatch(batch...)
					for _, ordered := range h.log[len(h.log)-1] {
						expected[ordered.Version] = model.execute(&ordered)
					}
					h.stable.Advance(h.closed)
				case choice < 38:
					h.pullVerdicts(partition, random.IntN(partitionCount))
				case choice < 41:
					if deletions := h.findUnneededVersions(partition); len(deletions) > 0 {
						version := h.appendBatch(h.newTransaction(nil, deletions...))
						model.decisions[object.TransactionID{h.lastID}] = object.Outcome{Version: version}
					}
				case choice < 47:
					h.checkpoint(partition, choice < 44, 0)
				case choice < 49:
					comparePolicies()
				default:
					h.restartExecutor(partition)
				}
			}
			h.runsOneSlice = false
			comparePolicies()
			for _, version := range slices.Sorted(maps.Keys(expected)) {
				h.requireEqual(fmt.Sprint("outcome at ", version), h.outcomes[version], expected[version])
			}
			h.pruneAndCheckpoint()
			indexes = nil
			for index := range 2 * partitionCount {
				h.copyPart(index, 2*partitionCount)
				indexes = append(indexes, partitionCount+index)
			}
			comparePolicies()

			for _, policy := range slices.Concat(model.policies.GetPolicies(object.PolicySnapshot), model.policies.GetPolicies(object.PolicyWindow)) {
				h.commitTransaction(h.newPolicyChange(object.Delete, policy.Name, policy.Policy))
			}
			h.pruneAndCheckpoint()
			for _, e := range h.executors {
				usage := e.GetProgress().Usage
				require.Zero(t, usage.RetainedCount|usage.RetainedBytes, "partition %v has the usage %+v", e.GetPartition(), usage)
			}
		})
	}
}

func TestSnapshotRetainsOneVersionOfEachKeyUnderItsPrefix(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(newPut("a/kept", "12345"), newPut("b/other", "x"))
	at := h.createSnapshot("s", "a/")
	for range 3 {
		h.applyMutations(newPut("a/kept", "new"), newPut("a/new", "new"), newPut("b/other", "new"))
	}
	h.checkpointPartitions()
	h.restartExecutor(0)
	usage := h.executors[0].GetProgress().Usage
	require.Equal(t, []int64{1, 5}, []int64{usage.RetainedCount, usage.RetainedBytes})
	require.Equal(t, "12345", *h.startLookup("a/kept", at, h.closed))
	for key, position := range map[string]object.Timestamp{"b/other": at, "a/kept": at + 1} {
		_, err := h.lookUpAt(h.executors[0], key, position)
		require.ErrorIs(t, err, object.ErrExpired, "key %q at %d", key, position)
	}
	_, err := h.listPage(0, object.ListRequest{Limit: 1, At: at})
	require.ErrorIs(t, err, object.ErrExpired)
}

func TestNoDeletionRemovesAVersionThatASnapshotNeeds(t *testing.T) {
	h := newHarness(t, 1)
	version := h.commitTransaction(h.newTransaction(nil, newPut("key", "old"))).Version
	at := h.createSnapshot("s", "")
	h.applyMutations(newPut("key", "new"))
	h.applyMutations(object.Mutation{Kind: object.Delete, Key: object.GetRetainedKey("key", version)})
	h.checkpointPartitions()
	require.Equal(t, "old", *h.startLookup("key", at, h.closed))
}

func TestI3DeletedSnapshotIsRefusedOnlyOnceTheDeletionIsStable(t *testing.T) {
	h := newHarness(t, 1)
	at := h.createSnapshot("s", "")
	h.checkpointPartitions()
	h.appendBatch(h.newPolicyChange(object.Delete, "s", object.Policy{}))
	h.runExecutor(0)
	lookupErr := errWaiting
	h.executors[0].Lookup("key", at, h.closed, func(_ *object.Record, err error) { lookupErr = err })
	_, listErr := h.listPage(0, object.ListRequest{Limit: 1, At: at})
	require.Equal(t, []error{errWaiting, errWaiting}, []error{lookupErr, listErr})
	h.stable.Advance(h.closed)
	require.ErrorIs(t, lookupErr, object.ErrExpired)
}

func TestRetainedVersionsFailNoPrefixCondition(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(newPut("a/key", "old"))
	h.createSnapshot("s", "a/")
	h.applyMutations(newPut("a/key", "new"))
	h.deleteSnapshot("s")
	unchanged := []object.Condition{{Kind: object.IfPrefixUnchanged, Version: h.closed}}
	require.Len(t, h.findUnneededVersions(0), 1)
	h.pruneAndCheckpoint()
	require.Equal(t, object.StatusApplied, h.commitTransaction(h.newTransaction(unchanged)).Status)
}

func TestPastListingPassesNewerKeysInBoundedSteps(t *testing.T) {
	h := newHarness(t, 2)
	h.applyMutations(newPut("a/first", "x"), newPut("a/z/last", "x"))
	at := h.createSnapshot("s", "a/")
	var mutations []object.Mutation
	for index := range 20_000 {
		mutations = append(mutations, newPut(fmt.Sprint("a/new/", index), ""))
	}
	h.applyMutations(append(mutations, object.Mutation{Kind: object.Delete, Key: "a/z/last"})...)
	// The first checkpoint leaves a short history, because these writes exceed its limit.
	h.checkpointPartitions()
	h.checkpointPartitions()
	for delimiter, expected := range map[string][]string{"": {"a/", "a/first", "a/z/", "a/z/last"}, "/": {"a/", "a/first", "a/z/"}} {
		entries, roundCount := h.listMerged([]int{0, 1}, object.ListRequest{Prefix: "a/", Delimiter: delimiter, Limit: 100, At: at})
		var keys []string
		for _, entry := range entries {
			keys = append(keys, entry.Key)
		}
		require.Equal(t, expected, keys)
		require.Greater(t, roundCount, 2)
	}
}

func TestPolicyCountIsLimitedInEveryPartition(t *testing.T) {
	h := newHarness(t, 2)
	for start := 0; start < object.MaxPolicyCount; start += 256 {
		var batch []object.Transaction
		for index := range 256 {
			batch = append(batch, h.newPolicyChange(object.Put, fmt.Sprint(start+index), object.Policy{}))
		}
		h.appendBatch(batch...)
		h.applyLog()
	}
	require.Equal(t, object.StatusTooLarge, h.commitTransaction(h.newPolicyChange(object.Put, "last", object.Policy{})).Status)
	h.deleteSnapshot("0")
	h.createSnapshot("last", "")
	for _, e := range h.executors {
		require.Len(t, e.GetPolicies().GetPolicies(object.PolicySnapshot), object.MaxPolicyCount)
	}
}

// Patches, relayouts and restores make the versions of one file share pages in every way.
func TestSnapshotsSharePagesAndReleaseThem(t *testing.T) {
	type savedFile struct {
		version object.Timestamp
		content []byte
	}
	h, random := newHarness(t, 1), rand.New(rand.NewPCG(5, 0))
	value := newRandomValue(random, 3000)
	current := savedFile{h.commitTransaction(h.newTransaction(nil, object.Mutation{Key: "file", Value: value})).Version, expandValue(value)}
	h.checkpointPartitions()
	pageCount := h.countPages(0)
	h.createSnapshot("0", "")
	saved := map[string]savedFile{"0": current}
	current.version = h.commitTransaction(h.newTransaction(nil, object.Mutation{Kind: object.SetAttributes, Key: "file"})).Version
	h.checkpointPartitions()
	require.Equal(t, pageCount, h.countPages(0), "a retained version has pages of its own")

	for step := range 600 {
		name := fmt.Sprint(random.IntN(4))
		old, exists := saved[name]
		mutation := object.Mutation{Key: "file"}
		switch choice := random.IntN(10); {
		case choice == 0 && exists:
			h.deleteSnapshot(name)
			delete(saved, name)
			h.applyMutations(append(h.findUnneededVersions(0), newPut("other", ""))...)
		case choice < 3 && !exists:
			h.createSnapshot(name, "")
			saved[name] = current
		case choice == 3 && exists:
			mutation.MarkRestore(old.version)
			h.applyMutations(mutation)
			record, err := h.executors[0].Peek("file")
			require.NoError(t, err)
			current = savedFile{record.Version, old.content}
		case choice == 4 && exists && old.version != current.version && len(old.content) > 0:
			key, offset := object.GetRetainedKey("file", old.version), random.Int64N(int64(len(old.content)))
			replaced := h.queryRange(h.executors[0], key, offset, offset+1)
			moved := object.Value{{Length: 1, Block: testBlock, Offset: int64(old.content[offset])}}
			h.applyMutations(object.Mutation{Kind: object.Relayout, Key: key, Number: offset, Digest: replaced.GetDigest(), Value: moved})
		default:
			mutation, current.content = drawMutation(random, current.content)
			current.version = h.appendBatch(h.newTransaction(nil, mutation))
			h.runExecutor(0)
		}
		h.checkpoint(0, random.IntN(3) == 0, 0)
		if random.IntN(20) == 0 {
			h.restartExecutor(0)
		}
		h.applyLog()
		for _, file := range append(slices.Collect(maps.Values(saved)), current) {
			page, err := h.executors[0].QueryExtents(&object.ExtentQuery{Key: "file", Version: file.version, End: object.MaxObjectSize})
			require.NoError(t, err, "step %d", step)
			actual := expandValue(append(page.Spans, object.Span{})[0].Value)
			require.True(t, bytes.Equal(file.content, actual), "step %d: version %d differs", step, file.version)
		}
	}
	h.checkpointPartitions()
	h.copyPart(cluster.GetPartition("file", 2), 2)
	for name := range saved {
		h.deleteSnapshot(name)
	}
	h.applyMutations(object.Mutation{Kind: object.Delete, Key: "file"})
	h.pruneAndCheckpoint()
	for _, store := range h.stores {
		snapshot, err := store.NewSnapshot()
		require.NoError(t, err)
		require.NoError(t, snapshot.Read([]byte("p"), []byte("r"), func(iterator executor.Iterator) error {
			require.False(t, iterator.SeekGE([]byte("p")), "a page or its count remains after the last version")
			return nil
		}))
	}
}
