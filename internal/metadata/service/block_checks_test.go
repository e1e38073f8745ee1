package service

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// damageKey flips a bit of Pebble's own copy of key, which is among the distance bytes before its value.
func damageKey(t *testing.T, store executor.Store, key string, distance int) {
	value, closer, err := store.(*pebbleStore).database.Get([]byte(key))
	require.NoError(t, err)
	before := unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(&value[0]), -distance)), distance)
	offset := bytes.LastIndex(before, []byte(key))
	require.GreaterOrEqual(t, offset, 0, "the key is not in %q", before)
	// This bit keeps the key within the bounds of its table, which Pebble checks by itself.
	before[offset+len(key)-1] ^= 2
	require.NoError(t, closer.Close())
}

func TestKeyDamagedInBlockCacheFailsReadsAndStaysOffTheDisk(t *testing.T) {
	for name, run := range map[string]func(*pebbleStore) error{
		"lookup": func(store *pebbleStore) error {
			_, err := store.Get([]byte("key"))
			return err
		},
		"listing": func(store *pebbleStore) error {
			snapshot, err := store.NewSnapshot()
			require.NoError(t, err)
			defer snapshot.Close()
			return snapshot.Read(nil, nil, func(iterator executor.Iterator) error {
				iterator.SeekGE([]byte("key"))
				return nil
			})
		},
		"compaction": func(store *pebbleStore) error {
			require.NoError(t, errors.Join(store.Write([]executor.Pair{{Key: []byte("keys"), Value: []byte("value")}}), store.Flush()))
			// Pebble may or may not notice that its output has been ignored.
			_ = store.database.Compact(store.writable, []byte{0}, []byte{0xff}, false)
			return store.Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			stores, store := createStore(t)
			damageKey(t, store, "key", 64)
			require.ErrorIs(t, run(store.(*pebbleStore)), object.ErrMemoryDamaged)
			require.NoError(t, store.Close())
			store, err := stores.Open(0)
			require.NoError(t, err)
			value, err := store.Get([]byte("key"))
			require.NoError(t, errors.Join(err, store.Close()))
			require.Equal(t, "value", string(value))
		})
	}
}

func TestBlockSealFitsBesideDefaultKeySchema(t *testing.T) {
	var defaults pebble.Options
	defaults.EnsureDefaults()
	schema := newDefaultKeySchema()
	require.Equal(t, defaults.KeySchema, schema.Name)
	seeker := schema.KeySeeker(new(colblk.KeySeekerMetadata))
	require.LessOrEqual(t, reflect.TypeOf(seeker).Elem().Size(), blockSealOffset)
}
