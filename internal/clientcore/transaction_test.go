package clientcore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestConditionsAndCountersOnDestagedValues(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c, ctx, large := cluster.NewClient(t, 0), t.Context(), objecttest.GenerateBytes(5, 1<<20)
	putObject(t, c, "seats", []byte("...."))
	putObject(t, c, "stock", []byte("2"))
	putObject(t, c, "large", large)
	reserve := func(seat int64) (clientcore.CommitResult, error) {
		// The node remembers these keys as inline, so later calls are stale at first.
		requireError(t, "DestageKey", errors.Join(cluster.Storage.DestageKey(ctx, "stock"), cluster.Storage.DestageKey(ctx, "seats")), nil)
		return c.Commit(ctx, clientcore.Transaction{
			Conditions: []clientcore.Condition{
				clientcore.IfBytes("seats", seat, []byte(".")), clientcore.IfCounterAtLeast("stock", 1),
				clientcore.IfBytes("large", 1000, large[1000:1100]), clientcore.IfBytes("large", 1050, large[1050:1200]),
			},
			Mutations: []clientcore.Mutation{clientcore.Patch("seats", seat, clientcore.Bytes([]byte("X"))), clientcore.Add("stock", -1)},
		})
	}
	_, err := c.Apply(ctx, clientcore.Add("stock", 0))
	requireError(t, "Add", err, nil)
	for _, step := range []struct {
		seat, expectedStock int64
		failedKey           string
	}{{1, 1, ""}, {1, 0, "seats"}, {3, 0, ""}, {0, 0, "stock"}} {
		result, err := reserve(step.seat)
		conflict := new(clientcore.ConflictError)
		if errors.As(err, &conflict) != (err != nil) || conflict.Key != step.failedKey || result.GetNumber(1) != step.expectedStock {
			t.Errorf("reserve(%d) = %+v, %v; expected %+v", step.seat, result, err, step)
		}
	}
	requireContent(t, c, "seats", []byte(".X.X"))
}

func TestH23CopyIsPreparedAgainAfterCompaction(t *testing.T) {
	var beforeSubmit atomic.Pointer[func()]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: wrapSubmit(
		func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
			if hook := beforeSubmit.Swap(nil); hook != nil {
				(*hook)()
			}
			return next.Submit(ctx, transaction)
		})})
	c, expected := cluster.NewClient(t, 0), objecttest.GenerateBytes(6, 1<<20)
	before := putObject(t, c, "source", expected)
	cluster.Metadata.AdvanceLogTime(time.Hour)
	compact := func() {
		if err := cluster.Storage.DestageKey(t.Context(), "source"); err != nil {
			t.Error(err)
		}
		collectGarbage(t, cluster, 0)
	}
	beforeSubmit.Store(&compact)
	_, err := c.Rename(t.Context(), "source", "destination")
	requireError(t, "Rename", err, nil)
	requireContent(t, c, "destination", expected)
	if after, _ := c.Stat(t.Context(), "destination"); after.FileID != before.FileID || after.ModifyTime != before.ModifyTime || cluster.Storage.GetBlockCount() != 1 {
		t.Errorf("renamed object is %+v in %d blocks, expected the identity of %+v in 1", after, cluster.Storage.GetBlockCount(), before)
	}
	_, err = c.Apply(t.Context(), clientcore.Put("copy", clientcore.CopyOf("source", before)))
	requireError(t, "copy of a version that is gone", err, clientcore.ErrConflict)
}

func TestConcatenationAndExpiredUploads(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c, ctx, large := cluster.NewClient(t, 0), t.Context(), objecttest.GenerateBytes(7, 5<<20)
	copied := clientcore.CopyOf("part", putObject(t, c, "part", []byte("0123456789")))
	uploaded, err := c.Upload(ctx, bytes.NewReader(large))
	requireError(t, "Upload", err, nil)
	value := clientcore.Concat(copied.Slice(2, 3), clientcore.Zeros(2), uploaded.Slice(100, 1<<40), clientcore.Bytes([]byte("end")))
	expected := slices.Concat([]byte("234\x00\x00"), large[100:], []byte("end"))
	if data, err := c.ReadValue(ctx, value); err != nil || !bytes.Equal(data, expected) {
		t.Errorf("ReadValue = %d bytes, %v", len(data), err)
	}
	_, err = c.Apply(ctx, clientcore.Put("joined", value))
	requireError(t, "Put", err, nil)
	requireContent(t, c, "joined", expected)
	cluster.Metadata.AdvanceLogTime(time.Hour)
	for name, late := range map[string]clientcore.Value{"alone": uploaded, "with a copy": value} {
		_, err = c.Apply(ctx, clientcore.Put("late", late))
		requireError(t, "Put of an expired upload "+name, err, clientcore.ErrExpired)
	}
}

func TestTransactionsLargerThanALogEntry(t *testing.T) {
	const objectCount, objectSize = 300, 60 << 10
	c, ctx, data := clienttest.New(t), t.Context(), objecttest.GenerateBytes(8, objectCount*objectSize)
	var moves, puts []clientcore.Mutation
	for index, content := range slices.Collect(slices.Chunk(data, objectSize)) {
		key := fmt.Sprint("old/", index)
		moves = append(moves, clientcore.Move(key, fmt.Sprint("moved/", index), putObject(t, c, key, content))...)
		puts = append(puts, clientcore.Put(fmt.Sprint("put/", index), clientcore.Bytes(content)))
	}
	_, err := c.Apply(ctx, append(moves, puts...)...)
	requireError(t, "Apply", err, nil)
	for index, content := range slices.Collect(slices.Chunk(data, objectSize)) {
		requireContent(t, c, fmt.Sprint("moved/", index), content)
		requireContent(t, c, fmt.Sprint("put/", index), content)
		_, err := c.Apply(ctx, clientcore.Append("log", clientcore.Bytes(content)))
		requireError(t, "Append past the inline limit of a record", err, nil)
	}
	requireContent(t, c, "log", data)
}

func TestUploadOutlastsItsBlockDeadlines(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/"}))
	uploader, expected := c.NewUploader(t.Context()), objecttest.GenerateBytes(9, 20<<20)
	for step, part := range slices.Collect(slices.Chunk(expected, 5<<20)) {
		_, err := uploader.Write(part)
		requireError(t, "Write", err, nil)
		var flushed clientcore.Value
		if step == 2 {
			flushed, err = uploader.Flush()
			requireError(t, "Flush", err, nil)
		}
		requireError(t, "StageBlocks", uploader.StageBlocks(), nil)
		if step == 2 {
			_, err = c.Apply(t.Context(), clientcore.Put("mine/partial", flushed))
			requireError(t, "Put of a value flushed before staging", err, nil)
		}
		collectGarbage(t, cluster, 6*time.Minute)
	}
	value, err := uploader.Flush()
	requireError(t, "Flush", err, nil)
	_, err = c.Apply(t.Context(), clientcore.Put("mine/whole", value))
	requireError(t, "Put", errors.Join(err, uploader.Close()), nil)
	requireContent(t, c, "mine/partial", expected[:15<<20])
	requireContent(t, c, "mine/whole", expected)
}

func TestContendedUpdatesAllApply(t *testing.T) {
	const writersPerSite, updatesPerWriter = 8, 5
	cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2, CommitDelay: 2 * time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var writers sync.WaitGroup
	for site := range 3 {
		c := cluster.NewClient(t, site)
		for range writersPerSite {
			writers.Go(func() {
				for range updatesPerWriter {
					if err := incrementBookings(ctx, c, new(int)); err != nil {
						t.Errorf("Update in site %d = %v", site, err)
					}
				}
			})
		}
	}
	writers.Wait()
	requireContent(t, cluster.NewClient(t, 0), "bookings", bytes.Repeat([]byte("x"), 3*writersPerSite*updatesPerWriter))
}

func TestReadersOfAnUpdatedKeyDoNotQueueBehindCommits(t *testing.T) {
	const transactionCount = 200
	var waitingCount atomic.Int64
	release := make(chan struct{})
	c := clienttest.Start(t, clienttest.Options{WrapMetadata: wrapSubmit(
		func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
			if transaction.Mutations[0].Key != "bookings" {
				if waitingCount.Add(1) == transactionCount {
					close(release)
				}
				select {
				case <-release:
				case <-ctx.Done():
					return object.Outcome{}, object.ErrUnknownOutcome
				}
			}
			return next.Submit(ctx, transaction)
		})}).NewClient(t, 0)
	requireError(t, "Update", incrementBookings(t.Context(), c, new(int)), nil)
	var transactions sync.WaitGroup
	for index := range transactionCount {
		transactions.Go(func() {
			if _, err := c.Update(t.Context(), func(tx *clientcore.Tx) error {
				tx.Put(fmt.Sprint("report/", index), nil)
				return getError(tx.Get(t.Context(), "bookings"))
			}); err != nil {
				t.Errorf("Update %d = %v", index, err)
			}
		})
	}
	transactions.Wait()
}

func TestUpdateHidesErrorsFromInconsistentReads(t *testing.T) {
	c, ctx, runCount := clienttest.New(t), t.Context(), 0
	errInvariant, errDecision := errors.New("a differs from b"), errors.New("decision")
	addToBoth := func() error {
		_, err := c.Apply(ctx, clientcore.Add("a", 1), clientcore.Add("b", 1))
		return err
	}
	requireError(t, "Apply", addToBoth(), nil)
	_, err := c.Update(ctx, func(tx *clientcore.Tx) error {
		a, _ := tx.Get(ctx, "a")
		runCount++
		if runCount == 1 {
			requireError(t, "Apply", addToBoth(), nil)
		}
		if b, _ := tx.Get(ctx, "b"); !bytes.Equal(a.Data, b.Data) {
			return errInvariant
		}
		return errDecision
	})
	requireError(t, "Update", err, errDecision)
}

func TestTxConflictsOnlyWithWhatItRead(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	for name, testCase := range map[string]struct {
		concurrent clientcore.Mutation
		expected   error
	}{
		"other bytes":   {clientcore.Patch("map", 0, clientcore.Bytes([]byte("X"))), nil},
		"same bytes":    {clientcore.Patch("map", 2, clientcore.Bytes([]byte("X"))), clientcore.ErrConflict},
		"absent key":    {clientcore.Put("absent", clientcore.Value{}), clientcore.ErrConflict},
		"listed prefix": {clientcore.Put("listed/new", clientcore.Value{}), clientcore.ErrConflict},
	} {
		_, err := c.Apply(ctx, clientcore.Put("map", clientcore.Bytes([]byte("...."))), clientcore.Delete("absent"))
		tx := c.Begin()
		_, rangeErr := tx.GetRange(ctx, "map", 2, 2)
		_, listErr := tx.List(ctx, clientcore.ListRequest{Prefix: "listed/"})
		_, readErr := tx.ReadMany(ctx, clientcore.ReadRequest{Key: "absent"})
		_, applyErr := c.Apply(ctx, testCase.concurrent)
		requireError(t, name, errors.Join(err, rangeErr, listErr, readErr, applyErr), nil)
		tx.Put("result", nil)
		_, err = tx.Commit(ctx)
		requireError(t, "Commit after a write to "+name, err, testCase.expected)
	}
}

func TestTxReadsItsOwnMutations(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	putObject(t, c, "key", []byte("100"))
	tx := c.Begin()
	for _, step := range []struct {
		mutation clientcore.Mutation
		expected string
	}{
		{clientcore.Add("key", 23), "123"}, {clientcore.Append("key", clientcore.Bytes([]byte("45"))), "12345"},
		{clientcore.Patch("key", 1, clientcore.Bytes([]byte("x"))), "1x345"}, {clientcore.Truncate("key", 2), "1x"},
		{clientcore.Delete("key"), ""}, {clientcore.Put("key", clientcore.Bytes([]byte("new"))), "new"},
	} {
		tx.Apply(step.mutation)
		if actual, err := tx.Get(ctx, "key"); string(actual.Data) != step.expected || errors.Is(err, clientcore.ErrNotFound) != (step.expected == "") {
			t.Errorf("Get = %q, %v; expected %q", actual.Data, err, step.expected)
		}
	}
	_, err := tx.Commit(ctx)
	requireError(t, "Commit", err, nil)
	requireContent(t, c, "key", []byte("new"))
}

func TestIfGenerationHoldsUntilTheContentIsReplaced(t *testing.T) {
	c, content := clienttest.New(t), clientcore.Bytes([]byte("new"))
	for _, testCase := range []struct {
		name, checkedKey string
		getMutations     func(clientcore.Info) []clientcore.Mutation
		expected         error
	}{
		{"patch", "a", func(clientcore.Info) []clientcore.Mutation {
			return []clientcore.Mutation{clientcore.Patch("a", 1, content)}
		}, nil},
		{"append", "a", func(clientcore.Info) []clientcore.Mutation {
			return []clientcore.Mutation{clientcore.Append("a", content)}
		}, nil},
		{"move", "b", func(info clientcore.Info) []clientcore.Mutation { return clientcore.Move("a", "b", info) }, nil},
		{"put", "a", func(clientcore.Info) []clientcore.Mutation {
			return []clientcore.Mutation{clientcore.Put("a", content)}
		}, clientcore.ErrConflict},
		{"delete", "a", func(clientcore.Info) []clientcore.Mutation { return []clientcore.Mutation{clientcore.Delete("a")} }, clientcore.ErrConflict},
	} {
		info := putObject(t, c, "a", []byte("old"))
		_, err := c.Apply(t.Context(), testCase.getMutations(info)...)
		requireError(t, testCase.name, err, nil)
		_, err = c.Commit(t.Context(), clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfGeneration(testCase.checkedKey, info.Generation)}})
		requireError(t, "IfGeneration after "+testCase.name, err, testCase.expected)
	}
}
