package clientcore_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func listPins(t *testing.T, store *clientcore.Client) []clientcore.ListEntry {
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: object.PolicyPin.GetKey("")})
	require.NoError(t, err)
	return page.Entries
}

// The records take several pages, and no temporary file can hold them.
func TestScanOfAFinalizedClusterOutlastsEveryNodeAndTheHistory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user.padding", Value: strings.Repeat("x", 60<<10)}}}
	var expected, actual []string
	var deletions []clientcore.Mutation
	for index := range 200 {
		key := fmt.Sprint("a/key", index)
		expected, deletions = append(expected, key), append(deletions, clientcore.Delete(key))
		require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put(key, clientcore.Bytes([]byte(key))).WithAttributes(attributes, 0))))
	}
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	_, err := store.Scan(t.Context(), "a/key", func(entry clientcore.Object) error {
		if actual = append(actual, entry.Key); len(actual) == 1 {
			require.NoError(t, getError(store.Apply(t.Context(), append(deletions, clientcore.Put("a/key later", clientcore.Value{}))...)))
			cluster.Metadata.AdvanceLogTime(time.Minute)
			for index := range 3 {
				cluster.Kill(index)
				cluster.Restart(index)
			}
		}
		content, err := io.ReadAll(store.NewReader(t.Context(), entry))
		require.Equal(t, entry.Key, string(content))
		return err
	})
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
	require.Empty(t, listPins(t, store))
}

func TestInterruptedScansKeepNoPin(t *testing.T) {
	store := clienttest.New(t)
	putObject(t, store, "key", nil)
	for range 70 {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := store.Scan(ctx, "", func(clientcore.Object) error { cancel(); return ctx.Err() })
		cancel()
		require.ErrorIs(t, err, context.Canceled)
	}
	require.Empty(t, listPins(t, store))
}

func TestReadOnlyCredentialRenewsItsPin(t *testing.T) {
	defer clientcore.SetPinRenewalInterval(10 * time.Millisecond)()
	cluster := clienttest.Start(t, clienttest.Options{})
	administrator := cluster.NewClient(t, 0)
	reader := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "a/", IsReadOnly: true}))
	require.NoError(t, reader.PinSnapshot(t.Context(), "a/b", func(snapshot *clientcore.Snapshot) error {
		waitUntil(t, "the pin is renewed", func() bool { return listPins(t, administrator)[0].Version > snapshot.GetVersion() })
		require.Equal(t, snapshot.GetVersion(), listPins(t, administrator)[0].Generation)
		return nil
	}))
}
