package callers

import "slices"

// MayHaveCachedSize is false if the thread has descriptors of inode, and the kernel's cached size is size for none.
func MayHaveCachedSize(threadID uint32, inode uint64, size int64) bool {
	descriptors, _ := findDescriptors(threadID, inode)
	return len(descriptors) == 0 || slices.ContainsFunc(descriptors, func(descriptor int32) bool {
		stat, err := statDescriptor(threadID, descriptor)
		return err != nil || int64(stat.Size) == size
	})
}

// IsCachedSizeBelow reports whether the thread has descriptors of inode, and the kernel's cached size is below size for each.
func IsCachedSizeBelow(threadID uint32, inode uint64, size int64) bool {
	descriptors, _ := findDescriptors(threadID, inode)
	return len(descriptors) > 0 && !slices.ContainsFunc(descriptors, func(descriptor int32) bool {
		stat, err := statDescriptor(threadID, descriptor)
		return err != nil || int64(stat.Size) >= size
	})
}
