package kernelcache

import (
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A relative path starts at a working directory or an open one. The kernel follows ".." from there by its own
// tree, without a request, and that tree may predate another mount's rename. This file tracks those start directories.

const (
	// maxCheckedStartCount bounds the start directories that one request examines.
	maxCheckedStartCount = 64
	// No request ends the use of a working directory. It ends when maxMissedScanCount scans of all threads have not found it,
	// because one scan can miss a fork.
	maxMissedScanCount = 2
	startScanInterval  = 2 * time.Second
	// moveRetention is how long after a move of the kernel's entry a thread may arrive that had passed ".." before it.
	moveRetention = 5 * time.Second
)

// startDirectories is the set of start directories.
type startDirectories struct {
	// Table.mutex guards nodes. count is its length.
	nodes map[*Node]struct{}
	count atomic.Int64
	// moves has the latest startMove values, oldest first. Table.mutex guards it.
	moves []*startMove
	// isScanDue says that a caller has been inspected because of the set.
	isScanDue atomic.Bool
}

// startMove is a move of the kernel's entry of a directory that has a start directory at or under it.
type startMove struct {
	fileID  uint64
	movedAt time.Duration
	// formerIDs has the nodes to which some number of ".." no longer leads.
	formerIDs []uint64
	// refusedThreads has the name whose lookup the kernel will repeat within the thread's refused walk, or "".
	refusedThreads map[uint32]string
}

// noteMove precedes the move of the directory n into parent. It requires Table.mutex.
func (s *startDirectories) noteMove(n, parent *Node) {
	move := &startMove{fileID: n.FileID, movedAt: clock.Now(), refusedThreads: make(map[uint32]string)}
	for former := n.Directory.lastParent; former != nil && former != parent; former = former.Directory.lastParent {
		move.formerIDs = append(move.formerIDs, former.ID)
		// In the root, ".." leaves the mount.
		if parent != nil {
			parent = parent.Directory.lastParent
		}
	}
	for start := range s.nodes {
		if n.isAncestorOf(start) {
			s.moves = append(s.moves, move)
			return
		}
	}
}

// findMove returns a recent move away from the node id, of a directory that isMoved accepts, or nil. It requires Table.mutex.
func (s *startDirectories) findMove(id uint64, isMoved func(fileID uint64) bool) *startMove {
	s.moves = slices.DeleteFunc(s.moves, func(move *startMove) bool { return !isWithin(moveRetention, move.movedAt) })
	for _, move := range slices.Backward(s.moves) {
		if slices.Contains(move.formerIDs, id) && isMoved(move.fileID) {
			return move
		}
	}
	return nil
}

// HasMovedAway reports whether the kernel has recently moved one of the directories fileIDs away from the node id.
func (t *Table) HasMovedAway(id uint64, fileIDs []uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.starts.findMove(id, func(fileID uint64) bool { return slices.Contains(fileIDs, fileID) }) != nil
}

// RefuseAfterMove takes a request on the node id, of a walk that has started under the directories fileIDs. It returns true if that
// may have passed ".." before the kernel moved one of them, which holds for one walk of each thread. name is that of a lookup, or "".
func (t *Table) RefuseAfterMove(threadID uint32, id uint64, fileIDs []uint64, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	move := t.starts.findMove(id, func(fileID uint64) bool { return slices.Contains(fileIDs, fileID) })
	if move == nil {
		return false
	}
	repeatedName, wasRefused := move.refusedThreads[threadID]
	move.refusedThreads[threadID] = ""
	if n := t.nodes[id]; !wasRefused && n != nil && n.children[name] != nil {
		move.refusedThreads[threadID] = name
	}
	return !wasRefused || name != "" && name == repeatedName
}

// update follows a change of the uses of the directory n. It requires Table.mutex.
func (s *startDirectories) update(n *Node) {
	if s.nodes == nil {
		s.nodes = make(map[*Node]struct{})
	}
	if n.IsVolumeDirectory() && n.ID != RootNodeID && (n.Directory.openCount > 0 || n.Directory.remainingScanCount > 0) {
		s.nodes[n] = struct{}{}
	} else {
		delete(s.nodes, n)
	}
	s.count.Store(int64(len(s.nodes)))
}

// addWorkingDirectory requires Table.mutex.
func (s *startDirectories) addWorkingDirectory(n *Node) {
	n.Directory.remainingScanCount = maxMissedScanCount
	s.update(n)
}

// addInherited takes a directory of an earlier worker, whose uses are unknown.
func (s *startDirectories) addInherited(n *Node) {
	n.Directory.isInherited = true
	s.addWorkingDirectory(n)
}

// NoteWorkingDirectory precedes the reply to a request that may make the node a working directory.
func (t *Table) NoteWorkingDirectory(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && n.Directory != nil {
		t.starts.addWorkingDirectory(n)
	}
}

// CountDirectoryDescriptors adds delta to the number of descriptors of a directory.
func (t *Table) CountDirectoryDescriptors(id uint64, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && n.Directory != nil {
		// A descriptor of an earlier worker was not counted.
		n.Directory.openCount = max(0, n.Directory.openCount+delta)
		t.starts.update(n)
	}
}

// MayBeFormerAncestor reports whether ".." could lead to the node from a start directory that is no longer below it. isCurrent
// reports, without blocking, whether a directory is known to be at its address.
func (t *Table) MayBeFormerAncestor(id uint64, isCurrent func(fstree.Address) bool) bool {
	if t.starts.count.Load() == 0 {
		return false
	}
	var buffer [8]fstree.Address
	addresses, isComplete := t.appendStartPaths(buffer[:0], id)
	if isComplete && !slices.ContainsFunc(addresses, func(at fstree.Address) bool { return !isCurrent(at) }) {
		return false
	}
	t.starts.isScanDue.Store(true)
	return true
}

// appendStartPaths appends the directories from each start directory up to the node. It returns false if they are too many, or if
// the kernel's tree may differ from their addresses.
func (t *Table) appendStartPaths(addresses []fstree.Address, id uint64) (_ []fstree.Address, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	top := t.nodes[id]
	if top == nil || !top.IsVolumeDirectory() || !top.Directory.hasSubdirectories {
		return addresses, true
	} else if len(t.starts.nodes) > maxCheckedStartCount || t.starts.findMove(id, func(uint64) bool { return true }) != nil {
		return nil, false
	}
	for start := range t.starts.nodes {
		isBelow := start != top && top.isAncestorOf(start)
		for n := start; n != top && n != nil; n = n.Directory.lastParent {
			// After a move that may have failed, the kernel's parent is unknown.
			if n.Directory.isMoving || isBelow && object.GetParent(n.Key) != n.Directory.lastParent.Key {
				return nil, false
			} else if isBelow {
				addresses = append(addresses, n.Address)
			}
		}
	}
	if len(addresses) > 0 && id != RootNodeID {
		addresses = append(addresses, top.Address)
	}
	return addresses, true
}

// FindDirectory returns the latest node of a directory of the volume and its address, or nil for the root and any other FileID.
func (t *Table) FindDirectory(fileID uint64) (*Node, fstree.Address) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.directoryNodes[fileID]; n != nil {
		return n, n.Address
	}
	for n := range t.starts.nodes {
		if n.FileID == fileID {
			return n, n.Address
		}
	}
	return nil, fstree.Address{}
}

// RunStartScans removes the former working directories from the start directories until the mount ends.
func (c *Cache) RunStartScans() {
	for clock.Sleep(c.config.Context, startScanInterval) == nil {
		if c.nodes.starts.isScanDue.Swap(false) {
			c.nodes.applyStartScan(callers.ListStartDirectories(c.config.DeviceNumber, c.nodes.hasInheritedStarts()))
		}
	}
}

func (t *Table) hasInheritedStarts() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for n := range t.starts.nodes {
		if n.Directory.isInherited {
			return true
		}
	}
	return false
}

func (t *Table) applyStartScan(fileIDs map[uint64]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for n := range t.starts.nodes {
		if fileIDs[n.FileID] {
			n.Directory.remainingScanCount = maxMissedScanCount
		} else if n.Directory.remainingScanCount > 0 {
			n.Directory.remainingScanCount--
			n.Directory.isInherited = n.Directory.isInherited && n.Directory.remainingScanCount > 0
			t.starts.update(n)
		}
	}
}
