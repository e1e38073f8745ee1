package callers

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// StatsWritableDescriptor is StatsDescriptor for a descriptor that is open for writing.
func (c *Call) StatsWritableDescriptor() bool { return c.StatsDescriptor() && c.isDescriptorWritable() }

// isDescriptorWritable tests the call's first argument.
func (c *Call) isDescriptorWritable() bool {
	var link unix.Stat_t
	_ = unix.Lstat(fmt.Sprintf("/proc/%d/fd/%d", c.threadID, int32(c.arguments[0])), &link)
	return link.Mode&unix.S_IWUSR != 0
}
