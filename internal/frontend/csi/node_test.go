package csi

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/kubernetes-csi/csi-test/v5/pkg/sanity"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/mount"
)

func startCluster(t *testing.T) *localcluster.Cluster {
	skipWithoutMounts(t)
	return localclustertest.Start(t, localcluster.Options{})
}

func TestSanity(t *testing.T) {
	c := startCluster(t)
	h := startHost(t, c.GetSiteOnlyConfigPath(0), "--snapshot-config="+c.GetAdminConfigPath())
	config := sanity.NewTestConfig()
	config.Address, config.TargetPath, config.StagingPath = "unix://"+h.getPath("csi.sock"), h.getPath("target"), h.getPath("staging")
	sanity.Test(t, config)
	waitUntil(t, "every mount process has exited", func() bool { return len(h.findMountProcesses()) == 0 })
}

func TestVolumesAreSharedConfinedAndReadOnly(t *testing.T) {
	cluster := startCluster(t)
	first, second := startHost(t, cluster.GetSiteOnlyConfigPath(0)), startHost(t, cluster.GetSiteOnlyConfigPath(1))
	volumeID := first.createVolume("data")
	writer, reader := first.startContainer(volumeID, "writer", false), second.startContainer(volumeID, "reader", true)
	neighbor := first.startContainer(first.createVolume("data-2"), "neighbor", false)
	require.NoError(t, os.WriteFile(writer+"/file", []byte("shared"), 0o644))
	requireContent(t, reader+"/file", "shared")
	store, err := clientcore.Open(cluster.GetSiteOnlyConfigPath(2))
	require.NoError(t, err)
	defer store.Close()
	if stored, err := store.Get(t.Context(), "volumes/data/file"); err != nil || string(stored.Data) != "shared" {
		t.Errorf("Get(volumes/data/file) = %q, %v, expected the file", stored.Data, err)
	}
	if err := os.WriteFile(reader+"/file", nil, 0o644); !errors.Is(err, syscall.EROFS) {
		t.Errorf("write to a read-only publication: %v, expected EROFS", err)
	}
	for _, path := range []string{neighbor + "/file", neighbor + "/../data/file"} {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat(%s) = %v, expected ENOENT", path, err)
		}
	}
	requireCode(t, first.publishVolume(volumeID, "writer", false), codes.OK)
	requireCode(t, first.publishVolume(volumeID, "writer", true), codes.AlreadyExists)
	requireCode(t, first.publishVolume(volumeID, "neighbor", false), codes.AlreadyExists)
	for _, invalidID := range []string{"volumes/absent", "volumes/data/..", ".tierstore", "/"} {
		requireCode(t, first.publishVolume(invalidID, "other", false), codes.NotFound)
	}
}

func TestFailedPublicationLeavesNoDirectory(t *testing.T) {
	cluster := startCluster(t)
	h := startHost(t, cluster.GetSiteOnlyConfigPath(0), "--timeout=2s")
	volumeID := h.createVolume("data")
	requireFailure := func() {
		t.Helper()
		requireCode(t, h.publishVolume(volumeID, "target", false), codes.Unavailable)
		if _, err := os.Lstat(h.getPath("target")); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Lstat(target) = %v, expected ENOENT", err)
		}
		if paths, _ := filepath.Glob(h.getPath("state/*")); len(paths) > 0 {
			t.Fatalf("the state directory has %q, expected nothing", paths)
		}
	}
	// The driver has read the configuration, so only the mount process fails.
	require.NoError(t, os.Remove(h.configPath))
	requireFailure()
	localclustertest.InjectFault(t, cluster, localcluster.ActionKill, "site:0")
	requireFailure()
}

func TestMountSurvivesDriverRestartAndRecoversFromCrashes(t *testing.T) {
	for _, flag := range []string{"--external-mounter=false", "--external-mounter=true"} {
		t.Run(flag, func(t *testing.T) {
			h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0), flag)
			mounter := h.startCSICommand("mounter")
			waitUntil(t, "the mounter listens", func() bool { return unix.Access(h.getPath("state/"+mounterSocketName), unix.F_OK) == nil })
			volumeID := h.createVolume("data")
			writer, reader := h.startContainer(volumeID, "writer", false), h.startContainer(volumeID, "reader", true)
			file, err := os.Create(writer + "/file")
			require.NoError(t, err)

			killProcessGroup(h.driver)
			_, err = file.WriteString("written without a driver")
			require.NoError(t, errors.Join(err, file.Close()))
			h.startDriver()
			h.waitForHandovers("writer", "reader")
			requireCode(t, h.publishVolume(volumeID, "writer", false), codes.OK)

			h.killMountProcesses(func(pid int) bool { return !isSupervisor(pid) })
			waitUntil(t, "the worker has restarted", func() bool { return hasContent(reader+"/file", "written without a driver") })

			for _, content := range []string{"after the first crash", "after the second crash"} {
				killProcessGroup(mounter)
				h.killMountProcesses(isSupervisor)
				mounter = h.startCSICommand("mounter")
				waitUntil(t, "the containers have new mounts", func() bool {
					return os.WriteFile(writer+"/file", []byte(content), 0o644) == nil && hasContent(reader+"/file", content)
				})
			}
			if err := os.Remove(reader + "/file"); !errors.Is(err, syscall.EROFS) {
				t.Errorf("remove from a repaired read-only publication: %v, expected EROFS", err)
			}
			for _, targetName := range []string{"writer", "reader"} {
				h.unpublishVolume(volumeID, targetName)
				if _, err := os.Lstat(h.getPath(targetName)); !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("Lstat(%s) after unpublishing = %v, expected ENOENT", targetName, err)
				}
			}
		})
	}
}

func TestRemountKeepsEachContainersMountFlags(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0))
	writer := h.startContainer(h.createVolume("data"), "pod", false)
	reader := h.bindIntoContainer("pod", "ro,noexec")
	for _, content := range []string{"after the first crash", "after the second crash"} {
		h.killMountProcesses(isSupervisor)
		waitUntil(t, "the containers have new mounts", func() bool {
			require.Error(t, os.WriteFile(reader+"/forbidden", nil, 0o644), "write by the read-only container")
			var statistics unix.Statfs_t
			return os.WriteFile(writer+"/file", []byte(content), 0o644) == nil && hasContent(reader+"/file", content) &&
				unix.Statfs(reader, &statistics) == nil && statistics.Flags&unix.ST_NOEXEC != 0
		})
		require.ErrorIs(t, os.Remove(reader+"/file"), syscall.EROFS)
		waitUntil(t, "the target is writable", func() bool { return unix.Access(h.getPath("pod"), unix.W_OK) == nil })
	}
}

func TestVolumeParameterSelectsWriteBehind(t *testing.T) {
	cluster := startCluster(t)
	first, second := startHost(t, cluster.GetSiteOnlyConfigPath(0)), startHost(t, cluster.GetSiteOnlyConfigPath(1))
	request := newCreateRequest("scratch")
	request.Parameters = map[string]string{"acknowledge": "never"}
	_, err := first.CreateVolume(t.Context(), request)
	requireCode(t, err, codes.InvalidArgument)
	request.Parameters["acknowledge"] = "fsync"
	response, err := first.CreateVolume(t.Context(), request)
	require.NoError(t, err)
	volume, target := response.GetVolume(), first.getPath("writer")
	reader := second.startContainer(volume.GetVolumeId(), "reader", true)
	_, err = first.NodePublishVolume(t.Context(), &csi.NodePublishVolumeRequest{
		VolumeId: volume.GetVolumeId(), VolumeContext: volume.GetVolumeContext(), TargetPath: target, VolumeCapability: readWriteMany,
	})
	require.NoError(t, err)
	statistics, err := mount.ReadStatistics(target)
	require.NoError(t, err)
	require.NotNil(t, statistics.WriteBehind)
	require.NoError(t, errors.Join(os.Mkdir(target+"/d", 0o755), os.WriteFile(target+"/d/file", []byte("queued"), 0o644)))
	first.unpublishVolume(volume.GetVolumeId(), "writer")
	requireContent(t, reader+"/d/file", "queued")
}
