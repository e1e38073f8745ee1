package clientcore_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

const previousSecret, nextSecret = clienttest.InitialSecret, "the next secret of a test cluster"

type rotationFixture struct {
	t       *testing.T
	cluster *clienttest.Cluster
	client  *clientcore.Client
	content []byte
}

func newRotationFixture(t *testing.T) rotationFixture {
	cluster := clienttest.Start(t, clienttest.Options{})
	return rotationFixture{t, cluster, cluster.NewClient(t, 0), objecttest.GenerateBytes(1, 512<<10)}
}

func (f rotationFixture) setSecrets(secrets ...string) {
	for nodeIndex := range 3 {
		f.cluster.SetSecrets(nodeIndex, secrets...)
	}
}

// putAndPin stores f.content as two extents of one block.
func (f rotationFixture) putAndPin(key string) clientcore.Object {
	ctx, half := f.t.Context(), int64(len(f.content)/2)
	uploaded, err := f.client.Upload(ctx, bytes.NewReader(append(bytes.Clone(f.content[half:]), f.content[:half]...)))
	require.NoError(f.t, err)
	_, err = f.client.Apply(ctx, clientcore.Put(key, clientcore.Concat(uploaded.Slice(half, half), uploaded.Slice(0, half))))
	require.NoError(f.t, err)
	pinned, err := f.client.Read(ctx, clientcore.ReadRequest{Key: key, Pin: true})
	require.NoError(f.t, err)
	require.Len(f.t, pinned.GetLayout().GetSegments(), 2)
	return pinned
}

// dropVersion leaves the blocks of key readable only through capabilities.
func (f rotationFixture) dropVersion(key string) {
	putObject(f.t, f.client, key, []byte("replaced"))
	f.cluster.Metadata.AdvanceLogTime(time.Minute)
	putObject(f.t, f.client, key, []byte("ends the history"))
}

func (f rotationFixture) requireContent(reader *clientcore.Reader) {
	f.t.Helper()
	actual, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.content, actual), "the reader returned other content")
}

func TestReaderOfReplacedVersionOutlastsRotation(t *testing.T) {
	f, ctx := newRotationFixture(t), t.Context()
	pinned := f.putAndPin("key")
	reader := f.client.NewReader(ctx, pinned)
	f.dropVersion("key")
	f.setSecrets(nextSecret, previousSecret)
	require.NoError(t, f.client.RetainBlocks(ctx))
	f.setSecrets(nextSecret)
	f.requireContent(reader)
	// A mount opens further readers on the Object, and hands that over to its next process.
	f.requireContent(f.client.NewReader(ctx, pinned))
}

func TestRetiredSecretIsRefused(t *testing.T) {
	f, ctx := newRotationFixture(t), t.Context()
	layout := new(f.putAndPin("key")).GetLayout()
	for _, secrets := range [][]string{{previousSecret, nextSecret}, {nextSecret, previousSecret}} {
		f.setSecrets(secrets...)
		_, err := f.client.ReadValue(ctx, layout)
		require.NoError(t, err, "secrets %q", secrets)
	}
	f.setSecrets(nextSecret)
	_, err := f.client.ReadValue(ctx, layout)
	require.ErrorIs(t, err, clientcore.ErrPermission)
	_, err = f.client.Apply(ctx, clientcore.Put("copy", layout))
	require.ErrorIs(t, err, clientcore.ErrPermission)
}

func TestRetiredCapabilityIsNeitherRenewedNorRetained(t *testing.T) {
	f, ctx := newRotationFixture(t), t.Context()
	stale := f.putAndPin("stale")
	f.dropVersion("stale")
	f.setSecrets(nextSecret)
	current := f.putAndPin("current")
	staleReader, currentReader := f.client.NewReader(ctx, stale), f.client.NewReader(ctx, current)
	require.NoError(t, f.client.RetainBlocks(ctx))
	for pinned, isExpected := range map[*clientcore.Object]bool{&stale: false, &current: true} {
		_, isRetained := f.cluster.Storage.RetainedBlocks.Load(pinned.GetExtents()[0].Block)
		require.Equal(t, isExpected, isRetained, pinned.Key)
	}
	_, err := io.ReadAll(staleReader)
	require.ErrorIs(t, err, clientcore.ErrExpired)
	f.requireContent(currentReader)
}

func TestReaderOfObjectFromBeforeRotationFetchesItsLayout(t *testing.T) {
	f, ctx := newRotationFixture(t), t.Context()
	readAtOnce, readLater := f.putAndPin("at once"), f.putAndPin("later")
	f.setSecrets(nextSecret)
	f.requireContent(f.client.NewReader(ctx, readAtOnce))

	idleReader := f.client.NewReader(ctx, readLater)
	require.NoError(t, f.client.RetainBlocks(ctx))
	_, isRetained := f.cluster.Storage.RetainedBlocks.Load(readLater.GetExtents()[0].Block)
	require.True(t, isRetained)
	f.dropVersion("later")
	f.requireContent(idleReader)
}
