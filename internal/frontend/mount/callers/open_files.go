package callers

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// OpenFile is a descriptor of a thread, and the file that it referred to.
type OpenFile struct {
	threadID            uint32
	number              int32
	deviceNumber, inode uint64
}

// IsOpen reports whether the descriptor still refers to the file. It sends no request to the file system.
func (f OpenFile) IsOpen() bool {
	stat, err := statDescriptor(f.threadID, f.number)
	return err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == f.deviceNumber && stat.Ino == f.inode
}

// FindOpenFiles returns, by inode number, one descriptor of each file on the device that a visible process has open. It ignores
// those of O_PATH, which have no lock, and sends no request to any file system.
func FindOpenFiles(deviceNumber uint64) (map[uint64]OpenFile, error) {
	found := make(map[uint64]OpenFile)
	// A descriptor can pass to a new process or number during one scan.
	for range 2 {
		entries, err := os.ReadDir("/proc")
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if processID, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
				addOpenFiles(found, uint32(processID), deviceNumber)
			}
		}
	}
	return found, nil
}

func addOpenFiles(found map[uint64]OpenFile, processID uint32, deviceNumber uint64) {
	threadID := processID
	numbers, _ := listNumbers(threadID, "fd")
	if len(numbers) == 0 {
		// A first thread that has exited shows no descriptors.
		if threadIDs, _ := listNumbers(processID, "task"); len(threadIDs) > 1 {
			threadID = uint32(threadIDs[0])
			if threadID == processID {
				threadID = uint32(threadIDs[1])
			}
			numbers, _ = listNumbers(threadID, "fd")
		}
	}
	for _, number := range numbers {
		stat, err := statDescriptor(threadID, number)
		if err != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != deviceNumber {
			continue
		}
		if info, err := readDescriptorInfo(threadID, number); err == nil && info.GetNumber("flags", 8)&unix.O_PATH == 0 {
			found[stat.Ino] = OpenFile{threadID, number, deviceNumber, stat.Ino}
		}
	}
}
