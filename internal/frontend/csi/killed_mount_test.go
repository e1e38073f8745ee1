package csi

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Rewrites of files that are open for reading make the worker send requests to itself, one of which then blocks its exit.
func TestKillOfBothProcessesBesideRewritesIsRepaired(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0))
	target := h.startContainer(h.createVolume("data"), "writer", false)
	for round := range 3 {
		var paths []string
		for index := range 3 {
			path := fmt.Sprint(target, "/", round, "-", index)
			paths = append(paths, path)
			writer := exec.Command("sh", "-c", `echo free > "$0"; exec 3< "$0"
				for count in 1 2 3 4 5; do sh -c 'echo sold > "$0"' "$0"; stat "$0"; done; touch "$0.ready"
				while sh -c 'echo sold > "$0"' "$0" && stat "$0"; do :; done`, path)
			h.startProcess(writer)
		}
		for _, path := range paths {
			waitUntil(t, "the writer has started", func() bool { return hasContent(path+".ready", "") })
		}
		h.killMountProcesses(isSupervisor)
		// Without a repair, a call would block instead of failing the test.
		result := make(chan error, 1)
		write := func() { result <- os.WriteFile(target+"/file", nil, 0o644) }
		go write()
		waitUntil(t, "the container has a new mount", func() bool {
			select {
			case err := <-result:
				if err != nil {
					go write()
				}
				return err == nil
			default:
				return false
			}
		})
		require.NoError(t, os.Remove(target+"/file"))
	}
}
