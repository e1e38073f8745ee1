package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// diskState is the write-ahead log and the writes that await it.
type diskState struct {
	// logMutex guards log, which is nil after close.
	logMutex sync.Mutex
	log      *wal.Log

	bootSequence uint64
	queued       []wal.GroupUpdate
	// queuedSize is the bytes of the entries in queued.
	queuedSize int
	// isWriteDue says that queued must be written as soon as no write is in progress.
	isWriting, isWriteDue bool
	// writeDuration is the time that the last write took.
	writeDuration time.Duration
	// writeStartedAt is the start of the last write, which may be in progress.
	writeStartedAt time.Duration
	// keptUpAt is the last heartbeat at which the disk was not far slower than the peers'.
	keptUpAt time.Duration
	// isStalled makes the process leave the roster and hand its groups over.
	isStalled bool
	// isBootstrapped says that this disk has belonged to a cluster.
	isBootstrapped bool
	// isCopied is that of wal.Update.
	isCopied bool
	// afterQueued and afterWriting run once those updates are durable.
	afterQueued, afterWriting []func()
	// surplusPaths holds the log files that await deletion.
	surplusPaths []string
	isDeleting   bool
}

func (d *diskState) write(update *wal.Update) (surplusPaths []string, err error) {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if d.log == nil {
		return nil, errors.New("write-ahead log is closed")
	}
	err = d.log.Write(update)
	return d.log.TakeSurplus(), err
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

// CheckLog stops the replica if its log has been deleted.
func (r *Replica) CheckLog() {
	if err := r.consensus.disk.checkLinked(); err != nil {
		defer r.unlock()
		r.lock()
		r.stop(err)
	}
}

func (d *diskState) checkLinked() error {
	// A write in progress makes the check itself.
	if !d.logMutex.TryLock() {
		return nil
	}
	defer d.logMutex.Unlock()
	if d.log == nil {
		return nil
	}
	return d.log.CheckLinked()
}

// recoverDisk opens the log, formats it if it is empty, and starts the voters.
func (c *consensus) recoverDisk() error {
	if err := c.config.FS.RemoveAll(getSpillDirectory(&c.config)); err != nil {
		return fmt.Errorf("remove the spilled log entries of an earlier process: %w", err)
	}
	log, recovered, err := wal.OpenReducing(c.config.FS, c.config.LogDirectory, c.config.SegmentSize, newRecoverySpiller(c.config.getSpillThreshold()))
	if err != nil {
		return err
	}
	c.spiller.indexes[stream.InVoterLog] = log.GetIndex()
	c.disk.log, c.detector.knownDisks, c.disk.bootSequence = log, recovered.Peers, recovered.Self.Sequence
	c.disk.isBootstrapped = c.disk.isBootstrapped || recovered.IsBootstrapped
	c.disk.isCopied = recovered.IsCopied && c.disk.isBootstrapped
	if c.disk.isCopied {
		c.config.Logger.Warn("the metadata log is a copy and may be old; it votes once five voters with original logs, or all nine, answer", "directory", c.config.LogDirectory)
	}
	disk := recovered.Self
	// H8: no lease or receipt of an earlier process applies to this one.
	disk.Incarnation = c.config.Random.Uint64() | 1
	if disk.ID == 0 {
		disk.ID = control.NewRaftID(c.config.Self, c.config.Random.Uint64())
		err = log.Write(&wal.Update{Self: disk})
	} else if owner := control.GetNodeID(disk.ID); owner != c.config.Self {
		err = fmt.Errorf("log %s belongs to node %d, not node %d", c.config.LogDirectory, owner, c.config.Self)
	}
	c.detector.self.disk = disk
	for group := 0; group < groupCount && err == nil; group++ {
		err = c.startGroup(recovered.GetGroup(group))
	}
	if err != nil {
		c.disk.close()
	}
	return err
}

// runWhenDurable runs work once all updates so far are durable.
func (c *consensus) runWhenDurable(work func()) {
	switch d := &c.disk; {
	case len(d.queued) > 0:
		d.afterQueued = append(d.afterQueued, work)
	case d.isWriting:
		d.afterWriting = append(d.afterWriting, work)
	default:
		work()
	}
}

// startWrite syncs the queued updates if that is due and no write is in progress.
func (c *consensus) startWrite() {
	d := &c.disk
	if d.isWriting || !d.isWriteDue {
		return
	}
	d.isWriteDue, d.queuedSize, d.writeStartedAt = false, 0, c.now
	update := &wal.Update{Self: c.detector.self.disk, Groups: d.queued, IsBootstrapped: d.isBootstrapped, IsCopied: d.isCopied}
	// Remembering peers is no progress, or two idle disks would write for ever.
	if len(update.Groups) > 0 {
		update.Self.Sequence++
	}
	if c.detector.isKnownDirty {
		update.Peers = slices.Clone(c.detector.knownDisks)
	}
	d.isWriting, c.detector.isKnownDirty, d.queued, d.afterWriting, d.afterQueued = true, false, nil, d.afterQueued, nil
	var surplusPaths []string
	var err error
	c.spawn(func() { surplusPaths, err = d.write(update) }, func() {
		if err != nil {
			c.stop(err)
			return
		}
		c.detector.self.disk.Sequence, d.writeDuration = update.Self.Sequence, c.now-d.writeStartedAt
		if c.config.ObserveStage != nil {
			c.config.ObserveStage(StageSync, d.writeDuration)
		}
		for _, change := range update.Groups {
			if count := len(change.Entries); count > 0 && change.Group < streamCount {
				c.recordDurable(change.Group, wal.Position{Index: change.Entries[count-1].GetIndex(), Term: change.Entries[count-1].GetTerm()})
			}
		}
		d.surplusPaths = append(d.surplusPaths, surplusPaths...)
		callbacks := d.afterWriting
		d.isWriting, d.afterWriting = false, nil
		for _, work := range callbacks {
			work()
		}
		c.mustAdvance = true
	})
}

// deleteSurplusFile runs at each heartbeat. It deletes one file, because deletions slow the disk's syncs.
func (c *consensus) deleteSurplusFile() {
	d := &c.disk
	if d.isDeleting || len(d.surplusPaths) == 0 {
		return
	}
	path := d.surplusPaths[0]
	d.surplusPaths, d.isDeleting = d.surplusPaths[1:], true
	var err error
	c.spawn(func() { err = c.config.FS.Remove(path) }, func() {
		d.isDeleting = false
		if err != nil {
			c.config.Logger.Warn("deleting a spare log file failed", "error", err)
		}
	})
}
