package faulttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// startFailoverMount returns a session on a new mount in site that can fail over to
// the other sites, 30 ms away, and the mount's process ID.
func (s *scenario) startFailoverMount(site int) (*session, int) {
	path, configPath := s.t.TempDir(), localclustertest.WriteDelayedConfig(s.t, s.cluster, site)
	command := exec.Command(localclustertest.GetBinary(s.t), "mount", "--supervise=false", "--config", configPath, path)
	command.Stderr = s.t.Output()
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		s.stop()
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		_, err := os.Stat(filepath.Join(path, ".txn"))
		return err
	})
	return &session{driver: startMountDriver(s.t, path), name: "failover-mount", site: site}, command.Process.Pid
}

// A mount that has failed over holds the longest cache leases, of up to 120 ms, on the
// keys that are not being written. Each tree is deleted while the mount polls it.
func TestFailedOverMountNeverAnswersStale(t *testing.T) {
	localclustertest.SkipWithoutFUSE(t)
	s := startScenario(t, cacheLeaseOptions["adjacent sites"])
	s.busyLoad.stop()
	reader, pid := s.startFailoverMount(1)
	pauses := []time.Duration{0, 0, 0, 20, 60, 100, 120, 140, 250}
	trees := make([]tree, len(pauses))
	for index := range trees {
		trees[index] = s.trees.allocateTree(smallTreeFileSize)
		require.NoError(t, s.writeTree(t.Context(), s.failover[0], kindTransaction, trees[index]))
	}
	fault := s.injectFault(localcluster.ActionKill, "site:1")
	s.offerMix(reader, requestInterval, s.cluster.Random)
	s.waitForProgress(reader)
	// A write that waits behind another holder's lease would hide one that does not wait for these.
	s.stop()
	for index, probed := range trees {
		keys, polling := probed.getKeys(), newLoad(t.Context(), s.recorder)
		readFile := func() error { return s.readTreeKeys(polling.ctx, reader, keys[deepestFileIndex]) }
		s.waitUntil(time.Now().Add(recoveryTimeout), readFile)
		polling.repeat(time.Millisecond, func() { _ = readFile() })
		time.Sleep(probeInterval)
		var requests sync.WaitGroup
		requests.Go(func() { pauseProcess(pid, pauses[index]*time.Millisecond) })
		_ = s.writeTree(t.Context(), s.failover[0], kindDelete, probed)
		for _, key := range keys {
			requests.Go(func() { _ = s.readTreeKeys(t.Context(), reader, key) })
		}
		requests.Wait()
		polling.stop()
	}
	s.auditKeys(fault)
}
