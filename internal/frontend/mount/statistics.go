package mount

import (
	"encoding/json"
	"fmt"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// statisticsAttribute reads as Statistics in JSON, on any file.
const statisticsAttribute = "tierstore.statistics"

// Statistics describes the serving process. Its counters start at zero, except Handovers.
type Statistics struct {
	PID        int    `json:"pid"`
	Requests   uint64 `json:"requests"`
	Reads      uint64 `json:"reads"`
	Commits    uint64 `json:"commits"`
	OpenFiles  int    `json:"open_files"`
	Inodes     int    `json:"inodes"`
	DirtyBytes int64  `json:"dirty_bytes"`
	ReadBytes  int64  `json:"read_bytes"`
	Version    string `json:"version"`
	// ControlSocket is empty without a supervisor.
	ControlSocket string `json:"control_socket"`
	// Handovers counts since the mount's start or latest crash.
	Handovers            uint64  `json:"handovers"`
	HandoverPauseSeconds float64 `json:"handover_pause_seconds"`
	// LostLocks lists some of the locks that fence the mount until they are unlocked or closed.
	LostLocks []LostLock `json:"lost_locks,omitempty"`
	// Failures counts requests by the name of each of countedErrnos.
	Failures map[string]uint64 `json:"failures"`
	// WriteBehind is nil unless the mount has AcknowledgeFsync.
	WriteBehind *writebehind.Statistics `json:"write_behind,omitempty"`
}

// LostLock names a locked file, and the processes that took the lock and opened its descriptor. An unknown ID is zero.
type LostLock struct {
	Inode     uint64 `json:"inode"`
	PID       uint32 `json:"pid"`
	OpenerPID uint32 `json:"opener_pid"`
}

func (fs *fileSystem) listLostLocks() (locks []LostLock) {
	const maxListedCount = 8
	lockers := fs.volume.Store.Locks.ListLostLocks()
	for _, locker := range lockers[:min(len(lockers), maxListedCount)] {
		locks = append(locks, LostLock{locker.FileID, locker.ProcessID, locker.OpenerProcessID})
	}
	return locks
}

func (fs *fileSystem) collectStatistics() Statistics {
	v, failures := fs.volume, make(map[string]uint64)
	for index, errno := range countedErrnos {
		failures[unix.ErrnoName(errno)] = fs.failureCounts[index].Load()
	}
	lostLocks := fs.listLostLocks()
	return Statistics{
		PID: unix.Getpid(), Requests: fs.server.GetRequestCount(),
		Reads: v.Store.ReadCount.Load(), Commits: v.Store.CommitCount.Load(), OpenFiles: v.CountFiles(), Inodes: fs.nodes.CountNodes(),
		DirtyBytes: v.Store.DirtyMemory.Load(), ReadBytes: v.ReadMemory.GetSize() + v.ViewContentMemory.Load(),
		Version: fs.version, ControlSocket: fs.controlSocket, Failures: failures, LostLocks: lostLocks,
		WriteBehind: collectQueueStatistics(v.Store),
		Handovers:   fs.handover.count, HandoverPauseSeconds: fs.handover.lastPause.Seconds(),
	}
}

func (fs *fileSystem) encodeStatistics() []byte {
	encoded, _ := json.Marshal(fs.collectStatistics())
	return encoded
}

// ReadStatistics asks the mount that contains path.
func ReadStatistics(path string) (result Statistics, _ error) {
	err := readJSONAttribute(path, statisticsAttribute, 4096, &result)
	return result, err
}

func readJSONAttribute(path, name string, maxSize int, result any) error {
	buffer := make([]byte, maxSize)
	length, err := unix.Getxattr(path, name, buffer)
	if err != nil {
		return fmt.Errorf("%s is not in a running tierstore mount: read %s: %w", path, name, err)
	}
	return json.Unmarshal(buffer[:length], result)
}
