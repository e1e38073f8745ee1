package csi

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestRecordAppliesOnlyToItsOwnDirectory(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	controller := &controllerService{store: store, volumeDirectory: "volumes"}
	createVolume := func() {
		_, err := controller.CreateVolume(ctx, newCreateRequest("data"))
		require.NoError(t, err)
		require.NoError(t, checkVolumeExists(ctx, store, "volumes/data"))
	}
	createVolume()
	outdated, err := controller.readRecord(ctx, "volumes/data")
	require.NoError(t, err)
	_, err = store.Delete(ctx, "volumes/data/")
	require.NoError(t, err)
	createVolume()

	// A DeleteVolume of the first volume resumes after a pause.
	require.ErrorIs(t, controller.deleteContent(ctx, "volumes/data", outdated), clientcore.ErrConflict)
	require.NoError(t, checkVolumeExists(ctx, store, "volumes/data"))

	_, err = store.Apply(ctx, clientcore.Delete("volumes/data/"))
	require.NoError(t, err)
	_, err = store.PutBytes(ctx, "volumes/data/foreign", nil)
	require.NoError(t, err)
	_, err = controller.CreateVolume(ctx, newCreateRequest("data"))
	requireCode(t, err, codes.AlreadyExists)
	_, err = controller.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: "volumes/data"})
	require.NoError(t, err)
	_, err = store.Stat(ctx, "volumes/data/foreign")
	require.NoError(t, err)
}

func TestPublishOfMissingVolumeRemovesItsTarget(t *testing.T) {
	node, err := newNodeService(Config{Store: clienttest.New(t), StateDirectory: t.TempDir()})
	require.NoError(t, err)
	target := t.TempDir()
	require.ErrorIs(t, node.publish(t.Context(), Publication{VolumeID: "volumes/absent", TargetPath: target}), clientcore.ErrNotFound)
	require.NoDirExists(t, target)
}

func TestFailedPublishKeepsFileAtItsTarget(t *testing.T) {
	node, err := newNodeService(Config{Store: clienttest.New(t), StateDirectory: t.TempDir()})
	require.NoError(t, err)
	target := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(target, []byte("content"), 0o600))
	require.Error(t, node.publish(t.Context(), Publication{VolumeID: "volumes/absent", TargetPath: target}))
	require.FileExists(t, target)
}
