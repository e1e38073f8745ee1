package filelock

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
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

// lockHolder is the local origin of a lock.
type lockHolder struct {
	descriptor Descriptor
	processID  uint32
	groupID    int
	fence      *Fence
}

// lockedFile is this mount's locks in one file.
type lockedFile struct {
	id  uint64
	key string
	// userCount counts calls and timers. Manager.mutex guards it.
	userCount int
	closes    closeQueue
	isWatched atomic.Bool
	// hasFailedPublication says that the table may name locks that have been freed.
	hasFailedPublication atomic.Bool

	mutex   *semaphore.Weighted
	session *session
	locks   []lockRange
	// changed is closed when locks changes.
	changed chan struct{}
	// isInTable says that the table may name session. isPublished says that it has
	// exactly locks; otherwise isDelegated holds or a publication is due.
	isInTable, isPublished, isDelegated bool
	// The times are clock times.
	delegatedAt, changedAt, contendedAt time.Duration
	isMaintained                        bool
	// A free lock has been kept for the waiter with yieldedTicket since yieldedAt.
	yieldedTicket uint64
	yieldedAt     time.Duration
}

// Manager holds the locks of one mount.
type Manager struct {
	volume       *Volume
	sessionMutex *semaphore.Weighted
	session      atomic.Pointer[session]
	lastUsedAt   atomic.Int64
	// fileCount is len(files) plus the number of lost fences.
	fileCount atomic.Int32

	mutex sync.Mutex
	files map[uint64]*lockedFile
	// fences holds, by process group, the oldest fence that still has locks.
	fences map[int][]*Fence
	// lostFences has the FileID of each fence of AddLostFence.
	lostFences   map[*Fence]uint64
	observations map[uint64]observation
	// interruptedCalls maps a lockCallIdentity to its *queuedCall.
	interruptedCalls sync.Map
}

// NewManager returns a manager without locks.
func NewManager(v *Volume) *Manager {
	return &Manager{
		volume: v, sessionMutex: semaphore.NewWeighted(1), files: make(map[uint64]*lockedFile),
		fences: make(map[int][]*Fence), lostFences: make(map[*Fence]uint64),
		observations: make(map[uint64]observation),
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

func (m *Manager) newLockedFile(fileID uint64) *lockedFile {
	return &lockedFile{
		id: fileID, key: m.volume.GetInternalKey("locks", strconv.FormatUint(fileID, 16)),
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
		f = m.newLockedFile(fileID)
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
	for clock.Sleep(v.Context, delegationIdleTime/2) == nil && f.mutex.Acquire(v.Context, 1) == nil {
		now := clock.Now()
		isIdle := len(f.locks) == 0 && now-f.changedAt > delegationIdleTime
		if f.isInTable && !f.isPublished && (!f.isDelegated || isIdle || now-f.delegatedAt > DelegationTime) {
			v.RunInBackground("publish locks", func(w waiter) error { return m.publishLocks(w, f) })
		}
		if (f.isPublished || !f.isInTable) && now-f.contendedAt >= contentionTime {
			f.isMaintained = false
			m.releaseFile(f)
			return
		}
		f.mutex.Release(1)
	}
}

// setLocks replaces the local locks of f and updates the fences.
func (m *Manager) setLocks(f *lockedFile, locks []lockRange) {
	f.closes.removeUnusedWatches(locks)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, held := range locks {
		holder := held.holder
		if holder.fence == nil {
			fences := m.fences[holder.groupID]
			if len(fences) == 0 || fences[len(fences)-1].session != f.session {
				fences = append(fences, &Fence{session: f.session})
			}
			m.fences[holder.groupID], holder.fence = fences, fences[len(fences)-1]
		}
		holder.fence.lockCount.Add(1)
		holder.descriptor.AddLockCount(1, holder.groupID)
	}
	for _, held := range f.locks {
		holder := held.holder
		if holder.fence.session.isLost.Load() {
			holder.fence.isBroken.Store(true)
		}
		m.releaseFence(holder.fence, holder.groupID)
		holder.descriptor.AddLockCount(-1, holder.groupID)
	}
	close(f.changed)
	f.locks, f.changed, f.changedAt, f.isPublished = locks, make(chan struct{}), clock.Now(), false
}

// getLiveLocks returns the locks of f's session. Those of a lost session stay in
// f.locks until their holders unlock, so that their writes stay fenced.
func (f *lockedFile) getLiveLocks(locks []lockRange) []lockRange {
	return slices.DeleteFunc(slices.Clone(locks), func(held lockRange) bool { return held.sessionID != f.session.id })
}

// readTable returns the locks of the other sessions. It also reads the queue of
// call, unless that is nil.
func (m *Manager) readTable(w waiter, f *lockedFile, call *queuedCall) (table lockTable, version clientcore.Version, err error) {
	reads := []clientcore.ReadRequest{{Key: f.key, Length: clientcore.ToEnd}}
	if call != nil {
		reads = append(reads, clientcore.ReadRequest{Key: call.key, Length: queueSlotCount * queueSlotSize})
	}
	results, err := m.volume.Client.ReadMany(w.GetContext(), reads...)
	if err != nil {
		return table, 0, err
	} else if results[0].Exists() {
		err = codec.Decode(results[0].Data, &table)
	}
	if call != nil {
		call.waiters = decodeLockQueue(results[1].Data)
		if len(call.waiters) > 0 {
			f.contendedAt = clock.Now()
		}
	}
	if f.session != nil {
		table.removeSession(f.session.id)
	}
	if table.delegateID != 0 || len(table.locks) > 0 {
		f.contendedAt = clock.Now()
	}
	return table, results[0].Version, err
}

// writeTable returns clientcore.ErrConflict if the table no longer has version.
func (m *Manager) writeTable(w waiter, f *lockedFile, table *lockTable, version clientcore.Version) error {
	mutation := clientcore.Delete(f.key)
	if table.delegateID != 0 || len(table.locks) > 0 {
		mutation = clientcore.Put(f.key, clientcore.Bytes(codec.Append(nil, table)))
	}
	_, err := m.volume.Commit(w, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfExists(f.session.key), clientcore.IfVersion(f.key, version)},
		Mutations:  []clientcore.Mutation{mutation},
	})
	// After an unknown outcome the table may name locks that nobody holds.
	if f.session.isMissingIn(err) || errors.Is(err, clientcore.ErrUnknownOutcome) {
		f.session.isLost.Store(true)
	} else if errors.Is(err, clientcore.ErrConflict) {
		f.contendedAt = clock.Now()
	}
	return err
}

// publishLocks writes the local locks to the table and ends a delegation.
func (m *Manager) publishLocks(w waiter, f *lockedFile) (err error) {
	defer func() { f.hasFailedPublication.Store(err != nil) }()
	f.isDelegated = false
	for f.isInTable && !f.isPublished && !f.session.isLost.Load() {
		table, version, err := m.readTable(w, f, nil)
		if err != nil {
			return err
		}
		live := f.getLiveLocks(f.locks)
		table.locks = append(table.locks, live...)
		if err := m.writeTable(w, f, &table, version); err == nil {
			f.isPublished, f.isInTable = true, len(live) > 0
		} else if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	f.isInTable = f.isInTable && !f.session.isLost.Load()
	return nil
}

// obstacle is what keeps a lock from being granted.
type obstacle struct {
	// lock is nil if the outcome is not known yet.
	lock *lockRange
	// changed is closed when a local lock changes.
	changed <-chan struct{}
}

// findObstacle returns nil if requested is compatible with every live lock. It
// returns the other sessions' table unless f is delegated.
func (m *Manager) findObstacle(w waiter, f *lockedFile, call *queuedCall, requested *lockRange) (*obstacle, *lockTable, clientcore.Version, error) {
	if f.session != nil && !f.session.isLost.Load() {
		if held := findConflict(f.getLiveLocks(f.locks), requested); held != nil || f.isDelegated {
			if held == nil {
				return nil, nil, 0, nil
			}
			return &obstacle{held, f.changed}, nil, 0, nil
		}
	}
	table, version, err := m.readTable(w, f, call)
	for err == nil {
		held, sessionID := findConflict(table.locks, requested), table.delegateID
		if held != nil {
			sessionID = held.sessionID
		} else if sessionID == 0 {
			return nil, &table, version, nil
		}
		var state sessionState
		state, err = m.checkSession(w, sessionID)
		if err == nil && state != sessionDead {
			if state == sessionOverdue {
				held = nil
			}
			return &obstacle{lock: held}, nil, 0, nil
		}
		table.removeSession(sessionID)
	}
	return nil, nil, 0, err
}

// tryLock grants requested or returns its obstacle.
func (m *Manager) tryLock(r *request, f *lockedFile, call *queuedCall, requested *lockRange) (*obstacle, error) {
	for {
		s, err := m.getSession(r)
		if err != nil {
			return nil, err
		}
		if f.session != s {
			f.session, f.isInTable, f.isDelegated = s, false, false
		}
		requested.sessionID = s.id
		blocking, table, version, err := m.findObstacle(r, f, call, requested)
		if blocking != nil || err != nil {
			return blocking, err
		}
		if table != nil && call.mustYield(f, append(f.getLiveLocks(f.locks), table.locks...), requested) {
			return &obstacle{}, nil
		}
		descriptors, err := f.findDescriptorsToWatch(r, requested)
		if err != nil {
			return nil, err
		}
		locks := addRange(f.locks, *requested)
		if len(locks) > maxLocksPerFile {
			return nil, unix.ENOLCK
		}
		if !requested.isExclusive {
			// The lock may replace an exclusive one.
			err = f.commitWrites(r, locks)
		}
		if err != nil {
			return nil, err
		}
		if table != nil {
			isDelegated := f.addLocksOrDelegate(table, locks)
			if err := m.writeTable(r, f, table, version); errors.Is(err, clientcore.ErrConflict) {
				continue
			} else if err != nil {
				return nil, toLockError(err)
			}
			f.isInTable, f.isDelegated, f.delegatedAt = true, isDelegated, clock.Now()
		}
		m.setLocks(f, locks)
		f.isPublished = !f.isDelegated
		if len(descriptors) > 0 {
			f.closes.addWatches(requested.owner, descriptors)
			go m.watchCloses(f)
		}
		return nil, nil
	}
}

// addLocksOrDelegate adds locks to the other sessions' table, or returns true after making it
// a delegation. contendedAt may have expired since the read, during the takeover of a dead session.
func (f *lockedFile) addLocksOrDelegate(table *lockTable, locks []lockRange) bool {
	if len(table.locks) == 0 && clock.Now()-f.contendedAt >= contentionTime {
		table.delegateID = f.session.id
		return true
	}
	table.locks = append(table.locks, f.getLiveLocks(locks)...)
	return false
}

// commitWrites commits the writes that were made under those of f.locks that remaining lacks.
// A lock may protect other files than its own.
func (f *lockedFile) commitWrites(w waiter, remaining []lockRange) error {
	isRemaining := make(map[lockRange]bool, len(remaining))
	for _, held := range remaining {
		held.isClosing = false
		isRemaining[held] = true
	}
	release := Release{FileID: f.id, StartedAt: clock.Now()}
	for _, held := range f.locks {
		held.isClosing = false
		if isRemaining[held] {
			continue
		}
		release.ProcessID, release.IsExclusive = held.holder.processID, held.isExclusive
		err := held.holder.descriptor.CommitWrites(w, release)
		if err == nil {
			err = held.holder.fence.commitWrites(w, release)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reduceLocks frees the local locks that remaining lacks, or none after an error. A publication
// that fails is repeated in the background.
func (m *Manager) reduceLocks(w waiter, f *lockedFile, remaining []lockRange) error {
	if slices.Equal(remaining, f.locks) {
		return nil
	}
	err := f.commitWrites(w, remaining)
	if err != nil {
		return err
	}
	m.setLocks(f, remaining)
	if !f.isDelegated {
		_ = m.publishLocks(w, f)
	}
	return nil
}

// unlockRange removes a range of its owner, whichever session it was taken in.
func unlockRange(locks []lockRange, removed lockRange) []lockRange {
	for _, held := range locks {
		removed.sessionID = held.sessionID
		locks = removeRange(locks, &removed)
	}
	return locks
}

func getWholeFile(owner uint64) lockRange { return lockRange{owner: owner, end: math.MaxInt64} }

func getPollDelay() time.Duration { return lockPollInterval/2 + rand.N(lockPollInterval) }
