package sharedcache

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// Dependency is a state of one key that an entry relies on.
type Dependency struct {
	Key     string
	Version uint64
	// Without an ID, Lease has the end of a validity.
	Lease cachelease.Lease
}

// cellID identifies a lease, or else the validities of one version of a key.
type cellID struct {
	leaseID, version uint64
	key              string
}

func (d *Dependency) getCellID() cellID {
	if d.Lease.ID != 0 {
		return cellID{leaseID: d.Lease.ID}
	}
	return cellID{version: d.Version, key: d.Key}
}

// cell is one deadline in all segments. Its index is reused only after every entry that names it has been dropped.
type cell struct {
	id             cellID
	index          uint16
	deadline       time.Duration
	referenceCount int
}

// reference is an element of the list of the entries that depend on key.
type reference struct {
	key            string
	cell           *cell
	entry          *entry
	previous, next *reference
}

func isSameDependency(a, b reference) bool { return a.key == b.key && a.cell == b.cell }

type entry struct {
	segment   *Segment
	slotIndex uint32
	offset    int
	version   uint64
	// references is nil once the entry has been dropped.
	references []reference
}

// Publisher writes the segments of one mount. It implements cachelease.Observer.
type Publisher struct {
	memoryLimit  int
	segmentCount atomic.Int32

	mutex       sync.Mutex
	segments    []*Segment
	memorySize  int
	cells       map[cellID]*cell
	freeIndexes []uint16
	// dependents has the first reference of each key.
	dependents map[string]*reference
}

// NewPublisher returns a publisher without segments.
func NewPublisher(memoryLimit int) *Publisher {
	p := &Publisher{cells: make(map[cellID]*cell), dependents: make(map[string]*reference)}
	p.memoryLimit = memoryLimit
	for index := deadlineCount - 1; index >= 0; index-- {
		p.freeIndexes = append(p.freeIndexes, uint16(index))
	}
	return p
}

// Invalidate drops the entries that depend on key.
func (p *Publisher) Invalidate(key string) {
	if p.segmentCount.Load() == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for first := p.dependents[key]; first != nil; first = p.dependents[key] {
		p.dropEntry(first.entry)
	}
}

// InvalidateAll drops every entry.
func (p *Publisher) InvalidateAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.segments {
		for _, e := range s.slots {
			p.dropEntry(e)
		}
	}
}

// ExtendLease raises the deadline of the entries under lease.
func (p *Publisher) ExtendLease(lease cachelease.Lease) {
	if p.segmentCount.Load() == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.cells[cellID{leaseID: lease.ID}]
	if c != nil && lease.Deadline > c.deadline {
		p.setDeadline(c, lease.Deadline)
	}
}

func (p *Publisher) setDeadline(c *cell, deadline time.Duration) {
	c.deadline = deadline
	for _, s := range p.segments {
		getTables(s.memory).deadlines[c.index].Store(int64(deadline))
	}
}

// Publish stores a whole file under path, unless getDependencies returns none. No invalidation
// comes between that call and the store.
func (p *Publisher) Publish(
	s *Segment, path string, file *directformat.File, data []byte, getDependencies func() []Dependency,
) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	dependencies := getDependencies()
	if len(dependencies) == 0 || s.memory == nil {
		return
	}
	if len(p.freeIndexes) < len(dependencies) {
		p.reclaimCells()
	}
	if len(p.freeIndexes) < len(dependencies) {
		return
	}
	e := &entry{segment: s, slotIndex: getSlotIndex(path), version: file.Version}
	e.references = make([]reference, len(dependencies))
	for index := range dependencies {
		e.references[index] = reference{key: dependencies[index].Key, cell: p.acquireCell(&dependencies[index]), entry: e}
	}
	previous := s.slots[e.slotIndex]
	if previous != nil && previous.version == e.version &&
		slices.EqualFunc(previous.references, e.references, isSameDependency) {
		// Only its deadlines have changed.
		p.releaseCells(e)
		return
	} else if previous != nil {
		p.dropEntry(previous)
	}
	e.offset = p.allocate(s, entryHeaderSize+2*len(dependencies)+len(path)+len(data))
	e.write(path, *file, data)
	p.addEntry(e)
}

// reclaimCells frees the cells that no invalidation would.
func (p *Publisher) reclaimCells() {
	for id, c := range p.cells {
		// A dropped reference keeps its successor.
		for r := p.dependents[id.key]; r != nil; r = r.next {
			if r.cell == c {
				p.dropEntry(r.entry)
			}
		}
	}
	for _, s := range p.segments {
		// The oldest entries may be under leases that have ended for good.
		for len(p.freeIndexes) < deadlineCount/2 && len(s.ring) > 0 {
			p.dropEntry(s.ring[0])
			s.ring = s.ring[1:]
		}
	}
}

func (p *Publisher) acquireCell(dependency *Dependency) *cell {
	id := dependency.getCellID()
	c := p.cells[id]
	if c == nil {
		last := len(p.freeIndexes) - 1
		c = &cell{id: id, index: p.freeIndexes[last]}
		p.cells[id], p.freeIndexes = c, p.freeIndexes[:last]
	}
	if c.referenceCount == 0 || dependency.Lease.Deadline > c.deadline {
		p.setDeadline(c, dependency.Lease.Deadline)
	}
	c.referenceCount++
	return c
}

func (p *Publisher) releaseCells(e *entry) {
	for _, r := range e.references {
		r.cell.referenceCount--
		if r.cell.referenceCount == 0 {
			delete(p.cells, r.cell.id)
			p.freeIndexes = append(p.freeIndexes, r.cell.index)
		}
	}
	e.references = nil
}

func (e *entry) write(path string, file directformat.File, data []byte) {
	file.DataLength = uint32(len(data))
	output := append(e.segment.memory[e.offset:e.offset], directformat.GetBytes(&file)...) //nolint:gocritic // It writes in place.
	output = binary.LittleEndian.AppendUint16(output, uint16(len(path)))
	output = binary.LittleEndian.AppendUint16(output, uint16(len(e.references)))
	for _, r := range e.references {
		output = binary.LittleEndian.AppendUint16(output, r.cell.index)
	}
	output = append(output, path...)
	copy(output[len(output):cap(output)], data)
}

func (p *Publisher) addEntry(e *entry) {
	s := e.segment
	s.slots[e.slotIndex], s.ring = e, append(s.ring, e)
	for index := range e.references {
		p.linkReference(&e.references[index])
	}
	s.serial++
	getTables(s.memory).slots[e.slotIndex].Store(uint64(s.serial)<<32 | uint64(e.offset))
}

func (p *Publisher) dropEntry(e *entry) {
	if e.references == nil {
		return
	}
	// Unlike a store, a swap also precedes the later writes of the entry's memory on arm64.
	getTables(e.segment.memory).slots[e.slotIndex].Swap(0)
	delete(e.segment.slots, e.slotIndex)
	for index := range e.references {
		p.unlinkReference(&e.references[index])
	}
	p.releaseCells(e)
}

func (p *Publisher) linkReference(r *reference) {
	first := p.dependents[r.key]
	if first == nil {
		p.dependents[r.key] = r
		return
	}
	r.previous, r.next, first.next = first, first.next, r
	if r.next != nil {
		r.next.previous = r
	}
}

func (p *Publisher) unlinkReference(r *reference) {
	if r.next != nil {
		r.next.previous = r.previous
	}
	switch {
	case r.previous != nil:
		r.previous.next = r.next
	case r.next != nil:
		p.dependents[r.key] = r.next
	default:
		delete(p.dependents, r.key)
	}
}
