package namespace_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/namespace"
)

func generateKey(random *rand.Rand, root string) string {
	key := root
	for range random.IntN(4) {
		key += []string{"a/", "b/"}[random.IntN(2)]
	}
	return key + []string{"", "", "a", "c"}[random.IntN(4)]
}

func generateMutations(random *rand.Rand, root string) (mutations []clientcore.Mutation) {
	for range 1 + random.IntN(3) {
		mutation := clientcore.Delete(generateKey(random, root)).WithDirectoryCheck()
		if random.IntN(3) == 0 {
			mutation = clientcore.Put(mutation.GetKey(), clientcore.Value{})
		}
		mutations = append(mutations, mutation)
	}
	return mutations
}

// checkTree verifies the invariants of the keys under root, and returns those that a listing shows.
func checkTree(t *testing.T, store *clientcore.Client, root string, limit int) (visible []string) {
	infos, hasKeys := make(map[string]object.Info), make(map[string]bool)
	for entry, err := range store.ListAll(t.Context(), clientcore.ListRequest{Prefix: root}) {
		require.NoError(t, err)
		infos[entry.Key], hasKeys[object.GetParent(entry.Key)] = entry.Info, true
	}
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(infos)) {
		if info := infos[key]; namespace.IsMarkedDeleted(key, &info) {
			require.True(t, hasKeys[key], "the marked directory %q has not been pruned", key)
		} else {
			expected = append(expected, key)
		}
		require.True(t, key == root || infos[object.GetParent(key)].Version != 0, "key %q has no marker", key)
	}
	for request, hasMore := (clientcore.ListRequest{Prefix: root, Limit: limit}), true; hasMore; {
		page, err := store.ListNames(t.Context(), request)
		require.NoError(t, err)
		require.True(t, len(page.Entries) == limit || !page.HasMore && len(page.Entries) < limit, "%d entries for limit %d", len(page.Entries), limit)
		for _, entry := range page.Entries {
			visible, request.After = append(visible, entry.Key), entry.Key
		}
		hasMore = page.HasMore
	}
	require.Equal(t, expected, visible)
	return visible
}

func TestConcurrentTransactionsKeepEveryMarkerAndLeaveNone(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	stores := []*clientcore.Client{cluster.NewClient(t, 0), cluster.NewClient(t, 1), cluster.NewClient(t, 0)}
	for seed := range uint64(30) {
		random, root := rand.New(rand.NewPCG(seed, 0)), fmt.Sprintf("seed-%d/", seed)
		var visible []string
		for range 20 {
			var group errgroup.Group
			for _, store := range stores {
				mutations := generateMutations(random, root)
				group.Go(func() error {
					_, err := store.Apply(t.Context(), mutations...)
					return err
				})
			}
			require.NoError(t, group.Wait(), root)
			visible = checkTree(t, stores[0], root, 1+random.IntN(3))
		}
		var group errgroup.Group
		for index, key := range visible {
			group.Go(func() error {
				_, err := stores[index%len(stores)].Delete(t.Context(), key)
				return err
			})
		}
		require.NoError(t, group.Wait(), root)
		require.Empty(t, checkTree(t, stores[0], root, 1), root)
	}
}

func TestEmptyMarkedDirectoryIsListed(t *testing.T) {
	store := clienttest.New(t)
	for _, mutation := range []clientcore.Mutation{
		clientcore.Put("a/file", clientcore.Value{}), clientcore.Put("b", clientcore.Value{}),
		clientcore.Delete("a/").WithDirectoryCheck(),
		// A mount does not prune.
		clientcore.Delete("a/file"),
	} {
		_, err := store.Apply(t.Context(), mutation)
		require.NoError(t, err)
	}
	for _, limit := range []int{1, 2} {
		page, err := store.ListNames(t.Context(), clientcore.ListRequest{Limit: limit})
		require.NoError(t, err)
		require.Equal(t, "a/", page.Entries[0].Key)
	}
}

func TestDeepMarkedTreeIsPrunedWithItsLastKey(t *testing.T) {
	store, key := clienttest.New(t), strings.Repeat("d/", object.MaxKeyDepth)+"file"
	_, err := store.PutBytes(t.Context(), key, nil)
	require.NoError(t, err)
	var removals []clientcore.Mutation
	for directory := range object.IterateParents(key) {
		removals = append(removals, clientcore.Delete(directory).WithDirectoryCheck())
	}
	_, err = store.Apply(t.Context(), removals...)
	require.NoError(t, err)
	require.Equal(t, []string{key}, checkTree(t, store, "d/", 10))
	_, err = store.Delete(t.Context(), key)
	require.NoError(t, err)
	require.Empty(t, checkTree(t, store, "d/", 10))
}

func TestRemovalCoversTheParentsOfAKeyThatItsTransactionDeletes(t *testing.T) {
	store, private := clienttest.New(t), clientcore.Attributes{Mode: 0o40700}
	put := clientcore.Put("a/b/c/z", clientcore.Value{})
	remove := func(key string) clientcore.Mutation { return clientcore.Delete(key).WithDirectoryCheck() }
	_, err := store.Apply(t.Context(), clientcore.Put("a/b/", clientcore.Value{}).WithAttributes(private, 0))
	require.NoError(t, err)
	_, err = store.Apply(t.Context(), put, remove("a/b/"), remove("a/b/c/z"))
	require.NoError(t, err)
	require.Equal(t, []string{"a/", "a/b/c/"}, checkTree(t, store, "a/", 10))
	info, err := store.Stat(t.Context(), "a/b/")
	require.NoError(t, err)
	require.Equal(t, private.Mode, info.Mode)

	_, err = store.Apply(t.Context(), clientcore.Put("new/z", clientcore.Value{}), remove("new/z"), remove("new/"))
	require.NoError(t, err)
	require.Empty(t, checkTree(t, store, "new/", 10))
}

func TestCopyOfAMarkedDirectoryIsNotMarked(t *testing.T) {
	store := clienttest.New(t)
	_, err := store.Apply(t.Context(), clientcore.Put("source/file", clientcore.Value{}), clientcore.Delete("source/").WithDirectoryCheck())
	require.NoError(t, err)
	_, err = store.Copy(t.Context(), "source/", "copy/")
	require.NoError(t, err)
	require.Equal(t, []string{"copy/"}, checkTree(t, store, "copy/", 10))
}
