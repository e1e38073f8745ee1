package writebehind

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/test/polltest"
)

// newRandomCall returns a call on a small set of names.
func newRandomCall(random *rand.Rand) (description string, call func(*fileClient) error) {
	getDirectory := func() string { return root + []string{"a/", "b/", "a/c/", "b/c/"}[random.IntN(4)] }
	getFile := func() string {
		return []string{root, getDirectory()}[random.IntN(2)] + []string{"x", "y"}[random.IntN(2)]
	}
	directory, otherDirectory, file, otherFile := getDirectory(), getDirectory(), getFile(), getFile()
	content, number := fmt.Sprint(random.IntN(1000)), random.Int64N(8)
	calls := []func(*fileClient) error{
		func(c *fileClient) error { return c.create(directory, "") },
		func(c *fileClient) error { return c.create(file, content) },
		func(c *fileClient) error { return c.create(file, "") },
		func(c *fileClient) error { return c.append(file, content) },
		func(c *fileClient) error { return c.rewrite(file, content) },
		func(c *fileClient) error {
			return c.change(clientcore.Patch(file, number, clientcore.Bytes([]byte(content))))
		},
		func(c *fileClient) error { return c.change(clientcore.Truncate(file, number)) },
		func(c *fileClient) error {
			return c.change(clientcore.SetAttributes(file, clientcore.Attributes{Mode: 0o100600 + uint32(number)}, clientcore.SetMode))
		},
		func(c *fileClient) error { return c.change(clientcore.Delete(file)) },
		func(c *fileClient) error { return c.rename(file, otherFile) },
		func(c *fileClient) error { return c.removeDirectory(directory) },
		func(c *fileClient) error {
			if strings.HasPrefix(otherDirectory, directory) {
				return nil
			}
			return c.rename(directory, otherDirectory)
		},
	}
	index := random.IntN(len(calls))
	return fmt.Sprintf("call %d on %s %s %s %s", index, directory, otherDirectory, file, otherFile), calls[index]
}

// Batches are delayed at random, and some get an unknown outcome before or after they apply.
func TestRandomCallsMatchDirectCommitsAndLeavePrefixes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, reference := startFixture(t), startFixture(t).other
			var mutex sync.Mutex
			var committedTrees []string
			faults := rand.New(rand.NewPCG(seed, 1))
			f.hook.Store(new(func(submit func() (object.Outcome, error)) (object.Outcome, error) {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Duration(faults.IntN(20)) * time.Millisecond)
				fault := faults.IntN(10)
				if fault == 0 {
					return object.Outcome{}, object.ErrUnknownOutcome
				}
				outcome, err := submit()
				if committedTrees = append(committedTrees, f.other.describeTree(true)); fault == 1 {
					return object.Outcome{}, object.ErrUnknownOutcome
				}
				return outcome, err
			}))
			c, random, expectedTrees := f.startClient(), rand.New(rand.NewPCG(seed, 0)), []string{reference.describeTree(true)}
			for range 300 {
				description, call := newRandomCall(random)
				expectedErr, err := call(reference), call(c)
				// The release of a directory changes its version, after which the mount repeats a rename.
				for attempt := 0; expectedErr == nil && errors.Is(err, clientcore.ErrConflict) && attempt < 3; attempt++ {
					err = call(c)
				}
				require.Equal(t, expectedErr == nil, err == nil, "%s returned %v, expected %v", description, err, expectedErr)
				hasContent := random.IntN(10) == 0
				require.Equal(t, reference.describeTree(hasContent), c.describeTree(hasContent), description)
				expectedTrees = append(expectedTrees, reference.describeTree(true))
			}
			require.NoError(t, c.Queue.Close(t.Context()))
			require.Equal(t, reference.describeTree(true), f.other.describeTree(true))
			mutex.Lock()
			defer mutex.Unlock()
			require.NotEmpty(t, committedTrees)
			for _, tree := range committedTrees {
				index := slices.Index(expectedTrees, tree)
				require.NotEqual(t, -1, index, "a batch has left a state that follows no prefix of the calls:\n%s", tree)
				expectedTrees = expectedTrees[index:]
			}
		})
	}
}

func TestOthersSeeChangesOnlyAfterTheirCommit(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	_, unblock := f.blockBatches()
	require.NoError(t, errors.Join(c.create(root+"d/", ""), c.create(root+"d/f", "first"), c.append(root+"d/f", "+")))
	accepted := c.read(root + "d/f")
	require.Equal(t, "first+", string(accepted.Data))
	require.Equal(t, "root/ 0 0\n", f.other.describeTree(false))
	unblock()
	require.NoError(t, c.Queue.Sync(t.Context(), root))
	committed := f.other.read(root + "d/f")
	require.Equal(t, "first+", string(committed.Data))
	require.Greater(t, committed.Version, accepted.Version)
	require.Equal(t, []any{accepted.FileID, accepted.Generation, accepted.ModifyTime}, []any{committed.FileID, committed.Generation, committed.ModifyTime})
	require.Equal(t, accepted.ChangeTime, c.read(root+"d/f").ChangeTime)
}

func TestDirectoryTimesStayThroughCommitAndRelease(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	getTimes := func(c *fileClient) (attributes clientcore.Attributes) {
		times, err := c.GetDirectoryTimes(t.Context(), root+"d/")
		require.NoError(t, err)
		times[0].ApplyTo(&attributes)
		return attributes
	}
	_, unblock := f.blockBatches()
	require.NoError(t, errors.Join(c.create(root+"first", ""), c.create(root+"d/", ""),
		c.change(clientcore.SetAttributes(root+"d/", clientcore.Attributes{ModifyTime: 5}, clientcore.SetModifyTime))))
	require.EqualValues(t, 5, getTimes(c).ModifyTime)
	require.NoError(t, c.create(root+"d/f", ""))
	accepted := getTimes(c)
	require.Greater(t, accepted.ModifyTime, int64(5))
	require.NoError(t, c.create(root+"last", ""))
	unblock()
	require.NoError(t, c.Queue.Settle(t.Context()))
	require.Equal(t, accepted, getTimes(c))
	require.GreaterOrEqual(t, getTimes(f.other).ModifyTime, accepted.ModifyTime)
	require.NoError(t, f.other.create(root+"d/g", ""))
	require.Equal(t, getTimes(f.other), getTimes(c))
}

func TestConflictDropsTheRestAndStaysReported(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, errors.Join(c.create(root+"d/", ""), c.create(root+"e/", ""), c.create(root+"d/old", "old"), c.Queue.Sync(t.Context(), root)))
	arrived, unblock := f.blockBatches()
	require.NoError(t, c.create(root+"d/taken", "mine"))
	<-arrived
	require.NoError(t, c.rewrite(root+"d/old", "lost"))
	// A client does not wait for a reservation.
	_, err := f.other.PutBytes(t.Context(), root+"d/taken", []byte("other"))
	require.NoError(t, err)
	unblock()
	require.ErrorIs(t, c.Queue.Flush(t.Context(), root), ErrDropped)
	require.ErrorIs(t, c.create(root+"e/later", ""), ErrDropped)
	require.ErrorIs(t, c.Queue.Sync(t.Context(), root), ErrDropped)
	require.Equal(t, []string{"other", "old"}, []string{string(c.read(root + "d/taken").Data), string(c.read(root + "d/old").Data)})
	require.NoError(t, errors.Join(c.create(root+"e/later", ""), c.Queue.Sync(t.Context(), root)))
	checkLoss := func(key string) error { return c.Queue.CheckLoss(key, c.getInfo(key).FileID) }
	for _, key := range []string{"", root, root + "d/", root + "d/old"} {
		require.ErrorIs(t, c.Queue.CheckLoss(key, f.other.getInfo(max(key, root)).FileID), ErrDropped, key)
	}
	require.NoError(t, errors.Join(checkLoss(root+"e/"), checkLoss(root+"e/later"), c.append(root+"d/old", "+")))
	require.ErrorIs(t, checkLoss(root+"d/old"), ErrDropped)
	require.NoError(t, errors.Join(c.rewrite(root+"d/old", "new"), checkLoss(root+"d/old")))
	require.ErrorIs(t, c.Queue.Close(t.Context()), ErrDropped)
}

func TestAppendsFollowConcurrentAppendOfOtherWriter(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, errors.Join(c.create(root+"log", "0"), c.Queue.Sync(t.Context(), root)))
	arrived, unblock := f.blockBatches()
	require.NoError(t, c.append(root+"log", "1"))
	<-arrived
	require.NoError(t, errors.Join(c.append(root+"log", "2"), f.other.append(root+"log", "x")))
	unblock()
	require.NoError(t, c.Queue.Sync(t.Context(), root))
	require.Equal(t, "0x12", string(c.read(root+"log").Data))
}

func TestBatchNeverErasesOrMissesConcurrentChange(t *testing.T) {
	for name, call := range map[string]func(*fileClient) error{
		"rewrite": func(c *fileClient) error { return c.rewrite(root+"d/f", "new") },
		"rename":  func(c *fileClient) error { return c.rename(root+"d/f", root+"d/g") },
		"append and rename": func(c *fileClient) error {
			return errors.Join(c.append(root+"d/f", "+"), c.rename(root+"d/f", root+"d/g"))
		},
		"rename of directory": func(c *fileClient) error { return c.rename(root+"d/", root+"e/") },
	} {
		f := startFixture(t)
		c := f.startClient()
		require.NoError(t, errors.Join(c.create(root+"d/", ""), c.create(root+"d/f", "0"), c.Queue.Sync(t.Context(), root)))
		arrived, unblock := f.blockBatches()
		require.NoError(t, c.create(root+"first", ""))
		<-arrived
		require.NoError(t, errors.Join(call(c), f.other.append(root+"d/f", "x")), name)
		unblock()
		require.ErrorIs(t, c.Queue.Sync(t.Context(), root), ErrDropped, name)
		require.Equal(t, "root/ 0 0 \"\"\nroot/d/ 0 0 \"\"\nroot/d/f 0 2 \"0x\"\nroot/first 0 0 \"\"\n", c.describeTree(true), name)
	}
}

func TestRemovalOfDirectoryIsDroppedAfterConcurrentPut(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, errors.Join(c.create(root+"d/", ""), c.Queue.Sync(t.Context(), root)))
	arrived, unblock := f.blockBatches()
	require.NoError(t, c.create(root+"first", ""))
	<-arrived
	require.NoError(t, c.removeDirectory(root+"d/"))
	_, err := f.other.PutBytes(t.Context(), root+"d/f", nil)
	require.NoError(t, err)
	unblock()
	require.ErrorIs(t, c.Queue.Sync(t.Context(), root), ErrDropped)
	require.Equal(t, "root/ 0 0\nroot/d/ 0 0\nroot/d/f 0 0\nroot/first 0 0\n", c.describeTree(false))
}

func TestSuccessorReportsCrashAndFencesLateBatch(t *testing.T) {
	f, memory := startFixture(t), new(LossMemory)
	c, crash := f.startQueue("mount", memory)
	require.NoError(t, errors.Join(c.create(root+"f", "old"), c.Queue.Sync(t.Context(), root)))
	late := make(chan func() (object.Outcome, error), 1)
	f.hook.Store(new(func(submit func() (object.Outcome, error)) (object.Outcome, error) { //nolint:unparam // The type is that of batchHook.
		crash()
		select {
		case late <- submit:
		default:
		}
		return object.Outcome{}, object.ErrUnknownOutcome
	}))
	require.NoError(t, c.append(root+"f", "+late"))
	submitLate := <-late
	require.NoError(t, c.Close())
	f.hook.Store(nil)
	for _, isFirst := range []bool{true, false} {
		successor, crash := f.startQueue("mount", memory)
		require.Equal(t, isFirst, errors.Is(successor.Queue.Sync(t.Context(), root), ErrDropped))
		require.ErrorIs(t, successor.Queue.CheckLoss(root+"f", successor.getInfo(root+"f").FileID), ErrDropped)
		crash()
	}
	content := f.other.read(root + "f").Data
	_, err := submitLate()
	require.NoError(t, err)
	require.Equal(t, content, f.other.read(root+"f").Data)
}

func TestFullQueueDelaysChanges(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, c.create(root+"d/", ""))
	_, unblock := f.blockBatches()
	content, acceptedCount := make([]byte, maxQueuedFileSize), 0
	for ; ; acceptedCount++ {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		key := fmt.Sprint(root, "d/", acceptedCount)
		_, err := c.EnqueueChange(ctx, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Put(key, clientcore.Bytes(content))}})
		if cancel(); err != nil {
			require.NotErrorIs(t, err, clientcore.ErrUnknownOutcome)
			break
		}
		require.LessOrEqual(t, c.Queue.GetStatistics().PendingBytes, int64(maxBatchCount*maxBatchSize))
	}
	unblock()
	require.NoError(t, c.Queue.Sync(t.Context(), root))
	entries, _ := f.other.listTree(root + "d/")
	require.Len(t, entries, 1+acceptedCount)
}

func TestOneOfConcurrentExclusiveCreatorsSucceeds(t *testing.T) {
	const nameCount = 20
	f := startFixture(t)
	var group sync.WaitGroup
	var successCounts [nameCount]atomic.Int32
	for _, c := range []*fileClient{f.startClient(), f.startClient(), f.other} {
		group.Go(func() {
			for index := 0; index < nameCount; {
				err := c.create(fmt.Sprint(root, index), "")
				if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict && conflict.Key == root {
					time.Sleep(time.Millisecond)
					continue
				} else if err == nil {
					successCounts[index].Add(1)
				}
				index++
			}
			if c.Queue != nil {
				if err := c.Queue.Sync(t.Context(), root); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	for index := range successCounts {
		require.EqualValues(t, 1, successCounts[index].Load(), "name %d", index)
	}
}

func TestCreateSeesNameThatWasTakenJustBeforeReservation(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	f.reservationHook.Store(new(sync.OnceFunc(func() {
		if err := f.other.create(root+"lock", "other"); err != nil {
			t.Error(err)
		}
	})))
	require.ErrorIs(t, c.create(root+"lock", "mine"), clientcore.ErrConflict)
	require.NoError(t, c.Queue.Sync(t.Context(), root))
}

func TestRefusalOfBatchMakesLaterChangesDirect(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, errors.Join(c.create(root+"old", "old"), c.Queue.Sync(t.Context(), root)))
	f.hook.Store(new(func(func() (object.Outcome, error)) (object.Outcome, error) {
		return object.Outcome{}, object.ErrNoSpace
	}))
	require.NoError(t, c.create(root+"new", "new"))
	require.ErrorIs(t, c.Queue.Sync(t.Context(), root), ErrDropped)
	require.NoError(t, c.change(clientcore.Delete(root+"old")))
	require.Equal(t, "root/ 0 0\n", f.other.describeTree(false))
}

// A node copies the inline bytes of a source into the transaction, whose size is limited.
func TestRenameCountsContentTowardBatchSize(t *testing.T) {
	f := startFixture(t)
	c := f.startClient()
	require.NoError(t, errors.Join(c.create(root+"f", strings.Repeat("x", object.MaxInlineSize)), c.Queue.Sync(t.Context(), root)))
	_, unblock := f.blockBatches()
	require.NoError(t, c.rename(root+"f", root+"moved"))
	require.GreaterOrEqual(t, c.Queue.GetStatistics().PendingBytes, int64(object.MaxInlineSize))
	unblock()
	require.NoError(t, c.Queue.Sync(t.Context(), root))
}

func TestReleaseByOtherQueueDropsNothing(t *testing.T) {
	for name, call := range map[string]func(*fileClient) error{
		"removal": func(c *fileClient) error { return c.removeDirectory(root + "d/e/") },
		"rename":  func(c *fileClient) error { return c.rename(root+"d/e/", root+"moved/") },
	} {
		f := startFixture(t)
		producer, consumer := f.startClient(), f.startClient()
		require.NoError(t, errors.Join(producer.create(root+"d/", ""), producer.Queue.Settle(t.Context()), f.other.create(root+"other", "")))
		require.NoError(t, errors.Join(producer.create(root+"d/e/", ""), producer.Queue.Sync(t.Context(), root)))
		f.hook.Store(new(func(submit func() (object.Outcome, error)) (object.Outcome, error) {
			if err := producer.Queue.Settle(t.Context()); err != nil {
				t.Error(err)
			}
			return submit()
		}))
		err := call(consumer)
		for attempt := 0; errors.Is(err, clientcore.ErrConflict) && attempt < 3; attempt++ {
			// The release has preceded a direct commit, which the mount repeats.
			err = call(consumer)
		}
		require.NoError(t, errors.Join(err, consumer.Queue.Sync(t.Context(), root)), name)
		require.Zero(t, f.other.getInfo(root+"d/e/").Version, name)
	}
}

func TestReportElsewhereLeavesAffectedDirectoryRefusingChanges(t *testing.T) {
	for _, reportedKey := range []string{root + "job/old", root + "job/", root} {
		f := startFixture(t)
		c := f.startClient()
		require.NoError(t, errors.Join(c.create(root+"job/", ""), c.create(root+"other/", ""), c.create(root+"job/old", ""), c.Queue.Sync(t.Context(), root)))
		_, unblock := f.blockBatches()
		require.NoError(t, c.create(root+"job/part", "mine"))
		_, err := f.other.PutBytes(t.Context(), root+"job/part", nil)
		require.NoError(t, err)
		unblock()
		require.ErrorIs(t, c.Queue.Sync(t.Context(), root+"other/f"), ErrDropped)
		require.NoError(t, errors.Join(c.create(root+"other/f", ""), c.Queue.Sync(t.Context(), root+"other/f")))
		require.ErrorIs(t, c.create(root+"job/done", ""), ErrDropped)
		require.ErrorIs(t, c.create(root+"done", ""), ErrDropped)
		require.ErrorIs(t, c.Queue.Flush(t.Context(), root+"job/old"), ErrDropped)
		require.ErrorIs(t, errors.Join(c.Queue.Sync(t.Context(), reportedKey), c.Queue.CheckLoss(reportedKey, 0)), ErrDropped, reportedKey)
		require.NoError(t, errors.Join(c.create(root+"job/done", ""), c.Queue.Sync(t.Context(), root+"job/done")), reportedKey)
	}
}

func TestBatchErasesNoRewriteAndNoLaterChange(t *testing.T) {
	const key = root + "f"
	patch := func(c *fileClient) error { return c.change(clientcore.Patch(key, 0, clientcore.Bytes([]byte("A")))) }
	unlink := func(c *fileClient) error { return c.change(clientcore.Delete(key)) }
	rewrite := func(c *fileClient) error { return c.rewrite(key, "BB") }
	patchEnd := func(c *fileClient) error { return c.change(clientcore.Patch(key, 1, clientcore.Bytes([]byte("B")))) }
	for name, testCase := range map[string]struct {
		queued, other     func(*fileClient) error
		isLate, isDropped bool
		expected          string
	}{
		"unlink and rewrite":          {unlink, rewrite, false, true, "BB"},
		"patch and rewrite":           {patch, rewrite, false, true, "BB"},
		"unlink and later patch":      {unlink, patchEnd, true, true, "0B"},
		"patch and later patch":       {patch, patchEnd, true, true, "0B"},
		"unlink and concurrent patch": {unlink, patchEnd, false, false, ""},
		"patch and concurrent patch":  {patch, patchEnd, false, false, "AB"},
		"append and later rewrite":    {func(c *fileClient) error { return c.append(key, "+") }, rewrite, true, false, "BB+"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			c := f.startClient()
			require.NoError(t, errors.Join(c.create(key, "00"), c.Queue.Sync(t.Context(), root)))
			arrived, unblock := f.blockBatches()
			require.NoError(t, testCase.queued(c))
			if <-arrived; testCase.isLate {
				// The age of the batch is the trigger.
				time.Sleep(maxPendingAge)
			}
			require.NoError(t, testCase.other(f.other))
			unblock()
			require.Equal(t, testCase.isDropped, errors.Is(c.Queue.Sync(t.Context(), root), ErrDropped))
			require.Equal(t, testCase.expected, string(f.other.read(key).Data))
		})
	}
}

func TestChangeAfterOwnAppendErasesNoRewrite(t *testing.T) {
	const key = root + "f"
	for name, mutation := range map[string]clientcore.Mutation{
		"patch":  clientcore.Patch(key, 0, clientcore.Bytes([]byte("A"))),
		"unlink": clientcore.Delete(key),
	} {
		f := startFixture(t)
		c := f.startClient()
		require.NoError(t, errors.Join(c.create(key, "00"), c.Queue.Sync(t.Context(), root)))
		arrived, unblock := f.blockBatches()
		require.NoError(t, c.append(key, "+"))
		<-arrived
		require.NoError(t, errors.Join(c.change(mutation), f.other.rewrite(key, "BB")))
		unblock()
		require.ErrorIs(t, c.Queue.Sync(t.Context(), root), ErrDropped, name)
		require.Equal(t, "BB+", string(f.other.read(key).Data), name)
	}
}

func TestChangeOfContendedFileWaitsForQueuedRewrite(t *testing.T) {
	const key = root + "f"
	for expected, mutation := range map[string]clientcore.Mutation{
		"New": clientcore.Patch(key, 0, clientcore.Bytes([]byte("N"))),
		"new": clientcore.SetAttributes(key, clientcore.Attributes{ModifyTime: 5}, clientcore.SetModifyTime),
		"":    clientcore.Delete(key),
	} {
		f := startFixture(t)
		holder, other := f.startClient(), f.startClient()
		require.NoError(t, errors.Join(holder.create(key, "old"), holder.Queue.Sync(t.Context(), root)))
		_, unblock := f.blockBatches()
		require.NoError(t, holder.rewrite(key, "new"))
		result := make(chan error, 1)
		go func() { result <- other.change(mutation) }()
		polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}.WaitUntil(t, "the other mount has tried its commit", func() bool {
			return other.Queue.GetStatistics().DirectCommits > 0
		})
		unblock()
		require.NoError(t, errors.Join(holder.Queue.Close(t.Context()), <-result))
		require.Equal(t, expected, string(f.other.read(key).Data))
	}
}
