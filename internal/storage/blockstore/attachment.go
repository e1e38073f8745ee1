package blockstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// A device is attached while its blocks are in the index. One that is unmounted, replaced, dead or
// stalled for long is detached, which the other nodes learn from the epoch. It is attached again once it works.

var (
	errLoading = errors.New("it is being loaded")
	errStalled = errors.New("an operation on it has not returned")
)

// attachmentState is the part of a Device that its DeviceSet manages.
type attachmentState struct {
	// needsIdentity is false for the directory of a node without Config.Disks, and for a retiring one.
	needsIdentity bool
	// isRetiring marks Config.Directory if it is not among Config.Disks. Its blocks move to those.
	isRetiring bool
	isAttached atomic.Bool
	// identityPath is the file that shows that the attached disk is still at its path.
	identityPath atomic.Pointer[string]
	// detachCause is nil while the device is attached.
	detachCause atomic.Pointer[error]
	// sizeBytes, freeBytes and usableBytes, which excludes the reserve, are from the latest check.
	sizeBytes, freeBytes, usableBytes atomic.Int64
	duplicates                        duplicateList

	// The fields below need DeviceSet.mutex.
	detachedAt time.Time
	// stopWorkers ends the work of the current attachment.
	stopWorkers context.CancelFunc
	// hasFailed says that the device must pass probeWrite before it is attached again.
	hasFailed bool
}

func (d *Device) isStalled() bool { return d.stalls.IsStalled() }

// getProblem returns why d is detached or stalled, or nil.
func (d *Device) getProblem() error {
	if d.isStalled() {
		return errStalled
	}
	if cause := d.detachCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// newUnavailableError quotes its cause, so that exactly one sentinel matches.
func (d *Device) newUnavailableError() error {
	return fmt.Errorf("disk %s is unavailable (%s): %w", d.disk.Directory, fmt.Sprint(d.getProblem()), object.ErrUnavailable)
}

// start runs work for each attachment of each device until ctx ends. It returns
// once each device is attached, has been refused or has stalled.
func (s *DeviceSet) start(ctx context.Context, work func(context.Context, *Device)) {
	var firstAttempts sync.WaitGroup
	for _, d := range s.devices {
		attempted := make(chan struct{})
		d.background.Go(func() { d.runPacer(ctx) })
		s.startProbers(ctx, d)
		d.background.Go(func() { s.runDevice(ctx, d, work, sync.OnceFunc(func() { close(attempted) })) })
		firstAttempts.Go(func() { d.waitUnlessStalled(attempted) })
	}
	firstAttempts.Wait()
	if s.record == nil {
		return
	}
	isDetached := func(d *Device) bool { return !d.isAttached.Load() }
	if slices.ContainsFunc(s.devices, isDetached) || !s.record.isComplete(s.listIdentities()) {
		s.hasLostDevice.Store(true)
	}
}

func (d *Device) waitUnlessStalled(done <-chan struct{}) {
	for !d.isStalled() {
		select {
		case <-done:
			return
		case <-time.After(stallPollInterval):
		}
	}
}

// close follows the end of the context of start. Among several devices it does not wait for a stalled one.
func (s *DeviceSet) close() {
	for _, d := range s.devices {
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			d.background.Wait()
			d.reads.Close()
			d.writes.Close()
			d.files.Close()
		}()
		if s.record == nil {
			<-closed
		}
		d.waitUnlessStalled(closed)
	}
}

func (s *DeviceSet) runDevice(ctx context.Context, d *Device, work func(context.Context, *Device), reportAttempt func()) {
	if s.record == nil {
		reportAttempt()
		work(ctx, d)
		return
	}
	d.background.Go(func() { s.watchStalls(ctx, d) })
	for ctx.Err() == nil {
		attachment, cancel := context.WithCancel(ctx)
		s.mutex.Lock()
		d.stopWorkers = cancel
		s.mutex.Unlock()
		err := s.attachDevice(d)
		reportAttempt()
		if err == nil {
			s.config.Logger.Info("attached a disk", "directory", d.disk.Directory, "blocks", d.index.getTotals().blockCount)
			s.runAttachment(attachment, d, work)
		} else if previous := d.detachCause.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
			s.config.Logger.Error("cannot use a disk", "directory", d.disk.Directory, "error", err)
		}
		cancel()
		_ = clock.Sleep(ctx, s.config.Tuning.ReconcileInterval) // The loop checks ctx.
	}
}

// attachDevice loads a device that is detached.
func (s *DeviceSet) attachDevice(d *Device) error {
	// A frozen file system can still be listed.
	if d.isStalled() {
		return errStalled
	}
	d.waitForNameChanges()
	if err := s.identifyDevice(d); err != nil {
		return err
	}
	s.mutex.Lock()
	hasFailed := d.hasFailed
	s.mutex.Unlock()
	if hasFailed {
		if err := d.probeWrite(); err != nil {
			return err
		}
	}
	groups, err := d.loadFiles()
	if err != nil {
		return err
	}
	d.files.ForgetAll()
	d.measureSpace()
	d.duplicates.takeBlocks()
	d.duplicates.addBlocks(d.index.attach(groups)...)
	d.verification.isSuspect.Store(true)
	s.mutex.Lock()
	d.hasFailed = false
	d.isUnwritable.Store(false)
	d.detachCause.Store(nil)
	d.isAttached.Store(true)
	s.mutex.Unlock()
	d.loadVerificationState()
	return nil
}

// runAttachment returns once ctx has ended, as it does when d is detached, and the work on it has stopped.
func (s *DeviceSet) runAttachment(ctx context.Context, d *Device, work func(context.Context, *Device)) {
	var workers sync.WaitGroup
	workers.Go(func() { work(ctx, d) })
	workers.Go(func() { s.resolveDuplicates(ctx, d) })
	if d.isRetiring {
		workers.Go(func() { s.evacuateDevice(ctx, d) })
	}
	for clock.Sleep(ctx, s.config.Tuning.ReconcileInterval) == nil {
		if s.detachIfGone(d) {
			continue
		}
		if err := d.checkHealth(); err != nil {
			s.detachDevice(d, err, true)
		}
	}
	workers.Wait()
}

// detachIfGone detaches d unless its disk is still at its path, and reports whether it is detached.
func (s *DeviceSet) detachIfGone(d *Device) bool {
	identityPath := d.identityPath.Load()
	if !d.isAttached.Load() {
		return true
	}
	// A check that has stalled may concern an earlier attachment.
	if err := d.checkIdentity(); err != nil && !diskio.IsTransient(err) && d.identityPath.Load() == identityPath {
		s.detachDevice(d, err, false)
		return true
	}
	return false
}

// watchStalls detaches d once it has been avoided for Tuning.DiskOutAfter. It does no I/O.
func (s *DeviceSet) watchStalls(ctx context.Context, d *Device) {
	for workedAt := time.Now(); clock.Sleep(ctx, s.config.Tuning.ReconcileInterval) == nil; {
		if !d.isAttached.Load() || !s.isAvoided(d) {
			workedAt = time.Now()
		} else if time.Since(workedAt) >= s.config.Tuning.DiskOutAfter {
			s.detachDevice(d, errStalled, false)
		}
	}
}

// detachDevice removes the entries of d before it changes the epoch, under which the other nodes ask again.
func (s *DeviceSet) detachDevice(d *Device, cause error, hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !d.isAttached.Load() {
		return
	}
	s.config.Logger.Error("detaching a disk, whose blocks will be rebuilt", "directory", d.disk.Directory, "blocks", d.index.getTotals().blockCount, "error", cause)
	s.hasLostDevice.Store(true)
	d.detachCause.Store(&cause)
	d.isAttached.Store(false)
	d.stopWorkers()
	d.index.detach()
	// Open descriptors would keep the file system from being unmounted.
	d.files.ForgetAll()
	d.detachedAt, d.hasFailed = time.Now(), hasFailed
	// A counter could repeat the value that an earlier process has left in the map.
	s.epoch = rand.Uint64() | 1
}

func (d *Device) measureSpace() diskio.Space {
	defer d.stalls.StartOperation(writeStallTimeout)()
	space := diskio.GetSpace(d.fs, d.directory)
	d.sizeBytes.Store(space.SizeBytes)
	d.freeBytes.Store(space.FreeBytes)
	usableBytes := space.FreeBytes - space.ReserveBytes
	if space.GetFullness(0) != diskio.NotFull {
		// The inodes may have run out first.
		usableBytes = min(usableBytes, -1)
	}
	d.usableBytes.Store(usableBytes)
	return space
}

// checkHealth returns an error if d can neither write nor supply a block. It also notices that d has become full or writable.
func (d *Device) checkHealth() error {
	if d.measureSpace().GetFullness(0) != diskio.NotFull {
		d.isUnwritable.Store(true)
		return nil
	}
	if !d.isUnwritable.Load() && !d.verification.isSuspect.Load() {
		return nil
	}
	err := d.probeWrite()
	d.isUnwritable.Store(err != nil)
	if err == nil || diskio.IsTransient(err) || isLackOfSpace(err) {
		return nil
	}
	// A disk that has become read-only keeps serving its blocks.
	for _, block := range d.index.sampleBlocks(probeSampleCount) {
		if err := d.readEntry(readUncached, block, block.getInfo().getRange(), func([]byte) {}); !errors.Is(err, object.ErrCorrupt) {
			return nil
		}
	}
	return err
}

func isLackOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// probeWrite syncs a file and removes it.
func (d *Device) probeWrite() error {
	defer d.stalls.StartOperation(writeStallTimeout)()
	if err := d.createParent(localBlock{flags: flagFlat}, true); err != nil {
		return err
	}
	path := d.fs.PathJoin(d.directory, "probe"+temporarySuffix)
	defer func() { _ = d.fs.Remove(path) }() // The next start removes it otherwise.
	return d.writeFile(path, []byte{0}, false)
}
