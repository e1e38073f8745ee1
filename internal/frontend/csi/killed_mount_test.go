package csi

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pauseDuringOwnRequest stops the worker while one of its threads waits for a FUSE reply.
func pauseDuringOwnRequest(t *testing.T, pid int) {
	isWaiting := func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", pid))
		return slices.ContainsFunc(paths, func(path string) bool { return hasContent(path, "request_wait_answer") })
	}
	// A kernel may not name the function, and the kill then comes at any moment.
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
		time.Sleep(10 * time.Millisecond)
		if isWaiting() {
			return
		}
		require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	}
	t.Log("no thread of the worker was found waiting")
}

// Rewrites of files that are open for reading make the worker send requests to itself, one of which then blocks its exit.
func TestKillOfBothProcessesBesideRewritesIsRepaired(t *testing.T) {
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0))
	target := h.startContainer(h.createVolume("data"), "writer", false)
	for round := range 3 {
		var paths []string
		for index := range 3 {
			path := fmt.Sprint(target, "/", round, "-", index)
			paths = append(paths, path)
			writer := exec.Command("sh", "-c", `echo free > "$0"; stat "$0"; exec 3< "$0"
				for count in 1 2 3 4 5; do sh -c 'echo sold > "$0"' "$0"; stat "$0"; done; touch "$0.ready"
				while sh -c 'echo sold > "$0"' "$0" && stat "$0"; do :; done`, path)
			h.startProcess(writer)
		}
		for _, path := range paths {
			waitUntil(t, "the writer has started", func() bool { return hasContent(path+".ready", "") })
		}
		for _, pid := range h.findMountProcesses() {
			if !isSupervisor(pid) {
				pauseDuringOwnRequest(t, pid)
			}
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
