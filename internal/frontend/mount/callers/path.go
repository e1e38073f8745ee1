package callers

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// GetCreatedName returns the last component of the new path of mkdir, mknod or symlink, or "".
func (c *Call) GetCreatedName() string {
	switch {
	case hasLegacyCalls && (c.number == legacyMkdir || c.number == legacyMknod):
		return c.readBaseName(c.arguments[0])
	case c.number == unix.SYS_MKDIRAT || c.number == unix.SYS_MKNODAT || hasLegacyCalls && c.number == legacySymlink:
		return c.readBaseName(c.arguments[1])
	case c.number == unix.SYS_SYMLINKAT:
		return c.readBaseName(c.arguments[2])
	}
	return ""
}

// MayEndAtLink reports whether the call may follow or open the link name as its path's last component.
// A link that the path reaches through another link counts as the last.
func (c *Call) MayEndAtLink(name string) bool {
	switch {
	case c.number == unix.SYS_READLINKAT || c.number == unix.SYS_SYMLINKAT || c.GetRename() != Rename{}:
		return false
	case hasLegacyCalls && (c.number == legacyReadlink || c.number == legacySymlink):
		return false
	}
	// The path is the first argument, or follows a descriptor.
	path := cmp.Or(c.readPath(c.arguments[0]), c.readPath(c.arguments[1]))
	names := strings.Split(strings.TrimRight(path, "/"), "/")
	return !slices.Contains(names, name) || names[len(names)-1] == name
}

// ReadsLink reports whether the call is a readlink that does not follow a link of this name.
func (c *Call) ReadsLink(name string) bool {
	address := c.arguments[0]
	if c.number == unix.SYS_READLINKAT {
		address = c.arguments[1]
	} else if !hasLegacyCalls || c.number != legacyReadlink {
		return false
	}
	// The path is empty if a descriptor names the link.
	path := c.readPath(address)
	names := strings.Split(path, "/")
	return path == "" || slices.Index(names, name) == len(names)-1
}

// MayOpenUnseen reports whether the call may open what it has looked up with flags that it does not show,
// or gives its caller a way to open that later without a lookup: a descriptor with O_PATH or a bind mount.
func (c *Call) MayOpenUnseen() bool {
	flags, isOpen := c.GetOpenFlags()
	return isOpen && flags&(unix.O_PATH|unix.O_DIRECTORY) == unix.O_PATH || c.UsesRing() ||
		slices.Contains([]int64{unix.SYS_MOUNT, unix.SYS_OPEN_TREE, unix.SYS_OPEN_TREE_ATTR}, c.number)
}

// MayLeadToMount reports whether the call may attach a mount to what it has looked up, or give a descriptor for that.
func (c *Call) MayLeadToMount() bool { return c.MayOpenUnseen() || c.number == unix.SYS_MOVE_MOUNT }

// MayBeMounting reports whether the thread is in a call that attaches a mount, or is running, which hides its call.
func MayBeMounting(threadID uint32) bool {
	line, _ := readCallLine(threadID)
	call, err := thread{threadID: threadID}.parseCall(line)
	return line == "running\n" || err == nil && (call.number == unix.SYS_MOUNT || call.number == unix.SYS_MOVE_MOUNT)
}

// UsesRing reports whether the thread runs an operation of io_uring, whose kind and arguments are unknown.
func (c *Call) UsesRing() bool { return c.number == unix.SYS_IO_URING_ENTER }

// ConnectsSocket reports whether the call connects or sends to a socket's address.
func (c *Call) ConnectsSocket() bool {
	return slices.Contains([]int64{unix.SYS_CONNECT, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG}, c.number)
}

func (t thread) readPath(address uint64) string {
	// Most paths are short, and the kernel pins each page that it reads.
	const shortPathSize = 256
	for size := shortPathSize; ; size = unix.PathMax {
		buffer := make([]byte, size)
		// The read is partial if an unmapped page follows the path.
		_ = readMemory(t, address, buffer)
		if text, _, isComplete := bytes.Cut(buffer, []byte{0}); isComplete || size == unix.PathMax {
			return string(text)
		}
	}
}
