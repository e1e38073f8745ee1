package restartrecords

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"
)

// Slots divides files into slots of one size, and writes each record to all of them. A slot holds the length of its record
// in two bytes, which are zero if it is free, and then the record. Calls of Write may overlap any other call.
type Slots struct {
	// Size divides the page size, so that a crash cannot interrupt the write of a slot.
	Size        int
	Files       []io.WriterAt
	count       int
	freeIndexes []int
}

// Allocate returns the index of a free slot.
func (s *Slots) Allocate() (index int) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
		return index
	}
	s.count++
	return s.count - 1
}

// Release frees a slot. If that write fails, the record stays until the slot is used again.
func (s *Slots) Release(index int) {
	_ = s.Write(index, nil)
	s.freeIndexes = append(s.freeIndexes, index)
}

// IsEmpty reports whether every slot is free.
func (s *Slots) IsEmpty() bool { return len(s.freeIndexes) == s.count }

// Write replaces the record of an allocated slot.
func (s *Slots) Write(index int, record []byte) (err error) {
	slot := append(binary.LittleEndian.AppendUint16(nil, uint16(len(record))), record...)
	for _, file := range s.Files {
		_, writeErr := file.WriteAt(slot, int64(index)*int64(s.Size))
		err = errors.Join(err, writeErr)
	}
	return err
}

// IterateRecords yields the record of each slot in content. It is empty for a slot that is free, or that a power failure has damaged.
func IterateRecords(content []byte, slotSize int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for slot := range slices.Chunk(content, slotSize) {
			var record []byte
			if len(slot) >= 2 && 2+int(binary.LittleEndian.Uint16(slot)) <= len(slot) {
				record = slot[2:][:binary.LittleEndian.Uint16(slot)]
			}
			if !yield(record) {
				return
			}
		}
	}
}
