package lostranges

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxRecordCount = 1 << 18
	// chunkRecordCount is the number of records by which the storage grows.
	chunkRecordCount = 256
	recordSize       = int(unsafe.Sizeof(record{}))
	// fileSuffix names the layout of record, which workers and mounts of different releases share.
	fileSuffix = ".ranges1"
)

// record is the range [start, end) of a file. It has no pointers.
type record struct {
	// fileID is zero while the record is free or being filled.
	fileID atomic.Uint64
	recordFields
}

type recordFields struct {
	start, end int64
	// onlyHandleID, unless it is zero, is the only descriptor whose reads the loss refuses.
	onlyHandleID uint64
	// firstExemptID is zero until an fsync has reported the loss, and then below the ID of each later descriptor.
	// firstExemptMemberID is the same for an fsync by a member of the application.
	firstExemptID, firstExemptMemberID uint64
	// reportedAt, a clock time, and reporterID, a process, describe the member's fsync.
	reportedAt time.Duration
	reporterID uint32
	// rootID is the process whose descendants are the members of the writer's application.
	rootID uint32
	// isLost is false while the bytes may still be committed.
	isLost bool
	// descendantID is that of the Write. It lies in what is padding for earlier releases.
	descendantID uint32
}

// storage allocates records in a file that outlives the worker and the mount.
type storage struct {
	path string
	// file is nil until the first record is needed.
	file *os.File
	// records is the part of the mapping that the file backs.
	records []record
	free    []*record
}

// open maps the file, if it exists or flags has os.O_CREATE. It returns the records that are in use.
func (s *storage) open(flags int) (used []*record, _ error) {
	file, err := os.OpenFile(s.path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if errors.Is(err, os.ErrNotExist) && flags == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, unix.SEEK_END)
	if err == nil {
		err = s.mapRecords(file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.file, s.records = file, s.records[:min(int(size)/recordSize, maxRecordCount)]
	for index := range s.records {
		if stored := &s.records[index]; stored.fileID.Load() != 0 {
			used = append(used, stored)
		} else {
			s.free = append(s.free, stored)
		}
	}
	return used, nil
}

func (s *storage) mapRecords(file *os.File) error {
	mapping, err := unix.Mmap(int(file.Fd()), 0, maxRecordCount*recordSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %d records: %w", maxRecordCount, err)
	}
	s.records = unsafe.Slice((*record)(unsafe.Pointer(&mapping[0])), maxRecordCount)[:0]
	return nil
}

// grow adds free records.
func (s *storage) grow() (err error) {
	if s.file == nil {
		_, err = s.open(os.O_CREATE | os.O_EXCL)
	}
	count := len(s.records)
	if err == nil && count+chunkRecordCount > maxRecordCount {
		err = fmt.Errorf("all %d records are in use", count)
	}
	if err == nil {
		// A store to a hole would raise SIGBUS on a full file system.
		_, err = s.file.WriteAt(make([]byte, chunkRecordCount*recordSize), int64(count*recordSize))
	}
	if err != nil {
		return err
	}
	s.records = s.records[:count+chunkRecordCount]
	for index := count; index < len(s.records); index++ {
		s.free = append(s.free, &s.records[index])
	}
	return nil
}

func (s *storage) getUsedCount() int { return len(s.records) - len(s.free) }

func (s *storage) addRecord(fileID uint64, fields *recordFields) (*record, error) {
	if len(s.free) == 0 {
		if err := s.grow(); err != nil {
			return nil, fmt.Errorf("record a changed range in %q: %w", s.path, err)
		}
	}
	added := s.free[len(s.free)-1]
	s.free, added.recordFields = s.free[:len(s.free)-1], *fields
	added.fileID.Store(fileID)
	return added, nil
}

func (s *storage) removeRecord(removed *record) {
	removed.fileID.Store(0)
	s.free = append(s.free, removed)
}

// findEarlierFiles returns the files of other mounts whose names begin with namePrefix.
func (s *storage) findEarlierFiles(namePrefix string) (paths []string) {
	entries, _ := os.ReadDir(filepath.Dir(s.path))
	for _, entry := range entries {
		name := entry.Name()
		if !strings.HasPrefix(name, namePrefix) || !strings.HasSuffix(name, fileSuffix) || name == filepath.Base(s.path) {
			continue
		}
		// Other users may be able to write to the directory.
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			paths = append(paths, filepath.Join(filepath.Dir(s.path), name))
		}
	}
	return paths
}

// visitFile calls visit for each record in use of the file at path.
func visitFile(path string, visit func(fileID uint64, fields recordFields) error) error {
	content, err := os.ReadFile(path)
	stored := make([]record, len(content)/recordSize+1)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&stored[0])), (len(stored)-1)*recordSize), content)
	for index := 0; err == nil && index < len(stored); index++ {
		if fileID := stored[index].fileID.Load(); fileID != 0 {
			err = visit(fileID, stored[index].recordFields)
		}
	}
	return err
}
