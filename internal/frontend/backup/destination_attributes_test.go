package backup

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func putExtended(t *testing.T, store *clientcore.Client, key string, extended ...object.ExtendedAttribute) {
	_, err := store.Apply(t.Context(), clientcore.Put(key, clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40755, Extended: extended}, 0))
	require.NoError(t, err)
}

func requireExtended(t *testing.T, store *clientcore.Client, key string, expected ...object.ExtendedAttribute) {
	t.Helper()
	info, err := store.Stat(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, expected, info.Extended, key)
}

func newLargestAttribute() object.ExtendedAttribute {
	const name = "user.large"
	return object.ExtendedAttribute{Name: name, Value: strings.Repeat("x", object.MaxAttributesSize-len(name)-1)}
}

func TestOverwriteOpensDirectoryWithLargestAttributes(t *testing.T) {
	store := clienttest.New(t)
	putExtended(t, store, "a/", newLargestAttribute())
	archive := writeArchive(t, store, "a/")
	_, err := store.Apply(t.Context(), clientcore.SetAttributes("a/", clientcore.Attributes{Mode: 0o40700}, clientcore.SetMode))
	require.NoError(t, err)
	require.NoError(t, restoreFromPipe(t, store, archive, Options{MayOverwrite: true}))
	requireAccess(t, store, "a/", "40755 0")
	requireExtended(t, store, "a/", newLargestAttribute())
}

func TestEmptyDestinationKeepsItsUserAttributes(t *testing.T) {
	saved, ticket := object.ExtendedAttribute{Name: "user.schema", Value: "saved"}, object.ExtendedAttribute{Name: "user.ticket", Value: "4711"}
	source := clienttest.New(t)
	putExtended(t, source, clientcore.RootKey, saved)
	putExtended(t, source, "a/", saved)
	putContent(t, source, "content", "a/file")
	for _, testCase := range []struct{ prefix, destination string }{{"a/", "a/"}, {"a/", "inbox/"}, {"", ""}} {
		archive, key := writeArchive(t, source, testCase.prefix), cmp.Or(testCase.destination, clientcore.RootKey)
		options := Options{Destination: testCase.destination}
		store := clienttest.New(t)
		putExtended(t, store, key, object.ExtendedAttribute{Name: saved.Name, Value: "existing"}, ticket)
		require.NoError(t, restoreFromPipe(t, store, archive, options))
		requireExtended(t, store, key, saved, ticket)

		store = clienttest.New(t)
		putExtended(t, store, key, newLargestAttribute())
		require.ErrorIs(t, restoreFromPipe(t, store, archive, options), clientcore.ErrConflict)
		requireExtended(t, store, key, newLargestAttribute())
		options.MayOverwrite = true
		require.NoError(t, restoreFromPipe(t, store, archive, options))
		requireExtended(t, store, key, saved)
	}
}
