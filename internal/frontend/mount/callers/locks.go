package callers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Descriptor is a descriptor number of a process, and the file that it referred to.
type Descriptor struct {
	processID      uint32
	number         int32
	mountID, inode uint64
}

func newDescriptor(processID uint32, number int32, info Fields) Descriptor {
	return Descriptor{processID, number, info.GetNumber("mnt_id", 10), info.GetNumber("ino", 10)}
}

// TakesProcessLock reports whether the call's lock belongs to the process, and not to an open file description.
func (c *Call) TakesProcessLock() bool {
	return c.number == unix.SYS_FCNTL && (c.arguments[1] == unix.F_SETLK || c.arguments[1] == unix.F_SETLKW)
}

// FindReadOnlyDescriptors returns the read-only descriptors whose close frees the lock that the
// call takes. There are none unless that lock belongs to the process.
func (c *Call) FindReadOnlyDescriptors(processID uint32, viewsName string) (found []Descriptor, _ error) {
	if !c.TakesProcessLock() {
		return nil, nil
	}
	// The search takes time in proportion to the process's descriptors.
	c.beforeWait()
	lockedNumber := int32(c.arguments[0])
	locked, _ := statDescriptor(c.threadID, lockedNumber)
	numbers, err := listNumbers(c.threadID, "fd")
	for _, number := range numbers {
		stat, statErr := statDescriptor(c.threadID, number)
		isSameDevice := stat.Dev_major == locked.Dev_major && stat.Dev_minor == locked.Dev_minor
		if statErr != nil || !isSameDevice || stat.Ino != locked.Ino {
			continue
		}
		// The copy of a file in a view has its inode number, but not its locks.
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", c.threadID, number))
		isInView := number != lockedNumber && strings.Contains(path, "/"+viewsName+"/")
		info, infoErr := readDescriptorInfo(c.threadID, number)
		if infoErr == nil && !isInView && isReadOnly(info) {
			found = append(found, newDescriptor(processID, number, info))
		}
	}
	return found, err
}

// IsClosed reports whether the process has closed the descriptor or has exited.
func (d Descriptor) IsClosed() bool {
	if d.isOpenIn(int32(d.processID)) {
		return false
	}
	// A first thread that has exited shows no descriptors.
	threadIDs, err := listNumbers(d.processID, "task")
	return isAbsent(err) || err == nil && !slices.ContainsFunc(threadIDs, d.isOpenIn)
}

func (d Descriptor) isOpenIn(threadID int32) bool {
	info, err := readDescriptorInfo(uint32(threadID), d.number)
	if err != nil {
		return !isAbsent(err)
	}
	// A duplicate of a writable descriptor of the file may have taken the number.
	return newDescriptor(d.processID, d.number, info) == d && isReadOnly(info)
}

func isReadOnly(info Fields) bool {
	return info.GetNumber("flags", 8)&(unix.O_ACCMODE|unix.O_PATH) == unix.O_RDONLY
}

func isAbsent(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) }

// ListOpenFiles returns the numbers of a thread's descriptors by inode number, without those of O_PATH, which have
// no lock and no handle. It sends no request to their file systems.
func ListOpenFiles(ctx context.Context, threadID uint32) (map[uint64][]int32, error) {
	files := make(map[uint64][]int32)
	numbers, _ := listNumbers(threadID, "fd")
	for _, number := range numbers {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if info, err := readDescriptorInfo(threadID, number); err == nil && info.GetNumber("flags", 8)&unix.O_PATH == 0 {
			inode := info.GetNumber("ino", 10)
			files[inode] = append(files[inode], number)
		}
	}
	return files, nil
}

// MayShareDescription is false if the kernel confirms that none of the thread's descriptors in numbers has
// the open file description of one of the other thread's in otherNumbers.
func MayShareDescription(threadID uint32, numbers []int32, otherThreadID uint32, otherNumbers []int32) bool {
	for _, number := range numbers {
		for _, otherNumber := range otherNumbers {
			if compareDescriptions(threadID, number, otherThreadID, otherNumber) == 0 {
				return true
			}
		}
	}
	return false
}

// SharesDescription is MayShareDescription, but false if the kernel cannot compare the descriptors, as after a close.
func SharesDescription(threadID uint32, numbers []int32, otherThreadID uint32, otherNumbers []int32) bool {
	for _, number := range numbers {
		for _, otherNumber := range otherNumbers {
			order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(threadID), uintptr(otherThreadID), kcmpFile, uintptr(number), uintptr(otherNumber), 0)
			if errno == 0 && order == 0 {
				return true
			}
		}
	}
	return false
}

// CountDescriptions returns the number of distinct open file descriptions among the thread's descriptors in numbers.
func CountDescriptions(threadID uint32, numbers []int32) int {
	compare := func(first, second int32) int { return compareDescriptions(threadID, first, threadID, second) }
	sorted := slices.SortedFunc(slices.Values(numbers), compare)
	return len(slices.CompactFunc(sorted, func(first, second int32) bool { return compare(first, second) == 0 }))
}

const kcmpFile, kcmpLess, kcmpGreater = 0, 1, 2

// compareDescriptions returns the kernel's order of two open file descriptions, or zero if that is unknown.
func compareDescriptions(threadID uint32, number int32, otherThreadID uint32, otherNumber int32) int {
	order, _, _ := unix.Syscall6(unix.SYS_KCMP, uintptr(threadID), uintptr(otherThreadID), kcmpFile, uintptr(number), uintptr(otherNumber), 0)
	switch order {
	case kcmpLess:
		return -1
	case kcmpGreater:
		return 1
	}
	return 0
}
