package blockstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

const (
	// DirectoryName is the subdirectory of a Disk that holds its blocks.
	DirectoryName = "blocks"
	// The identity of a disk is an empty file named diskIdentityPrefix, Config.Owner, a hyphen and a random ID.
	diskIdentityPrefix = "disk-v1-"
	// nodeIdentityPrefix, followed by Config.Owner, is the identity of a data directory.
	nodeIdentityPrefix = "identity-v1-"
)

var errDiskGone = errors.New("it has been unmounted, emptied or replaced")

// Disk is a directory on a file system of its own. The store never creates it.
type Disk struct {
	Directory string
	FS        vfs.FS
}

// checkIdentity returns an error unless the attached disk is still at its path. A write would otherwise go to the
// file system below the mount point, and an unlink to another node's disk.
func (d *Device) checkIdentity() error {
	if !d.needsIdentity {
		return nil
	}
	path := d.identityPath.Load()
	if path == nil {
		return errDiskGone
	}
	defer d.stalls.StartOperation(writeStallTimeout)()
	_, err := d.fs.Stat(*path)
	if errors.Is(err, fs.ErrNotExist) {
		return errDiskGone
	}
	return err
}

// identifyDevice sets the identity of the disk that is at the path of d, and gives a new disk one.
func (s *DeviceSet) identifyDevice(d *Device) error {
	if !d.needsIdentity {
		return nil
	}
	defer d.stalls.StartOperation(writeStallTimeout)()
	d.identityPath.Store(nil)
	names, err := d.fs.List(d.disk.Directory)
	if err != nil {
		return err
	}
	identity, err := findIdentity(names, s.config.Owner)
	if err != nil {
		return err
	}
	if !s.isOnDataDisk(d) && slices.Contains(names, nodeIdentityPrefix+s.config.Owner) && diskio.IsSameFile(d.disk.Directory, d.fs.PathDir(s.config.Directory)) {
		// Its blocks would be moved onto themselves.
		return errors.New("it is the data directory under another path; use the same one")
	}
	resolved, _ := filepath.EvalSymlinks(d.disk.Directory)
	mountPoint := diskio.FindMountPoint(cmp.Or(resolved, d.disk.Directory))
	if identity == "" {
		if !slices.Contains(names, DirectoryName) && !s.isOnDataDisk(d) && s.mayBeUnmounted(d, mountPoint) {
			return fmt.Errorf("it is empty and on the file system at %s, so its disk seems to be unmounted; to use it as it is, create %s", mountPoint, d.directory)
		}
		identity = diskIdentityPrefix + s.config.Owner + "-" + rand.Text()
		file, err := d.fs.Create(d.fs.PathJoin(d.disk.Directory, identity), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	if err := diskio.SyncDirectory(d.fs, d.disk.Directory); err != nil {
		return err
	}
	if err := s.claimIdentity(d, identity); err != nil {
		return err
	}
	if err := s.record.setMountPoint(d.disk.Directory, mountPoint); err != nil {
		s.config.Logger.Warn("recording the mount point of a disk failed", "directory", d.disk.Directory, "error", err)
	}
	return nil
}

// findIdentity returns the one of names that is an identity, or "". It fails if one has another owner.
func findIdentity(names []string, owner string) (identity string, _ error) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		switch {
		case strings.HasPrefix(name, diskIdentityPrefix+owner+"-"):
			identity = name
		case strings.HasPrefix(name, diskIdentityPrefix) || strings.HasPrefix(name, nodeIdentityPrefix) && name != nodeIdentityPrefix+owner:
			return "", fmt.Errorf("it belongs to another node or cluster: it has %s, and this node is %s", name, owner)
		}
	}
	return identity, nil
}

// claimIdentity fails if another path leads to the same disk. Each device would delete the other's files as duplicates.
func (s *DeviceSet) claimIdentity(d *Device, identity string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.devices {
		if other.getIdentity() == identity {
			return fmt.Errorf("it is the same disk as %s, or a copy of it: both have %s", other.disk.Directory, identity)
		}
	}
	d.identityPath.Store(new(d.fs.PathJoin(d.disk.Directory, identity)))
	return nil
}

func (d *Device) getIdentity() string {
	if path := d.identityPath.Load(); path != nil {
		return d.fs.PathBase(*path)
	}
	return ""
}

func (s *DeviceSet) listIdentities() (identities []string) {
	for _, d := range s.devices {
		if d.isInService() {
			identities = append(identities, d.getIdentity())
		}
	}
	slices.Sort(identities)
	return identities
}

// mayBeUnmounted reports whether the empty directory of d, which is under mountPoint, may be
// a mount point without its disk. A new disk that is mounted where the old one was is no such case.
func (s *DeviceSet) mayBeUnmounted(d *Device, mountPoint string) bool {
	if recorded, found := s.record.getMountPoint(d.disk.Directory); found {
		return len(mountPoint) < len(recorded)
	}
	// The data directory is new too. A directory on the root file system is then suspect beside one that is not.
	return mountPoint == "/" && slices.ContainsFunc(s.config.Disks, func(disk Disk) bool {
		return diskio.FindMountPoint(disk.Directory) != "/"
	})
}
