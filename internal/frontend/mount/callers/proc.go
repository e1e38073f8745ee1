package callers

import (
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// callFiles keeps the syscall files of recent threads open, indexed by thread ID, because
// the open takes longer than the read.
var callFiles [509]struct {
	mutex sync.Mutex
	// threadID is zero unless descriptor is open.
	threadID   uint32
	descriptor int
}

func openCallFile(threadID uint32) (int, error) {
	return unix.Open(fmt.Sprintf("/proc/%d/syscall", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

func readCallFile(descriptor int) (string, error) {
	var buffer [256]byte
	length, err := unix.Pread(descriptor, buffer[:], 0)
	return string(buffer[:max(length, 0)]), err
}

func readCallLine(threadID uint32) (string, error) {
	cached := &callFiles[int(threadID)%len(callFiles)]
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.threadID != 0 && cached.threadID == threadID {
		// The read fails if the thread has exited, even if another has its ID.
		line, err := readCallFile(cached.descriptor)
		if err == nil {
			return line, nil
		}
	}
	descriptor, err := openCallFile(threadID)
	if err != nil {
		return "", err
	}
	if cached.threadID != 0 {
		_ = unix.Close(cached.descriptor)
	}
	cached.threadID, cached.descriptor = threadID, descriptor
	return readCallFile(descriptor)
}

// listNumbers returns the entries of the thread's directory "fd" or "task".
func listNumbers(threadID uint32, directory string) (numbers []int32, _ error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/%s", threadID, directory))
	for _, entry := range entries {
		number, _ := strconv.ParseInt(entry.Name(), 10, 32)
		numbers = append(numbers, int32(number))
	}
	return numbers, err
}
