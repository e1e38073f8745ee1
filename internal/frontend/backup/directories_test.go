package backup

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// putModes creates each key with its mode, and with user 7 as the owner unless the mode is zero.
func putModes(t *testing.T, store *clientcore.Client, modes map[string]uint32) {
	for key, mode := range modes {
		attributes := clientcore.Attributes{Mode: mode, UID: min(mode, 7)}
		_, err := store.Apply(t.Context(), clientcore.Put(key, clientcore.Value{}).WithAttributes(attributes, 0))
		require.NoError(t, err)
	}
}

func requireAccess(t *testing.T, store *clientcore.Client, key, expected string) {
	t.Helper()
	info, err := store.Stat(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, expected, fmt.Sprintf("%o %d", info.Mode, info.UID), key)
}

func TestRestoreDoesNotWidenAccess(t *testing.T) {
	source := clienttest.New(t)
	putModes(t, source, map[string]uint32{clientcore.RootKey: 0o40751, "private/": 0o40700, "private/a/b/file": 0})
	for name, testCase := range map[string]struct {
		prefix, accessPrefix string
		existing             map[string]uint32
		expected             map[string]string
	}{
		"whole store": {expected: map[string]string{clientcore.RootKey: "40751 7", "private/": "40700 7", "private/a/": "0 0"}},
		"missing ancestors": {
			prefix:   "private/a/",
			expected: map[string]string{clientcore.RootKey: "40751 7", "private/": "40700 7", "private/a/": "0 0"},
		},
		"wider ancestor": {
			prefix: "private/a/", existing: map[string]uint32{"private/": 0o40755},
			expected: map[string]string{"private/": "40755 7", "private/a/": "40700 7", "private/a/b/": "0 0"},
		},
		"restricted destination": {
			prefix: "private/a/", existing: map[string]uint32{"private/": 0o40700, "private/a/": 0o40500},
			expected: map[string]string{"private/a/": "40500 7"},
		},
		"limited credential": {
			prefix: "private/a/", accessPrefix: "private/a/", expected: map[string]string{"private/a/": "40700 7"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var archive bytes.Buffer
			_, err := Write(t.Context(), source, testCase.prefix, &archive)
			require.NoError(t, err)
			cluster := clienttest.Start(t, clienttest.Options{})
			store := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: testCase.accessPrefix}))
			putModes(t, store, testCase.existing)
			_, err = Restore(t.Context(), store, &archive, Options{})
			require.NoError(t, err)
			for key, expected := range testCase.expected {
				requireAccess(t, store, key, expected)
			}
		})
	}
}

func TestFirstFormatKeepsDirectoriesClosedUntilTheirEntry(t *testing.T) {
	store, archive := clienttest.New(t), bytes.NewBufferString(magic+formatVersions[kindFirstHeader]+"\n")
	require.NoError(t, writeRecord(archive, &record{kind: kindFirstHeader}))
	writeEntry := func(key string, mode uint32, size int64) {
		info := clientcore.Info{Size: size, Attributes: clientcore.Attributes{Mode: mode, UID: 7}}
		require.NoError(t, writeRecord(archive, &record{kind: kindEntry, key: key, info: info}))
		require.NoError(t, writeContent(archive, bytes.NewReader(make([]byte, size))))
	}
	// A large object is committed as soon as it has been read.
	const fileSize = maxBufferedSize + 1
	writeEntry("private/file", 0o100644, fileSize)
	_, err := Restore(t.Context(), store, bytes.NewReader(archive.Bytes()), Options{})
	require.ErrorIs(t, err, clientcore.ErrCorrupt)
	requireAccess(t, store, "private/", "40700 0")

	writeEntry("private/", 0o40750, 0)
	trailer := record{kind: kindTrailer, summary: Summary{ObjectCount: 2, ObjectBytes: fileSize}}
	require.NoError(t, writeRecord(archive, &trailer))
	_, err = Restore(t.Context(), store, archive, Options{MayOverwrite: true})
	require.NoError(t, err)
	requireAccess(t, store, "private/", "40750 7")
}

func TestOverwriteRestoresAbsenceOfMode(t *testing.T) {
	store := clienttest.New(t)
	putContent(t, store, "content", "a/b/file")
	archive := writeArchive(t, store, "")
	for key, mode := range map[string]uint32{"a/": 0o40777, "a/b/": 0o40777, "a/b/file": 0o100666} {
		_, err := store.Apply(t.Context(), clientcore.SetAttributes(key, clientcore.Attributes{Mode: mode, UID: 7}, clientcore.SetMode|clientcore.SetUID))
		require.NoError(t, err)
		require.NoError(t, restoreFromPipe(t, store, archive, Options{MayOverwrite: true}))
		requireAccess(t, store, key, "0 0")
	}
}

func TestOverwriteKeepsRestrictionOfDirectoryWithoutMode(t *testing.T) {
	store := clienttest.New(t)
	putContent(t, store, "content", "a/file")
	archive := writeArchive(t, store, "")
	for _, mode := range []uint32{0o40700, 0o40755, 0o41777} {
		_, err := store.Apply(t.Context(), clientcore.SetAttributes("a/", clientcore.Attributes{Mode: mode}, clientcore.SetMode))
		require.NoError(t, err)
		require.NoError(t, restoreFromPipe(t, store, archive, Options{MayOverwrite: true}))
		requireAccess(t, store, "a/", fmt.Sprintf("%o 0", mode))
	}
}
