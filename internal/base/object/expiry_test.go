package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func withTTL(mutation object.Mutation, ttl time.Duration) object.Mutation {
	mutation.Attributes.SetExpiry(object.Expiry{TTL: ttl})
	return mutation
}

var finalizedTransaction = object.Transaction{ClusterVersion: protocol.V6}

func TestMutationsKeepOrClearATTL(t *testing.T) {
	value := object.NewInlineValue([]byte("1"))
	clearing := object.Mutation{Kind: object.SetAttributes}
	clearing.Attributes.ClearExpiry()
	for name, testCase := range map[string]struct {
		mutation object.Mutation
		isKept   bool
	}{
		"put":                      {object.Mutation{Overwrite: object.KeepAccess}, false},
		"put that keeps all else":  {object.Mutation{Overwrite: object.KeepAttributes}, false},
		"truncation to zero":       {object.Mutation{Kind: object.Truncate}, false},
		"clearing":                 {clearing, false},
		"truncation to other size": {object.Mutation{Kind: object.Truncate, Number: 1}, true},
		"patch":                    {object.Mutation{Kind: object.Patch, Value: value}, true},
		"append":                   {object.Mutation{Kind: object.Append, Value: value}, true},
		"addition":                 {object.Mutation{Kind: object.Add, Number: 1}, true},
		"change of the mode":       {object.Mutation{Kind: object.SetAttributes, Mask: object.SetMode}, true},
		"read reservation":         {object.ReadReservation{}.NewAcquisition("key"), true},
	} {
		var state keyState
		state.applyTransaction(finalizedTransaction, withTTL(object.Mutation{Key: "key", Value: value}, time.Minute))
		expected := object.Expiry{TTL: time.Minute, Start: state.record.Version}
		require.Equal(t, expected, state.record.GetEffectiveExpiry("key"))
		testCase.mutation.Key = "key"
		require.Equal(t, object.StatusApplied, state.applyTransaction(finalizedTransaction, testCase.mutation), name)
		if !testCase.isKept {
			expected = object.Expiry{}
		}
		require.Equal(t, expected, state.record.GetEffectiveExpiry("key"), name)
		require.Empty(t, state.record.Attributes.Fields, "a copy of the attributes would take the TTL after: %s", name)
	}
}

func TestExpiryDeletionYieldsToEveryRenewal(t *testing.T) {
	var state keyState
	apply := func(mutation object.Mutation) object.Status {
		return state.applyTransaction(finalizedTransaction, mutation)
	}
	apply(withTTL(object.Mutation{Key: "key"}, time.Second))
	first := state.record.Version
	require.Equal(t, object.StatusConflict, apply(object.NewExpiryDeletion("key", first)), "before the deadline")
	state.logTime += time.Hour
	apply(withTTL(object.Mutation{Kind: object.SetAttributes, Key: "key"}, time.Second))
	second := state.record.Version
	state.logTime += time.Hour
	for _, outdated := range []object.Mutation{object.NewExpiryDeletion("key", first), object.NewVersionDeletion("key", first)} {
		require.Equal(t, object.StatusApplied, apply(outdated))
		require.NotNil(t, state.record)
	}
	apply(object.Mutation{Kind: object.Append, Key: "key"})
	require.Equal(t, object.StatusApplied, apply(object.NewExpiryDeletion("key", second)))
	require.Nil(t, state.record)
	require.Equal(t, object.StatusNotFound, apply(withTTL(object.Mutation{Kind: object.SetAttributes, Key: "key"}, time.Second)))

	apply(object.Mutation{Key: "key"})
	require.Equal(t, object.StatusApplied, apply(object.NewExpiryDeletion("key", 0)))
	require.NotNil(t, state.record, "a permanent object")
	apply(object.NewVersionDeletion("key", state.record.Version))
	require.Nil(t, state.record)
}

func TestRecordsWithoutANameDoNotExpire(t *testing.T) {
	var state keyState
	state.applyTransaction(finalizedTransaction, withTTL(object.Mutation{Key: "key"}, time.Second))
	for _, key := range []string{object.RemovedPrefix + "1", object.UnlinkedPrefix + "1", object.GetRetainedKey("key", 1)} {
		require.Zero(t, state.record.GetEffectiveExpiry(key), key)
	}
}

func TestProvisionalEvaluationStartsNoTTL(t *testing.T) {
	var state keyState
	state.applyTransaction(object.Transaction{IsProvisional: true}, withTTL(object.Mutation{Key: "key"}, time.Second))
	expiry, _ := state.record.GetExpiry()
	require.Equal(t, object.Expiry{TTL: time.Second}, expiry)
	require.Equal(t, time.Second, expiry.GetRemaining(object.NewTimestamp(time.Hour)))
}

func TestInvalidTTLIsRefused(t *testing.T) {
	overflowing := object.Mutation{Key: "key"}
	overflowing.Attributes.SetExpiry(object.Expiry{TTL: time.Second, Start: ^object.Timestamp(0)})
	for name, mutation := range map[string]object.Mutation{
		"zero":      withTTL(object.Mutation{Key: "key"}, 0),
		"negative":  withTTL(object.Mutation{Key: "key"}, -time.Second),
		"too long":  withTTL(object.Mutation{Key: "key"}, object.MaxTTL+1),
		"directory": withTTL(object.Mutation{Key: "directory/"}, time.Second),
		"deletion":  withTTL(object.Mutation{Kind: object.Delete, Key: "key"}, time.Second),
		"policy":    withTTL(object.Mutation{Kind: object.SetAttributes, Key: object.PolicySnapshot.GetKey("s")}, time.Second),
		"overflow":  overflowing,
	} {
		require.ErrorIs(t, (&object.Transaction{Mutations: []object.Mutation{mutation}}).Validate(), object.ErrInvalid, name)
	}
	transaction := object.Transaction{Mutations: []object.Mutation{withTTL(object.Mutation{Key: "key"}, object.MaxTTL)}}
	require.NoError(t, transaction.Validate())
	require.NoError(t, transaction.CheckClusterVersion(protocol.V6))
	require.ErrorContains(t, transaction.CheckClusterVersion(protocol.V5), "a TTL needs cluster version 6")
}

func TestLifecycleRulesGiveTheLeastAge(t *testing.T) {
	rules := object.LifecycleRules{
		{Prefix: "logs", Age: 30, MaxSize: 100, IsEnabled: true},
		{Prefix: "logs/debug", Age: 7, MinSize: 10, MaxSize: 20, IsEnabled: true},
		{Age: 1, MaxSize: 100},
	}
	put := rules.NewPut("bucket/", 1)
	require.NoError(t, (&object.Transaction{Mutations: []object.Mutation{put}}).Validate())
	stored, err := put.Attributes.GetLifecycleRules()
	require.NoError(t, err)
	require.Equal(t, []time.Duration{0, 30, 30, 7, 7, 30, 0}, []time.Duration{
		stored.FindAge("log", 1), stored.FindAge("logs-1", 15), stored.FindAge("logs/debug", 9), stored.FindAge("logs/debug", 10),
		stored.FindAge("logs/debug", 20), stored.FindAge("logs/debug", 21), stored.FindAge("logs/debug", 101),
	})
}

func FuzzExpiry(f *testing.F) {
	codectest.FuzzMessage(f, object.Expiry{TTL: 1, Start: 2})
}

func FuzzLifecycleRules(f *testing.F) {
	codectest.FuzzMessage(f, object.LifecycleRules{{ID: "old", Prefix: "logs/", Age: 1, MaxSize: 2, IsEnabled: true}})
}
