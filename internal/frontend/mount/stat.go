package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// maxStatAttemptCount keeps constant resizes from starving a stat.
const maxStatAttemptCount = 8

// statRequest is a GETATTR of a node that is not a directory. The kernel sends the same request for
// stat and for fstat, and names a descriptor only for a seek.
type statRequest struct {
	target
	found  fstree.Entry
	isSeek bool
	// own is the handle that the call is known to have used, or nil.
	own *volume.Handle
	// isByPath says that the call is known to have used none, and isHidden that it does not return the size.
	isByPath, isHidden bool
	// mayFollowLookup is false if the call has not looked the name up.
	mayFollowLookup bool
}

func (fs *attributeServer) getAttributes(r *request) (err error) {
	input := fusedevice.GetInput[fuse.GetAttrIn](r)
	var s statRequest
	s.target, err = fs.getTarget(r, input.Flags()&fuse.FUSE_GETATTR_FH != 0, input.Fh())
	if err != nil {
		return err
	}
	s.isSeek = input.Flags()&fuse.FUSE_GETATTR_FH != 0 && s.open != nil
	start, err := s.readState(r)
	if err == nil && s.node.Directory == nil && !s.isSeek {
		var named *fstree.Entry
		named, err = s.findStateAtLookup(r)
		if named != nil {
			fs.cache.WithholdAttributes(r, s.node)
			fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, named)
			return nil
		}
	}
	if err == nil && s.node.FileType == unix.S_IFREG {
		err = s.prepareReply(r, start)
	}
	if err == nil && s.open == nil && (s.node.FileType != s.found.GetMode()&unix.S_IFMT || s.node.IsMappedTo(&s.found)) {
		// The path needs another node.
		err = unix.ESTALE
	}
	if err == nil {
		fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, &s.found)
	}
	return err
}

// readState sets s.found, and returns the state of the node before that. The size of a resize that has ended meanwhile may be older
// or newer than s.found, so it reads again.
func (s *statRequest) readState(r *request) (start kernelcache.StatStart, err error) {
	for attemptCount := 1; ; attemptCount++ {
		start, err = s.node.BeginStat(volume.Caller{Request: r})
		if err == nil {
			s.found, err = s.fs.statWithTimes(r, &s.target)
		}
		if err != nil || !s.node.HasResizedSince(start) || attemptCount == maxStatAttemptCount {
			return start, err
		}
	}
}

// prepareReply brings the kernel's size and pages, and the passes, in line with s.found.
func (s *statRequest) prepareReply(r *request, start kernelcache.StatStart) error {
	fs := s.fs
	err := s.identify(r)
	for err == nil && fs.cache.WaitForOlderMappers(volume.Caller{Request: r}, s.node, &s.found) {
		s.found, err = s.stat(r)
	}
	if err == nil && s.own != nil {
		err = s.own.FollowStat(r, &s.found)
	}
	if err == nil {
		err = s.node.WaitForOutdatedPages(r, &s.found)
	}
	if err != nil {
		return err
	}
	if s.isSeek {
		err = fs.cache.SyncSizeAtSeek(volume.Caller{Request: r}, s.open, &s.found)
	} else {
		fs.cache.SyncSizeAtStat(volume.Caller{Request: r}, s.node, s.open, &s.found, start)
	}
	if err == nil && s.node.Tree == fstree.Tree(fs.volume) && !s.isHidden {
		s.noteShownSize(r)
	}
	return err
}

// getRelation returns the closest relation that the stat may have to h, and false if it concerns h in no case.
func (s *statRequest) getRelation(h *volume.Handle, threadID uint32) (readpass.Relation, bool) {
	switch {
	case s.own != nil:
		return readpass.Own, h == s.own
	case h.Node == s.node && !s.isByPath:
		return readpass.Own, true
	case h.Node == s.node || h.OpenerThreadID == threadID:
		return readpass.ByPath, h.Node == s.node || s.mayFollowLookup
	}
	return readpass.Unrelated, s.mayFollowLookup
}

// identify finds out which call has sent r. It inspects the caller only if the reply is new to a descriptor.
func (s *statRequest) identify(r *request) (err error) {
	if s.isSeek {
		s.own, _ = s.open.Descriptor.(*volume.Handle)
		return nil
	} else if s.node.Tree != fstree.Tree(s.fs.volume) {
		return nil
	}
	isNeeded := false
	s.fs.volume.VisitReaders(s.found.FileID, func(h *volume.Handle) {
		closest, isConcerned := s.getRelation(h, r.Pid)
		isNeeded = isNeeded || isConcerned && h.Pass.NeedsRelation(&s.found.Info, closest)
	})
	if !isNeeded {
		return nil
	}
	// Doubt can only cause a refusal, so a caller that cannot be inspected needs no error.
	call, inspectionErr := callers.Inspect(r)
	if inspectionErr != nil || !call.StatsDescriptor() {
		s.isByPath = inspectionErr == nil && call.IsKnown()
		s.isHidden = s.isByPath && !call.StatsPath()
		return nil //nolint:nilerr // See above.
	}
	s.mayFollowLookup = false
	open := s.open
	if s.fs.nodes.GetOpenCount(s.node) > 1 {
		open, _ = s.fs.identifyDescriptor(r, s.node)
	}
	if volume.GetOpenedFile(open) == nil {
		return nil
	}
	s.own = open.Descriptor.(*volume.Handle)
	if open != s.open {
		s.open = open
		s.found, err = s.stat(r)
	}
	return err
}

// noteShownSize gives the size to each descriptor of the file whose user may read exactly that much.
func (s *statRequest) noteShownSize(r *request) {
	stat := readpass.Stat{Info: &s.found.Info, Buffer: s.found.WriteBuffer, ThreadID: r.Pid}
	s.fs.volume.VisitReaders(s.found.FileID, func(h *volume.Handle) {
		relation, isConcerned := s.getRelation(h, r.Pid)
		if relation == readpass.Own && s.own == nil {
			relation = readpass.Possible
		}
		if isConcerned {
			h.Pass.NoteStat(stat, relation)
		}
	})
	s.fs.cache.NoteShownVersion(s.node, s.open, s.found.Version)
}

// findStateAtLookup returns nil unless r is a stat by path, and the file has lost
// its name since the lookup. The path may then never have had s.found. The first result is ESTALE,
// and the kernel repeats the call. That of the repetition is the state at its lookup.
func (s *statRequest) findStateAtLookup(r *request) (*fstree.Entry, error) {
	preceding := s.fs.nodes.Selector.TakeStatContext(r.Pid, s.node, &s.found)
	s.mayFollowLookup = preceding.MayFollowLookup
	if !preceding.HasLeftName {
		return nil, nil
	} else if preceding.IsRepeated {
		return preceding.FoundAtLookup, nil
	}
	if call, err := callers.Inspect(r); err != nil || !call.StatsPath() {
		return nil, nil //nolint:nilerr // The call may be an fstat, which the kernel does not repeat.
	}
	s.fs.nodes.Selector.RedirectStat(r.Pid)
	return nil, unix.ESTALE
}
