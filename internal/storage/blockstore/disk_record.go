package blockstore

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

const diskRecordName = "disks.json"

// diskRecord is what the data directory remembers of the disks. The disks do not depend on it.
type diskRecord struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// MountPoints holds, by Disk.Directory, where its file system was mounted.
	MountPoints map[string]string `json:"mount_points"`
	// CompleteDisks holds the sorted identities with which the cluster was last fully redundant.
	CompleteDisks []string `json:"complete_disks"`
}

// loadDiskRecord takes a record that is missing or damaged for an empty one, which leads to more checks.
func loadDiskRecord(fileSystem vfs.FS, directory string) *diskRecord {
	r := &diskRecord{fs: fileSystem, directory: directory}
	if file, err := fileSystem.Open(fileSystem.PathJoin(directory, diskRecordName)); err == nil {
		data, _ := io.ReadAll(file)
		_ = errors.Join(json.Unmarshal(data, r), file.Close())
	}
	if r.MountPoints == nil {
		r.MountPoints = make(map[string]string)
	}
	return r
}

// save needs r.mutex.
func (r *diskRecord) save() error {
	path := r.fs.PathJoin(r.directory, diskRecordName)
	file, err := r.fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(r), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := r.fs.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return diskio.SyncDirectory(r.fs, r.directory)
}

func (r *diskRecord) getMountPoint(directory string) (mountPoint string, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mountPoint, found = r.MountPoints[directory]
	return mountPoint, found
}

func (r *diskRecord) setMountPoint(directory, mountPoint string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if recorded, found := r.MountPoints[directory]; found && recorded == mountPoint {
		return nil
	}
	r.MountPoints[directory] = mountPoint
	return r.save()
}

func (r *diskRecord) isComplete(identities []string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Equal(r.CompleteDisks, identities)
}

func (r *diskRecord) setComplete(identities []string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Equal(r.CompleteDisks, identities) {
		return nil
	}
	r.CompleteDisks = identities
	return r.save()
}
