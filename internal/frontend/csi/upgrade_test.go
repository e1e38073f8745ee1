package csi

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// waitForHandovers returns once both processes of each target's mount have been replaced.
func (h *host) waitForHandovers(targetNames ...string) {
	for _, name := range targetNames {
		waitUntil(h.t, "the mount has been handed over", func() bool {
			log, err := os.ReadFile(getStatePaths(h.getPath("state"), h.getPath(name)).log)
			require.NoError(h.t, err)
			return bytes.Contains(log, []byte("the mount has been handed over"))
		})
	}
}

func TestRestartedDriverTakesOverMounts(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0), "--external-mounter")
	h.startCSICommand("mounter")
	waitUntil(t, "the mounter listens", func() bool {
		return unix.Access(h.getPath("state/"+mounterSocketName), unix.F_OK) == nil
	})
	container := h.startContainer(h.createVolume("data"), "writer", false)
	file, err := os.Create(container + "/file")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	require.NoError(t, os.Mkdir(container+"/.txn/t", 0o700))
	require.NoError(t, os.WriteFile(container+"/.txn/t/staged", []byte("before"), 0o644))

	killProcessGroup(h.driver)
	h.startDriver()
	h.waitForHandovers("writer")
	_, err = file.WriteString("after")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, os.WriteFile(container+"/.txn/t/.ctl", []byte("commit"), 0))
	requireContent(t, container+"/file", "after")
	requireContent(t, container+"/staged", "before")
}
