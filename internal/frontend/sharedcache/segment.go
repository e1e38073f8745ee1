package sharedcache

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

const (
	maxSegmentCount = 256
	// Once the rings of all segments reach Publisher.memoryLimit, none grows beyond minRingSize.
	minRingSize = 1 << 20
	// minEntrySize bounds the publisher's own memory for tiny files.
	minEntrySize = 512
)

// Segment is the writer's side of one reader's memory. The writer never reads that memory.
type Segment struct {
	ID uint64
	// Descriptor is the memory file.
	Descriptor int

	// Publisher.mutex guards the fields below. memory is nil after CloseSegment.
	memory []byte
	slots  map[uint32]*entry
	// ring holds the entries from the oldest to the newest, including dropped ones.
	ring []*entry
	// position is the offset of the next entry, and end the highest so far.
	position, end int
	serial        uint32
}

// NewSegment returns EBUSY if the publisher has too many.
func (p *Publisher) NewSegment(id uint64) (*Segment, error) {
	descriptor, err := unix.MemfdCreate("tierstore-segment", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create a segment: %w", err)
	}
	s := &Segment{ID: id, Descriptor: descriptor, slots: make(map[uint32]*entry), position: entriesOffset, end: entriesOffset}
	err = unix.Ftruncate(descriptor, Size)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err == nil {
		s.memory, err = unix.Mmap(descriptor, 0, Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map a segment of %d bytes: %w", Size, err), unix.Close(descriptor))
	}
	if !p.addSegment(s) {
		p.CloseSegment(s)
		return nil, unix.EBUSY
	}
	return s, nil
}

func (p *Publisher) addSegment(s *Segment) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shared := getTables(s.memory)
	shared.format, shared.id = directformat.Version, s.ID
	for _, c := range p.cells {
		shared.deadlines[c.index].Store(int64(c.deadline))
	}
	p.segments = append(p.segments, s)
	p.segmentCount.Add(1)
	return len(p.segments) <= maxSegmentCount
}

// CloseSegment frees the memory of s, even if a reader keeps its mapping.
func (p *Publisher) CloseSegment(s *Segment) {
	memory := p.removeSegment(s)
	if memory != nil {
		_ = unix.Madvise(memory, unix.MADV_REMOVE)
		_ = unix.Munmap(memory)
		_ = unix.Close(s.Descriptor)
	}
}

func (p *Publisher) removeSegment(s *Segment) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	memory := s.memory
	if memory == nil {
		return nil
	}
	for _, e := range s.slots {
		p.dropEntry(e)
	}
	p.segments = slices.DeleteFunc(p.segments, func(other *Segment) bool { return other == s })
	p.segmentCount.Add(-1)
	p.memorySize -= s.end - entriesOffset
	s.memory, s.ring = nil, nil
	return memory
}

// allocate returns the offset of size bytes in s, after dropping the entries there.
func (p *Publisher) allocate(s *Segment, size int) int {
	size = max((size+63)&^63, minEntrySize)
	limit := min(Size, max(s.end+max(0, p.memoryLimit-p.memorySize), entriesOffset+minRingSize))
	if s.position+size > limit {
		p.advance(s, Size)
		s.position = entriesOffset
	}
	offset := s.position
	p.advance(s, offset+size)
	p.memorySize += max(0, s.position-s.end)
	s.end = max(s.end, s.position)
	return offset
}

func (p *Publisher) advance(s *Segment, position int) {
	for len(s.ring) > 0 && s.position <= s.ring[0].offset && s.ring[0].offset < position {
		p.dropEntry(s.ring[0])
		s.ring[0] = nil
		s.ring = s.ring[1:]
	}
	s.position = position
}
