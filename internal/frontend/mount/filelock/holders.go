package filelock

import (
	"slices"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// lockOrigin has what /proc needs to find the open file description of a lock. It does not show FUSE locks.
type lockOrigin struct {
	fence  *Fence
	fileID uint64
	// processID took the lock, and is zero if that is unknown.
	processID, openerThreadID uint32
	isInheritable             bool
	// isFcntl is false after a crash of the worker.
	isFcntl bool
}

// getLockOrigins omits the locks of the fences in excluded.
func (m *Manager) getLockOrigins(excluded []*Fence) map[lockOrigin]bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	origins := make(map[lockOrigin]bool)
	addOrigin := func(origin lockOrigin) {
		if !slices.Contains(excluded, origin.fence) {
			origins[origin] = true
		}
	}
	for fileID, f := range m.files {
		for _, held := range f.locks {
			holder := held.holder
			addOrigin(lockOrigin{holder.fence, fileID, holder.processID, holder.descriptor.GetOpenerThreadID(), holder.isInheritable, !held.isFlock})
		}
	}
	for _, origin := range m.lostFences {
		addOrigin(origin)
	}
	return origins
}

// holderSearch keeps the descriptors that one request has read, by thread and inode number.
type holderSearch struct {
	r      *request
	volume *Volume
	files  map[uint32]map[uint64][]int32
	// processIDs is indexed by thread ID, and has zero for a thread that has exited.
	processIDs map[uint32]uint32
	// isForRead says that the result fences no commit.
	isForRead bool
}

func (s *holderSearch) getProcessID(threadID uint32) uint32 {
	processID, isKnown := s.processIDs[threadID]
	if !isKnown {
		processID = uint32(callers.ReadStatus(threadID).GetNumber("Tgid", 10))
		s.processIDs[threadID] = processID
	}
	return processID
}

// listLineage returns threadID and then its ancestors.
func listLineage(threadID uint32) (ids []uint32) {
	for id := threadID; id != 0; id = uint32(callers.ReadStatus(id).GetNumber("PPid", 10)) {
		ids = append(ids, id)
	}
	return ids
}

func (s *holderSearch) getDescriptors(threadID uint32, fileID uint64) (_ []int32, err error) {
	if s.files[threadID] == nil {
		s.files[threadID], err = callers.ListOpenFiles(s.r.GetContext(), threadID)
	}
	return s.files[threadID][fileID], err
}

// hasKeptDescription reports whether the thread, which took the lock or opened it, still has the lock's
// description among numbers: it has more descriptions of the file than the other opens can account for.
func (s *holderSearch) hasKeptDescription(threadID uint32, numbers []int32, origin lockOrigin) (bool, error) {
	processID, openerIDs := s.getProcessID(threadID), s.volume.ListOpenerThreads(origin.fileID)
	if index := slices.Index(openerIDs, origin.openerThreadID); index >= 0 {
		openerIDs = slices.Delete(openerIDs, index, index+1)
	}
	surplusCount := callers.CountDescriptions(threadID, numbers)
	for _, openerID := range openerIDs {
		if s.getProcessID(openerID) == processID {
			surplusCount--
		} else if origin.isInheritable {
			openerNumbers, err := s.getDescriptors(openerID, origin.fileID)
			if err != nil {
				return false, err
			}
			if s.isForRead {
				// Each reader's description is listed from its close until its RELEASE request.
				if callers.SharesDescription(threadID, numbers, openerID, openerNumbers) {
					surplusCount--
				}
			} else if len(openerNumbers) == 0 || callers.MayShareDescription(threadID, numbers, openerID, openerNumbers) {
				surplusCount--
			}
		}
	}
	return surplusCount > 0, nil
}

// hasDescription reports whether the thread shares a description of the locked file with the process that
// took the lock or opened it. If neither is known to have the lock's description, each one may be that.
func (s *holderSearch) hasDescription(threadID uint32, origin lockOrigin) (bool, error) {
	numbers, err := s.getDescriptors(threadID, origin.fileID)
	if len(numbers) == 0 {
		return false, err
	}
	isComparable := false
	for _, otherID := range []uint32{origin.processID, origin.openerThreadID} {
		otherNumbers, err := s.getDescriptors(otherID, origin.fileID)
		if err != nil || callers.MayShareDescription(threadID, numbers, otherID, otherNumbers) {
			return err == nil, err
		}
		if !isComparable && len(otherNumbers) > 0 {
			isComparable, err = s.hasKeptDescription(otherID, otherNumbers, origin)
			if err != nil {
				return false, err
			}
		}
	}
	return !isComparable, nil
}

// AppendHolderFences adds to fences those of the locks whose description is open in the thread of r
// or in one of its ancestors.
func (m *Manager) AppendHolderFences(r *request, fences []*Fence) ([]*Fence, error) {
	return m.appendOriginFences(r, fences, m.getLockOrigins(fences), false)
}

func (m *Manager) appendOriginFences(r *request, fences []*Fence, origins map[lockOrigin]bool, isForRead bool) ([]*Fence, error) {
	if len(origins) == 0 {
		return fences, nil
	}
	search := holderSearch{r, m.volume, make(map[uint32]map[uint64][]int32), make(map[uint32]uint32), isForRead}
	for _, id := range listLineage(r.Pid) {
		for origin := range origins {
			if !slices.Contains(fences, origin.fence) {
				isHolder, err := search.hasDescription(id, origin)
				if err != nil {
					return nil, err
				} else if !isHolder {
					continue
				}
				fences = append(fences, origin.fence)
			}
			delete(origins, origin)
		}
	}
	return fences, nil
}
