package executor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// readShape describes a directory and a read of it.
type readShape struct {
	KeyCount, KeyLength, AttributeCount, AttributeSize, ExtentCount, InlineSize int
	// DeletedCount keys from the first are deleted after the last checkpoint.
	DeletedCount int
	// GroupLength keys share each subdirectory, which a listing folds if Delimiter is a slash.
	GroupLength, Limit int
	Delimiter          string
}

// mutate returns the shape with about half of its fields drawn anew.
func (s readShape) mutate(random *rand.Rand) readShape {
	draw := func(field *int, maximum int) {
		if *field == 0 || random.IntN(2) == 0 {
			*field = max(1, drawElement(random, 1, maximum, maximum>>random.IntN(12)))
		}
	}
	draw(&s.KeyCount, 8192)
	draw(&s.KeyLength, object.MaxKeyLength-32)
	draw(&s.AttributeCount, object.MaxAttributeCount)
	draw(&s.AttributeSize, object.MaxAttributesSize*3/4)
	draw(&s.ExtentCount, 4096)
	draw(&s.InlineSize, object.MaxInlineSize)
	draw(&s.DeletedCount, 8192)
	draw(&s.GroupLength, 1024)
	draw(&s.Limit, object.MaxListLimit)
	s.Delimiter = drawElement(random, "", "/")
	const maxStateSize = 8 << 20
	objectSize := s.KeyLength + s.AttributeSize + s.InlineSize + 64*(s.ExtentCount+s.AttributeCount)
	s.KeyCount = min(s.KeyCount, maxStateSize/objectSize)
	return s
}

func (s readShape) getKey(index int) string {
	return fmt.Sprintf("d/%05d/%05d%s", index/s.GroupLength, index, strings.Repeat("k", s.KeyLength))
}

// createState leaves the objects in the store, and the tombstones in memory.
func (s readShape) createState(h *harness) *countingStore {
	put := newPut("", strings.Repeat("v", s.InlineSize))
	for index := range s.ExtentCount - 1 {
		put.Value = append(put.Value, object.Extent{Length: 1, Offset: int64(2 * index), Block: testBlock})
	}
	for index := range s.AttributeCount {
		name, value := fmt.Sprintf("%04d", index), strings.Repeat("a", s.AttributeSize/s.AttributeCount)
		put.Attributes.Extended = append(put.Attributes.Extended, object.ExtendedAttribute{Name: name, Value: value})
	}
	puts, deletes := slices.Repeat([]object.Mutation{put}, s.KeyCount), []object.Mutation{newDelete("absent")}
	for index := range puts {
		puts[index].Key = s.getKey(index)
		if index < min(s.DeletedCount, s.KeyCount-1) {
			deletes = append(deletes, newDelete(puts[index].Key), newDelete(object.GetParent(puts[index].Key)))
		}
	}
	for chunk := range slices.Chunk(puts, 16) {
		h.applyMutations(chunk...)
	}
	store := h.reopenCold()
	for chunk := range slices.Chunk(deletes, 16) {
		h.applyMutations(chunk...)
	}
	return store
}

// measure returns the largest ratio of a read's work to its bound.
func (s readShape) measure(t *testing.T) (worst float64) {
	// A record is loaded, decoded and encoded. A tombstone costs a copy of its key and a step in the store.
	const maxOneRecordWork, maxEntryWork = 1 << 20, 6 << 10
	tombstoneWork := int64(min(s.DeletedCount, s.KeyCount) * 2 * (s.KeyLength + 64 + storeAccessWork))
	h := newHarness(t, 1)
	store, e := s.createState(h), h.executors[0]
	requireBound := func(name string, bound int64, read func()) {
		work := store.measureWork(read)
		require.LessOrEqual(t, work, bound, "work of %s with %+v", name, s)
		worst = max(worst, float64(work)/float64(bound))
	}
	requireBound("a listing", maxOneRecordWork+maxEntryWork*int64(s.Limit)+tombstoneWork, func() {
		page, err := h.listPage(0, object.ListRequest{Prefix: "d/", After: "d/", Delimiter: s.Delimiter, Limit: s.Limit})
		require.NoError(t, err)
		require.NotEmpty(t, page.Entries)
		codec.Append(nil, &page)
	})
	requireBound("a lookup", maxOneRecordWork, func() {
		record, err := e.Peek(s.getKey(s.KeyCount - 1))
		require.NoError(t, err)
		codec.Append(nil, record)
	})
	requireBound("a directory's times", 16<<10, func() { h.getTimes("d/") })
	return worst
}

func TestI10SearchFindsNoReadThatExceedsItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(*searchSeed, 0))
	small := readShape{KeyLength: 1, AttributeCount: 1, ExtentCount: 1, InlineSize: 1, GroupLength: 1024, Limit: 128}
	largeAttributes, folded := small, small
	largeAttributes.KeyCount, largeAttributes.AttributeSize = 128, 60_000
	folded.KeyCount, folded.Delimiter = 8192, "/"
	folded.measure(t)
	worst, worstRatio := largeAttributes, largeAttributes.measure(t)
	for step := range 2 * *searchStepCount {
		// Every other step starts afresh, to leave a local maximum.
		shape := []readShape{worst, {}}[step%2].mutate(random)
		ratio := shape.measure(t)
		if ratio > worstRatio {
			worst, worstRatio = shape, ratio
		}
	}
	t.Logf("%.0f%% of the bound: %+v", 100*worstRatio, worst)
}

func TestListingOfAQueueDoesNotPassItsTombstonesAgain(t *testing.T) {
	const keyCount, stepLength = 10_000, 100
	h := newHarness(t, 1)
	var puts, deletes []object.Mutation
	for index := range keyCount {
		key := fmt.Sprintf("queue/%05d", index)
		puts, deletes = append(puts, newPut(key, "")), append(deletes, newDelete(key))
	}
	h.applyMutations(append(puts, newPut("queue/last", ""))...)
	store := h.reopenCold()
	var first string
	listFirst := func() {
		page, err := h.listPage(0, object.ListRequest{Prefix: "queue/", Limit: 2})
		require.NoError(t, err)
		first = page.Entries[1].Key
	}
	var works []int64
	for step := range slices.Chunk(deletes, stepLength) {
		h.applyMutations(step...)
		works = append(works, store.measureWork(listFirst))
	}
	require.Equal(t, "queue/last", first)
	// The first listing also fills the caches.
	require.Less(t, works[len(works)-1], 2*works[1])
	h.applyMutations(puts[keyCount/2])
	listFirst()
	require.Equal(t, puts[keyCount/2].Key, first)
}

func TestReadsOfAFutureSnapshotDisplaceNoOtherRead(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(newPut("key", "old"))
	e, future, rejectionCount := h.executors[0], h.closed.Add(time.Hour), 0
	countRejection := func(err error) {
		require.ErrorIs(t, err, object.ErrOverloaded)
		rejectionCount++
	}
	for range 70_000 {
		e.Lookup("key", future, h.closed, func(_ *object.Record, err error) { countRejection(err) })
		request := object.ListRequest{Limit: 1, At: future}
		e.List(request, "", h.closed, runAtOnce, func(_ executor.PartialPage, err error) { countRejection(err) })
	}
	require.Greater(t, rejectionCount, 100_000)
	h.appendBatch(h.newTransaction(nil, newPut("key", "new")))
	e.Receive(h.closed, h.decodeLastBatch())
	latest, snapshot := h.startLookup("key", executor.Latest, h.closed), h.startLookup("key", h.closed, h.closed)
	h.applyLog()
	require.Equal(t, []string{"new", "new"}, []string{*latest, *snapshot})
}

func TestScansAreBoundedByTheMemoryThatTheyKeep(t *testing.T) {
	h := newHarness(t, 1)
	for index := range 128 {
		h.applyMutations(newPut(fmt.Sprint("large/", index), strings.Repeat("v", object.MaxInlineSize)))
	}
	var session uint64
	openScans := func(prefix string) (err error) {
		for count := 0; count < 16 && err == nil; count++ {
			session++
			_, err = h.executors[0].Scan(0, executor.Cursor{Session: session}, prefix, h.closed)
		}
		return err
	}
	require.NoError(t, openScans("small/"))
	require.ErrorIs(t, openScans("large/"), object.ErrOverloaded)
}
