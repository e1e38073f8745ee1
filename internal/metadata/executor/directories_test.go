package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func runAtOnce(run func()) { run() }

// readTimes merges the shares of executors. isComplete is false if one of them waits.
func (h *harness) readTimes(executors []*executor.Executor, directory string) (_ object.Attributes, isComplete bool) {
	var merged object.DirectoryTimes
	replyCount := 0
	for _, e := range executors {
		e.GetDirectoryTimes([]string{directory}, h.closed, runAtOnce, func(times []object.DirectoryTimes, err error) {
			require.NoError(h, err)
			merged.Merge(times[0])
			replyCount++
		})
	}
	var attributes object.Attributes
	merged.ApplyTo(&attributes)
	return attributes, replyCount == len(executors)
}

func (h *harness) getTimes(directory string) object.Attributes {
	h.Helper()
	attributes, isComplete := h.readTimes(h.executors, directory)
	require.True(h, isComplete, "the times of %q are known without a wait", directory)
	return attributes
}

func (h *harness) commitAt(wallTime time.Duration, mutations ...object.Mutation) {
	h.Helper()
	transaction := h.newTransaction(nil, mutations...)
	transaction.WallTime = int64(wallTime)
	require.Equal(h, object.StatusApplied, h.commitTransaction(transaction).Status)
}

func newDelete(key string) object.Mutation { return object.Mutation{Kind: object.Delete, Key: key} }

func listFileIDs(model *serialModel, directory string) map[string]uint64 {
	fileIDs := make(map[string]uint64)
	for key, record := range model.records {
		if key == directory || object.GetParent(key) == directory {
			fileIDs[key] = record.FileID
		}
	}
	return fileIDs
}

// The writers' clocks step by up to an hour in both directions, and executors checkpoint and crash.
func TestDirectoryTimeRisesExactlyWhenEntriesChange(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHarness(t, 1+random.IntN(4))
		model := newSerialModel()
		entries, times := make(map[string]map[string]uint64), make(map[string]object.Attributes)
		for range 200 {
			transaction := drawTransaction(h, random, model)
			transaction.WallTime = int64(time.Hour) + random.Int64N(int64(time.Hour))
			h.commitTransaction(transaction)
			model.execute(&h.log[len(h.log)-1][0])
			switch partition, choice := random.IntN(len(h.executors)), random.IntN(10); choice {
			case 0, 1:
				h.checkpoint(partition, choice == 0, 0)
			case 2:
				h.restartExecutor(partition)
				h.applyLog()
			}
			for _, directory := range []string{"", "a/", "a/b/", "f/", "f/h/"} {
				current, actual, previous := listFileIDs(model, directory), h.getTimes(directory), times[directory]
				if fmt.Sprint(current) == fmt.Sprint(entries[directory]) {
					require.GreaterOrEqual(t, actual.ModifyTime, previous.ModifyTime, "seed %d, %q", seed, directory)
					isRestored := len(transaction.Mutations) > 1
					require.True(t, isRestored || actual.ModifyTime == previous.ModifyTime, "seed %d, %q", seed, directory)
				} else {
					require.Greater(t, actual.ModifyTime, previous.ModifyTime, "seed %d, %q", seed, directory)
				}
				require.GreaterOrEqual(t, actual.ChangeTime, max(previous.ChangeTime, actual.ModifyTime))
				entries[directory], times[directory] = current, actual
			}
		}
	}
}

func TestDirectoryTimeFollowsTheWallClockAndExplicitTimes(t *testing.T) {
	h := newHarness(t, 3)
	setTime := object.Mutation{Kind: object.SetAttributes, Key: "d/", Mask: object.SetModifyTime}
	setTime.Attributes.ModifyTime = int64(100 * time.Hour)
	for index, step := range []struct {
		name                   string
		mutation               object.Mutation
		modifyHour, changeHour int64
	}{
		{"create", newPut("d/a", ""), 1, 1},
		{"rewrite", newPut("d/a", "new"), 1, 1},
		{"chmod", object.Mutation{Kind: object.SetAttributes, Key: "d/", Mask: object.SetMode}, 1, 3},
		{"utimes", setTime, 100, 4},
		{"implied subdirectory", newPut("d/e/a", ""), 5, 5},
		{"create in the subdirectory", newPut("d/e/b", ""), 5, 5},
		{"utimes with the same time", setTime, 100, 7},
		{"delete of an absent key", newDelete("d/b"), 100, 7},
		{"delete", newDelete("d/a"), 9, 9},
	} {
		h.commitAt(time.Duration(index+1)*time.Hour, step.mutation)
		actual := h.getTimes("d/")
		require.Equal(t, step.modifyHour*int64(time.Hour), actual.ModifyTime, "ModifyTime after %s", step.name)
		require.Equal(t, step.changeHour*int64(time.Hour), actual.ChangeTime, "ChangeTime after %s", step.name)
	}
}

func TestDirectoryTimesWaitForReportedAndUnstableChanges(t *testing.T) {
	h := newHarness(t, 1)
	h.commitAt(time.Hour, newPut("d/e/a", ""))
	h.appendBatch(h.newTransaction(nil, newPut("d/e/b", "")))
	h.executors[0].Receive(h.closed, h.decodeLastBatch())
	// The batch would create d/e/ only if that were missing.
	h.getTimes("d/")
	_, isComplete := h.readTimes(h.executors, "d/e/")
	require.False(t, isComplete, "the times were returned before the batch was applied")
	h.runExecutor(0)
	_, isComplete = h.readTimes(h.executors, "d/e/")
	require.False(t, isComplete, "the times were returned before the batch was stable")
	h.applyLog()
	require.Greater(t, h.getTimes("d/e/").ModifyTime, int64(time.Hour))
}

// The partitions without a vote get filtered batches.
func TestH32LegacyEntriesRecordNoDirectoryTimes(t *testing.T) {
	h := newHarness(t, 4)
	transaction := h.newTransaction(nil, newPut("a/b/c/d/e", ""))
	transaction.IsLegacy, transaction.WallTime = true, int64(time.Hour)
	h.commitTransaction(transaction)
	for directory := range object.IterateParents("a/b/c/d/e") {
		require.Zero(t, h.getTimes(directory), "times of %q", directory)
	}
}

func TestDirectoryTimesSurviveASplit(t *testing.T) {
	h := newHarness(t, 1)
	h.commitAt(2*time.Hour, newPut("d/first", ""))
	h.checkpoint(0, true, 0)
	for index := range 3 {
		h.copyPart(index, 3)
	}
	for index := range 8 {
		expected, _ := h.readTimes(h.executors[:1], "d/")
		actual, _ := h.readTimes(h.executors[1:], "d/")
		require.Equal(t, expected, actual)
		require.GreaterOrEqual(t, actual.ModifyTime, int64(2*time.Hour)+int64(index))
		h.commitAt(time.Hour, newPut(fmt.Sprint("d/", index), ""))
	}
}

func TestTimesOfARemovedDirectoryAreDeleted(t *testing.T) {
	h := newHarness(t, 2)
	listRemoved := func() (removed []string) {
		for partition, e := range h.executors {
			h.checkpoint(partition, true, 0)
			directories, err := e.ListRemovedDirectories("", 10)
			require.NoError(t, err)
			removed = append(removed, directories...)
		}
		return removed
	}
	h.commitAt(time.Hour, newPut(h.findKey("d/", 0), ""), newPut(h.findKey("d/", 1), ""), newPut("e/", ""))
	h.commitAt(time.Hour, newDelete("d/"), newDelete("e/"))
	h.commitAt(time.Hour, newPut("e/a", ""))
	require.Equal(t, []string{"d/"}, listRemoved())
	h.commitTransaction(h.newTransaction([]object.Condition{
		{Kind: object.IfPrefixUnchanged, Key: "d/", Version: h.closed, Number: object.DeletesDirectoryTimes},
	}))
	require.Zero(t, h.getTimes("d/"), "times before the checkpoint")
	require.Empty(t, listRemoved())
	require.Zero(t, h.getTimes("d/"), "times after the checkpoint")
	require.NotZero(t, h.getTimes("e/"))
}

func FuzzDirectoryTimesReply(f *testing.F) {
	codectest.FuzzMessage(f, object.DirectoryTimesReply{Times: make([]object.DirectoryTimes, 2)})
}
