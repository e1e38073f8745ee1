package csi

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRemountFencesLockHolder(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0), "--external-mounter=false")
	volumeID := h.createVolume("data")
	container := h.startContainer(volumeID, "writer", false)
	holder, err := os.Create(container + "/lock")
	require.NoError(t, err)
	defer holder.Close()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(holder.Fd()), unix.LOCK_EX)
	}
	require.NoError(t, err)

	h.killMountProcesses(isSupervisor)
	waitUntil(t, "the new mount refuses the holder", func() bool {
		_, err := os.MkdirTemp(container, "")
		return errors.Is(err, unix.ENOLCK)
	})
	_ = holder.Close()
	require.NoError(t, os.WriteFile(container+"/file", nil, 0o644))
	h.unpublishVolume(volumeID, "writer")
	records, err := filepath.Glob(h.getPath("state/*.sock.*"))
	require.NoError(t, err)
	require.Empty(t, records)
}
