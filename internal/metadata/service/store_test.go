package service

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// largeValue goes to a blob file, and takes several writes of a tableFile.
var largeValue = bytes.Repeat([]byte("0123456789"), tableBufferSize/4)

// createStore returns partition 0 with the flushed pair key=value and one in a blob file.
func createStores(t testing.TB, fileSystem vfs.FS, cacheSize int64) *pebbleStores {
	stores := &pebbleStores{fs: fileSystem, directory: t.TempDir(), cache: pebble.NewCache(cacheSize), logger: slog.New(slog.DiscardHandler)}
	t.Cleanup(stores.cache.Unref)
	return stores
}

func createStore(t *testing.T) (*pebbleStores, executor.Store) {
	t.Helper()
	stores := createStores(t, vfs.Default, 1<<20)
	store, err := stores.Open(0)
	require.NoError(t, err)
	require.NoError(t, store.Write([]executor.Pair{{Key: []byte("key"), Value: []byte("value")}, {Key: []byte("large"), Value: largeValue[:1024]}}))
	require.NoError(t, store.Flush())
	return stores, store
}

func TestFlushedWriteSurvivesReopen(t *testing.T) {
	stores, store := createStore(t)
	require.NoError(t, store.Write([]executor.Pair{{Key: []byte("largest"), Value: largeValue}}))
	require.NoError(t, errors.Join(store.Flush(), store.Close()))
	store, err := stores.Open(0)
	require.NoError(t, err)
	if value, err := store.Get([]byte("key")); string(value) != "value" {
		t.Errorf("Get returned %q, %v, expected value", value, err)
	}
	if value, err := store.Get([]byte("largest")); !bytes.Equal(value, largeValue) {
		t.Errorf("Get returned %d bytes, %v, expected the %d bytes of largeValue", len(value), err, len(largeValue))
	}
	require.NoError(t, store.Close())
	if partitions, err := stores.List(); !slices.Equal(partitions, []int{0}) {
		t.Errorf("List returned %v, %v, expected [0]", partitions, err)
	}
	require.NoError(t, errors.Join(stores.Remove(0), stores.Remove(0)))
	if partitions, err := stores.List(); len(partitions) != 0 || err != nil {
		t.Errorf("List after Remove returned %v, %v, expected no partition", partitions, err)
	}
}

func TestCloseWithOpenSnapshots(t *testing.T) {
	_, store := createStore(t)
	closedSnapshot, err := store.NewSnapshot()
	require.NoError(t, err)
	openSnapshot, err := store.NewSnapshot()
	require.NoError(t, err)
	require.NoError(t, store.Write([]executor.Pair{{Key: []byte("key")}}))
	require.NoError(t, closedSnapshot.Read(nil, nil, func(iterator executor.Iterator) error {
		closedSnapshot.Close()
		if !iterator.SeekGE([]byte("key")) || string(iterator.Value()) != "value" {
			t.Error("snapshot lacks the value that was deleted after it")
		}
		return nil
	}))
	require.NoError(t, store.Close())
	_, getErr := store.Get([]byte("key"))
	for index, err := range []error{getErr, store.Write(nil), store.Flush(), openSnapshot.Read(nil, nil, nil)} {
		if !errors.Is(err, errClosed) {
			t.Errorf("operation %d after Close returned %v, expected %v", index, err, errClosed)
		}
	}
	openSnapshot.Close()
}

func scanValues(store executor.Store) error {
	snapshot, err := store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return snapshot.Read(nil, nil, func(iterator executor.Iterator) error {
		for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
			iterator.Value()
		}
		return nil
	})
}

func TestDamagedFileIsReportedAsCorrupt(t *testing.T) {
	for _, pattern := range []string{".sst", ".blob", "MANIFEST-"} {
		t.Run(pattern, func(t *testing.T) {
			stores, store := createStore(t)
			require.NoError(t, store.Close())
			damage := make(chan struct{}, 1)
			stores.damage = damage
			names, err := stores.fs.List(stores.getPath(0))
			require.NoError(t, err)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) }) {
				file, err := stores.fs.OpenReadWrite(stores.fs.PathJoin(stores.getPath(0), name), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), 10)
				require.NoError(t, errors.Join(err, file.Close()))
			}
			store, err = stores.Open(0)
			if err == nil {
				_, err = store.Get([]byte("large"))
				scanErr := scanValues(store)
				if errors.Is(err, object.ErrCorrupt) {
					err = scanErr
				}
				if writeErr := store.Write(nil); !errors.Is(writeErr, object.ErrCorrupt) {
					t.Errorf("Write to a damaged store returned %v, expected %v", writeErr, object.ErrCorrupt)
				}
				require.NoError(t, store.Close())
			}
			if !errors.Is(err, object.ErrCorrupt) || len(damage) == 0 {
				t.Errorf("error is %v with %d damage reports, expected %v with one", err, len(damage), object.ErrCorrupt)
			}
		})
	}
}
