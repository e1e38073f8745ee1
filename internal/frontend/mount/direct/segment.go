package direct

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
)

// The node of a segment is its ID with segmentNodeBits.
const segmentNodeBits = directNodeBit | 1<<62

// sharedSegment is the shared memory of one call file.
type sharedSegment struct {
	*sharedcache.Segment
	owner fuse.Owner
	// mayDropPrivileges makes a file that not every user may read a restricted entry, whose reader must check its capabilities.
	mayDropPrivileges bool
	// backingID is zero if the kernel cannot pass the segment through.
	backingID int32
	isOpened  atomic.Bool
}

func (s *Server) serveAttach(r *request, d *callFile) error {
	r.GetContext()
	s.closeSegment(d.segment.Swap(nil))
	shared, err := s.config.Volume.Segments.NewSegment(rand.Uint64()>>2 | 1)
	if err != nil {
		return err
	}
	segment := &sharedSegment{Segment: shared, owner: r.Owner, mayDropPrivileges: callers.MayDropPrivileges(r.Pid)}
	// Only those who may trace this process can open the path in /proc.
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), shared.Descriptor)
	segment.backingID, err = s.config.Device.AddBackingFile(shared.Descriptor)
	if err == nil {
		s.segmentNodes.Store(shared.ID|segmentNodeBits, segment)
		path = s.addGrant(r, grant{segment: segment})
	}
	s.closeSegment(d.segment.Swap(segment))
	status := directformat.Status{SegmentID: shared.ID, Clock: clock.Now()}
	setReply(r, append(directformat.GetBytes(&status), path...))
	return nil
}

// openSegment admits one read-only descriptor.
func (s *Server) openSegment(r *request) error {
	found, exists := s.segmentNodes.Load(r.NodeId)
	if !exists {
		return unix.EACCES
	}
	segment := found.(*sharedSegment)
	flags := fusedevice.GetInput[fuse.OpenIn](r).Flags
	if fstree.CanChangeFile(flags) || r.Owner != segment.owner || segment.isOpened.Swap(true) {
		return unix.EACCES
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.OpenFlags, output.BackingID = fuse.FOPEN_PASSTHROUGH|fuse.FOPEN_NOFLUSH, segment.backingID
	// The kernel would keep the memory of a registered file after a crash of this process.
	time.AfterFunc(grantLifetime, func() { s.removeSegmentNode(segment) })
	return nil
}

func (s *Server) removeSegmentNode(segment *sharedSegment) {
	_, exists := s.segmentNodes.LoadAndDelete(segment.ID | segmentNodeBits)
	if exists && s.config.Volume.Store.Context.Err() == nil {
		s.config.Device.RemoveBackingFile(segment.backingID)
	}
}

// CloseSegments sends every reader back to calls.
func (s *Server) CloseSegments() {
	for _, d := range s.descriptors.Range {
		s.closeSegment(d.(*callFile).segment.Load())
	}
}

// closeSegment accepts nil.
func (s *Server) closeSegment(segment *sharedSegment) {
	if segment != nil {
		s.removeSegmentNode(segment)
		s.config.Volume.Segments.CloseSegment(segment.Segment)
	}
}

// publish copies a file that the segment's owner has just been allowed to read through p.
func (s *Server) publish(segment *sharedSegment, p *resolvedPath, file *directformat.File, data []byte, isHit bool) {
	if s.config.Volume.Store.HasWriteBehind() {
		// A queued change waits for no lease.
		return
	}
	path := p.base.Name
	if segment.mayDropPrivileges && (p.isRestricted || file.Mode&0o444 != 0o444) {
		path = directformat.RestrictedPrefix + path
	}
	_, lease := s.peek(p.key)
	if lease.ID == 0 && !isHit {
		// A validity ends before most files are read again.
		return
	}
	s.config.Volume.Segments.Publish(segment.Segment, path, file, data, func() []sharedcache.Dependency {
		// A later write buffer invalidates the entry, and an earlier one that has committed has changed the version.
		// So does a later loss of a lock.
		if len(s.config.Volume.FindDirtyFiles(p.key, file.FileID)) > 0 || s.config.Volume.Store.Locks.MayHaveLostLocks() {
			return nil
		}
		dependencies := s.getDependencies(p, clientcore.Version(file.Version))
		if dependencies == nil {
			return nil
		}
		identity := dependencies[0]
		identity.Key = volume.GetIdentityKey(file.FileID)
		return append(dependencies, identity)
	})
}

// getDependencies returns the leases of all that a get of p has checked, or nil if the
// cache has another state of any of it.
func (s *Server) getDependencies(p *resolvedPath, version clientcore.Version) []sharedcache.Dependency {
	dependencies := make([]sharedcache.Dependency, 0, 3+2*len(p.versions))
	isLeased, now := true, clock.Now()
	addKey := func(key string) *clientcore.Info {
		key = s.config.Volume.Store.GetStoredKey(key)
		record, lease := s.peek(key)
		if record == nil {
			record = new(clientcore.Object)
		}
		if lease.ID == 0 {
			lease.Deadline = record.ValidUntil
			isLeased = isLeased && now < record.ValidUntil
		}
		dependencies = append(dependencies, sharedcache.Dependency{Key: key, Version: uint64(record.Version), Lease: lease})
		return &record.Info
	}
	if addKey(p.key).Version != version {
		return nil
	}
	key := object.GetParent(p.key)
	for _, expected := range slices.Backward(p.versions) {
		if addKey(key).Version != expected || addKey(strings.TrimSuffix(key, "/")).Version != 0 {
			return nil
		}
		key = object.GetParent(key)
	}
	base := *addKey(key)
	for base.Mode == 0 && key != "" {
		key = object.GetParent(key)
		base.InheritAccess(p.base.Directory.Key, &addKey(key).Attributes)
	}
	if !isLeased || base.Version != p.base.Directory.Version || !base.HasSameAccess(&p.base.Directory.Attributes) {
		return nil
	}
	return dependencies
}
