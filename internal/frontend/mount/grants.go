package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// A lock may guard any file, so a grant ends the passes of its process group over replaced content.
// But a server loads files while its other threads take unrelated locks. Its grant therefore first
// waits for the loads that it would end. The wait only avoids refusals.

// loadPollInterval is the time between two checks of such a load.
const loadPollInterval = time.Millisecond

func (fs *fileServer) setLockAfterLoads(r *request) error {
	err := fs.setLock(r)
	if err != nil || fusedevice.GetInput[fuse.LkIn](r).Lk.Typ == unix.F_UNLCK {
		return err
	}
	grantedAt := clock.Now()
	for _, open := range fs.findLoads(r) {
		fs.waitForLoad(r, open, grantedAt)
	}
	for latest := &fs.volume.RepliedGrantAt; ; {
		if previous := latest.Load(); previous >= int64(grantedAt) || latest.CompareAndSwap(previous, int64(grantedAt)) {
			return nil
		}
	}
}

// findLoads returns the read-only descriptors that other threads of the caller's process may be reading for the first time.
func (fs *fileServer) findLoads(r *request) (loads []*kernelcache.OpenFile) {
	for _, open := range fs.nodes.GetRecentReaders(clock.Now() - readpass.MaxIdleTime) {
		if h := open.Descriptor.(*volume.Handle); h.Pass.IsLoading() && callers.IsSameProcess(r.Pid, h.OpenerThreadID) {
			loads = append(loads, open)
		}
	}
	if len(loads) > 0 && callers.ReadStatus(r.Pid).GetNumber("Threads", 10) == 1 {
		return nil
	}
	return loads
}

// waitForLoad returns once the pass of open cannot return content that was replaced before grantedAt.
func (fs *fileServer) waitForLoad(r *request, open *kernelcache.OpenFile, grantedAt time.Duration) {
	h := open.Descriptor.(*volume.Handle)
	current, err := volume.GetOpenedFile(open).Stat(r)
	if err == nil && current.WriteBuffer == nil && h.Pass.ConfirmContent(&current.Info, grantedAt) {
		return
	}
	for h.Pass.IsLoading() && clock.Sleep(r.GetContext(), loadPollInterval) == nil {
		if _, err := fs.nodes.GetFile(open.ID); err != nil {
			return
		}
	}
	h.Pass.Expire()
}
