package faulttest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/mount"
)

// sequenceWriter creates numbered files by renames, and calls fsync now and then, until a call fails.
type sequenceWriter struct {
	directory                        string
	acceptedCount, acknowledgedCount atomic.Int64
	isStopped                        atomic.Bool
	group                            sync.WaitGroup
	err                              error
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func startSequenceWriter(t *testing.T, directory string) *sequenceWriter {
	const syncInterval = 100
	w := &sequenceWriter{directory: directory}
	require.NoError(t, os.Mkdir(directory, 0o755))
	temporary := filepath.Join(directory, "temporary")
	w.group.Go(func() {
		for count := int64(1); w.err == nil && !w.isStopped.Load(); count++ {
			name := fmt.Sprint(count)
			if w.err = os.WriteFile(temporary, []byte(name), 0o644); w.err == nil {
				w.err = os.Rename(temporary, filepath.Join(directory, name))
			}
			if w.acceptedCount.Store(count); w.err == nil && count%syncInterval == 0 {
				if w.err = syncDirectory(directory); w.err == nil {
					w.acknowledgedCount.Store(count)
				}
			}
		}
	})
	t.Cleanup(func() { _ = w.stop() })
	return w
}

func (w *sequenceWriter) stop() error {
	w.isStopped.Store(true)
	w.group.Wait()
	return w.err
}

// waitForPendingChanges returns after another acknowledgment, and some changes that have none.
func (w *sequenceWriter) waitForPendingChanges(s *scenario) {
	start := w.acceptedCount.Load()
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		if acknowledged := w.acknowledgedCount.Load(); acknowledged <= start || w.acceptedCount.Load() < acknowledged+10 {
			return fmt.Errorf("the writer of %s has had %d files acknowledged, expected over %d", w.directory, acknowledged, start)
		}
		return nil
	})
}

// requirePrefix takes the stopped writer's directory in another site.
func (w *sequenceWriter) requirePrefix(s *scenario, directory string) {
	var entries []os.DirEntry
	s.waitUntil(time.Now().Add(recoveryTimeout), func() (err error) {
		entries, err = os.ReadDir(directory)
		return err
	})
	var count int64
	for _, entry := range entries {
		if entry.Name() != "temporary" {
			count++
		}
	}
	require.GreaterOrEqual(s.t, count, w.acknowledgedCount.Load())
	for index := int64(1); index <= count; index++ {
		content, err := os.ReadFile(filepath.Join(directory, fmt.Sprint(index)))
		require.NoError(s.t, err, "file %d of a prefix of %d", index, count)
		require.Equal(s.t, fmt.Sprint(index), string(content))
	}
}

func TestWriteBehindKeepsPrefixWithAllAcknowledgedChanges(t *testing.T) {
	if err := mount.CheckAvailable(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	s := startIdleScenario(t, localcluster.Options{Mount: true, HasSupervisedMounts: true, HasWriteBehind: true})
	writing, observing := s.cluster.GetMountPath(0), s.cluster.GetMountPath(1)
	getWorkerID := func() int {
		statistics, err := mount.ReadStatistics(writing)
		require.NoError(t, err)
		return statistics.PID
	}

	// Neither a pause nor the loss of another site drops anything.
	w := startSequenceWriter(t, writing+"/outage")
	w.waitForPendingChanges(s)
	pauseProcess(getWorkerID(), time.Second)
	site := s.injectFault(localcluster.ActionKill, "site:2")
	w.waitForPendingChanges(s)
	require.NoError(t, errors.Join(w.stop(), syncDirectory(writing)))
	w.acknowledgedCount.Store(w.acceptedCount.Load())
	w.requirePrefix(s, observing+"/outage")
	s.healFault(site)

	// The directory's fsync fails after a crash, unless the worker had committed everything.
	w = startSequenceWriter(t, writing+"/crash")
	w.waitForPendingChanges(s)
	workerID := getWorkerID()
	require.NoError(t, syscall.Kill(workerID, syscall.SIGKILL))
	writeErr := w.stop()
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		_, err := mount.ReadStatistics(writing)
		return err
	})
	if err := syncDirectory(w.directory); err != nil {
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, syncDirectory(w.directory), syscall.EIO)
		require.ErrorIs(t, syncDirectory(writing), syscall.EIO)
	} else if writeErr == nil {
		w.acknowledgedCount.Store(w.acceptedCount.Load())
	}
	w.requirePrefix(s, observing+"/crash")

	w = startSequenceWriter(t, writing+"/disaster")
	w.waitForPendingChanges(s)
	require.NoError(t, errors.Join(syscall.Kill(s.getPID("mount-0"), syscall.SIGKILL), syscall.Kill(getWorkerID(), syscall.SIGKILL)))
	_ = w.stop()
	s.injectFault(localcluster.ActionWipe, "site:0")
	s.injectFault(localcluster.ActionWipe, "node:s2n1")
	w.requirePrefix(s, observing+"/disaster")
}
