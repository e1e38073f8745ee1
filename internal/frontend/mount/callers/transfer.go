package callers

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Transfer describes a call of sendfile, splice or copy_file_range.
type Transfer struct {
	// Length is the most that the call may transfer.
	Length int64
	// IsLimitedBySize says that the call ends at GetInputSize even with O_DIRECT.
	IsLimitedBySize bool

	thread
	input, output int32
	// Each address is zero if the call uses the position of that descriptor.
	offsetAddress, outputOffsetAddress uint64
	hasShortOffset                     bool
}

// GetTransfer returns false for any other kind of call.
func (c *Call) GetTransfer() (Transfer, bool) {
	transfer, arguments := Transfer{thread: c.thread, hasShortOffset: c.hasShortOffset}, &c.arguments
	switch c.number {
	case unix.SYS_SENDFILE:
		transfer.input, transfer.output = int32(arguments[1]), int32(arguments[0])
		transfer.offsetAddress, transfer.Length = arguments[2], int64(arguments[3])
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		transfer.input, transfer.output = int32(arguments[0]), int32(arguments[2])
		transfer.offsetAddress, transfer.Length = arguments[1], int64(arguments[4])
		transfer.outputOffsetAddress, transfer.IsLimitedBySize = arguments[3], c.number == unix.SYS_COPY_FILE_RANGE
	default:
		return Transfer{}, false
	}
	return transfer, true
}

// MayBeTransferring reports whether the thread is blocked in a transfer, or is running and so cannot be inspected.
func MayBeTransferring(threadID uint32) bool {
	line, _ := readCallLine(threadID)
	call, _ := thread{threadID: threadID}.parseCall(line)
	_, isTransfer := call.GetTransfer()
	return isTransfer || line == runningLine
}

// GetOffset returns the offset in the input at which the call started.
func (t *Transfer) GetOffset() (int64, error) { return t.readOffset(t.input, t.offsetAddress) }

// GetOutputOffset returns the offset in the output at which the call started.
func (t *Transfer) GetOutputOffset() (int64, error) {
	return t.readOffset(t.output, t.outputOffsetAddress)
}

func (t *Transfer) readOffset(descriptor int32, address uint64) (int64, error) {
	if address == 0 {
		info, err := readDescriptorInfo(t.threadID, descriptor)
		return int64(info.GetNumber("pos", 10)), err
	}
	if t.hasShortOffset {
		return readInteger[int32](t.thread, address)
	}
	return readInteger[int64](t.thread, address)
}

func readInteger[Integer int32 | int64](t thread, address uint64) (int64, error) {
	var value [1]Integer
	err := readMemory(t, address, value[:])
	return int64(value[0]), err
}

// statDescriptor returns the kernel's cached attributes, and asks no file system.
func statDescriptor(threadID uint32, descriptor int32) (stat unix.Statx_t, err error) {
	const mask = unix.STATX_TYPE | unix.STATX_INO | unix.STATX_SIZE
	path := fmt.Sprintf("/proc/%d/fd/%d", threadID, descriptor)
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, mask, &stat)
	return stat, err
}

// GetInputSize returns the size that the kernel has cached for the input.
func (t *Transfer) GetInputSize() (int64, error) {
	stat, err := statDescriptor(t.threadID, t.input)
	return int64(stat.Size), err
}

// Output describes the destination of a transfer.
type Output struct {
	Inode                   uint64
	Size                    int64
	IsSocket, IsRegularFile bool
}

// GetOutput returns zero if another thread has closed the destination.
func (t *Transfer) GetOutput() Output {
	stat, _ := statDescriptor(t.threadID, t.output)
	kind := stat.Mode & unix.S_IFMT
	return Output{Inode: stat.Ino, Size: int64(stat.Size), IsSocket: kind == unix.S_IFSOCK, IsRegularFile: kind == unix.S_IFREG}
}

// BypassPageCache sets O_DIRECT on the input, if that has the inode number. The
// kernel then serves the rest of this transfer, and all later ones, by reads.
func (t *Transfer) BypassPageCache(inode uint64) error {
	_, err := setDirect(t.threadID, t.input, inode)
	return err
}

// Bypass counts the descriptors of one call of BypassPageCache.
type Bypass struct {
	FoundCount int
	// ChangedCount of them lacked O_DIRECT.
	ChangedCount int
}

// BypassPageCache is Transfer.BypassPageCache for all descriptors of the inode number that
// the thread's process has, or its descendants, which may have inherited one.
func BypassPageCache(threadID uint32, inode uint64) (result Bypass, _ error) {
	descriptors, err := findDescriptors(threadID, inode)
	result.FoundCount = len(descriptors)
	for _, descriptor := range descriptors {
		wasSet, setErr := setDirect(threadID, descriptor, inode)
		if !wasSet {
			result.ChangedCount++
		}
		err = errors.Join(err, setErr)
	}
	for _, childID := range listChildren(threadID) {
		// The child may have exited.
		child, _ := BypassPageCache(childID, inode)
		result.FoundCount, result.ChangedCount = result.FoundCount+child.FoundCount, result.ChangedCount+child.ChangedCount
	}
	return result, err
}

// CountDescriptors returns how many descriptors of the inode number the thread's process has.
func CountDescriptors(threadID uint32, inode uint64) int {
	descriptors, _ := findDescriptors(threadID, inode)
	return len(descriptors)
}

// MayShareFile is MayShareDescription for all descriptors of inode.
func MayShareFile(threadID, otherThreadID uint32, inode uint64) bool {
	descriptors, _ := findDescriptors(threadID, inode)
	if len(descriptors) == 0 {
		return false
	}
	otherDescriptors, _ := findDescriptors(otherThreadID, inode)
	return MayShareDescription(threadID, descriptors, otherThreadID, otherDescriptors)
}

func findDescriptors(threadID uint32, inode uint64) (descriptors []int32, _ error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", threadID))
	for _, entry := range entries {
		descriptor, _ := strconv.ParseInt(entry.Name(), 10, 32)
		stat, _ := statDescriptor(threadID, int32(descriptor))
		if stat.Ino == inode {
			descriptors = append(descriptors, int32(descriptor))
		}
	}
	return descriptors, err
}

// listChildren returns the children of the thread's process, except this process.
func listChildren(threadID uint32) (processIDs []uint32) {
	tasks, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", threadID))
	for _, task := range tasks {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", threadID, task.Name()))
		for child := range bytes.FieldsSeq(children) {
			processID, _ := strconv.Atoi(string(child))
			if processID != os.Getpid() {
				processIDs = append(processIDs, uint32(processID))
			}
		}
	}
	return processIDs
}

// GetMappedEnd reports whether the thread's process has mapped a file with the inode number,
// and the file offset at which the readable mappings end.
func GetMappedEnd(threadID uint32, inode uint64) (end int64, isMapped bool) {
	end, _, isMapped = measureMappings(threadID, inode)
	return end, isMapped
}

// GetMappedLength returns the total length of the thread's mappings of inode.
func GetMappedLength(threadID uint32, inode uint64) int64 {
	_, length, _ := measureMappings(threadID, inode)
	return length
}

func measureMappings(threadID uint32, inode uint64) (end, length int64, isMapped bool) {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", threadID))
	inodeField := fmt.Appendf(nil, " %d ", inode)
	for line := range bytes.Lines(mappings) {
		if !bytes.Contains(line, inodeField) {
			continue
		}
		isMapped = true
		var startAddress, endAddress, offset int64
		_, err := fmt.Sscanf(string(line), "%x-%x r%s %x", &startAddress, &endAddress, new(string), &offset)
		if err == nil {
			end, length = max(end, offset+endAddress-startAddress), length+endAddress-startAddress
		}
	}
	return end, length, isMapped
}

// copyDescriptor returns a descriptor that shares its file status flags with the thread's.
func copyDescriptor(threadID uint32, descriptor int32) (int, error) {
	process, err := unix.PidfdOpen(int(threadID), 0)
	if err != nil {
		// The thread is not the first of its process.
		process, err = unix.PidfdOpen(int(ReadStatus(threadID).GetNumber("Tgid", 10)), 0)
	}
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, int(descriptor), 0)
}

// openCopies has a key of type chan struct{} for each copy of a caller's descriptor. It is closed after the copy.
var openCopies sync.Map

// HasOpenCopies reports whether this process may be closing a copy of a caller's descriptor.
func HasOpenCopies() bool {
	for range openCopies.Range {
		return true
	}
	return false
}

// WaitForCopies returns once the existing copies, which delay the release of their files, are closed.
func WaitForCopies() {
	for closed := range openCopies.Range {
		<-closed.(chan struct{})
	}
}

// isStopping refuses new copies.
var isStopping atomic.Bool

// StopCopies returns once this process has no copy and makes none. It precedes the end of the mount's
// server, because the close of a copy waits for the server's reply, and nothing could end the process then.
func StopCopies() {
	isStopping.Store(true)
	WaitForCopies()
}

// openCopy is copyDescriptor for a descriptor on the mount. release is also due after an error.
func openCopy(threadID uint32, descriptor int32) (duplicate int, release func(), _ error) {
	closed := make(chan struct{})
	openCopies.Store(closed, nil)
	duplicate, err := -1, error(unix.ENOTCONN)
	if !isStopping.Load() {
		duplicate, err = copyDescriptor(threadID, descriptor)
	}
	if err != nil {
		err = fmt.Errorf("copy descriptor %d of thread %d: %w", descriptor, threadID, err)
	}
	// A close may wait for a lock whose holder waits for the caller's reply.
	return duplicate, func() { go closeCopy(duplicate, closed) }, err
}

func closeCopy(descriptor int, closed chan struct{}) {
	if descriptor >= 0 {
		_ = unix.Close(descriptor)
	}
	openCopies.Delete(closed)
	close(closed)
}

func setDirect(threadID uint32, descriptor int32, inode uint64) (wasSet bool, _ error) {
	duplicate, release, err := openCopy(threadID, descriptor)
	defer release()
	if err != nil {
		return false, err
	}
	// Another thread may have reused the number.
	var stat unix.Statx_t
	_ = unix.Statx(duplicate, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if stat.Ino != inode {
		return false, fmt.Errorf("descriptor %d of thread %d has inode %d, expected %d: %w",
			descriptor, threadID, stat.Ino, inode, unix.EBADF)
	}
	flags, err := unix.FcntlInt(uintptr(duplicate), unix.F_GETFL, 0)
	wasSet = err == nil && flags&unix.O_DIRECT != 0
	if err == nil && !wasSet {
		_, err = unix.FcntlInt(uintptr(duplicate), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	return wasSet, err
}
