package csi

import (
	"os"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

func TestDeletedVolumeIsNotRemounted(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0))
	volumeID := h.createVolume("data")
	require.NoError(t, h.publishVolume(volumeID, "target", false))
	_, err := h.DeleteVolume(t.Context(), &csi.DeleteVolumeRequest{VolumeId: volumeID})
	require.NoError(t, err)
	killProcessGroup(h.driver)
	h.killMountProcesses(isSupervisor)
	waitUntil(t, "the mount is disconnected", func() bool { return supervisor.IsDisconnected(h.getPath("target"), "") })
	h.startDriver()
	// A repeated publication repairs the mount, as the driver's monitor does.
	waitUntil(t, "no other operation is in progress", func() bool {
		err = h.publishVolume(volumeID, "target", false)
		return status.Code(err) != codes.Aborted
	})
	requireCode(t, err, codes.NotFound)
	require.Error(t, os.WriteFile(h.getPath("target/file"), nil, 0o644))
	h.unpublishVolume(volumeID, "target")
}

func TestNodeAnswersFollowTheSpecification(t *testing.T) {
	node, err := newNodeService(Config{StateDirectory: t.TempDir()})
	require.NoError(t, err)
	publication := Publication{FormatVersion: publicationFormatVersion, VolumeID: "volumes/a", TargetPath: t.TempDir()}
	_, err = node.NodePublishVolume(t.Context(), &csi.NodePublishVolumeRequest{
		VolumeId: publication.VolumeID, TargetPath: publication.TargetPath,
		VolumeCapability: &csi.VolumeCapability{AccessType: &csi.VolumeCapability_Block{Block: new(csi.VolumeCapability_BlockVolume)}},
	})
	requireCode(t, err, codes.FailedPrecondition)

	recordPath := getStatePaths(node.StateDirectory, publication.TargetPath).record
	require.NoError(t, writePublication(recordPath, publication))
	_, err = node.NodeUnpublishVolume(t.Context(), &csi.NodeUnpublishVolumeRequest{VolumeId: "volumes/b", TargetPath: publication.TargetPath})
	require.NoError(t, err)
	require.FileExists(t, recordPath)
}
