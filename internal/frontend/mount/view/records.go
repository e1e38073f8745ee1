package view

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const (
	viewRecordFormatVersion = 1
	// A slot holds the length of a viewRecord in two bytes, which are zero if it is free, and then
	// the record. It lies inside one page, so a crash cannot interrupt its write.
	viewSlotSize = 512
)

// viewRecord is the state that a view has after a crash of the worker.
type viewRecord struct {
	name     string
	uid, gid uint32
	// errno is that of the outcome. If it is zero, the view has committed as version.
	errno   uint32
	version clientcore.Version
}

// Code implements codec.Message.
func (r *viewRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "view record", viewRecordFormatVersion)
	codec.String(c, &r.name)
	codec.Each(c, codec.Uint, &r.uid, &r.gid, &r.errno)
	codec.Uint(c, &r.version)
}

// viewRecords keeps the names of the views in a memory file of the supervisor. Without
// them, a mkdir -p inside a lost view would begin a new one, and half a transaction would commit.
type viewRecords struct {
	// file is nil without a supervisor.
	file *os.File
	// Directory.mutex guards these.
	slotCount   int
	freeIndexes []int
}

func (r *viewRecords) allocateSlot() (index int) {
	if last := len(r.freeIndexes) - 1; last >= 0 {
		index, r.freeIndexes = r.freeIndexes[last], r.freeIndexes[:last]
		return index
	}
	r.slotCount++
	return r.slotCount - 1
}

func (r *viewRecords) releaseSlot(index int) {
	// After a failure and a crash the name needs another rmdir.
	_ = r.writeSlot(index, nil)
	r.freeIndexes = append(r.freeIndexes, index)
}

func (r *viewRecords) writeSlot(index int, record []byte) error {
	if r.file == nil {
		return nil
	}
	slot := append(binary.LittleEndian.AppendUint16(nil, uint16(len(record))), record...)
	_, err := r.file.WriteAt(slot, int64(index)*viewSlotSize)
	return err
}

// recordOutcome sets the outcome that the view has after a crash. It requires t.mutex.
func (t *Transaction) recordOutcome(outcome error) error {
	record := viewRecord{t.name, t.root.UID, t.root.GID, uint32(fstree.ToErrno(outcome)), t.version}
	return t.records.writeSlot(t.slotIndex, codec.Append(nil, &record))
}

// addView requires d.mutex, and that no request uses t.
func (d *Directory) addView(t *Transaction) error {
	t.records, t.slotIndex, t.cohortTable = &d.records, d.records.allocateSlot(), &d.cohorts
	outcome := t.outcome
	if !t.isFinished {
		outcome = unix.ECANCELED
	}
	err := t.recordOutcome(outcome)
	if err != nil {
		d.records.releaseSlot(t.slotIndex)
		return fmt.Errorf("record view %q: %w", t.name, err)
	}
	d.views[t.name] = t
	return nil
}

// recordViews fills the empty records of a worker that has decoded its predecessor's state.
func (d *Directory) recordViews() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.views {
		err = errors.Join(err, d.addView(t))
	}
	return err
}

// RestoreViews adds the views of the previous worker as finished ones, and continues file.
func (d *Directory) RestoreViews(file *os.File) error {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return fmt.Errorf("read the view records: %w", err)
	}
	d.records.file = file
	for slot := range slices.Chunk(data, viewSlotSize) {
		index, length := d.records.slotCount, binary.LittleEndian.Uint16(slot)
		d.records.slotCount++
		if length == 0 {
			d.records.freeIndexes = append(d.records.freeIndexes, index)
			continue
		}
		var record viewRecord
		err = codec.Decode(slot[2:2+length], &record)
		if err != nil {
			return fmt.Errorf("decode view record %d: %w", index, err)
		}
		t := newTransaction(d.volume, record.name, clientcore.Attributes{Mode: viewRootMode, UID: record.uid, GID: record.gid})
		t.records, t.slotIndex, t.version, t.isLost = &d.records, index, record.version, record.errno != 0
		t.finish(record.getOutcome())
		d.views[t.name] = t
	}
	return nil
}

func (r *viewRecord) getOutcome() error {
	switch errno := unix.Errno(r.errno); errno {
	case 0:
		return nil
	case unix.EIO:
		return clientcore.ErrUnknownOutcome
	default:
		return errno
	}
}
