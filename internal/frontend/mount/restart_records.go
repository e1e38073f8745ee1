package mount

import (
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/frontend/mount/restartrecords"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

// restartRecords has the files by which the next mount of the path fences the lock holders and views of this one.
type restartRecords struct {
	locks, views *restartrecords.File
	// formerViews is the content of the views' file at the start of this process.
	formerViews []byte
}

// openRestartRecords precedes the restoration of a predecessor's state, which the files then record.
func (fs *fileSystem) openRestartRecords(controlSocket string) error {
	location := restartrecords.NewLocation(controlSocket, supervisor.GetRuntimeDirectory(), fs.mountPoint, fs.deviceNumber)
	formerMounts, locksErr := location.ReadFormerMounts()
	formerViews, viewsErr := location.ReadViews()
	if err := errors.Join(locksErr, viewsErr); err != nil {
		return fmt.Errorf("read the records of the previous mount of %s: %w", fs.mountPoint, err)
	}
	fs.restart = restartRecords{location.NewLockFile(), location.NewViewFile(), formerViews}
	fs.volume.Store.Locks.ContinueMounts(formerMounts, fs.restart.locks)
	fs.transactions.AddRecordFile(fs.restart.views)
	fs.enableLostRanges(location.GetPathPrefix())
	return nil
}

// publishRestartRecords follows that restoration, and precedes the first request.
func (fs *fileSystem) publishRestartRecords() {
	fs.restart.formerViews = nil
	if err := errors.Join(fs.restart.locks.Publish(), fs.restart.views.Publish()); err != nil {
		fs.volume.Store.Logger.Error("cannot record locks or views for the next mount, so they are refused; set --control-socket", "error", err)
	}
}

// closeRestartRecords follows the last request of the mount.
func (fs *fileSystem) closeRestartRecords() error {
	fs.volume.GetLostRanges().Close()
	return errors.Join(fs.restart.locks.Close(!fs.volume.Store.Locks.HasRestartRecords()), fs.restart.views.Close(!fs.transactions.HasRecords()))
}
