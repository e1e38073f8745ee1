package lostranges

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The processes of an application rely on each other's writes, so only an fsync by one of them ends the loss for them.
// They are taken to be the descendants of the writer's parent. Once that has exited, every process counts.

// reactionTime bounds the time for which the other members stay refused while the one that got the report is alive.
// PostgreSQL stops them only after the exit of its checkpointer.
const reactionTime = 10 * time.Second

// firstPosition precedes the ID of every descriptor.
const firstPosition = 1

// Reader is a call through a descriptor.
type Reader struct {
	// HandleID is zero for an unknown descriptor, which counts as new.
	HandleID uint64
	ThreadID uint32
}

// findApplicationRoot returns the thread's parent process, or its own process if the parent is init.
func findApplicationRoot(threadID uint32) uint32 {
	status := callers.ReadStatus(threadID)
	if parentID := uint32(status.GetNumber("PPid", 10)); parentID > 1 {
		return parentID
	}
	return uint32(status.GetNumber("Tgid", 10))
}

func (r *recordFields) overlaps(start, end int64) bool { return r.start < end && start < r.end }

// isSettled reports whether the record matters only to descriptors that are already open.
func (r *recordFields) isSettled() bool { return r.isOnlyForWriter() || r.firstExemptMemberID != 0 }

// isOnlyForWriter reports whether the record refuses no other descriptor than onlyHandleID.
func (r *recordFields) isOnlyForWriter() bool {
	return r.onlyHandleID != 0 && (r.descendantID == 0 || !callers.IsThreadRunning(r.descendantID))
}

// getRootID returns the process whose descendants rely on the write.
func (r *recordFields) getRootID() uint32 {
	if r.onlyHandleID != 0 {
		return r.descendantID
	}
	return r.rootID
}

// continueAfterCrash returns false if the record is of no more use. The IDs of descriptors start again at another number.
func (r *recordFields) continueAfterCrash() bool {
	r.firstExemptID = min(r.firstExemptID, firstPosition)
	return !r.isSettled()
}

// ancestry caches, for one thread, the results of callers.MayInheritFrom.
type ancestry struct {
	threadID     uint32
	isDescendant map[uint32]bool
}

func (a *ancestry) mayDescendFrom(processID uint32) bool {
	isDescendant, isKnown := a.isDescendant[processID]
	if !isKnown {
		isDescendant = callers.MayInheritFrom(a.threadID, processID)
		a.isDescendant[processID] = isDescendant
	}
	return isDescendant
}

// refusesReader takes the ID of a descriptor, and its position among the IDs of this worker.
func (r *recordFields) refusesReader(handleID, position uint64, caller *ancestry) bool {
	switch {
	case r.onlyHandleID != 0 && handleID == r.onlyHandleID:
		return true
	case r.isOnlyForWriter():
		return false
	case r.onlyHandleID == 0 && (r.firstExemptID == 0 || position < r.firstExemptID):
		return true
	case r.firstExemptMemberID == 0 || position < r.firstExemptMemberID:
		return caller.mayDescendFrom(r.getRootID())
	}
	return clock.Now()-r.reportedAt < reactionTime && caller.mayDescendFrom(r.getRootID()) &&
		!caller.mayDescendFrom(r.reporterID) && !callers.IsSameProcess(caller.threadID, r.getRootID())
}

// IsEmpty is true only if no range is lost.
func (t *Table) IsEmpty() bool {
	t.TakeOver(nil)
	return t.isEmpty.Load()
}

func (t *Table) hasLostRecord(fileID uint64, isMatch func(*record) bool) bool {
	if t.IsEmpty() {
		return false
	}
	t.lock()
	defer t.unlock()
	return slices.ContainsFunc(t.lost[fileID], isMatch)
}

// IsAffected reports whether a loss in [start, end) may refuse other descriptors than its writer's.
func (t *Table) IsAffected(fileID uint64, start, end int64) bool {
	return t.hasLostRecord(fileID, func(lost *record) bool { return lost.overlaps(start, end) && !lost.isOnlyForWriter() })
}

// IsUnreported reports whether the file has a loss that its application has not been told of.
func (t *Table) IsUnreported(fileID uint64) bool {
	return t.hasLostRecord(fileID, func(lost *record) bool { return !lost.isSettled() })
}

// IsRefused reports whether reader must not get the bytes in [start, end).
func (t *Table) IsRefused(fileID uint64, start, end int64, reader Reader) bool {
	if t.IsEmpty() {
		return false
	}
	caller, nextID := ancestry{reader.ThreadID, make(map[uint32]bool)}, t.config.NewHandleID()
	position := cmp.Or(reader.HandleID, nextID)
	if position > nextID {
		// A worker that has crashed opened the descriptor.
		position = firstPosition
	}
	return t.hasLostRecord(fileID, func(lost *record) bool {
		return lost.overlaps(start, end) && lost.refusesReader(reader.HandleID, position, &caller)
	})
}

// Report precedes the reply to an fsync by the thread. It returns true if that must fail, because a loss is new to the caller.
func (t *Table) Report(fileID uint64, threadID uint32) (isNew bool) {
	if !t.IsUnreported(fileID) {
		return false
	}
	caller, processID, handleID := ancestry{threadID, make(map[uint32]bool)}, callers.GetProcessID(threadID), t.config.NewHandleID()
	t.lock()
	defer t.unlock()
	for _, lost := range t.lost[fileID] {
		if lost.isSettled() {
			continue
		}
		if lost.firstExemptID == 0 && lost.onlyHandleID == 0 {
			lost.firstExemptID, isNew = handleID, true
		}
		if caller.mayDescendFrom(lost.getRootID()) {
			lost.reportedAt, lost.reporterID = clock.Now(), processID
			lost.firstExemptMemberID, isNew = handleID, true
		}
	}
	return isNew
}
