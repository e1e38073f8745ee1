package filelock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The kernel does not say which processes have the descriptor of a lock, or act on behalf of one that has. So
// safety never depends on finding them. What this file knows of a caller only exempts it from a lost
// lock, or makes an unlock commit its writes earlier.

const (
	// processCacheTime is too short for the reuse of a thread ID.
	processCacheTime   = time.Second
	maxCachedProcesses = 4096
)

// process describes a caller. Its id is zero if /proc does not show it.
type process struct {
	id      uint32
	groupID int
	// lineage has id and the IDs of the process's ancestors.
	lineage       []uint32
	getCgroupHash func() uint64
	sessionID     int
	// detachedAt is the clock time at which the last process of lineage started whose parent is in another session.
	// That may be an orphan, whose first ancestors lineage lacks.
	detachedAt time.Duration
	// lockOwner is the kernel's ID for the process as the owner of fcntl locks, or zero.
	lockOwner atomic.Uint64
}

type processCache struct {
	processes *otter.Cache[uint32, *process]
}

func newProcessCache() processCache {
	return processCache{otter.Must(&otter.Options[uint32, *process]{
		MaximumSize: maxCachedProcesses, ExpiryCalculator: otter.ExpiryCreating[uint32, *process](processCacheTime),
	})}
}

func (c processCache) getProcess(threadID uint32) *process {
	groupID := getProcessGroup(threadID)
	if cached, isCached := c.processes.GetIfPresent(threadID); isCached && cached.groupID == groupID {
		return cached
	}
	status := callers.ReadStatus(threadID)
	p := &process{id: uint32(status.GetNumber("Tgid", 10)), groupID: groupID}
	p.sessionID, _ = unix.Getsid(int(threadID))
	p.getCgroupHash = sync.OnceValue(func() uint64 { return callers.ReadCgroupHash(p.id) })
	if p.id != 0 {
		p.lineage = []uint32{p.id}
	}
	if parentID := uint32(status.GetNumber("PPid", 10)); parentID != 0 {
		parent := c.getProcess(parentID)
		p.lineage, p.detachedAt = append(p.lineage, parent.lineage...), parent.detachedAt
		if parent.sessionID != p.sessionID {
			p.detachedAt = callers.ReadStartTime(p.id)
		}
	}
	c.processes.Set(threadID, p)
	return p
}

// getProcessGroup returns zero for a thread that has exited.
func getProcessGroup(threadID uint32) int {
	groupID, err := unix.Getpgid(int(threadID))
	if err != nil || threadID == 0 {
		return 0
	}
	return groupID
}

// Locker describes the origin of a lock. Each field is zero if it is unknown.
type Locker struct {
	FileID uint64
	// OpenedInode is the inode number that the descriptor had at its open. It differs if a new file has joined that of another creator.
	OpenedInode uint64
	// ProcessID took the lock, through a descriptor that OpenerProcessID had opened.
	ProcessID, OpenerProcessID uint32
	// GroupID and CgroupHash are those of ProcessID.
	GroupID    int
	CgroupHash uint64
	// IsProcessLock says that the lock belongs to ProcessID, and not to an open file description that others can inherit.
	IsProcessLock bool
}

// NewLocker describes a lock that the thread has taken on fileID.
func (m *Manager) NewLocker(fileID uint64, threadID, openerThreadID uint32) Locker {
	p := m.processes.getProcess(threadID)
	return Locker{
		FileID: fileID, ProcessID: p.id, OpenerProcessID: m.processes.getProcess(openerThreadID).id,
		GroupID: p.groupID, CgroupHash: p.getCgroupHash(),
	}
}

// isLockOwner reports whether owner, that of the fcntl request r of p, is known to be p and not an open file description.
func (p *process) isLockOwner(r *request, owner uint64) bool {
	if p.lockOwner.Load() != owner {
		if call, err := callers.Inspect(r); err != nil || !call.TakesProcessLock() {
			return false
		}
		p.lockOwner.Store(owner)
	}
	return p.id != 0
}

// descendsFrom reports whether p is the locker or the opener, or a descendant of one.
func (p *process) descendsFrom(locker *Locker) bool {
	return slices.Contains(p.lineage, locker.ProcessID) || slices.Contains(p.lineage, locker.OpenerProcessID)
}

// isUnrelatedTo reports whether p is shown to rely on none of the locks: it is in another cgroup, does not descend from
// their lockers, and has no descriptor of their files. That takes about 20 µs for each descriptor of p.
func (p *process) isUnrelatedTo(lockers []Locker) bool {
	if len(lockers) == 0 {
		return true
	}
	// The process may have moved since it was cached.
	cgroupHash := callers.ReadCgroupHash(p.id)
	var fileIDs []uint64
	for _, locker := range lockers {
		if cgroupHash == 0 || locker.CgroupHash == 0 || cgroupHash == locker.CgroupHash || p.descendsFrom(&locker) {
			return false
		}
		fileIDs = append(fileIDs, locker.FileID)
	}
	return !callers.MayHaveFileOpen(p.id, fileIDs)
}
