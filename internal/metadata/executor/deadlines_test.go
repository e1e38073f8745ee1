package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func newExpiringMutation(kind object.MutationKind, key string, ttl time.Duration) object.Mutation {
	mutation := object.Mutation{Kind: kind, Key: key}
	mutation.Attributes.SetExpiry(object.Expiry{TTL: ttl})
	return mutation
}

// requireDeadlines compares a range of the index of partition with its records. It checkpoints between two pages.
func (h *harness) requireDeadlines(partition int, keys []string, start, through object.Timestamp) {
	e := h.executors[partition]
	var expected, actual []executor.Deadline
	following := executor.Latest
	for _, key := range keys {
		record, err := e.Peek(key)
		require.NoError(h, err)
		switch expiry := record.GetEffectiveExpiry(key); {
		case !e.OwnsKey(key):
		case expiry.TTL != 0 && expiry.GetDeadline() > through:
			following = min(following, expiry.GetDeadline())
		case expiry.TTL != 0 && expiry.GetDeadline() >= start:
			expected = append(expected, executor.Deadline{Key: key, Expiry: expiry})
		}
	}
	for scan := e.ScanDeadlines(start, through); ; {
		page, err := scan.ReadPage(2)
		require.NoError(h, err)
		if len(page) == 0 {
			require.LessOrEqual(h, scan.GetFollowing(), following)
			break
		}
		actual = append(actual, page...)
		h.checkpoint(partition, len(actual) == 4, 0)
	}
	require.ElementsMatch(h, expected, actual)
}

func TestIndexOfDeadlinesSurvivesCheckpointsRestartsAndSplits(t *testing.T) {
	keys := make([]string, 24)
	for index := range keys {
		keys[index] = fmt.Sprint("holds/", index)
	}
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			h, random := newHarness(t, 1), rand.New(rand.NewPCG(seed, 1))
			h.clusterVersion = protocol.V6
			// The snapshot retains versions that have a TTL, which the index must omit.
			snapshot := object.Policy{Kind: object.PolicySnapshot}.NewMutation(object.Put, "snapshot")
			for step := range 200 {
				key, ttl := keys[random.IntN(len(keys))], time.Duration(1+random.IntN(300))*time.Millisecond
				mutations := []object.Mutation{
					newExpiringMutation(object.Put, key, ttl), newExpiringMutation(object.Append, key, ttl), newExpiringMutation(object.SetAttributes, key, ttl),
					newPut(key, "x"), {Kind: object.Delete, Key: key}, {Kind: object.Append, Key: key},
				}
				h.commitTransaction(h.newTransaction(nil, mutations[random.IntN(len(mutations))]))
				switch partition := random.IntN(len(h.executors)); {
				case step == 50:
					h.commitTransaction(h.newTransaction(nil, snapshot))
				case step == 100:
					h.copyPart(0, 2)
					h.copyPart(1, 2)
				case step%10 == 1:
					h.restartExecutor(partition)
				case step%10 == 2:
					h.requireDeadlines(partition, keys, 0, executor.Latest)
				case step%10 == 3:
					h.requireDeadlines(partition, keys, h.closed, h.closed.Add(ttl))
				default:
					h.checkpoint(partition, random.IntN(8) == 0, 0)
				}
			}
		})
	}
}

func TestEarliestDeadlineOutlastsACheckpoint(t *testing.T) {
	h := newHarness(t, 1)
	e := h.executors[0]
	require.Equal(t, executor.Latest, e.TakeEarliestDeadline())
	outcome := h.commitTransaction(h.newTransaction(nil, newExpiringMutation(object.Put, "a", time.Second), newExpiringMutation(object.Put, "b", time.Hour)))
	h.checkpoint(0, true, 0)
	require.Equal(t, outcome.Version.Add(time.Second), e.TakeEarliestDeadline())
	require.Equal(t, executor.Latest, e.TakeEarliestDeadline())
}
