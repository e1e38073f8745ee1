package simulation

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

func (s *simulator) slowDisks(targets []*node, duration time.Duration) {
	delay := chooseOne(s, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	for _, n := range targets {
		n.diskDelay += delay
		s.schedule(duration, func() { n.diskDelay -= delay })
	}
}

func (s *simulator) failSyncs(targets []*node, _ time.Duration) {
	for _, n := range targets {
		n.disk.failsNextSync = true
		n.disk.failingOperation = chooseOne(s, errorfs.OpFileSyncData, errorfs.OpFileWrite)
	}
}

func (s *simulator) wipeDisks(targets []*node, duration time.Duration) {
	s.crashNodes(targets, duration)
	for _, n := range targets {
		n.disk, n.isRolledBack = newDisk(), false
	}
}

func (s *simulator) backUpDisks(targets []*node) {
	for _, n := range targets {
		n.backups = append(n.backups, n.disk.clone())
	}
}

// rollBackDisks restores old copies, perhaps while the whole cluster is down.
func (s *simulator) rollBackDisks(targets []*node, duration time.Duration) {
	if s.drawBool(0.3) {
		s.logf("the whole cluster is down for the rollback")
		s.crashCluster(nil, duration)
	}
	s.restoreBackups(targets, duration)
	if s.drawBool(0.5) {
		s.copyFiles(targets)
	}
}

// copyFiles replaces the files of the targets, which are down, by copies.
func (s *simulator) copyFiles(targets []*node) {
	s.logf("the files of %v are copies", getNodeIDs(targets))
	for _, n := range targets {
		n.disk.fileIdentity = s.random.Uint64() | 1
	}
}

func (s *simulator) restoreBackups(targets []*node, duration time.Duration) {
	s.crashNodes(targets, duration)
	for _, n := range targets {
		if len(n.backups) > 0 {
			n.disk, n.isRolledBack = chooseOne(s, n.backups...).clone(), true
		}
	}
}

// failStores makes every access to the targets' stores fail, as on a full or detached disk.
func (s *simulator) failStores(targets []*node, duration time.Duration) {
	for _, n := range targets {
		failing := n.disk
		failing.storeFailureCount++
		s.scheduleRemoval(duration, func() { failing.storeFailureCount-- })
	}
}

// corruptStores damages some stores of the targets, while their processes run.
func (s *simulator) corruptStores(targets []*node, _ time.Duration) {
	for _, n := range targets {
		partitions, _ := n.disk.List()
		for _, partition := range partitions {
			n.disk.stores[partition].isCorrupt = n.disk.stores[partition].isCorrupt || s.drawBool(0.6)
		}
	}
}

// corruptLogs crashes the targets and damages one log segment of each. Damage to
// the last frame looks like an interrupted write, and so is a rollback.
func (s *simulator) corruptLogs(targets []*node, duration time.Duration) {
	s.crashNodes(targets, duration)
	for _, n := range targets {
		names, _ := n.disk.log.List(s.config.LogDirectory)
		names = slices.DeleteFunc(names, func(name string) bool {
			info, err := n.disk.log.Stat(n.disk.log.PathJoin(s.config.LogDirectory, name))
			return err == nil && info.IsDir()
		})
		slices.Sort(names)
		if len(names) == 0 {
			continue
		}
		n.isRolledBack = true
		path := n.disk.log.PathJoin(s.config.LogDirectory, chooseOne(s, names[len(names)-1], chooseOne(s, names...)))
		if err := s.damageFile(n.disk.log, path); err != nil {
			s.fail("damage %s on %s: %v", path, n.Name, err)
		}
	}
}

// damageFile flips a bit of the file at path, zeroes a range, truncates it or deletes it.
func (s *simulator) damageFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	err = errors.Join(err, file.Close(), fs.Remove(path))
	if err != nil {
		return err
	}
	if len(data) > 0 && s.drawBool(0.8) {
		switch offset := s.random.IntN(len(data)); s.random.IntN(3) {
		case 0:
			data[offset] ^= 1 << s.random.IntN(8)
		case 1:
			clear(data[offset:min(offset+512, len(data))])
		default:
			data = data[:offset]
		}
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return errors.Join(err, diskio.SyncDirectory(fs, fs.PathDir(path)))
}

// fillDisks makes the targets' disks report no free space. Their writes still succeed, as within the reserve.
func (s *simulator) fillDisks(targets []*node, duration time.Duration) {
	for _, n := range targets {
		full := n.disk
		full.fullCount++
		s.hasFilledDisk = true
		s.scheduleRemoval(duration, func() { full.fullCount-- })
	}
}

// hangDisks keeps the targets' disk I/O from returning, while their heartbeats go on.
func (s *simulator) hangDisks(targets []*node, duration time.Duration) {
	for _, n := range targets {
		hung := n.disk
		hung.hangCount++
		s.scheduleRemoval(duration, func() { hung.hangCount-- })
	}
}
