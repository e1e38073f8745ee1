package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// stallPollInterval is the delay with which a caller stops waiting for a device that has stalled.
const stallPollInterval = 50 * time.Millisecond

var errNoDisk = fmt.Errorf("the node has no usable disk: %w", object.ErrUnavailable)

// DeviceSet is the devices of a node, with one index. It chooses the device of a new
// block, and keeps the fault of one device from the others. It knows nothing of other nodes.
type DeviceSet struct {
	config Config
	index  blockIndex
	// devices is indexed by localBlock.device.
	devices []*Device
	// record is nil if the node has only Config.Directory, which is then never detached.
	record *diskRecord

	// mutex makes a device's change of state atomic with the fields below.
	mutex sync.Mutex
	// epoch is Status.StorageEpoch.
	epoch uint64
	// announcementCount counts the changes by announceDamage.
	announcementCount uint16
	// hasLostDevice holds from the loss of a device until the cluster has been fully redundant.
	hasLostDevice atomic.Bool
}

// openDeviceSet loads Config.Directory if there is no other disk. start loads the others.
func openDeviceSet(config Config) (*DeviceSet, error) {
	s := &DeviceSet{config: config}
	if len(config.Disks) == 0 {
		d := s.addDevice(Disk{config.FS.PathDir(config.Directory), config.FS}, config.Directory)
		if err := s.attachDevice(d); err != nil {
			return nil, fmt.Errorf("open block directory %q: %w", config.Directory, err)
		}
		return s, nil
	}
	if len(config.Disks) > MaxDiskCount {
		return nil, fmt.Errorf("the node has %d block directories, expected at most %d: %w", len(config.Disks), MaxDiskCount, object.ErrInvalid)
	}
	s.record = loadDiskRecord(config.FS, config.FS.PathDir(config.Directory))
	for _, disk := range config.Disks {
		s.addDevice(disk, disk.FS.PathJoin(disk.Directory, DirectoryName)).needsIdentity = true
	}
	_, err := config.FS.Stat(config.Directory)
	if err == nil && !slices.ContainsFunc(s.devices, s.isOnDataDisk) {
		s.addDevice(Disk{config.FS.PathDir(config.Directory), config.FS}, config.Directory).isRetiring = true
	}
	return s, nil
}

func (s *DeviceSet) addDevice(disk Disk, directory string) *Device {
	// From version 5 on, no node that reads only flat files can open the directory again.
	d := newDevice(disk, directory, deviceIndex{&s.index, uint8(len(s.devices))}, s.config.Tuning,
		func() bool { return s.config.Cluster.GetMap().GetClusterVersion() >= protocol.V5 })
	d.discardReplaced = s.discardReplaced
	s.devices = append(s.devices, d)
	return d
}

func (s *DeviceSet) isOnDataDisk(d *Device) bool { return d.directory == s.config.Directory }

// isInService reports whether d is attached and may get new blocks.
func (d *Device) isInService() bool { return d.isAttached.Load() && !d.isRetiring }

// isEveryDevice reports whether each device in service satisfies holds, and ifNone without such a device.
func (s *DeviceSet) isEveryDevice(holds func(*Device) bool, ifNone bool) bool {
	result := ifNone
	for _, d := range s.devices {
		if d.isInService() {
			if result = holds(d); !result {
				break
			}
		}
	}
	return result
}

func (s *DeviceSet) isStalled() bool { return s.isEveryDevice((*Device).isStalled, false) }

func (s *DeviceSet) isFull() bool { return s.isEveryDevice((*Device).isFull, false) }

func (s *DeviceSet) isUnwritable() bool {
	return s.isEveryDevice(func(d *Device) bool { return d.isUnwritable.Load() || s.isAvoided(d) }, true)
}

// isAvoided reports whether nothing should wait for d. If all devices stall, the node counts as stalled, and its callers decide.
func (s *DeviceSet) isAvoided(d *Device) bool {
	return !d.isAttached.Load() || d.isStalled() && !s.isStalled()
}

// findDevice returns the device that has block id, or nil.
func (s *DeviceSet) findDevice(id object.BlockID) *Device {
	if block, found := s.index.getBlock(id); found {
		return s.devices[block.device]
	}
	return nil
}

// getMissError returns the error for a block that the index lacks. Readers conclude from ErrNotFound that it was collected.
func (s *DeviceSet) getMissError() error {
	for _, d := range s.devices {
		if !d.isAttached.Load() && s.hasLostDevice.Load() {
			return d.newUnavailableError()
		}
	}
	return object.ErrNotFound
}

// waitUnlessAvoided returns the result of operation, or an error once d is avoided.
// operation then keeps running, so it must own all that it uses.
func waitUnlessAvoided[T any](s *DeviceSet, d *Device, operation func() (T, error)) (zero T, _ error) {
	if s.record == nil {
		return operation()
	}
	if s.isAvoided(d) {
		return zero, d.newUnavailableError()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		done <- err
	}()
	ticker := time.NewTicker(stallPollInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return result, err
		case <-ticker.C:
			if s.isAvoided(d) {
				return zero, d.newUnavailableError()
			}
		}
	}
}

// runOnDevice is waitUnlessAvoided for an operation without a result.
func (s *DeviceSet) runOnDevice(d *Device, operation func() error) error {
	_, err := waitUnlessAvoided(s, d, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// runOnHolder is waitUnlessAvoided on the device that has block id. It fails with ErrNotFound without one.
func runOnHolder[T any](s *DeviceSet, id object.BlockID, operation func(*Device) (T, error)) (zero T, _ error) {
	d := s.findDevice(id)
	if d == nil {
		return zero, object.ErrNotFound
	}
	return waitUnlessAvoided(s, d, func() (T, error) { return operation(d) })
}

// runOnEachDevice runs operation on all devices at once, and waits for those that are not avoided.
func (s *DeviceSet) runOnEachDevice(operation func(*Device)) {
	var group sync.WaitGroup
	for _, d := range s.devices {
		group.Go(func() {
			// The status reports a device that is avoided.
			_ = s.runOnDevice(d, func() error {
				operation(d)
				return nil
			})
		})
	}
	group.Wait()
}

// rankDevices returns the devices to try for block, best first. The first is drawn by free
// space, so that all fill together, and by the writes in progress, so that a slow one gets few.
func (s *DeviceSet) rankDevices(block BlockInfo) []*Device {
	if s.record == nil {
		return s.devices
	}
	if indexed, found := s.index.getBlock(block.ID); found && indexed.isWhole(block) {
		return []*Device{s.devices[indexed.device]}
	}
	return s.rankWritableDevices(s.findDevice(block.ID))
}

// rankWritableDevices puts preferred, which may be nil, first unless it is unwritable.
func (s *DeviceSet) rankWritableDevices(preferred *Device) []*Device {
	var devices []*Device
	costs := make([]float64, len(s.devices))
	for number, d := range s.devices {
		if !d.isInService() || s.isAvoided(d) {
			continue
		}
		devices = append(devices, d)
		load := float64(1 + d.pendingWriteCount.Load())
		switch {
		case d.isUnwritable.Load():
			costs[number] = unwritableCost
		case d != preferred:
			costs[number] = rand.ExpFloat64() * load * load / float64(max(1, d.usableBytes.Load()))
		}
	}
	slices.SortFunc(devices, func(a, b *Device) int { return cmp.Compare(costs[a.index.number], costs[b.index.number]) })
	return devices
}

// unwritableCost ranks a device last. Compaction may still use its reserve.
const unwritableCost = 1e30

// storeOnFirst calls store for each of devices until one succeeds, and otherwise returns the first error.
func storeOnFirst(devices []*Device, store func(*Device) error) (firstErr error) {
	for _, d := range devices {
		err := store(d)
		if err == nil || !errors.Is(err, object.ErrNoSpace) && !errors.Is(err, object.ErrUnavailable) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return cmp.Or(firstErr, errNoDisk)
}

// storeInBackground stores data on one of devices, at the pace that its clients allow. It does not retain data.
func (s *DeviceSet) storeInBackground(ctx context.Context, devices []*Device, block BlockInfo, data []byte) error {
	return storeOnFirst(devices, func(d *Device) error {
		buffer := acquireBuffer(countFrames(len(data)) * frameSize)
		frames := encodeFrames(buffer.data, block.ID, data)
		return s.runOnDevice(d, func() error {
			defer buffer.release()
			return d.runInBackground(ctx, block.Length, func() error { return d.storeBlock(block, frames, OriginUpload) })
		})
	})
}

// discardReplaced removes the file of an entry that a copy on another device has replaced.
func (s *DeviceSet) discardReplaced(block localBlock) {
	d := s.devices[block.device]
	if s.runOnDevice(d, func() error { return d.removeDuplicate(block) }) != nil {
		d.duplicates.addBlocks(block)
	}
}

// readFrames is Device.readFrames on d, or on the device to which the block has moved meanwhile.
func (s *DeviceSet) readFrames(d *Device, r Range, use func(frames []byte)) error {
	for d != nil {
		if s.isAvoided(d) {
			return d.newUnavailableError()
		}
		if err := d.readFrames(r, use); !errors.Is(err, object.ErrNotFound) {
			return err
		}
		d = s.findDevice(r.Block)
	}
	return s.getMissError()
}

func (s *DeviceSet) tryReadFrames(r Range, use func(frames []byte)) bool {
	d := s.devices[0]
	if len(s.devices) > 1 {
		d = s.findDevice(r.Block)
	}
	return d != nil && d.tryReadFrames(r, use)
}

func (s *DeviceSet) verifyBlock(id object.BlockID) bool {
	isIntact, _ := runOnHolder(s, id, func(d *Device) (bool, error) { return d.verifyBlock(id), nil })
	return isIntact
}

func (s *DeviceSet) verifyForDrop(ctx context.Context, id object.BlockID, mapVersion uint64) bool {
	isIntact, _ := runOnHolder(s, id, func(d *Device) (bool, error) { return d.verifyForDrop(ctx, id, mapVersion), nil })
	return isIntact
}

// checkLength is Device.checkLength.
func (s *DeviceSet) checkLength(id object.BlockID) (_ BlockInfo, isWhole bool, _ error) {
	if block, found := s.index.getBlock(id); found && block.isLengthKnown() {
		return block.getInfo(), true, nil
	}
	type checkedLength struct {
		info    BlockInfo
		isWhole bool
	}
	checked, err := runOnHolder(s, id, func(d *Device) (checkedLength, error) {
		info, isWhole, err := d.checkLength(id)
		return checkedLength{info, isWhole}, err
	})
	return checked.info, checked.isWhole, err
}

// correctLength is Device.correctLength. A copy that stays too short does not count.
func (s *DeviceSet) correctLength(hint BlockInfo) {
	_, _ = runOnHolder(s, hint.ID, func(d *Device) (localBlock, error) {
		block, _, err := d.correctLength(hint)
		return block, err
	})
}

// deleteBlockIf is Device.deleteBlockIf.
func (s *DeviceSet) deleteBlockIf(id object.BlockID, commit func(removeEntry func())) (isDeleted bool, _ error) {
	isDeleted, err := runOnHolder(s, id, func(d *Device) (bool, error) { return d.deleteBlockIf(id, commit) })
	if errors.Is(err, object.ErrNotFound) {
		return false, nil
	}
	return isDeleted, err
}

// hasUnrecordedDamage reports whether a device could not remove its marker.
func (s *DeviceSet) hasUnrecordedDamage() bool {
	return slices.ContainsFunc(s.devices, func(d *Device) bool { return d.isAttached.Load() && d.verification.isMarkerStale.Load() })
}
