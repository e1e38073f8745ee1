package filelock

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// DelegationTime is how long a mount grants a file's locks without commits.
	// Other mounts wait for that long at most.
	DelegationTime = 500 * time.Millisecond
	// delegationIdleTime is how long a delegation outlives the last lock.
	delegationIdleTime = 25 * time.Millisecond
	// contentionTime is how long a mount does without delegations after it has
	// met another mount at a file.
	contentionTime = 2 * time.Second
	// lockPollInterval is the mean period at which a waiter reads the lock table.
	lockPollInterval = 10 * time.Millisecond
	// maxLockedFiles bounds the files that one mount holds locks in.
	maxLockedFiles = 65536
)

// lockedFile is this mount's locks in one file.
type lockedFile struct {
	id uint64
	// userCount counts calls and timers. Manager.mutex guards it.
	userCount int
	closes    closeQueue
	isWatched atomic.Bool
	// hasFailedPublication says that the table may name locks that have been freed.
	hasFailedPublication atomic.Bool
	// isPublicationDue says that locks have been freed without a delegation, and that no publication has ended since.
	isPublicationDue atomic.Bool
	// hasUnpublishedRelease says that a lock has been freed, and that writes which were made under it may be uncommitted.
	hasUnpublishedRelease atomic.Bool
	// releasedLockers describes those locks, unless a predecessor has freed one. Manager.mutex guards it.
	releasedLockers map[Locker]bool
	// Manager.mutex guards drops.
	drops []droppedWrite

	mutex *semaphore.Weighted
	// Changes of session, directory and locks also require Manager.mutex.
	session *session
	// directory is the prefix of the second table at the latest write.
	directory string
	// isInFileTable says that the file table is known to be as recent as the others. It changes under both mutexes.
	isInFileTable bool
	// formerDirectories has the earlier values of directory since the latest write with a known outcome.
	formerDirectories []string
	locks             []lockRange
	// changed is closed when locks changes.
	changed chan struct{}
	// isInTable says that the table may name session. isPublished says that it has
	// exactly locks; otherwise isDelegated holds or a publication is due.
	isInTable, isPublished, isDelegated bool
	// The times are clock times.
	delegatedAt, changedAt, contendedAt time.Duration
	isMaintained                        bool
	// yield belongs to the waiter for which a free lock is kept.
	yield yieldTimer
}

// Manager holds the locks of one mount.
type Manager struct {
	volume       *Volume
	sessionMutex *semaphore.Weighted
	session      atomic.Pointer[session]
	lastUsedAt   atomic.Int64
	recovery     *recovery
	processes    processCache
	tables       tableStore
	calls        callTable
	former       formerMounts
	// fileCount is len(files).
	fileCount atomic.Int32

	mutex   sync.Mutex
	files   map[uint64]*lockedFile
	holders holderSet
	// requests has those of the running lock calls, by file ID.
	requests map[uint64]map[*queuedCall]pendingRequest
	// fences has those of buffered changes.
	fences map[*Fence]bool
	// observations is indexed by the key of a session.
	observations map[string]observation
}

// NewManager returns a manager without locks.
func NewManager(v *Volume) *Manager {
	return &Manager{
		volume: v, sessionMutex: semaphore.NewWeighted(1), files: make(map[uint64]*lockedFile),
		holders: holderSet{volume: v, live: make(map[*lockHolder]bool), lost: make(map[*lockHolder]bool), records: newLockerRecords()},
		tables:  tableStore{volume: v}, calls: callTable{volume: v},
		fences: make(map[*Fence]bool), processes: newProcessCache(),
		observations: make(map[string]observation), requests: make(map[uint64]map[*queuedCall]pendingRequest),
	}
}

// acquireMutex asks for the context of w only if it has to wait.
func acquireMutex(w waiter, mutex *semaphore.Weighted) error {
	if mutex.TryAcquire(1) {
		return nil
	}
	return mutex.Acquire(w.GetContext(), 1)
}

// findFile returns nil unless the file has locks or lock calls.
func (m *Manager) findFile(fileID uint64) *lockedFile {
	if fileID == 0 || m.fileCount.Load() == 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.files[fileID]
}

func (v *Volume) newLockedFile(fileID uint64) *lockedFile {
	return &lockedFile{
		id: fileID, directory: v.AccessPrefix,
		mutex: semaphore.NewWeighted(1), changed: make(chan struct{}), contendedAt: -contentionTime,
	}
}

// acquireFile returns the locked state of a file, for releaseFile.
func (m *Manager) acquireFile(w waiter, fileID uint64) (*lockedFile, error) {
	m.mutex.Lock()
	f := m.files[fileID]
	if f == nil {
		if len(m.files) >= maxLockedFiles {
			m.mutex.Unlock()
			return nil, unix.ENOLCK
		}
		f = m.volume.newLockedFile(fileID)
		m.files[fileID] = f
		m.fileCount.Add(1)
	}
	f.userCount++
	m.mutex.Unlock()
	if err := acquireMutex(w, f.mutex); err != nil {
		// The maintainer, which holds the state of a busy file, drops it later.
		m.mutex.Lock()
		defer m.mutex.Unlock()
		f.userCount--
		return nil, err
	}
	return f, nil
}

// releaseFile unlocks f, and leaves what remains to be done to a maintainer.
func (m *Manager) releaseFile(f *lockedFile) {
	defer f.mutex.Release(1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isContended := clock.Now()-f.contendedAt < contentionTime
	if !f.isMaintained && (f.isInTable && !f.isPublished || isContended) && m.volume.Context.Err() == nil {
		f.isMaintained = true
		go m.maintainFile(f)
		return
	}
	f.userCount--
	if f.userCount == 0 && len(f.locks) == 0 {
		delete(m.files, f.id)
		m.fileCount.Add(-1)
	}
}

// maintainFile ends a delegation, and repeats a publication that failed.
func (m *Manager) maintainFile(f *lockedFile) {
	v := m.volume
	for isDone := false; !isDone && clock.Sleep(v.Context, delegationIdleTime/2) == nil; {
		// A handover changes f without its mutex, while no background task runs.
		v.RunInBackground("maintain locks", func(waiter) error {
			err := f.mutex.Acquire(v.Context, 1)
			isDone = err != nil || m.maintainAcquiredFile(f)
			return err
		})
	}
}

// maintainAcquiredFile is one step of maintainFile. It unlocks f.mutex.
func (m *Manager) maintainAcquiredFile(f *lockedFile) (isDone bool) {
	now := clock.Now()
	isIdle := len(f.locks) == 0 && now-f.changedAt > delegationIdleTime
	if f.isInTable && !f.isPublished && (!f.isDelegated || isIdle || now-f.delegatedAt > DelegationTime) {
		m.volume.RunInBackground("publish locks", func(w waiter) error { return m.publishLocks(w, f) })
	}
	if (f.isPublished || !f.isInTable) && now-f.contendedAt >= contentionTime {
		f.isMaintained = false
		m.releaseFile(f)
		return true
	}
	f.mutex.Release(1)
	return false
}

// getLiveLocks returns the locks of f's session. Those of a lost session stay in
// f.locks until their holders unlock, so that the mount stays fenced.
func (f *lockedFile) getLiveLocks(locks []lockRange) []lockRange {
	return slices.DeleteFunc(slices.Clone(locks), func(held lockRange) bool { return held.sessionID != f.session.id })
}

// publishLocks writes the local locks to the table and ends a delegation.
func (m *Manager) publishLocks(w waiter, f *lockedFile) (err error) {
	turn := newTableTurn(m.volume)
	defer func() {
		turn.finish()
		f.hasFailedPublication.Store(err != nil)
		f.isPublicationDue.Store(false)
	}()
	f.isDelegated = false
	for m.followSession(f); f.isInTable && !f.isPublished; m.followSession(f) {
		if f.session.isLost.Load() {
			if err := m.refreshSession(w, f.session); err != nil {
				return err
			}
			continue
		}
		if err := m.commitOtherWrites(w, f); err != nil {
			return err
		}
		tables, err := m.tables.readTables(w, f, nil)
		if err != nil {
			return err
		}
		live := f.getLiveLocks(f.locks)
		isExact, err := m.writeLocks(w, f, tables, turn, live, false)
		if err == nil {
			// The maintainer removes the entries of requests that are not granted.
			f.isPublished, f.isInTable = isExact, len(live) > 0 || !isExact
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	return nil
}

// publishReleases follows reduceLocks. A publication that fails is repeated in the background.
func (m *Manager) publishReleases(w waiter, f *lockedFile) {
	if f.isPublicationDue.Load() && !f.isDelegated {
		_ = m.publishLocks(w, f)
	}
}

// obstacle is what keeps a lock from being granted.
type obstacle struct {
	// lock is nil if the outcome is not known yet.
	lock *lockRange
	// changed is closed when a local lock changes.
	changed <-chan struct{}
	// sessionKey is set for a lock of another mount.
	sessionKey string
}

// findObstacle returns nil if requested is compatible with every live lock. It then
// returns the other sessions' tables unless f is delegated.
func (m *Manager) findObstacle(w waiter, f *lockedFile, call *queuedCall, requested *lockRange) (*obstacle, *tableSet, error) {
	if f.session != nil && !f.session.isLost.Load() {
		if held := findConflict(f.getLiveLocks(f.locks), requested); held != nil || f.isDelegated {
			if held == nil {
				return nil, nil, nil
			}
			return &obstacle{lock: held, changed: f.changed}, nil, nil
		}
	}
	tables, err := m.tables.readTables(w, f, call)
	if err != nil {
		return nil, nil, err
	}
	for _, table := range tables.getTables() {
		blocking, err := m.findTableObstacle(w, table, requested)
		if blocking != nil || err != nil {
			return blocking, nil, err
		}
	}
	return nil, tables, nil
}

// findTableObstacle removes the dead sessions that it meets from table.
func (m *Manager) findTableObstacle(w waiter, table *storedTable, requested *lockRange) (*obstacle, error) {
	for {
		held, sessionID := findConflict(table.locks, requested), table.delegateID
		if held != nil {
			sessionID = held.sessionID
		} else if sessionID == 0 {
			return nil, nil
		}
		sessionKey := table.getSessionKey(sessionID)
		state, err := m.checkSession(w, sessionKey)
		switch {
		case err != nil:
			return nil, err
		case state == sessionOverdue:
			return &obstacle{}, nil
		case state == sessionAlive:
			return &obstacle{lock: held, sessionKey: sessionKey}, nil
		}
		table.removeSession(sessionID)
		table.deadSessionIDs = append(table.deadSessionIDs, sessionID)
	}
}

// tryLock grants requested or returns its obstacle.
func (m *Manager) tryLock(r *request, f *lockedFile, call *queuedCall, requested *lockRange) (*obstacle, error) {
	turn := newTableTurn(m.volume)
	defer turn.finish()
	for {
		s, err := m.getSession(r)
		if err != nil {
			return nil, err
		}
		m.followSession(f)
		if !m.joinSession(f, s) {
			continue
		}
		requested.sessionID = s.id
		if slices.ContainsFunc(f.locks, func(held lockRange) bool {
			return held.sessionID != s.id && held.owner == requested.owner && held.isFlock && requested.isFlock
		}) {
			// A wait would free the lost lock, and so its fence. That of an fcntl lock stays.
			return nil, unix.ENOLCK
		}
		blocking, tables, err := m.findObstacle(r, f, call, requested)
		if blocking != nil || err != nil {
			return blocking, err
		}
		if tables != nil && call.mustYield(f, append(f.getLiveLocks(f.locks), tables.getLocks()...), requested) {
			return &obstacle{}, nil
		}
		descriptors, err := f.findDescriptorsToWatch(r, requested)
		if err != nil {
			return nil, err
		}
		requested.holder.heldSince = f.getHeldSince(requested)
		locks := addRange(f.locks, *requested)
		if len(locks) > maxLocksPerFile {
			return nil, unix.ENOLCK
		}
		if !requested.isExclusive {
			// The lock may replace an exclusive one.
			err = m.commitHolderWrites(r, f, locks)
		}
		if err == nil && tables != nil {
			err = m.commitOtherWrites(r, f)
		}
		if err != nil {
			return nil, err
		}
		if err := m.grantLock(r, f, tables, turn, requested, locks); errors.Is(err, clientcore.ErrConflict) {
			continue
		} else if err != nil {
			return nil, toLockError(err)
		}
		if len(descriptors) > 0 {
			f.closes.addWatches(requested.owner, descriptors)
			go m.watchCloses(f)
		}
		return nil, nil
	}
}

// joinSession makes s the session of f, unless it has been lost meanwhile.
func (m *Manager) joinSession(f *lockedFile, s *session) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.isLost.Load() {
		return false
	}
	f.session = s
	return true
}

// getHeldSince returns the clock time since which the owner of requested has had a lock on f, or the current time.
func (f *lockedFile) getHeldSince(requested *lockRange) time.Duration {
	since := clock.Now()
	for _, held := range f.locks {
		if held.hasSameOwner(requested) {
			since = min(since, held.holder.heldSince)
		}
	}
	return since
}

// grantLock gives f the locks that result from requested. tables is nil if f is delegated. After an error the tables
// still cover f.locks, whatever the outcome of a commit: they learn of a downgrade only once it has been granted.
func (m *Manager) grantLock(w waiter, f *lockedFile, tables *tableSet, turn *tableTurn, requested *lockRange, locks []lockRange) error {
	releaseRecord, err := m.recordLocker(requested.holder.Locker)
	defer releaseRecord()
	if err == nil && m.volume.IsReplaced() {
		err = errReplaced
	}
	if err != nil {
		m.volume.ReportUnrecordedLock(err)
		return unix.ENOLCK
	}
	err = f.session.cancelUndecidedCommits(w, m.volume.Client)
	isDelegated, isWritten, isExact := tables == nil, false, false
	switch {
	case err != nil || isDelegated:
	case isDowngrade(f.locks, requested):
		if !isCovered(f.locks, requested) {
			_, err = m.writeLocks(w, f, tables, turn, append(f.getLiveLocks(f.locks), *requested), true)
		}
	case f.tryDelegation(tables):
		isDelegated, isWritten = true, true
		err = m.writeTables(w, f, tables, turn)
	default:
		isWritten = true
		isExact, err = m.writeLocks(w, f, tables, turn, f.getLiveLocks(locks), true)
	}
	if err != nil {
		return err
	}
	if isWritten {
		f.isInTable, f.isDelegated, f.delegatedAt = true, isDelegated, clock.Now()
	}
	m.setLocks(f, locks)
	f.isPublished = isExact
	if !isDelegated && !isWritten {
		// A publication that fails is repeated in the background.
		_ = m.publishLocks(w, f)
	}
	return nil
}

// tryDelegation makes the other sessions' tables a delegation, unless f is contended. contendedAt
// may have expired since the read, during the takeover of a dead session.
func (f *lockedFile) tryDelegation(tables *tableSet) (isDelegated bool) {
	if len(tables.getLocks()) > 0 || clock.Now()-f.contendedAt < contentionTime {
		return false
	}
	for _, table := range tables.current {
		table.delegateID = f.session.id
	}
	return true
}

// reduceLocks frees the local locks that remaining lacks, or none after an error. Other mounts see that after publishReleases.
func (m *Manager) reduceLocks(w waiter, f *lockedFile, remaining []lockRange) error {
	if slices.Equal(remaining, f.locks) {
		return nil
	}
	err := m.commitHolderWrites(w, f, remaining)
	if err != nil {
		return err
	}
	m.setLocks(f, remaining)
	if !f.isDelegated {
		f.isPublicationDue.Store(true)
	}
	return nil
}

// unlockRange removes a range of its owner, whichever session it was taken in.
func unlockRange(locks []lockRange, removed lockRange) []lockRange {
	for index, held := range locks {
		if index == 0 || held.sessionID != removed.sessionID {
			removed.sessionID = held.sessionID
			locks = removeRange(locks, &removed)
		}
	}
	return locks
}

func getWholeFile(owner uint64) lockRange { return lockRange{owner: owner, end: math.MaxInt64} }

func getPollDelay() time.Duration { return lockPollInterval/2 + rand.N(lockPollInterval) }
