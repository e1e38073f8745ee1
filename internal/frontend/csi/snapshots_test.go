package csi

import (
	"fmt"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// startSnapshotController has the volume "volumes/source", with more files than one transaction of a clone.
func startSnapshotController(t *testing.T) (*controllerService, *clienttest.Cluster) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "volumes/"}))
	controller := &controllerService{store: store, volumeDirectory: "volumes", administrator: cluster.NewClient(t, 0)}
	_, err := controller.CreateVolume(t.Context(), newCreateRequest("source"))
	require.NoError(t, err)
	private := clientcore.Attributes{Mode: 0o40750, UID: 7}
	mutations := []clientcore.Mutation{
		clientcore.SetAttributes("volumes/source/", private, object.SetAccess), clientcore.Put("volumes/source/large", clientcore.Bytes(objecttest.GenerateBytes(1, 2<<20))),
		clientcore.Put("volumes/source/a/", clientcore.Value{}).WithAttributes(private, object.SetAccess),
	}
	for index := range 600 {
		mutations = append(mutations, clientcore.Put(fmt.Sprint("volumes/source/a/", index), clientcore.Bytes(fmt.Append(nil, index))))
	}
	_, err = store.Apply(t.Context(), mutations...)
	require.NoError(t, err)
	return controller, cluster
}

func describeVolume(t *testing.T, store *clientcore.Client, volumeID string) (entries []string) {
	for entry, err := range store.ListAll(t.Context(), clientcore.ListRequest{Prefix: volumeID + "/"}) {
		require.NoError(t, err)
		read, err := store.Get(t.Context(), entry.Key)
		require.NoError(t, err)
		entries = append(entries, fmt.Sprint(entry.Key[len(volumeID):], entry.Mode, entry.UID, entry.ModifyTime, len(entry.Extended), xxh3.Hash(read.Data)))
	}
	return entries
}

func TestVolumeFromASnapshotHasItsPastContent(t *testing.T) {
	controller, cluster := startSnapshotController(t)
	expected := describeVolume(t, controller.store, "volumes/source")
	created, err := controller.CreateSnapshot(t.Context(), &csi.CreateSnapshotRequest{Name: "monday", SourceVolumeId: "volumes/source"})
	require.NoError(t, err)
	id := created.GetSnapshot().GetSnapshotId()
	_, err = controller.DeleteVolume(t.Context(), &csi.DeleteVolumeRequest{VolumeId: "volumes/source"})
	require.NoError(t, err)
	cluster.Metadata.AdvanceLogTime(objecttest.SnapshotRetention + time.Second)

	blockCount, request := cluster.Storage.GetBlockCount(), newCreateRequest("copy")
	request.VolumeContentSource = &csi.VolumeContentSource{Type: &csi.VolumeContentSource_Snapshot{Snapshot: &csi.VolumeContentSource_SnapshotSource{SnapshotId: id}}}
	_, err = controller.CreateVolume(t.Context(), request)
	require.NoError(t, err)
	_, err = controller.DeleteSnapshot(t.Context(), &csi.DeleteSnapshotRequest{SnapshotId: id})
	require.NoError(t, err)
	require.Equal(t, expected, describeVolume(t, controller.store, "volumes/copy"))
	require.Equal(t, blockCount, cluster.Storage.GetBlockCount())

	// A repeated call needs no source, and keeps what has been written since.
	_, err = controller.store.PutBytes(t.Context(), "volumes/copy/new", nil)
	require.NoError(t, err)
	_, err = controller.CreateVolume(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, describeVolume(t, controller.store, "volumes/copy"), len(expected)+1)
	_, err = controller.CreateVolume(t.Context(), newCreateRequest("copy"))
	requireCode(t, err, codes.AlreadyExists)
}

func TestInterruptedCloneIsUnusableAndStartsAgain(t *testing.T) {
	controller, _ := startSnapshotController(t)
	controller.administrator = nil
	request := newCreateRequest("copy")
	request.VolumeContentSource = &csi.VolumeContentSource{Type: &csi.VolumeContentSource_Volume{Volume: &csi.VolumeContentSource_VolumeSource{VolumeId: "volumes/source"}}}
	_, err := controller.ensureVolume(t.Context(), "volumes/copy", 0, request.GetVolumeContentSource())
	require.NoError(t, err)
	_, err = controller.store.PutBytes(t.Context(), "volumes/copy/of-an-earlier-state", nil)
	require.NoError(t, err)
	require.ErrorIs(t, checkVolumeExists(t.Context(), controller.store, "volumes/copy"), clientcore.ErrConflict)
	_, err = controller.CreateVolume(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, describeVolume(t, controller.store, "volumes/source"), describeVolume(t, controller.store, "volumes/copy"))
}

func TestControllerTouchesOnlyItsOwnSnapshots(t *testing.T) {
	controller, _ := startSnapshotController(t)
	for name, prefix := range map[string]string{"manual": "volumes/source/", "csi.foreign": "other/"} {
		_, err := controller.administrator.CreateSnapshot(t.Context(), name, prefix)
		require.NoError(t, err)
		_, err = controller.DeleteSnapshot(t.Context(), &csi.DeleteSnapshotRequest{SnapshotId: name})
		require.NoError(t, err)
		_, err = controller.administrator.OpenSnapshot(t.Context(), name)
		require.NoError(t, err, name)
	}
	_, err := controller.CreateSnapshot(t.Context(), &csi.CreateSnapshotRequest{Name: "new", SourceVolumeId: "other"})
	require.ErrorIs(t, err, clientcore.ErrPermission)
}
