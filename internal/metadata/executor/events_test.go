package executor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// readEvents merges the events of the partitions at indexes as the router does, up to the stable position.
func (h *harness) readEvents(indexes []int, prefix string, after object.Timestamp) (events []object.Event, _ error) {
	for after < h.stable.Get() {
		pages := make([]object.EventPage, len(indexes))
		for position, index := range indexes {
			var err error
			if pages[position], err = h.executors[index].ReadEvents(prefix, after); err != nil {
				return nil, err
			}
		}
		page := object.MergeEventPages(pages...)
		require.Greater(h, page.Through, after)
		events, after = append(events, page.Events...), page.Through
	}
	return events, nil
}

// getEvents returns the differences between the model's consecutive states.
func (m *snapshotModel) getEvents(prefix string, after object.Timestamp) (events []object.Event) {
	var before map[string]*object.Record
	for _, state := range m.states {
		var changed []object.Event
		for key, record := range state.records {
			if record.Version != before[key].GetVersion() {
				changed = append(changed, object.Event{Key: key, Version: state.version, Size: record.Size})
			}
		}
		for key := range before {
			if state.records[key] == nil {
				changed = append(changed, object.Event{Key: key, Version: state.version, IsDelete: true})
			}
		}
		slices.SortFunc(changed, func(a, b object.Event) int { return strings.Compare(a.Key, b.Key) })
		events, before = append(events, changed...), state.records
	}
	return slices.DeleteFunc(events, func(event object.Event) bool {
		return event.Version <= after || !strings.HasPrefix(event.Key, prefix) || strings.HasPrefix(event.Key, object.ReservedPrefix)
	})
}

func compareEvents(h *harness, random *rand.Rand, model *snapshotModel, indexes []int) {
	prefix, after := drawElement(random, "", "a", "a/b/"), drawElement(random, model.states...).version
	actual, err := h.readEvents(indexes, prefix, after)
	require.NoError(h, err)
	h.requireEqual(fmt.Sprintf("events under %q after %d", prefix, after), actual, model.getEvents(prefix, after))
}

func TestEventsWaitUntilStable(t *testing.T) {
	h := newHarness(t, 1)
	h.clusterVersion = protocol.V6
	h.applyMutations(newPut("first", ""))
	e, cursor := h.executors[0], h.closed
	advance := e.GetAdvance(cursor)
	require.Same(t, advance, e.GetAdvance(cursor))
	version := h.appendBatch(h.newTransaction(nil, newPut("second", "12")))
	h.runExecutor(0)
	page, err := e.ReadEvents("", cursor)
	require.NoError(t, err)
	require.Empty(t, page.Events)
	require.Equal(t, cursor, page.Through)

	h.stable.Advance(h.closed)
	<-advance.Done
	require.Nil(t, e.GetAdvance(cursor))
	page, err = e.ReadEvents("", cursor)
	require.NoError(t, err)
	require.Equal(t, []object.Event{{Key: "second", Version: version, Size: 2}}, page.Events)
}

func TestOldEventsExpire(t *testing.T) {
	const eventLogSize, roundCount, keyCount = 1 << 20, 40, 100
	h := newHarness(t, 1)
	h.clusterVersion = protocol.V6
	var err error
	h.executors[0], err = executor.Open(executor.Config{
		Partition: h.partitions[0], Store: h.stores[0], Stable: &h.stable, FlushInterval: time.Minute, EventLogSize: eventLogSize,
	})
	require.NoError(t, err)
	var cursors []object.Timestamp
	for range roundCount {
		cursors = append(cursors, h.closed)
		var puts []object.Mutation
		for index := range keyCount {
			puts = append(puts, newPut(fmt.Sprintf("%0500d", index), ""))
		}
		h.applyMutations(puts...)
		h.checkpointPartitions()
	}
	h.restartExecutor(0)
	requireRounds := func(expired, kept, eventCount int) {
		_, err := h.readEvents([]int{0}, "", cursors[expired])
		require.ErrorIs(t, err, object.ErrExpired)
		events, err := h.readEvents([]int{0}, "", cursors[kept])
		require.NoError(t, err)
		require.Len(t, events, eventCount)
	}
	requireRounds(18, 22, (roundCount-22)*keyCount)

	cursors, h.closed = append(cursors, h.closed), h.closed.Add(object.EventRetention+time.Second)
	h.applyMutations(newPut("late", ""))
	h.checkpointPartitions()
	requireRounds(roundCount-1, roundCount, 1)
}

func TestEventsStartAtFinalization(t *testing.T) {
	h := newHarness(t, 1)
	before := h.closed
	h.applyMutations(newPut("unrecorded", ""))
	h.clusterVersion = protocol.V6
	finalized := h.closed
	h.applyMutations(newPut("recorded", ""))
	for range 2 {
		_, err := h.readEvents([]int{0}, "", before)
		require.ErrorIs(t, err, object.ErrExpired)
		events, err := h.readEvents([]int{0}, "", finalized)
		require.NoError(t, err)
		require.Len(t, events, 1)
		h.checkpointPartitions()
		h.restartExecutor(0)
	}
}
