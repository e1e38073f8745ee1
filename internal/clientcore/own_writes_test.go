package clientcore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestTxMovesItsOwnWrite(t *testing.T) {
	store, ctx, fileIDs := clienttest.New(t), t.Context(), map[uint64]bool{}
	for index, content := range []string{"booking", ""} {
		destination := fmt.Sprint("final", index)
		result, err := store.Update(ctx, func(tx *clientcore.Tx) error {
			tx.Put("draft", []byte(content))
			info, err := tx.Stat(ctx, "draft")
			tx.Require(clientcore.IfVersion("draft", info.Version))
			tx.Apply(clientcore.Move("draft", destination, info)...)
			tx.Apply(clientcore.Append("excerpts", clientcore.CopyOf("draft", info).Slice(1, 3)))
			return err
		})
		require.NoError(t, err)
		moved, err := store.Get(ctx, destination)
		require.NoError(t, err)
		require.Equal(t, content, string(moved.Data))
		require.Equal(t, result.Version, moved.Generation)
		require.NotZero(t, moved.ModifyTime)
		fileIDs[moved.FileID] = true
	}
	require.Len(t, fileIDs, 2)
	excerpts, err := store.Get(ctx, "excerpts")
	require.NoError(t, err)
	require.Equal(t, "ook", string(excerpts.Data))

	_, err = store.Update(ctx, func(tx *clientcore.Tx) error {
		tx.Put("draft", []byte("first"))
		first, _ := tx.Stat(ctx, "draft")
		tx.Put("draft", []byte("other"))
		_, err := tx.Stat(ctx, "draft")
		tx.Apply(clientcore.Put("copy", clientcore.CopyOf("draft", first)))
		return err
	})
	require.ErrorIs(t, err, clientcore.ErrInvalid)
}

func TestAddReadsStoredBytesOfItsTransaction(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	// These use up the inline bytes of a commit, so the counters go to a block.
	var mutations []clientcore.Mutation
	for index := range clientwire.MaxCommitInlineSize / 4096 {
		mutations = append(mutations, clientcore.Put(fmt.Sprint(index), clientcore.Bytes(make([]byte, 4096))))
	}
	count := clientcore.Bytes([]byte("41"))
	mutations = append(mutations, clientcore.Put("stored", count), clientcore.Put("put", count), clientcore.Add("put", 1))
	result, err := store.Apply(ctx, mutations...)
	require.NoError(t, err)
	require.EqualValues(t, 42, result.GetNumber(len(mutations)-1))
	info, err := store.Stat(ctx, "stored")
	require.NoError(t, err)
	result, err = store.Apply(ctx, append(clientcore.Move("stored", "moved", info), clientcore.Add("moved", 1))...)
	require.NoError(t, err)
	require.EqualValues(t, 42, result.GetNumber(2))
}

func TestUpdateRetriesAConflictThatItsFunctionHides(t *testing.T) {
	store, ctx, attemptCount := clienttest.New(t), t.Context(), 0
	putObject(t, store, "key", nil)
	_, err := store.Update(ctx, func(tx *clientcore.Tx) error {
		require.NoError(t, getError(tx.Stat(ctx, "key")))
		if attemptCount++; attemptCount == 1 {
			putObject(t, store, "key", nil)
		}
		if _, err := tx.Get(ctx, "key"); err != nil {
			return fmt.Errorf("read the key: %s", err.Error())
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 2, attemptCount)
}
