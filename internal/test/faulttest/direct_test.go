package faulttest

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// getDirectName returns the name of the session that makes direct calls on the mount of site.
func getDirectName(site int) string { return fmt.Sprint("direct-", site) }

// hasDirectCalls reports whether executeDirect supports r.
func (r *request) hasDirectCalls() bool {
	var size int
	for _, write := range r.Writes {
		size += len(write.Data)
	}
	return r.Kind.hasDirectCall() && size < directformat.MaxTransferSize*3/4
}

func (kind requestKind) hasDirectCall() bool {
	switch kind {
	case kindRead, kindDescriptorRead, kindSnapshot, kindPut, kindDelete, kindTransaction, kindConditionalDelete:
		return true
	default:
		return false
	}
}

// executeDirect uses package mountfs, and so the mount's shared memory.
func (a *MountApplication) executeDirect(r request) (result reply, err error) {
	files := a.direct.Load()
	tx := files.Begin()
	read := tx.ReadFile
	if r.Kind == kindRead || r.Kind == kindDescriptorRead {
		read = func(key string) ([]byte, error) {
			state := a.getFileState(key)
			if !state.mutex.TryRLock() {
				return nil, errSkipped
			}
			defer state.mutex.RUnlock()
			if err := state.recoverFromDroppedWrite(filepath.Join(*a.root.Load(), key)); err != nil {
				return nil, err
			}
			return files.ReadFile(key)
		}
	}
	for _, key := range r.ReadKeys {
		data, err := read(key)
		found, err := newItem(key, data, err)
		if err != nil {
			return result, err
		}
		result.Reads = append(result.Reads, found)
	}
	for _, write := range r.Writes {
		if r.Kind == kindDelete || r.Kind == kindConditionalDelete {
			tx.Remove(write.Key)
		} else {
			tx.WriteFile(write.Key, write.Data, 0o666)
		}
	}
	err = tx.Commit()
	if errors.Is(err, syscall.EXDEV) {
		// An ordinary put of this application has kept a new file open for a second.
		return result, errSkipped
	}
	return result, err
}

// The application goes on reading shared memory while its mount is paused and the key is overwritten.
func TestPausedMountSharesNothingStale(t *testing.T) {
	s := startScenario(t, cacheLeaseOptions["adjacent sites"])
	sessions := s.selectSessions((*session).isDirect)
	if len(sessions) == 0 {
		t.Skip("FUSE is unavailable")
	}
	s.busyLoad.stop()
	s.offerHotReads(sessions...)
	for _, milliseconds := range []time.Duration{1, 2, 4, 6, 10, 20, 50, 120, 250} {
		for site := range sessions {
			time.Sleep(probeInterval / 2)
			s.startProbe(s.failover[site], sessions)
			pauseProcess(s.getPID(getMountName(site)), milliseconds*time.Millisecond)
		}
	}
	s.waitForProgress(sessions...)
	s.auditKeys()
}
