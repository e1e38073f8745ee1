package callers

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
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

// MayHaveFileOpen is false if the process has no descriptor with one of the inode numbers, apart from those of
// O_PATH, which have no lock. It sends no request to their file systems.
func MayHaveFileOpen(processID uint32, inodes []uint64) bool {
	numbers, err := listNumbers(processID, "fd")
	// A first thread that has exited shows no descriptors.
	return err != nil || len(numbers) == 0 || slices.ContainsFunc(numbers, func(number int32) bool {
		info, err := readDescriptorInfo(processID, number)
		if err != nil {
			return !isAbsent(err)
		}
		return slices.Contains(inodes, info.GetNumber("ino", 10)) && info.GetNumber("flags", 8)&unix.O_PATH == 0
	})
}

// ReadStartTime returns a time on CLOCK_BOOTTIME just after the start of a process, or zero if it has exited.
func ReadStartTime(processID uint32) time.Duration {
	const startTimeIndex, tick = 19, 10 * time.Millisecond
	stat, _ := readFields(processID, "stat")
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) <= startTimeIndex {
		return 0
	}
	tickCount, _ := strconv.ParseInt(fields[startTimeIndex], 10, 64)
	return time.Duration(tickCount+1) * tick
}

// ReadCgroupHash identifies the cgroups of a process in all hierarchies. It is zero if they are unknown.
func ReadCgroupHash(processID uint32) uint64 {
	text, err := readFields(processID, "cgroup")
	if err != nil {
		return 0
	}
	return xxh3.HashString(string(text)) | 1
}

// MayShareDescription is false if the kernel confirms that none of the thread's descriptors in numbers has
// the open file description of one of the other thread's in otherNumbers.
func MayShareDescription(threadID uint32, numbers []int32, otherThreadID uint32, otherNumbers []int32) bool {
	const kcmpFile = 0
	for _, number := range numbers {
		for _, otherNumber := range otherNumbers {
			order, _, errno := unix.Syscall6(unix.SYS_KCMP,
				uintptr(threadID), uintptr(otherThreadID), kcmpFile, uintptr(number), uintptr(otherNumber), 0)
			if errno != 0 || order == 0 {
				return true
			}
		}
	}
	return false
}
