package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

func listTree(t *testing.T, store *client.Client) (keys []string) {
	for entry, err := range store.ListAll(t.Context(), client.ListRequest{Prefix: "tree/"}) {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

func putTree(t *testing.T, store *client.Client) (keys []string) {
	private := client.Attributes{Mode: 0o40700, UID: 7, Extended: []client.ExtendedAttribute{{Name: "user.note"}}}
	_, err := store.Apply(t.Context(), client.Put("tree/", client.Value{}).WithAttributes(private, 0),
		client.Put("tree/a/1", client.Value{}), client.Put("tree/a/2", client.Value{}), client.Put("tree/b/c/1", client.Value{}))
	require.NoError(t, err)
	return listTree(t, store)
}

func getError[Result any](_ Result, err error) error { return err }

func TestMarkerIsDeletedAfterItsLastKey(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	for name, removeKey := range map[string]func(key string) error{
		"Delete": func(key string) error { return getError(store.Delete(ctx, key)) },
		"Apply":  func(key string) error { return getError(store.Apply(ctx, client.Delete(key))) },
		"Tx": func(key string) error {
			return getError(store.Update(ctx, func(tx *client.Tx) error { tx.Delete(key); return nil }))
		},
		"Move": func(key string) error {
			info, err := store.Stat(ctx, key)
			require.NoError(t, err)
			return getError(store.Apply(ctx, client.Move(key, "moved/"+key, info)...))
		},
		"Rename of the files": func(key string) error {
			if key[len(key)-1] == '/' {
				return getError(store.Delete(ctx, key))
			}
			return getError(store.Rename(ctx, key, "renamed"))
		},
	} {
		for index, key := range putTree(t, store) {
			for _, directory := range []string{"tree/b/", "tree/b/c/"} {
				require.NoError(t, getError(store.Stat(ctx, directory)), name)
			}
			require.Equal(t, key, listTree(t, store)[0], name)
			info, err := store.Stat(ctx, "tree/")
			require.NoError(t, err)
			require.Equal(t, []uint32{0o40700, 7}, []uint32{info.Mode, info.UID}, name)
			require.Equal(t, index == 0, slices.Contains(info.Extended, client.ExtendedAttribute{Name: "user.note"}), name)
			require.NoError(t, removeKey(key), name)
		}
		require.Empty(t, listTree(t, store), name)
		require.ErrorIs(t, getError(store.Stat(ctx, "tree/")), client.ErrNotFound, name)
	}
}

func TestConcurrentDeletionsLeaveNoMarker(t *testing.T) {
	store := clienttest.New(t)
	for range 20 {
		var group errgroup.Group
		for _, key := range putTree(t, store) {
			group.Go(func() error { return getError(store.Delete(t.Context(), key)) })
		}
		require.NoError(t, group.Wait())
		require.Empty(t, listTree(t, store))
	}
}

func TestMarkerThatIsWrittenAgainStays(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	var deletions []client.Mutation
	for _, key := range putTree(t, store) {
		deletions = append(deletions, client.Delete(key))
	}
	require.NoError(t, getError(store.Apply(ctx, deletions[0])))
	require.NoError(t, getError(store.PutBytes(ctx, "tree/", nil)))
	require.NoError(t, getError(store.Apply(ctx, deletions[1:]...)))
	require.Equal(t, []string{"tree/"}, listTree(t, store))
}

func TestDeletingFirstListedKeyEmptiesPrefix(t *testing.T) {
	store := clienttest.New(t)
	require.NoError(t, getError(store.PutBytes(t.Context(), "queue/new/job", nil)))
	for range 3 {
		page, err := store.List(t.Context(), client.ListRequest{Prefix: "queue/", Limit: 1})
		require.NoError(t, err)
		require.NoError(t, getError(store.Delete(t.Context(), page.Entries[0].Key)))
	}
	for _, key := range []string{"queue/new/job", "queue/"} {
		require.ErrorIs(t, getError(store.Stat(t.Context(), key)), client.ErrNotFound)
	}
}

func TestSnapshotListsADeletedDirectoryTheSameAfterItsRemoval(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	require.NoError(t, getError(store.PutBytes(ctx, "tree/file", nil)))
	require.NoError(t, getError(store.Delete(ctx, "tree/")))
	require.NoError(t, store.View(ctx, func(snapshot *client.Snapshot) error {
		for range 2 {
			page, err := snapshot.List(ctx, client.ListRequest{Prefix: "tree/", Limit: 1})
			require.NoError(t, err)
			require.Equal(t, "tree/file", page.Entries[0].Key)
			require.NoError(t, getError(store.Delete(ctx, "tree/file")))
		}
		return nil
	}))
}
