package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func putContent(t *testing.T, store *clientcore.Client, content string, keys ...string) {
	t.Helper()
	for _, key := range keys {
		_, err := store.PutBytes(t.Context(), key, []byte(content))
		require.NoError(t, err)
	}
}

func requireContent(t *testing.T, store *clientcore.Client, key, expected string) {
	t.Helper()
	actual, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	require.True(t, expected == string(actual.Data), "key %q has %.20q, expected %.20q", key, actual.Data, expected)
}

func writeArchive(t *testing.T, store *clientcore.Client, prefix string) []byte {
	t.Helper()
	var archive bytes.Buffer
	_, err := Write(t.Context(), store, prefix, &archive)
	require.NoError(t, err)
	return archive.Bytes()
}

// restoreFromPipe restores from a reader that cannot seek.
func restoreFromPipe(t *testing.T, store *clientcore.Client, archive []byte, options Options) error {
	_, err := Restore(t.Context(), store, bytes.NewBuffer(archive), options)
	return err
}

func TestDamagedBackupInPipeOverwritesNothing(t *testing.T) {
	store := clienttest.New(t)
	// A large object is committed as soon as it has been read.
	oldContent := string(objecttest.GenerateBytes(1, maxBufferedSize+1))
	putContent(t, store, oldContent, "key")
	archive := writeArchive(t, store, "")
	putContent(t, store, "new", "key")
	require.ErrorIs(t, restoreFromPipe(t, store, archive[:len(archive)-1], Options{MayOverwrite: true}), clientcore.ErrCorrupt)
	requireContent(t, store, "key", "new")
	require.NoError(t, restoreFromPipe(t, store, archive, Options{MayOverwrite: true}))
	requireContent(t, store, "key", oldContent)
}

func TestBackupOfPrefixWithoutObjectsFails(t *testing.T) {
	store := clienttest.New(t)
	require.NoError(t, restoreFromPipe(t, store, writeArchive(t, store, ""), Options{MayOverwrite: true}))
	putContent(t, store, "x", "bookings/1")
	var archive bytes.Buffer
	_, err := Write(t.Context(), store, "bokings/", &archive)
	require.ErrorIs(t, err, clientcore.ErrNotFound)
	require.Zero(t, archive.Len())
}

func TestConcatenatedBackupIsRefusedAndPaddingIsNot(t *testing.T) {
	archive := newSmallArchive(t)
	_, err := Verify(bytes.NewReader(slices.Concat(archive, archive)))
	require.ErrorIs(t, err, clientcore.ErrInvalid)
	require.ErrorIs(t, restoreFromPipe(t, clienttest.New(t), slices.Concat(archive, archive), Options{}), clientcore.ErrInvalid)
	_, err = Verify(bytes.NewReader(slices.Concat(archive, make([]byte, 512))))
	require.NoError(t, err)
}

func TestAncestorThatIsNotRestoredStillProtects(t *testing.T) {
	source := clienttest.New(t)
	putModes(t, source, map[string]uint32{"private/": 0o40700, "private/a/": 0o40755, "private/a/file": 0o100644})
	archive := writeArchive(t, source, "private/a/")
	for name, testCase := range map[string]struct {
		accessPrefix string
		existing     map[string]uint32
		expected     string
	}{
		"missing ancestor":        {accessPrefix: "private/a/", expected: "40700 7"},
		"ancestor without a mode": {existing: map[string]uint32{"private/other": 0}, expected: "40700 7"},
		"ancestor with its mode":  {accessPrefix: "private/a/", existing: map[string]uint32{"private/": 0o40700}, expected: "40755 7"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clienttest.Start(t, clienttest.Options{})
			putModes(t, cluster.NewClient(t, 0), testCase.existing)
			store := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: testCase.accessPrefix}))
			require.NoError(t, restoreFromPipe(t, store, archive, Options{}))
			requireAccess(t, store, "private/a/", testCase.expected)
			requireAccess(t, store, "private/a/file", "100644 7")
		})
	}
}

func TestRestoreCreatesNoFileAndDirectoryOfOneName(t *testing.T) {
	source := clienttest.New(t)
	putContent(t, source, "old", "a/d/file", "a/plain", "a/both", "a/both/file")
	archive := writeArchive(t, source, "a/")
	for name, testCase := range map[string]struct {
		existing    []string
		options     Options
		expectedErr error
	}{
		"file at the prefix":      {[]string{"a"}, Options{}, clientcore.ErrConflict},
		"file above destination":  {[]string{"x"}, Options{Destination: "x/y/"}, clientcore.ErrConflict},
		"file at a directory":     {[]string{"a/d"}, Options{MayOverwrite: true}, clientcore.ErrConflict},
		"directory at a file":     {[]string{"a/plain/file"}, Options{MayOverwrite: true}, clientcore.ErrConflict},
		"directory at one key":    {[]string{"a/plain/file"}, Options{Selection{"a/plain", true}, "", true}, clientcore.ErrConflict},
		"file of a restored pair": {[]string{"a/both"}, Options{MayOverwrite: true}, nil},
		"directory of that pair":  {[]string{"a/both/file"}, Options{MayOverwrite: true}, nil},
		"existing pair":           {[]string{"a/d", "a/d/other"}, Options{MayOverwrite: true}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store := clienttest.New(t)
			putContent(t, store, "new", testCase.existing...)
			before := writeArchive(t, store, "")
			require.ErrorIs(t, restoreFromPipe(t, store, archive, testCase.options), testCase.expectedErr)
			if testCase.expectedErr == nil {
				requireContent(t, store, "a/d/file", "old")
			} else {
				require.Len(t, writeArchive(t, store, ""), len(before), "a refused restore changed the store")
			}
		})
	}
}

// writeSyntheticArchive writes a backup of one object.
func writeSyntheticArchive(output io.Writer, key string, info *object.Info, content io.Reader) error {
	if _, err := io.WriteString(output, magic+formatVersions[kindFirstHeader]+"\n"); err != nil {
		return err
	}
	for _, next := range []record{{kind: kindFirstHeader}, {kind: kindEntry, key: key, info: *info}} {
		if err := writeRecord(output, &next); err != nil {
			return err
		}
	}
	if err := writeContent(output, content); err != nil {
		return err
	}
	return writeRecord(output, &record{kind: kindTrailer, summary: Summary{ObjectCount: 1, ObjectBytes: info.Size}})
}

func TestObjectWithLegacyAttributeCountIsRestoredCopiedAndRenamed(t *testing.T) {
	var info object.Info
	for index := range 5 * object.MaxAttributeCount {
		info.Extended = append(info.Extended, object.ExtendedAttribute{Name: fmt.Sprintf("user.%04d", index), Value: "x"})
	}
	var archive bytes.Buffer
	require.NoError(t, writeSyntheticArchive(&archive, "key", &info, new(bytes.Buffer)))
	store, ctx := clienttest.New(t), t.Context()
	require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{}))
	_, err := store.Copy(ctx, "key", "copy")
	require.NoError(t, err)
	_, err = store.Rename(ctx, "copy", "renamed")
	require.NoError(t, err)
	renamed, err := store.Stat(ctx, "renamed")
	require.NoError(t, err)
	require.Equal(t, info.Extended, renamed.Extended)
	_, err = store.Apply(ctx, clientcore.Put("new", clientcore.Value{}).WithAttributes(info.Attributes, clientcore.SetAll))
	require.ErrorIs(t, err, clientcore.ErrTooLarge)
}

func getModifyTime(t *testing.T, store *clientcore.Client, directory string) int64 {
	info, err := store.Stat(t.Context(), directory)
	require.NoError(t, err)
	times, err := store.GetDirectoryTimes(t.Context(), directory)
	require.NoError(t, err)
	times[0].ApplyTo(&info.Attributes)
	return info.ModifyTime
}

func TestRestoreKeepsDirectoryTimes(t *testing.T) {
	source, destination := clienttest.New(t), clienttest.New(t)
	// Each large object has its own batch. The second one changes the directory's time, and not its marker.
	putContent(t, source, string(objecttest.GenerateBytes(1, maxBufferedSize+1)), "changed/a", "changed/b", "explicit/a", "explicit/b")
	_, err := source.Apply(t.Context(), clientcore.SetAttributes("explicit/", clientcore.Attributes{ModifyTime: 12345}, clientcore.SetModifyTime))
	require.NoError(t, err)
	// A directory with content is written, and committed, before its entries.
	_, err = source.Apply(t.Context(), clientcore.Put("first/", clientcore.Bytes([]byte("x"))))
	require.NoError(t, err)
	putContent(t, source, string(objecttest.GenerateBytes(2, maxBufferedSize+1)), "first/a", "first/b")
	require.NoError(t, restoreFromPipe(t, destination, writeArchive(t, source, ""), Options{}))
	for _, directory := range []string{"changed/", "explicit/", "first/"} {
		require.Equal(t, getModifyTime(t, source, directory), getModifyTime(t, destination, directory), directory)
	}
}

func TestRestoreKeepsHoles(t *testing.T) {
	const holeLength = 16 << 20
	data := objecttest.GenerateBytes(1, 5<<20+1)
	content := slices.Concat(make([]byte, holeLength), data, make([]byte, 10000), data[:1], make([]byte, holeLength), data[:7], make([]byte, holeLength))
	for _, expected := range [][]byte{content, content[holeLength : len(content)-holeLength], make([]byte, holeLength)} {
		var archive bytes.Buffer
		require.NoError(t, writeSyntheticArchive(&archive, "sparse", &object.Info{Size: int64(len(expected))}, bytes.NewReader(expected)))
		cluster := clienttest.Start(t, clienttest.Options{})
		store := cluster.NewClient(t, 0)
		require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{}))
		requireContent(t, store, "sparse", string(expected))
		restored, _, err := object.Lookup(t.Context(), cluster.Metadata, "sparse", 0)
		require.NoError(t, err)
		var storedSize int64
		for _, extent := range restored.Value {
			if extent.IsStored() {
				storedSize += extent.Length
			}
		}
		require.Less(t, storedSize, int64(6<<20))
	}
}

// lossyMetadata never reports the outcome of the first transaction that puts lostKey.
type lossyMetadata struct {
	object.Metadata
	lostKey string
	lostID  *atomic.Pointer[object.TransactionID]
}

func (m lossyMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Key == m.lostKey }) {
		m.lostID.CompareAndSwap(nil, new(transaction.ID))
		if *m.lostID.Load() == transaction.ID {
			return object.Outcome{}, object.ErrUnknownOutcome
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestRestoreOutlastsUnknownOutcome(t *testing.T) {
	defer func(previous time.Duration) { settlementDelay = previous }(settlementDelay)
	settlementDelay = time.Millisecond
	var lostID atomic.Pointer[object.TransactionID]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return lossyMetadata{metadata, "a/b", &lostID}
	}})
	config := cluster.GetConfig(0)
	config.Timeout = 2 * time.Second
	store := clienttest.Connect(t, config)
	require.NoError(t, restoreFromPipe(t, store, newSmallArchive(t), Options{}))
	require.NotNil(t, lostID.Load())
	requireContent(t, store, "a/b", "content")
}

func TestRestoredFileHasItsOwnIdentity(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	putContent(t, store, "x", "flights/1")
	archive := writeArchive(t, store, "flights/")
	_, err := store.Rename(ctx, "flights/1", "renamed")
	require.NoError(t, err)
	require.NoError(t, restoreFromPipe(t, store, archive, Options{}))
	files, err := store.ReadMany(ctx, clientcore.ReadRequest{Key: "flights/1"}, clientcore.ReadRequest{Key: "renamed"})
	require.NoError(t, err)
	require.True(t, files[0].Exists())
	require.NotEqual(t, files[0].FileID, files[1].FileID)
}

func TestDirectoryWithoutAnEntryIsNoPlaceholderAfterRestore(t *testing.T) {
	var archive bytes.Buffer
	require.NoError(t, writeSyntheticArchive(&archive, "a/b/file", new(object.Info), new(bytes.Buffer)))
	store := clienttest.New(t)
	require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{}))
	for _, key := range []string{"a/", "a/b/"} {
		requireAccess(t, store, key, "0 0")
		directory, err := store.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Empty(t, directory.Extended)
	}
}

// hookReader is empty, and calls itself when it is read.
type hookReader func()

func (hook hookReader) Read([]byte) (int, error) {
	hook()
	return 0, io.EOF
}

func TestRestoreOfLargeObjectOutlastsOutage(t *testing.T) {
	source, content := clienttest.New(t), strings.Repeat("x", 8*maxBufferedSize)
	putContent(t, source, content, "large")
	archive, cluster := writeArchive(t, source, ""), clienttest.Start(t, clienttest.Options{})
	config := cluster.GetConfig(0)
	config.Timeout = 3 * time.Second
	setServing := func(isServing bool) {
		for nodeIndex := range config.Nodes {
			cluster.SetServing(nodeIndex, isServing)
		}
	}
	startOutage := hookReader(func() {
		setServing(false)
		time.AfterFunc(config.Timeout+time.Second, func() { setServing(true) })
	})
	input := io.MultiReader(bytes.NewReader(archive[:len(archive)/2]), startOutage, bytes.NewReader(archive[len(archive)/2:]))
	_, err := Restore(t.Context(), clienttest.Connect(t, config), input, Options{})
	require.NoError(t, err)
	requireContent(t, cluster.NewClient(t, 0), "large", content)
}
