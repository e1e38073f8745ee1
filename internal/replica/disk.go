package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/wal"
)

// maxDisksPerNode is the number of a peer's disks that are remembered.
const maxDisksPerNode = 4

// diskState is the write-ahead log and the writes that await it.
type diskState struct {
	// logMutex guards log, which is nil after close.
	logMutex sync.Mutex
	log      *wal.Log

	bootSequence uint64
	// known holds the progress of the peers' disks, oldest disk first.
	known        []wal.Disk
	isKnownDirty bool
	queued       []wal.GroupUpdate
	// queuedSize is the bytes of the entries in queued.
	queuedSize int
	// isWriteDue says that queued must be written as soon as no write is in progress.
	isWriting, isWriteDue bool
	// writeDuration is the time that the last write took.
	writeDuration time.Duration
	// afterQueued and afterWriting run once those updates are durable.
	afterQueued, afterWriting []func()
}

func (d *diskState) write(update *wal.Update) error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if d.log == nil {
		return errors.New("write-ahead log is closed")
	}
	return d.log.Write(update)
}

func (d *diskState) close() {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if d.log != nil {
		// Every completed write is already synced.
		_ = d.log.Close()
		d.log = nil
	}
}

// recoverDisk opens the log, formats it if it is empty, and starts the voters.
func (r *Replica) recoverDisk() error {
	log, recovered, err := wal.Open(r.config.FS, r.config.LogDirectory, r.config.SegmentSize)
	if err != nil {
		return err
	}
	r.disk.log, r.disk.known, r.disk.bootSequence = log, recovered.Peers, recovered.Self.Sequence
	disk := recovered.Self
	// H8: no lease or receipt of an earlier process applies to this one.
	disk.Incarnation = r.config.Random.Uint64() | 1
	if disk.ID == 0 {
		disk.ID = control.NewRaftID(r.config.Self, r.config.Random.Uint64())
		err = log.Write(&wal.Update{Self: disk})
	} else if owner := control.GetNodeID(disk.ID); owner != r.config.Self {
		err = fmt.Errorf("log %s belongs to node %d, not node %d", r.config.LogDirectory, owner, r.config.Self)
	}
	r.self.disk = disk
	for group := 0; group < groupCount && err == nil; group++ {
		err = r.startGroup(recovered.GetGroup(group))
	}
	if err == nil {
		err = r.recoverHosts()
	}
	if err != nil {
		r.disk.close()
	}
	return err
}

// checkDisk remembers a peer's progress, and returns false if the peer started
// from less than an earlier process on the same disk had reported (H21).
func (r *Replica) checkDisk(disk wal.Disk, bootSequence uint64) bool {
	d := &r.disk
	index := slices.IndexFunc(d.known, func(known wal.Disk) bool { return known.ID == disk.ID })
	if index < 0 {
		var siblings []int
		for index, known := range d.known {
			if control.GetNodeID(known.ID) == control.GetNodeID(disk.ID) {
				siblings = append(siblings, index)
			}
		}
		if len(siblings) >= maxDisksPerNode {
			d.known = slices.Delete(d.known, siblings[0], siblings[0]+1)
		}
		d.known, d.isKnownDirty = append(d.known, disk), true
		return true
	}
	known := &d.known[index]
	if known.Incarnation != disk.Incarnation && bootSequence < known.Sequence {
		return false
	}
	if known.Incarnation != disk.Incarnation || known.Sequence < disk.Sequence {
		*known, d.isKnownDirty = disk, true
	}
	return true
}

// runWhenDurable runs work once all updates so far are durable.
func (r *Replica) runWhenDurable(work func()) {
	switch d := &r.disk; {
	case len(d.queued) > 0:
		d.afterQueued = append(d.afterQueued, work)
	case d.isWriting:
		d.afterWriting = append(d.afterWriting, work)
	default:
		work()
	}
}

// startWrite syncs the queued updates if that is due and no write is in progress.
func (r *Replica) startWrite() {
	d := &r.disk
	if d.isWriting || !d.isWriteDue {
		return
	}
	d.isWriteDue, d.queuedSize = false, 0
	startedAt := r.now
	update := &wal.Update{Self: r.self.disk, Groups: d.queued}
	// Remembering peers is no progress, or two idle disks would write for ever.
	if len(update.Groups) > 0 {
		update.Self.Sequence++
	}
	if d.isKnownDirty {
		update.Peers = slices.Clone(d.known)
	}
	d.isWriting, d.isKnownDirty, d.queued, d.afterWriting, d.afterQueued = true, false, nil, d.afterQueued, nil
	var err error
	r.spawn(func() { err = d.write(update) }, func() {
		if err != nil {
			r.stop(err)
			return
		}
		r.self.disk.Sequence, d.writeDuration = update.Self.Sequence, r.now-startedAt
		for _, change := range update.Groups {
			if count := len(change.Entries); count > 0 && change.Group < streamCount {
				r.recordDurable(change.Group, wal.Position{Index: change.Entries[count-1].GetIndex(), Term: change.Entries[count-1].GetTerm()})
			}
		}
		callbacks := d.afterWriting
		d.isWriting, d.afterWriting = false, nil
		for _, work := range callbacks {
			work()
		}
		r.advance()
	})
}
