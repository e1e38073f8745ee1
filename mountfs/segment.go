package mountfs

import (
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
)

// attachInterval is the least time between two attempts to get a segment.
const attachInterval = time.Second

// followSegment takes the status of a get that began after the clock time sentAt.
func (f *FS) followSegment(status directformat.Status, sentAt time.Duration) {
	segment := f.segment.Load()
	if segment != nil && segment.ID == status.SegmentID {
		segment.RecordClock(status.Clock, sentAt)
		return
	}
	// A segment that the mount has and this process could not map stays unused.
	dueAt := f.attachDueAt.Load()
	if status.SegmentID == 0 && int64(sentAt) >= dueAt && f.attachDueAt.CompareAndSwap(dueAt, int64(sentAt+attachInterval)) {
		f.segment.Store(f.attachSegment())
	}
}

// canReadAnyFile reports whether the calling thread has a capability that overrides the permission to read.
func canReadAnyFile() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH) != 0
}

// attachSegment returns nil if the mount cannot share memory with this process.
func (f *FS) attachSegment() *sharedcache.Reader {
	buffer := make([]byte, 256)
	directformat.AppendKind(buffer[:0], directformat.KindAttach)
	length, err := f.callIoctl(buffer)
	if err != nil {
		return nil
	}
	var status directformat.Status
	path := string(buffer[copy(directformat.GetBytes(&status), buffer):length])
	descriptor, err := f.useDescriptors(func() (int, error) {
		return openAt(f.directory, path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY)
	})
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	segment, _ := sharedcache.Map(descriptor, status.SegmentID)
	return segment
}
