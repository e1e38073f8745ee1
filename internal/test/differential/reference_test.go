package differential

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// description is an open file description, a directory stream or a mapping.
type description struct {
	// maxSize is the largest size of a mapping's file since mmap.
	maxSize int
	inode   *inode
	// kinds has the parameter kinds that accept it.
	kinds []string
	site  int
	// readEnds has the latest transfer to each file, and under inode the latest read of any kind.
	readEnds map[*inode]readPosition
	// reportedEnds has the sizes that the site has seen since open or the latest fstat.
	reportedEnds []readPosition
	// hasOutdatedSize says that the kernel's cached size may be wrong, and minSize is the
	// smallest size since open or the latest fstat.
	hasOutdatedSize, isAppending bool
	minSize                      int
	// hasDirectFlag says that a transfer has made the mount set O_DIRECT, and isFlagCleared that
	// F_SETFL may have cleared it.
	hasDirectFlag, isFlagCleared bool
	// hasUnwatchedCopy says that a process has duplicated it after an fcntl lock, or has
	// replaced it with another descriptor of the file.
	hasUnwatchedCopy bool
	// These are the inode's counts at mmap and at telldir.
	writeCount, rewriteCount, changedNameCount int
	// truncationSeenAt is the inode's writeCount at the site's first call since a truncation after mmap, or
	// zero. sizeSeenAt is that at the latest fstat.
	truncationSeenAt, sizeSeenAt int
	// source is the description that a mapping was made of.
	source   *description
	history  mappingHistory
	isLoaded bool
}

type handle struct {
	*description
	isClosedOnExec bool
}

type process struct {
	workingDirectory *inode
	handles          map[string]handle
	hasLocked        bool
}

// operand is a file that a step uses.
type operand struct {
	inode *inode
	// A path has the base that it starts at, and a handle has a description.
	base        *inode
	description *description
	effect      effect
	// isBelowFile is set for a path that has a file in place of a directory.
	isBelowFile     bool
	isParentMissing bool
	isBelowLinkLoop bool
}

// expectation is a step with its result on the local directory.
type expectation struct {
	step
	result string
	// unspecifiedNames may or may not be in a listing.
	unspecifiedNames []string
	// history is empty unless the step reads a mapping whose file has changed.
	history           mappingHistory
	isTimeUnspecified bool
	allowsBusError    bool
	otherErrors       []string
}

// reference runs a program on the local directory and records what the mounts must
// return. It skips a step whose process or handle does not exist, so that every
// subsequence of a program is a program.
type reference struct {
	tree
	execution    *execution
	processes    map[string]*process
	writes       []unacknowledgedWrite
	expectations []expectation
	// closed has the descriptions of the handles that the current step has closed.
	closed []*description
	// err is the first failure of the test's own machinery.
	err error
}

func startReference(local target) (*reference, error) {
	e, err := local.startExecution()
	if err != nil {
		return nil, err
	}
	r := &reference{tree: tree{inodes: map[uint64]*inode{}}, execution: e, processes: map[string]*process{}}
	r.root, r.err = r.scanPath(e.getRoot(0), nil)
	r.addInitialProcesses()
	return r, nil
}

func (r *reference) addInitialProcesses() {
	for _, name := range []string{"a", "b"} {
		if r.processes[name] == nil {
			r.processes[name] = &process{workingDirectory: r.root, handles: map[string]handle{}}
		}
	}
}

// finish ends every process, reads the whole tree in both sites, and removes it.
func (r *reference) finish() ([]expectation, error) {
	for _, name := range slices.Sorted(maps.Keys(r.execution.interpreters)) {
		r.addStep(newStep(name, "exit"))
	}
	for _, name := range []string{"a", "b"} {
		r.addStep(newStep(name, "list", "cwd", "/"))
		r.root.visitPaths("/", func(path string, n *inode) {
			calls := map[uint32]string{unix.S_IFDIR: "list", unix.S_IFREG: "readfile", unix.S_IFLNK: "readlink"}
			r.addStep(newStep(name, calls[n.fileType], "cwd", path))
			r.addStep(newStep(name, "lstat", "cwd", path))
		})
	}
	r.execution.stop()
	r.close()
	if r.err != nil {
		return nil, r.err
	}
	return r.expectations, os.RemoveAll(r.execution.getRoot(0))
}

// resolveOperands returns one operand for each path or handle of s, with a nil
// inode for a path that does not exist. It returns false if s cannot run.
func (r *reference) resolveOperands(s step) (operands []operand, isValid bool) {
	p := r.processes[s.process]
	if p == nil {
		return nil, false
	}
	var base *inode
	for index, kind := range strings.Fields(s.getType().parameters) {
		argument := s.arguments[index]
		h, isHandle := p.handles[argument]
		switch {
		case argument == "cwd":
			base = p.workingDirectory
		case strings.HasSuffix(kind, "Path"):
			if argument[0] == '/' {
				base = r.root
			}
			isOutside := strings.HasPrefix(argument, "..") && base == r.root
			if isOutside || r.isPathHidden(s.process, s.arguments[index-1], base, argument) {
				return nil, false
			}
			flags := 0
			if s.isCall("lstat", "readlink", "rename", "unlink", "rmdir") || s.hasFlag("O_NOFOLLOW") {
				flags = unix.AT_SYMLINK_NOFOLLOW
			}
			n, err := r.findInode(base, argument, flags)
			parent, parentErr := r.findInode(base, path.Dir(argument), 0)
			operands = append(operands, operand{
				inode: n, base: base, isBelowFile: errors.Is(err, unix.ENOTDIR), isParentMissing: parent == nil,
				isBelowLinkLoop: errors.Is(parentErr, unix.ELOOP),
			})
		case isHandle && kind == "base":
			base = h.inode
		case isHandle:
			operands = append(operands, operand{inode: h.inode, description: h.description})
		case kind != "newHandle" && len(argument) > 1 && argument[0] == 'h':
			return nil, false
		}
	}
	if len(operands) > 0 {
		operands[0].effect = s.getType().effect
	}
	if len(operands) == 2 && operands[0].effect == readsData {
		operands[1].effect = writesData
		// The result of a transfer between overlapping ranges is unspecified.
		return operands, operands[0].inode != operands[1].inode
	}
	if s.call == "rename" && operands[1].inode != nil && operands[1].inode.isDirectory() {
		operands[1].effect = usesStatus
	}
	return operands, true
}

// runUnrecorded runs s on the local directory only.
func (r *reference) runUnrecorded(s step) string {
	result, err := r.execution.runStep(s)
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%v on the local directory: %w", s, err)
	}
	return result
}

func (r *reference) addStep(s step) {
	operands, isValid := r.resolveOperands(s)
	if !isValid || r.err != nil {
		return
	}
	readOffset := r.getReadOffset(s)
	if readOffset >= 0 && isTornLocally(s, operands, readOffset) {
		return
	}
	r.acknowledgeWrites(s, operands)
	r.refreshKernelSize(s, operands, readOffset)
	e := expectation{step: s, result: r.runUnrecorded(s)}
	markUnspecified(&e, operands)
	e.otherErrors = getOtherErrors(e, operands)
	r.expectations = append(r.expectations, e)
	r.releaseFlock(e)
	if s.call == "mmap" && e.result == "EINVAL" {
		// The step's fstat has succeeded, and found an empty file.
		recordTruncationsSeen(s, operands)
		recordSize(s, operands[0])
	}
	if !strings.HasPrefix(e.result, "ok") || r.err != nil {
		return
	}
	isCreate := s.isCall("open", "writefile", "appendfile") && operands[0].inode == nil
	if isCreate || s.isCall("mkdir", "symlink", "rename", "unlink", "rmdir") {
		_, r.err = r.scanPath(r.execution.getRoot(0), nil)
	}
	if isCreate {
		operands, _ = r.resolveOperands(s)
	}
	if readOffset >= 0 && (!s.isTransfer() || parseCount(e.result) > 0) {
		d := operands[0].description
		end := readPosition{readOffset + parseCount(e.result), d.inode.rewriteCount}
		d.hasDirectFlag = d.hasDirectFlag || s.isTransfer() && !d.isFlagCleared
		d.readEnds[d.inode], d.readEnds[operands[len(operands)-1].inode] = end, end
	}
	if s.isCall("rename", "rmdir") {
		recordRemoval(s, operands[len(operands)-1].inode)
	}
	r.closed = nil
	r.updateHandles(s, operands)
	r.recordWrites(s, operands, isCreate)
	recordTruncationsSeen(s, operands)
	if s.isCall("open", "stat", "lstat", "fstat", "lseek", "mmap") {
		recordSize(s, operands[0])
	}
	r.releaseLocks(s.process, r.closed)
	r.correctAppendOffset(s, operands)
}

// parseCount returns the number after "ok", or 0.
func parseCount(result string) (count int) {
	_, _ = fmt.Sscanf(result, "ok %d", &count)
	return count
}

func getKinds(s step, n *inode) []string {
	switch {
	case s.call == "mmap":
		return []string{"mapping"}
	case s.call == "telldir":
		return []string{"stream"}
	case n.isDirectory():
		return []string{"descriptor", "directory"}
	case s.hasFlag("O_RDWR"):
		return []string{"descriptor", "file", "readable", "writable"}
	case s.hasFlag("O_WRONLY"):
		return []string{"descriptor", "file", "writable"}
	}
	return []string{"descriptor", "file", "readable"}
}

// updateHandles applies a successful step to the processes and their handles.
func (r *reference) updateHandles(s step, operands []operand) {
	p := r.processes[s.process]
	switch s.call {
	case "open", "opendirectory", "mmap", "telldir":
		n := operands[0].inode
		d := &description{
			inode: n, kinds: getKinds(s, n), site: getSite(s.process), isAppending: s.hasFlag("O_APPEND"),
			readEnds: map[*inode]readPosition{}, writeCount: n.writeCount, changedNameCount: len(n.changedNames),
		}
		if s.call == "open" {
			operands[0].description, n.descriptions = d, append(n.descriptions, d)
		}
		if s.call == "mmap" {
			n.mappings = append(n.mappings, d)
			d.source, d.history.length, d.rewriteCount = operands[0].description, n.getSize(), n.rewriteCount
			r.err = errors.Join(r.err, recordVersion(n))
		}
		p.handles[s.arguments[len(s.arguments)-1]] = handle{d, s.hasFlag("O_CLOEXEC") || s.isCall("mmap", "telldir")}
	case "dup", "dup2":
		if s.arguments[0] != s.arguments[1] {
			replaced, isOpen := p.handles[s.arguments[1]]
			if isOpen && replaced.inode == operands[0].inode {
				replaced.hasUnwatchedCopy = true
			}
			r.closeHandle(s.process, s.arguments[1])
			d := operands[0].description
			p.handles[s.arguments[1]], d.hasUnwatchedCopy = handle{description: d}, d.hasUnwatchedCopy || p.hasLocked
		}
	case "close", "munmap":
		r.closeHandle(s.process, s.arguments[0])
	case "setflags":
		d := operands[0].description
		d.isAppending, d.hasDirectFlag, d.isFlagCleared = s.hasFlag("O_APPEND"), false, true
		d.sizeSeenAt = 0
	case "fsync":
		r.forgetWrites(s.process, operands[0].description)
	case "chdir", "fchdir":
		p.workingDirectory = operands[0].inode
	case "rename":
		operands[0].inode.isMovedBy[getSite(s.process)] = true
	case "fork":
		r.processes[s.arguments[0]] = &process{p.workingDirectory, maps.Clone(p.handles), false}
	case "setlock":
		p.hasLocked = p.hasLocked || s.hasFlag("F_SETLK")
	case "exec", "exit":
		for name, h := range p.handles {
			if h.isClosedOnExec || s.call == "exit" {
				r.closeHandle(s.process, name)
			}
		}
		if s.call == "exit" {
			delete(r.processes, s.process)
			r.addInitialProcesses()
		}
	}
}

func (r *reference) closeHandle(process, name string) {
	if h, isOpen := r.processes[process].handles[name]; isOpen {
		r.forgetWrites(process, h.description)
		r.closed = append(r.closed, h.description)
		delete(r.processes[process].handles, name)
	}
}
