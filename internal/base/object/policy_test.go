package object_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestRetainedKeysSortByKeyAndThenFromTheNewestVersion(t *testing.T) {
	var retainedKeys []string
	for _, key := range []string{"\x00", "a", "a\x00", "a\x00\x00", "a\x00\x01", "a\x00\x02", "a\x01", "a/", "a/b", "\xff"} {
		for _, version := range []object.Timestamp{1 << 60, 0x2f2f, 1} {
			retained := object.GetRetainedKey(key, version)
			require.Equal(t, key, object.GetObjectKey(retained))
			require.Equal(t, cluster.GetKeySlots(key, 60), cluster.GetKeySlots(retained, 60))
			require.False(t, object.IsDirectory(retained))
			retainedKeys = append(retainedKeys, retained)
		}
	}
	require.IsIncreasing(t, retainedKeys)
}

func FuzzRetainedKey(f *testing.F) {
	f.Add("a\x00/b", uint64(7))
	f.Fuzz(func(t *testing.T, key string, version uint64) {
		require.LessOrEqual(t, len(object.GetObjectKey(object.RetainedPrefix+key)), len(object.RetainedPrefix+key))
		if key != "" {
			require.Equal(t, key, object.GetObjectKey(object.GetRetainedKey(key, object.Timestamp(version))))
		}
	})
}

func FuzzPolicySet(f *testing.F) {
	codectest.FuzzMessage(f, *object.NewPolicySet([]object.PolicyRecord{{Name: "a", Policy: object.Policy{Prefix: "b/", Owner: "c"}, Version: 3}}))
}

func TestMalformedPolicyChangesAreRefused(t *testing.T) {
	valid := object.Policy{Prefix: "a/"}.NewMutation(object.Put, "name")
	require.NoError(t, (&object.Transaction{Mutations: []object.Mutation{valid}}).Validate())
	elsewhere, restore := valid, object.Mutation{Key: "a", Value: object.NewInlineValue([]byte("x"))}
	elsewhere.Key = "copy"
	restore.MarkRestore(1)
	for name, mutations := range map[string][]object.Mutation{
		"with another mutation":     {valid, {Key: "a"}},
		"under another key":         {elsewhere},
		"plain deletion":            {{Kind: object.Delete, Key: valid.Key}},
		"prefix without a slash":    {object.Policy{Prefix: "a"}.NewMutation(object.Put, "name")},
		"name with a slash":         {object.Policy{}.NewMutation(object.Put, "a/b")},
		"unknown kind":              {object.Policy{Kind: 200}.NewMutation(object.Put, "name")},
		"window without a duration": {object.Policy{Kind: object.PolicyWindow}.NewMutation(object.Put, "name")},
		"put of a retained version": {{Key: object.GetRetainedKey("a", 1)}},
		"restore with a value":      {restore},
	} {
		require.ErrorIs(t, (&object.Transaction{Mutations: mutations}).Validate(), object.ErrInvalid, name)
	}
}

func TestSnapshotsNeedFinalization(t *testing.T) {
	restore := object.Mutation{Key: "a"}
	restore.MarkRestore(1)
	for _, mutation := range []object.Mutation{
		object.Policy{}.NewMutation(object.Put, "name"), restore, {Kind: object.Delete, Key: object.GetRetainedKey("a", 1)},
	} {
		transaction := object.Transaction{Mutations: []object.Mutation{mutation}}
		require.NoError(t, transaction.CheckClusterVersion(protocol.V6))
		require.ErrorContains(t, transaction.CheckClusterVersion(protocol.V5), "tierstore cluster finalize")
	}
}

// The naive rule tests each policy by itself.
func TestPolicySetMatchesNaiveRule(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	prefixes := []string{"", "a/", "a/b/", "a/b/c/", "a/c/", "a0/", "b/"}
	for range 300 {
		records := make([]object.PolicyRecord, random.IntN(6))
		for index := range records {
			records[index].Prefix, records[index].Version = prefixes[random.IntN(len(prefixes))], object.Timestamp(1+random.IntN(8))
		}
		set := object.NewPolicySet(records)
		for _, key := range []string{"a", "a/", "a/b", "a/b/", "a/b/c/d", "a/c/", "a0", "b/x", "c", object.RootKey} {
			start := object.Timestamp(random.IntN(9))
			end, expectedCount := start+object.Timestamp(random.IntN(5)), 0
			for _, record := range records {
				isAbove := key == object.RootKey || object.IsDirectory(key) && strings.HasPrefix(record.Prefix, key)
				if (isAbove || strings.HasPrefix(key, record.Prefix)) && start <= record.Version && record.Version < end {
					expectedCount++
				}
			}
			require.Len(t, slices.Collect(set.IterateRetainers(key, start, end)), expectedCount, "key %q in [%d, %d) of %+v", key, start, end, records)
			require.Equal(t, expectedCount > 0, set.RetainsVersion(key, start, end))
		}
	}
}

func TestFindPositionFollowsTheRecordedClocks(t *testing.T) {
	getPosition := func(second time.Duration) object.Timestamp { return object.NewTimestamp(second * time.Second) }
	newClock := func(logSecond time.Duration, wallSecond int64) object.PolicyRecord {
		return object.PolicyRecord{Policy: object.NewClockPolicy(getPosition(logSecond), wallSecond*1e9), Version: getPosition(logSecond)}
	}
	// The cluster was down from wall time 1029 to 1999, and recorded that at 2000. Its clock was set back by 5 s at 2010, and forward by 1 s at 2015.
	clocks := []object.PolicyRecord{newClock(140, 2005), newClock(100, 1000), newClock(150, 2016), newClock(130, 2000)}
	for wallSecond, logSecond := range map[int64]time.Duration{-1 << 40: 0, 999: 99, 1005: 105, 1020: 120, 2001: 131, 2007: 142, 2015: 150} {
		position, err := object.FindPosition(clocks, time.Unix(wallSecond, 0))
		require.NoError(t, err, "wall time %d", wallSecond)
		require.Equal(t, getPosition(logSecond), position, "wall time %d", wallSecond)
	}
	for _, wallSecond := range []int64{1021, 1030, 1500, 1999} {
		_, err := object.FindPosition(clocks, time.Unix(wallSecond, 0))
		require.ErrorIs(t, err, object.ErrInvalid, "wall time %d", wallSecond)
		require.ErrorContains(t, err, "before 1970-01-01T00:17:00Z or after 1970-01-01T00:33:21Z")
	}
	position, err := object.FindPosition(clocks, time.Unix(1<<40, 0))
	require.NoError(t, err)
	require.Greater(t, position, getPosition(1e9))
}
