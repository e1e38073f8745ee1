package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// chainFixture takes snapshots of a store that never lets a short history answer for them.
type chainFixture struct {
	*testing.T
	cluster   *clienttest.Cluster
	store     *clientcore.Client
	snapshots []*clientcore.Snapshot
	chain     [][]byte
}

func newChainFixture(t *testing.T) *chainFixture {
	cluster := clienttest.Start(t, clienttest.Options{})
	return &chainFixture{T: t, cluster: cluster, store: cluster.NewClient(t, 0)}
}

func (f *chainFixture) applyMutations(mutations ...clientcore.Mutation) {
	_, err := f.store.Apply(f.Context(), mutations...)
	require.NoError(f, err)
}

func (f *chainFixture) writeBackup(source Source) []byte {
	var archive bytes.Buffer
	_, err := WriteSource(f.Context(), f.store, source, &archive)
	require.NoError(f, err)
	return archive.Bytes()
}

// extendChain returns a backup of the changes since the last call, or a full one.
func (f *chainFixture) extendChain() []byte {
	name := fmt.Sprint(len(f.snapshots))
	_, err := f.store.CreateSnapshot(f.Context(), name, "")
	require.NoError(f, err)
	var source Source
	source.Snapshot, err = f.store.OpenSnapshot(f.Context(), name)
	require.NoError(f, err)
	if len(f.snapshots) > 0 {
		source.Base = f.snapshots[len(f.snapshots)-1]
	}
	f.cluster.Metadata.AdvanceLogTime(objecttest.SnapshotRetention + time.Second)
	f.snapshots, f.chain = append(f.snapshots, source.Snapshot), append(f.chain, f.writeBackup(source))
	return f.chain[len(f.chain)-1]
}

func newChainReader(archives ...[]byte) *ChainReader {
	var inputs []io.Reader
	for _, archive := range archives {
		inputs = append(inputs, bytes.NewReader(archive))
	}
	return NewChainReader(inputs)
}

// describeBackup returns each entry with a hash of its content.
func describeBackup(t *testing.T, archive io.Reader) (entries []string) {
	input := bufio.NewReader(archive)
	_, err := readHeader(input)
	require.NoError(t, err)
	_, err = readEntries(input, func(entry *record) error {
		hash := xxh3.New()
		err := readContent(input, entry, func(kind runKind, length int64, data []byte) error {
			require.NotEqual(t, runBase, kind)
			_, err := hash.Write(append(data, make([]byte, length-int64(len(data)))...))
			return err
		})
		entries = append(entries, fmt.Sprint(entry.key, entry.info, hash.Sum64()))
		return err
	})
	require.NoError(t, err)
	return entries
}

func TestChainEqualsAFullBackup(t *testing.T) {
	f, random := newChainFixture(t), rand.New(rand.NewPCG(1, 0))
	drawValue := func() clientcore.Value {
		return clientcore.Bytes(objecttest.GenerateBytes(byte(random.Int()), []int{0, 3, 5000, 70_000, 1<<20 + 9}[random.IntN(5)]))
	}
	for range 12 {
		for range 8 {
			key := fmt.Sprintf("%d/%d", random.IntN(2), random.IntN(4))
			offset := random.Int64N([]int64{10, 100_000, 3 << 20}[random.IntN(3)])
			switch create := clientcore.Append(key, clientcore.Value{}); random.IntN(7) {
			case 0:
				f.applyMutations(clientcore.Delete(key))
			case 1:
				f.applyMutations(clientcore.Put(key, drawValue()))
			case 2:
				f.applyMutations(create, clientcore.Truncate(key, offset))
			case 3:
				f.applyMutations(create, clientcore.SetAttributes(key, clientcore.Attributes{UID: uint32(offset)}, clientcore.SetUID))
				require.NoError(t, f.cluster.Storage.DestageKey(t.Context(), key))
			default:
				f.applyMutations(create, clientcore.Patch(key, offset, drawValue()))
			}
		}
		f.extendChain()
		full := f.writeBackup(Source{Snapshot: f.snapshots[len(f.snapshots)-1]})
		require.Equal(t, describeBackup(t, bytes.NewReader(full)), describeBackup(t, newChainReader(f.chain...)))
	}
	destination := clienttest.New(t)
	_, err := Restore(t.Context(), destination, newChainReader(f.chain...), Options{MayOverwrite: true})
	require.NoError(t, err)
	for pair, err := range clientcore.CompareListings(t.Context(), f.store.GetCurrentState(), destination.GetCurrentState(), "") {
		require.NoError(t, err)
		expected, expectedErr := f.store.Get(t.Context(), pair.Key)
		actual, err := destination.Get(t.Context(), pair.Key)
		require.NoError(t, errors.Join(expectedErr, err))
		require.True(t, bytes.Equal(expected.Data, actual.Data) && expected.UID == actual.UID, "key %s differs", pair.Key)
	}
}

func TestBackupOmitsHolesAndUnchangedPages(t *testing.T) {
	const holeSize = 1 << 39
	f := newChainFixture(t)
	large, small := clientcore.Bytes(objecttest.GenerateBytes(1, 6<<20)), clientcore.Bytes(objecttest.GenerateBytes(2, 500_000))
	f.applyMutations(clientcore.Put("large", clientcore.Concat(large, clientcore.Zeros(holeSize))), clientcore.Put("small", small), clientcore.Put("same", small))
	require.Less(t, len(f.extendChain()), 7<<20)
	// The rewrite gives equal bytes other blocks, as compaction does.
	change := clientcore.Bytes([]byte("xy"))
	f.applyMutations(clientcore.Patch("large", 0, large), clientcore.Patch("large", 5<<20, change), clientcore.Patch("small", 9000, change))
	require.Less(t, len(f.extendChain()), 9000)
	require.Less(t, len(f.extendChain()), 200)

	destination := clienttest.New(t)
	_, err := Restore(t.Context(), destination, newChainReader(f.chain...), Options{})
	require.NoError(t, err)
	restored, err := destination.GetRange(t.Context(), "large", 5<<20, 2)
	require.NoError(t, err)
	require.Equal(t, []any{"xy", int64(6<<20 + holeSize)}, []any{string(restored.Data), restored.Size})
}

func newSmallChain(t *testing.T) [][]byte {
	f := newChainFixture(t)
	f.applyMutations(clientcore.Put("a", clientcore.Bytes([]byte("old"))), clientcore.Put("b", clientcore.Value{}))
	f.extendChain()
	f.applyMutations(clientcore.Append("a", clientcore.Bytes([]byte("new"))), clientcore.Delete("b"))
	f.extendChain()
	f.extendChain()
	return f.chain
}

func TestBrokenChainIsRefused(t *testing.T) {
	chain := newSmallChain(t)
	for name, archives := range map[string][][]byte{
		"no full backup": chain[1:], "a gap": {chain[0], chain[2]}, "wrong order": {chain[0], chain[2], chain[1]}, "another store": {newSmallArchive(t), chain[1]},
	} {
		_, err := Verify(newChainReader(archives...))
		require.ErrorIs(t, err, clientcore.ErrInvalid, name)
	}
	for layer := range 2 {
		for index := range chain[layer] {
			damaged := [][]byte{bytes.Clone(chain[0]), bytes.Clone(chain[1])}
			damaged[layer][index] ^= 3
			_, err := Verify(newChainReader(damaged...))
			require.True(t, errors.Is(err, clientcore.ErrCorrupt) || errors.Is(err, clientcore.ErrInvalid), "backup %d, offset %d: %v", layer, index, err)
		}
	}
}

func TestClusterThatIsNotFinalizedWritesThePreviousFormat(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.V5}).NewClient(t, 0)
	_, err := store.PutBytes(t.Context(), "a/b", []byte("content"))
	require.NoError(t, err)
	var archive bytes.Buffer
	written, err := Write(t.Context(), store, "", &archive)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(archive.String(), magic+"2\n"))
	restored, err := Restore(t.Context(), clienttest.New(t), &archive, Options{})
	require.NoError(t, err)
	require.Equal(t, written, restored)
}

func FuzzRuns(f *testing.F) {
	f.Add([]byte{byte(runZeros), 2, 0, 0, 0, 0, 0, 0, 0, byte(runData), 1, 0, 0, 0, 0, 0, 0, 0, 7}, uint16(3))
	f.Fuzz(func(t *testing.T, encoded []byte, size uint16) {
		var total int64
		content := newContentReader(bytes.NewReader(encoded), &record{kind: kindRunEntry, info: object.Info{Size: int64(size)}})
		if content.readUntil(int64(size), func(_ runKind, length int64, _ []byte) error { total += length; return nil }) == nil {
			require.EqualValues(t, size, total)
		}
	})
}
