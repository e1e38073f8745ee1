package differential

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// inode is a file, directory or symbolic link of the local execution.
type inode struct {
	// pathDescriptor keeps the local file system from reusing the inode number.
	pathDescriptor int
	fileType       uint32
	parent         *inode
	entries        map[string]*inode
	descriptions   []*description
	// changedNames has one element for each change of entries.
	changedNames []string
	// writeCount counts the changes of content, and rewriteCount those that emptied it.
	writeCount, rewriteCount int
	// truncatedAt has the writeCount after the latest truncation, and writtenAt after each site's latest write.
	truncatedAt int
	writtenAt   [2]int
	mappings    []*description
	// isMovedBy and isRemovedBy are indexed by site.
	isMovedBy, isRemovedBy [2]bool
	hasUnspecifiedTimes    bool
}

func (n *inode) isDirectory() bool { return n.fileType == unix.S_IFDIR }

func (n *inode) getSize() int {
	var status unix.Stat_t
	// An fstat of an open local file cannot fail.
	_ = unix.Fstat(n.pathDescriptor, &status)
	return int(status.Size)
}

func (n *inode) isRemoved() bool {
	return n.parent != nil && !slices.Contains(slices.Collect(maps.Values(n.parent.entries)), n)
}

// visitPaths calls visit for everything below n, in the order of the paths.
func (n *inode) visitPaths(prefix string, visit func(path string, n *inode)) {
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		visit(path.Join(prefix, name), n.entries[name])
		n.entries[name].visitPaths(path.Join(prefix, name), visit)
	}
}

// tree mirrors the local directory by reading it, so that it models no call.
type tree struct {
	root   *inode
	inodes map[uint64]*inode
}

func (t *tree) close() {
	for _, n := range t.inodes {
		_ = unix.Close(n.pathDescriptor)
	}
}

// scanPath updates and returns the inode at localPath.
func (t *tree) scanPath(localPath string, parent *inode) (*inode, error) {
	var status unix.Stat_t
	err := unix.Lstat(localPath, &status)
	if err != nil {
		return nil, fmt.Errorf("lstat %s: %w", localPath, err)
	}
	n := t.inodes[status.Ino]
	if n == nil {
		n = &inode{fileType: status.Mode & unix.S_IFMT}
		n.pathDescriptor, err = unix.Open(localPath, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("open %s: %w", localPath, err)
		}
		t.inodes[status.Ino] = n
	}
	n.parent = parent
	if n.isDirectory() {
		err = t.scanEntries(localPath, n)
	}
	return n, err
}

func (t *tree) scanEntries(localPath string, directory *inode) error {
	entries, err := os.ReadDir(localPath)
	if err != nil {
		return err
	}
	previous := directory.entries
	directory.entries = map[string]*inode{}
	for _, entry := range entries {
		name := entry.Name()
		directory.entries[name], err = t.scanPath(path.Join(localPath, name), directory)
		if err != nil {
			return err
		}
		if directory.entries[name] != previous[name] {
			directory.changedNames = append(directory.changedNames, name)
		}
		delete(previous, name)
	}
	directory.changedNames = slices.AppendSeq(directory.changedNames, maps.Keys(previous))
	return nil
}

func (t *tree) findInode(base *inode, relativePath string, flags int) (*inode, error) {
	var status unix.Stat_t
	err := unix.Fstatat(base.pathDescriptor, "./"+relativePath, &status, flags)
	return t.inodes[status.Ino], err
}
