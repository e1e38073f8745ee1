package differential

// This file has every permitted difference between the mount and a local disk.
//
// Unsupported, and so absent from callTypes: link, punching holes,
// RENAME_EXCHANGE and shared mappings. O_TMPFILE has tests in the mount's package.

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// unacknowledgedWrite is a change that its process has not followed by fsync or close.
type unacknowledgedWrite struct {
	process     string
	description *description
	// isCreate hides the name from the other site, isRewrite hides the content from
	// other descriptions, and isStatusChange hides the permissions from the other site.
	isCreate, isRewrite, isStatusChange bool
}

func (r *reference) recordWrites(s step, operands []operand, isCreate bool) {
	isRewrite := isCreate || s.hasFlag("O_TRUNC") || s.call == "writefile" ||
		s.isCall("truncate", "ftruncate") && s.arguments[len(s.arguments)-1] == "0"
	for _, o := range operands {
		isWrite := isRewrite || o.effect == writesData
		if isRewrite {
			o.inode.rewriteCount++
		}
		if isWrite {
			o.inode.writeCount++
			markOutdatedSizes(s, o, isRewrite && !isCreate)
			r.err = errors.Join(r.err, recordVersion(o.inode))
		}
		if o.description == nil {
			continue
		}
		if isWrite || o.effect == changesStatus && slices.Contains(o.description.kinds, "writable") {
			r.writes = append(r.writes, unacknowledgedWrite{s.process, o.description, isCreate, isRewrite, !isWrite})
		}
	}
}

// markOutdatedSizes finds the descriptions whose kernel misses a write through o: those of the other site.
func markOutdatedSizes(s step, o operand, isRewrite bool) {
	site := getSite(s.process)
	for _, mapping := range o.inode.mappings {
		mapping.maxSize = max(mapping.maxSize, mapping.history.length, o.inode.getSize())
	}
	for _, d := range o.inode.descriptions {
		d.hasOutdatedSize = d.hasOutdatedSize || d.site != site || d.mayHaveMappedSize()
		d.minSize = min(d.minSize, o.inode.getSize())
	}
	o.inode.writtenAt[site] = o.inode.writeCount
	if isRewrite || s.isCall("truncate", "ftruncate") {
		o.inode.truncatedAt = o.inode.writeCount
	}
}

// mayHaveMappedSize reports whether a mapping in the site of d may keep a longer content through a rewrite.
// The kernel has one size for both (truncate_pagecache in fuse_change_attributes of fs/fuse/inode.c).
func (d *description) mayHaveMappedSize() bool {
	return slices.ContainsFunc(d.inode.mappings, func(mapping *description) bool {
		return mapping.site == d.site && mapping.isLoaded && mapping.rewriteCount != d.inode.rewriteCount &&
			mapping.maxSize > d.inode.getSize()
	})
}

// recordTruncationsSeen notes that s may have lowered the sizes that its site's kernel has cached.
func recordTruncationsSeen(s step, operands []operand) {
	for _, o := range operands {
		if o.inode == nil {
			continue
		}
		for _, d := range o.inode.mappings {
			if d.site == getSite(s.process) && d.truncationSeenAt == 0 && o.inode.truncatedAt > d.writeCount {
				d.truncationSeenAt = o.inode.writeCount
			}
		}
	}
}

func (r *reference) forgetWrites(process string, d *description) {
	r.writes = slices.DeleteFunc(r.writes, func(w unacknowledgedWrite) bool {
		return w.process == process && w.description == d
	})
}

// mayBeHiddenFrom reports whether s depends on w through o, and need not see it.
func (w unacknowledgedWrite) mayBeHiddenFrom(s step, o operand) bool {
	file := w.description.inode
	if w.isCreate && o.inode == file.parent && s.isCall("stat", "lstat", "fstat", "utimens", "futimens") {
		// The directory's times change when the create commits.
		return true
	}
	if w.isStatusChange && o.inode == file && s.hasFlag("O_TRUNC") {
		// A rewrite starts from the committed attributes.
		return true
	}
	if getSite(s.process) == getSite(w.process) {
		// Create or truncate, write and close are one commit: others see the old file or the whole new one.
		isOwnStatus := o.description == nil && o.effect < opensFile && (s.process == w.process || w.isCreate)
		return w.isRewrite && o.inode == file && o.description != w.description && o.effect != usesName && !isOwnStatus
	}
	if o.inode == file {
		return o.effect != usesName || w.isCreate || w.isStatusChange
	}
	return w.isCreate && (o.inode == file.parent && o.effect != usesName || o.isBelowFile)
}

// acknowledgeWrites inserts an fsync for each write that s depends on and need not
// see, because a write is acknowledged only by fsync or close.
func (r *reference) acknowledgeWrites(s step, operands []operand) {
	for _, w := range slices.Clone(r.writes) {
		isHidden := slices.ContainsFunc(operands, func(o operand) bool { return w.mayBeHiddenFrom(s, o) })
		isNamed := slices.ContainsFunc(operands, func(o operand) bool { return o.inode == w.description.inode })
		if w.isCreate && !isHidden && isNamed && s.isCall("rename", "unlink") {
			w.description.inode.parent.hasUnspecifiedTimes = true
		}
		if !isHidden || !slices.Contains(r.writes, w) {
			continue
		}
		handles := r.processes[w.process].handles
		for _, name := range slices.Sorted(maps.Keys(handles)) {
			if handles[name].description == w.description {
				r.addStep(newStep(w.process, "fsync", name))
				break
			}
		}
	}
}

func (s step) isTransfer() bool { return s.isCall("sendfile", "splice", "copy_file_range") }

// getReadOffset returns -1 unless s is a read or a transfer.
func (r *reference) getReadOffset(s step) int {
	if !s.isTransfer() && !s.isCall("read", "readv") {
		return -1
	}
	offset, err := strconv.Atoi(s.arguments[1])
	if err != nil {
		return parseCount(r.runUnrecorded(newStep(s.process, "lseek", s.arguments[0], "0", "SEEK_CUR")))
	}
	return offset
}

// readPosition is the end of a read, and the inode's rewriteCount at that read.
type readPosition struct{ offset, rewriteCount int }

// isTornLocally reports whether a local disk tears the read s across a rewrite. The mount
// finishes contiguous reads on the old content, and refuses one that ends at the old size (H28).
func isTornLocally(s step, operands []operand, offset int) bool {
	d, destination := operands[0].description, operands[len(operands)-1].inode
	isOutdated := func(position readPosition, offset int) bool {
		return offset > 0 && position.offset == offset && position.rewriteCount != d.inode.rewriteCount
	}
	length, _ := strconv.Atoi(s.arguments[2])
	return isOutdated(d.readEnds[d.inode], offset) || isOutdated(d.readEnds[destination], offset) ||
		slices.ContainsFunc(d.reportedEnds, func(end readPosition) bool { return isOutdated(end, offset+length) })
}

// recordSize notes that s has shown the size of a file to its site.
func recordSize(s step, o operand) {
	size := o.inode.getSize()
	if d := o.description; d != nil && s.isCall("open", "fstat", "mmap") {
		d.reportedEnds, d.hasOutdatedSize = nil, d.mayHaveMappedSize()
		d.minSize, d.sizeSeenAt = size, d.inode.writeCount
	}
	for _, d := range o.inode.descriptions {
		if d.site == getSite(s.process) {
			d.reportedEnds = append(d.reportedEnds, readPosition{size, d.inode.rewriteCount})
		}
	}
}

// refreshKernelSize inserts an fstat before a transfer that the kernel could answer without a
// request. copy_file_range ends at the cached size (generic_copy_file_checks in fs/read_write.c).
// Without O_DIRECT every transfer does, and uses cached pages (filemap_splice_read in mm/filemap.c).
func (r *reference) refreshKernelSize(s step, operands []operand, offset int) {
	if !s.isTransfer() {
		return
	}
	d := operands[0].description
	length, _ := strconv.Atoi(s.arguments[2])
	isPastCachedSize := d.hasOutdatedSize && min(offset+length, d.inode.getSize()) > d.minSize
	isLimited := isPastCachedSize && (!d.hasDirectFlag || s.call == "copy_file_range")
	if isLimited || d.isFlagCleared && d.sizeSeenAt != d.inode.writeCount {
		r.addStep(newStep(s.process, "fstat", s.arguments[0]))
	}
}

// correctAppendOffset inserts an lseek after an append whose new offset the kernel has
// counted from its cached size (generic_write_checks in fs/read_write.c).
func (r *reference) correctAppendOffset(s step, operands []operand) {
	if !s.isCall("write", "writev") || s.arguments[1] != "current" {
		return
	}
	if d := operands[0].description; d.hasOutdatedSize && (d.isAppending || s.hasFlag("RWF_APPEND")) {
		r.addStep(newStep(s.process, "lseek", s.arguments[0], "0", "SEEK_END"))
	}
}

// releaseFlock inserts an unlock after a failed flock. The mount converts a lock
// atomically, and a local disk drops the old one first.
func (r *reference) releaseFlock(e expectation) {
	if e.call == "flock" && e.result == "EAGAIN" {
		r.addStep(newStep(e.process, "flock", e.arguments[0], "LOCK_UN"))
	}
}

// releaseLocks inserts an unlock after a process has closed a read-only descriptor that it had
// duplicated while it had locks. The mount does not watch that copy, and gets no request (fuse_flush in
// fs/fuse/file.c, with FOPEN_NOFLUSH). It then keeps the fcntl locks, and POSIX drops them.
func (r *reference) releaseLocks(name string, closed []*description) {
	p := r.processes[name]
	for _, d := range closed {
		if p == nil || !p.hasLocked || !d.hasUnwatchedCopy || slices.Contains(d.kinds, "writable") {
			continue
		}
		for _, handleName := range slices.Sorted(maps.Keys(p.handles)) {
			if h := p.handles[handleName]; h.inode == d.inode && slices.Contains(h.kinds, "file") {
				r.addStep(newStep(name, "setlock", handleName, "F_SETLK", "F_UNLCK", "0", "0"))
				break
			}
		}
	}
}

// markUnspecified exempts the results that POSIX leaves open: whether a private
// mapping shows later writes, and whether a directory stream shows later changes. A
// name that is removed before it is acknowledged need not change its directory's times.
func markUnspecified(e *expectation, operands []operand) {
	switch e.call {
	case "stat", "lstat", "fstat":
		n := operands[0].inode
		e.isTimeUnspecified = n != nil && (n.hasUnspecifiedTimes || n.isDirectory() && n.isRemoved())
	case "rename":
		// The kernel cannot move its entry from under an ancestor that the other site has moved
		// during a rename (__d_unalias in fs/dcache.c), so isPathHidden applies to the source too.
		source, otherSite := operands[0].inode, 1-getSite(e.process)
		for ancestor := source; ancestor != nil && e.result == "ok"; ancestor = ancestor.parent {
			source.isMovedBy[otherSite] = source.isMovedBy[otherSite] || ancestor.isMovedBy[otherSite]
		}
	case "fallocate":
		// POSIX does not say whether it changes the times.
		operands[0].inode.hasUnspecifiedTimes = true
	case "load", "store":
		d := operands[0].description
		// A mapping keeps its content through a rewrite, and need not show later writes.
		d.isLoaded, d.history.isStored = true, d.history.isStored || e.call == "store"
		if d.writeCount != d.inode.writeCount {
			e.history = d.history
		}
		// The kernel raises SIGBUS by its cached size (filemap_fault in mm/filemap.c). Once it has
		// seen a truncation, it misses the growth by a write in the other site.
		remoteWrite := d.inode.writtenAt[1-d.site]
		e.allowsBusError = d.truncationSeenAt != 0 && remoteWrite > max(d.truncationSeenAt, d.source.sizeSeenAt)
	case "seekdir":
		e.unspecifiedNames = slices.Clone(operands[0].inode.changedNames[operands[0].description.changedNameCount:])
		if operands[0].inode.isRemoved() {
			e.unspecifiedNames = append(e.unspecifiedNames, ".", "..")
		}
	}
}

// isPathHidden reports whether the kernel gets path wrong without asking the mount. It
// checks no search permission for "." and ".." (fuse_permission in fs/fuse/dir.c), and
// takes ".." from its own cache (follow_dotdot in fs/namei.c).
func (r *reference) isPathHidden(process, baseName string, base *inode, path string) bool {
	if strings.HasPrefix(path, "..") && base.isMovedBy[1-getSite(process)] {
		return true
	}
	return path[0] == '.' && r.runUnrecorded(newStep(process, "stat", baseName, ".")) == "EACCES"
}

// recordRemoval takes the target of a successful rmdir or rename, which may be nil.
func recordRemoval(s step, target *inode) {
	if target != nil && target.isRemoved() {
		target.isRemovedBy[getSite(s.process)] = true
	}
}

// getOtherErrors returns further errors that apply to a call that has failed. POSIX allows
// any of them, and the kernel makes its own checks before the mount checks permissions.
func getOtherErrors(e expectation, operands []operand) (names []string) {
	isInRemovedDirectory := func(o operand) bool {
		return o.inode == nil && o.base != nil && o.base.isRemovedBy[getSite(e.process)]
	}
	if e.result == "EACCES" && slices.ContainsFunc(operands, isInRemovedDirectory) {
		// The kernel that removed it looks up no name there (IS_DEADDIR in __lookup_slow of fs/namei.c).
		names = append(names, "ENOENT")
	}
	if !e.isCall("rename", "unlink", "rmdir") || e.result == "ok" {
		return names
	}
	source, last := operands[0].inode, operands[len(operands)-1]
	victim := last.inode
	for _, o := range operands {
		if o.isBelowLinkLoop {
			names = append(names, "ELOOP")
		}
		if o.isBelowFile {
			names = append(names, "ENOTDIR")
		} else if source == nil || o.isParentMissing {
			names = append(names, "ENOENT")
		}
	}
	if source == nil {
		return names
	}
	if e.call == "rename" && e.result == "EPERM" {
		// One directory may be sticky, and the other not writable.
		names = append(names, "EACCES")
	}
	needsDirectory := e.call == "rmdir" || e.call == "rename" && source.isDirectory()
	if victim != nil && victim.isDirectory() != needsDirectory {
		names = append(names, map[bool]string{true: "ENOTDIR", false: "EISDIR"}[needsDirectory])
	}
	for ancestor := last.base; ancestor != nil; ancestor = ancestor.parent {
		if ancestor == source {
			names = append(names, "EINVAL")
		}
	}
	// The kernel refuses a rename onto an ancestor first only if it knows of the ancestor.
	for ancestor, isMoved := source, false; ancestor != nil && e.result == "ENOTEMPTY"; ancestor = ancestor.parent {
		if isMoved && ancestor == victim {
			names = append(names, "EACCES", "EPERM")
		}
		isMoved = isMoved || ancestor.isMovedBy[1-getSite(e.process)]
	}
	return names
}
