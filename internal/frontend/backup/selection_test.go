package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestRestoreOfOneKeyLeavesTheOthers(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	putAll := func(content string) {
		for _, key := range []string{"d/a", "d/ab", "e"} {
			_, err := store.PutBytes(ctx, key, []byte(content))
			require.NoError(t, err)
		}
	}
	putAll("old")
	var archive bytes.Buffer
	_, err := Write(ctx, store, "", &archive)
	require.NoError(t, err)
	putAll("new")
	restoreKey := func(key, destination string, mayOverwrite bool, length int) error {
		options := Options{Selection{key, true}, destination, mayOverwrite}
		_, err := Restore(ctx, store, bytes.NewReader(archive.Bytes()[:length]), options)
		return err
	}
	require.ErrorIs(t, restoreKey("d/a", "", false, archive.Len()), clientcore.ErrConflict)
	require.ErrorIs(t, restoreKey("d/a", "e", false, archive.Len()), clientcore.ErrConflict)
	require.ErrorIs(t, restoreKey("e", "d", false, archive.Len()), clientcore.ErrConflict)
	require.ErrorIs(t, restoreKey("d/x", "", false, archive.Len()), clientcore.ErrNotFound)
	require.ErrorIs(t, restoreKey("d/a", clientcore.RootKey, true, archive.Len()), clientcore.ErrInvalid)
	require.ErrorIs(t, restoreKey("e", "", true, archive.Len()-1), clientcore.ErrCorrupt)
	require.NoError(t, restoreKey("d/a", "", true, archive.Len()))
	require.NoError(t, restoreKey("e", "copies/", false, archive.Len()))
	for key, expected := range map[string]string{"d/a": "old", "d/ab": "new", "e": "new", "copies/e": "old"} {
		result, err := store.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, expected, string(result.Data), key)
	}
}

func TestRestoreToAnotherKeyDoesNotWidenAccess(t *testing.T) {
	source := clienttest.New(t)
	putModes(t, source, map[string]uint32{
		"private/": 0o40700, "private/a/": 0o40755, "private/a/file": 0o100644, "private/plain": 0,
		"team/": 0o40750, "team/file": 0o100664, "public/": 0o40755, "public/file": 0o100644,
	})
	foreign := clientcore.Put("private/foreign", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o104755, UID: 8}, 0)
	_, err := source.Apply(t.Context(), foreign)
	require.NoError(t, err)
	for name, testCase := range map[string]struct {
		backupPrefix, prefix, destination string
		existing                          map[string]uint32
		expected                          map[string]string
	}{
		"public file":   {prefix: "public/file", destination: "x", expected: map[string]string{"x": "100644 7"}},
		"group file":    {prefix: "team/file", destination: "x", expected: map[string]string{"x": "100660 7"}},
		"private file":  {prefix: "private/a/file", destination: "x", expected: map[string]string{"x": "100600 7"}},
		"no mode":       {prefix: "private/plain", destination: "x", expected: map[string]string{"x": "100600 7"}},
		"another owner": {prefix: "private/foreign", destination: "x", expected: map[string]string{"x": "100700 0"}},
		"directory": {
			prefix: "private/a/", destination: "x", expected: map[string]string{"x/": "40700 7", "x/file": "100644 7"},
		},
		"same parent": {
			prefix: "private/a/", destination: "private/b/", existing: map[string]uint32{"private/": 0o40700},
			expected: map[string]string{"private/b/": "40755 7"},
		},
		"restricted destination": {
			prefix: "public/", destination: "x/", existing: map[string]uint32{"x/": 0o40700},
			expected: map[string]string{"x/": "40700 7"},
		},
		"same key":    {prefix: "private/a/", expected: map[string]string{"private/": "40700 7", "private/a/": "40755 7"}},
		"whole store": {destination: "x", expected: map[string]string{"x/": "0 0", "x/team/": "40750 7"}},
		"wider than the backup": {
			backupPrefix: "private/a/", prefix: "private/", destination: "x/",
			expected: map[string]string{"x/": "0 0", "x/a/": "40700 7"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var archive bytes.Buffer
			_, err := Write(t.Context(), source, testCase.backupPrefix, &archive)
			require.NoError(t, err)
			// A bytes.Buffer cannot seek, like a pipe.
			for _, input := range []io.Reader{bytes.NewReader(archive.Bytes()), &archive} {
				store := clienttest.New(t)
				putModes(t, store, testCase.existing)
				options := Options{Selection: Selection{Prefix: testCase.prefix}, Destination: testCase.destination}
				_, err = Restore(t.Context(), store, input, options)
				require.NoError(t, err)
				for key, expected := range testCase.expected {
					requireAccess(t, store, key, expected)
				}
			}
		})
	}
}
