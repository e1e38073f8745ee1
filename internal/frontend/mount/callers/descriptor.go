package callers

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// StatsWritableDescriptor is StatsDescriptor for a descriptor that is open for writing.
func (c *Call) StatsWritableDescriptor() bool { return c.StatsDescriptor() && c.isDescriptorWritable() }

// isDescriptorWritable tests the call's first argument.
func (c *Call) isDescriptorWritable() bool { return isOpenForWriting(c.threadID, c.GetDescriptor()) }

func isOpenForWriting(threadID uint32, descriptor int32) bool {
	var link unix.Stat_t
	_ = unix.Lstat(fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor), &link)
	return link.Mode&unix.S_IWUSR != 0
}

// FindWritableDescriptors returns the descriptors of the inode number that the thread's process has open for writing.
func FindWritableDescriptors(threadID uint32, inode uint64) []int32 {
	descriptors, _ := findDescriptors(threadID, inode)
	return slices.DeleteFunc(descriptors, func(descriptor int32) bool { return !isOpenForWriting(threadID, descriptor) })
}
