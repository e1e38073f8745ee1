package view

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/restartrecords"
)

const (
	viewRecordFormatVersion = 1
	viewSlotSize            = 512
)

// viewRecord is the state that a view has after a crash of the worker, or a restart of the mount.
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

// viewRecords keeps the names of the views in a memory file of the supervisor, and in a file for the next mount. Without
// them, a mkdir -p inside a lost view would begin a new one, and half a transaction would commit. Directory.mutex guards the allocation.
type viewRecords = restartrecords.Slots

// recordOutcome sets the outcome that the view has after a crash. It requires t.mutex.
func (t *Transaction) recordOutcome(outcome error) error {
	record := viewRecord{t.name, t.root.UID, t.root.GID, uint32(fstree.ToErrno(outcome)), t.version}
	return t.records.Write(t.slotIndex, codec.Append(nil, &record))
}

// addView requires d.mutex, and that no request uses t.
func (d *Directory) addView(t *Transaction) error {
	t.records, t.slotIndex, t.cohortTable = &d.records, d.records.Allocate(), &d.cohorts
	outcome := t.outcome
	if !t.isFinished {
		outcome = unix.ECANCELED
	}
	err := t.recordOutcome(outcome)
	if err != nil {
		d.records.Release(t.slotIndex)
		return fmt.Errorf("record view %q: %w", t.name, err)
	}
	d.views[t.name] = t
	d.indexUnboundView(t)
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

// AddRecordFile makes file, which is empty, record every view. It precedes the first one.
func (d *Directory) AddRecordFile(file io.WriterAt) { d.records.Files = append(d.records.Files, file) }

// HasRecords reports whether any view has a name.
func (d *Directory) HasRecords() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.records.IsEmpty()
}

// RestoreViews adds the views of the previous worker as finished ones, and continues file.
func (d *Directory) RestoreViews(file *os.File) error {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return fmt.Errorf("read the view records: %w", err)
	}
	d.AddRecordFile(file)
	var freeIndexes []int
	for encoded := range restartrecords.IterateRecords(data, viewSlotSize) {
		index := d.records.Allocate()
		if len(encoded) == 0 {
			freeIndexes = append(freeIndexes, index)
			continue
		}
		var record viewRecord
		if err := codec.Decode(encoded, &record); err != nil {
			return fmt.Errorf("decode view record %d: %w", index, err)
		}
		d.addFinishedView(&record, index)
	}
	for _, index := range freeIndexes {
		d.records.Release(index)
	}
	return nil
}

// InheritViews adds the views that content, a file of AddRecordFile, has from the previous mount of the path.
// It precedes the first request, and skips the records that a power failure has damaged.
func (d *Directory) InheritViews(content []byte) {
	for encoded := range restartrecords.IterateRecords(content, viewSlotSize) {
		var record viewRecord
		if codec.Decode(encoded, &record) == nil && d.views[record.name] == nil {
			d.addFinishedView(&record, d.records.Allocate())
		}
	}
}

func (d *Directory) addFinishedView(record *viewRecord, slotIndex int) {
	t := newTransaction(d.volume, record.name, clientcore.Attributes{Mode: viewRootMode, UID: record.uid, GID: record.gid})
	t.records, t.slotIndex, t.version, t.isLost = &d.records, slotIndex, record.version, record.errno != 0
	t.finish(record.getOutcome())
	d.views[t.name] = t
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
