package backup

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestMissingAncestorsDoNotGetTheOwnerOfAnEntry(t *testing.T) {
	source := clienttest.New(t)
	putContent(t, source, "content", "a/b/other")
	putModes(t, source, map[string]uint32{"a/b/file": 0o100644})
	for _, prefix := range []string{"", "a/b/file"} {
		for destination, parents := range map[string][]string{"": {"a/", "a/b/"}, "x/y/": {"x/", "x/y/"}} {
			store := clienttest.New(t)
			options := Options{Selection: Selection{"a/b/file", true}, Destination: destination}
			require.NoError(t, restoreFromPipe(t, store, writeArchive(t, source, prefix), options))
			for _, key := range parents {
				requireAccess(t, store, key, "0 0")
			}
		}
	}
}

func TestInheritedModeOnlyNarrowsTheDestination(t *testing.T) {
	for inherited, expected := range map[uint32]string{0o40777: "40775 7", 0o40755: "40755 7", 0o40700: "40700 0"} {
		store := clienttest.New(t)
		_, err := store.Apply(t.Context(), clientcore.Put("volume/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: inherited}, 0))
		require.NoError(t, err)
		putContent(t, store, "content", "volume/uploads/file")
		putModes(t, store, map[string]uint32{"recovered/": 0o40775})
		require.NoError(t, restoreFromPipe(t, store, writeArchive(t, store, ""), Options{Selection{Prefix: "volume/uploads/"}, "recovered/", true}))
		requireAccess(t, store, "recovered/", expected)
	}
}

func TestInterruptedRestoreLeavesEmptyDestinationClosed(t *testing.T) {
	store, archive := clienttest.New(t), bytes.NewBufferString(magic+formatVersions[kindHeader]+"\n")
	require.NoError(t, writeRecord(archive, &record{kind: kindHeader, summary: Summary{Prefix: "secret/"}}))
	// A large object is committed as soon as it has been read.
	info := clientcore.Info{Size: maxBufferedSize + 1, Attributes: clientcore.Attributes{Mode: 0o100644, UID: 7}}
	require.NoError(t, writeRecord(archive, &record{kind: kindEntry, key: "secret/file", info: info}))
	require.NoError(t, writeContent(archive, bytes.NewReader(make([]byte, info.Size))))
	putModes(t, store, map[string]uint32{"secret/": 0o40755})
	require.ErrorIs(t, restoreFromPipe(t, store, archive.Bytes()[:archive.Len()/2], Options{}), clientcore.ErrCorrupt)
	requireAccess(t, store, "secret/", "40755 7")
	require.ErrorIs(t, restoreFromPipe(t, store, archive.Bytes(), Options{}), clientcore.ErrCorrupt)
	requireAccess(t, store, "secret/", "40700 0")

	require.NoError(t, writeRecord(archive, &record{kind: kindEntry, key: "secret/"}))
	require.NoError(t, writeContent(archive, new(bytes.Buffer)))
	require.NoError(t, writeRecord(archive, &record{kind: kindTrailer, summary: Summary{ObjectCount: 2, ObjectBytes: info.Size}}))
	require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{MayOverwrite: true}))
	requireAccess(t, store, "secret/", "40755 7")
}

func TestEmptyFileIsNoEmptyDestination(t *testing.T) {
	store := clienttest.New(t)
	putContent(t, store, "saved", "queue/pending")
	archive := writeArchive(t, store, "queue/pending")
	putContent(t, store, "", "queue/pending")
	require.ErrorIs(t, restoreFromPipe(t, store, archive, Options{}), clientcore.ErrConflict)
	requireContent(t, store, "queue/pending", "")
}

func TestChainRestoresAttributesOfRoot(t *testing.T) {
	source, destination, ctx := clienttest.New(t), clienttest.New(t), t.Context()
	putContent(t, source, "content", "file")
	var inputs []io.Reader
	var base *clientcore.Snapshot
	var root clientcore.Attributes
	for index, name := range []string{"first", "second"} {
		root = clientcore.Attributes{Mode: 0o40751, UID: 7, ModifyTime: int64(index + 1), Extended: []object.ExtendedAttribute{{Name: "user." + name, Value: "x"}}}
		_, err := source.Apply(ctx, clientcore.Put(clientcore.RootKey, clientcore.Value{}).WithAttributes(root, root.GetCopyMask()))
		require.NoError(t, err)
		_, err = source.CreateSnapshot(ctx, name, "")
		require.NoError(t, err)
		snapshot, err := source.OpenSnapshot(ctx, name)
		require.NoError(t, err)
		var archive bytes.Buffer
		_, err = WriteSource(ctx, source, Source{Snapshot: snapshot, Base: base}, &archive)
		require.NoError(t, err)
		inputs, base = append(inputs, &archive), snapshot
	}
	chain := NewChainReader(inputs)
	defer chain.Close()
	_, err := Restore(ctx, destination, chain, Options{})
	require.NoError(t, err)
	restored, err := destination.Stat(ctx, clientcore.RootKey)
	require.NoError(t, err)
	require.Equal(t, root.Extended, restored.Extended)
	requireAccess(t, destination, clientcore.RootKey, "40751 7")
	times, err := destination.GetDirectoryTimes(ctx, "")
	require.NoError(t, err)
	times[0].ApplyTo(&restored.Attributes)
	require.Equal(t, root.ModifyTime, restored.ModifyTime)
}

func TestRestoreOfDeepKeysStaysWithinTheCostLimit(t *testing.T) {
	archive := bytes.NewBufferString(magic + formatVersions[kindFirstHeader] + "\n")
	require.NoError(t, writeRecord(archive, &record{kind: kindFirstHeader}))
	var puts []clientcore.Mutation
	for index := range 60 {
		key := strings.Repeat(fmt.Sprintf("%064d/", index), 60) + "file"
		require.NoError(t, writeRecord(archive, &record{kind: kindEntry, key: key}))
		require.NoError(t, writeContent(archive, new(bytes.Buffer)))
		puts = append(puts, clientcore.Put(key, clientcore.Value{}))
	}
	require.NoError(t, writeRecord(archive, &record{kind: kindTrailer, summary: Summary{ObjectCount: int64(len(puts))}}))
	store := clienttest.New(t)
	_, err := store.Apply(t.Context(), puts...)
	require.ErrorIs(t, err, clientcore.ErrTooLarge)
	require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{}))
	requireContent(t, store, puts[len(puts)-1].GetKey(), "")
}

func TestRestoreClosesDirectoryWithLargestAttributes(t *testing.T) {
	source := clienttest.New(t)
	putContent(t, source, "content", "a/file")
	archive := writeArchive(t, source, "a/")
	full := clientcore.Attributes{Mode: 0o40777, UID: 7, Extended: []object.ExtendedAttribute{{Name: "user.large"}}}
	full.Extended[0].Value = strings.Repeat("x", object.MaxAttributesSize-full.GetExtendedSize())
	putModes(t, source, map[string]uint32{"a/": 0o40750})
	for expected, input := range map[string][]byte{"40777 7": archive, "40750 7": writeArchive(t, source, "a/")} {
		for _, mayOverwrite := range []bool{false, true} {
			store := clienttest.New(t)
			_, err := store.Apply(t.Context(), clientcore.Put("a/", clientcore.Value{}).WithAttributes(full, 0))
			require.NoError(t, err)
			require.NoError(t, restoreFromPipe(t, store, input, Options{MayOverwrite: mayOverwrite}))
			requireAccess(t, store, "a/", expected)
		}
	}
}
