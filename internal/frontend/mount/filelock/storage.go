package filelock

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount records each lock in up to three tables, in one commit. The file table is named by the FileID alone, so every
// credential finds it wherever the file moves. It needs protocol.V5. The two others, under the prefix of the mount's
// credential and under the file's directory, are all that older mounts read. They are also out of reach of a
// credential that knows the FileID but has no access to the file.
const tableArea, queueArea = "locks", "lock-queues"

func getInternalKey(area, prefix string, id uint64) string {
	return clientcore.ReservedPrefix + area + "/" + prefix + strconv.FormatUint(id, 16)
}

// tableStore reads and writes the tables.
type tableStore struct {
	volume *Volume
	// hasFileTables says that the cluster's version has reached protocol.V5.
	hasFileTables atomic.Bool
}

// storedTable is the table under prefix, without the locks of this mount.
type storedTable struct {
	lockTable
	prefix  string
	version clientcore.Version
	// deadSessionIDs has the sessions that have been removed from this copy because they are dead.
	deadSessionIDs []uint64
	// ownEntries and isOwnDelegation describe what has been removed of this mount.
	ownEntries      entrySet
	isOwnDelegation bool
}

func (t *storedTable) getKey(fileID uint64) string {
	if t.isFileTable {
		return getInternalKey(clientwire.FileLockArea, "", fileID)
	}
	return getInternalKey(tableArea, t.prefix, fileID)
}

// addWrite makes transaction store t, unless that has changed since it was read.
func (t *storedTable) addWrite(transaction *clientcore.Transaction, fileID uint64) {
	key := t.getKey(fileID)
	mutation := clientcore.Delete(key)
	if !t.isEmpty() {
		mutation = clientcore.Put(key, clientcore.Bytes(codec.Append(nil, &t.lockTable)))
	}
	transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(key, t.version))
	transaction.Mutations = append(transaction.Mutations, mutation)
}

func (t *storedTable) getSessionKey(sessionID uint64) string {
	prefix := t.prefix
	if index := slices.IndexFunc(t.sessions, func(s tableSession) bool { return s.id == sessionID }); index >= 0 {
		prefix = cmp.Or(t.sessions[index].prefix, prefix[:min(len(prefix), int(t.sessions[index].prefixLength))])
	}
	return getInternalKey(SessionArea, prefix, sessionID)
}

// tableSet is one read of a file's tables.
type tableSet struct {
	// current has the tables that must record this mount's locks. The last is that of the directory.
	current []*storedTable
	// previous has the tables of the file's former directories that may name this mount.
	previous []*storedTable
	// waiters is the content of the queue under queueKey.
	queueKey string
	waiters  []lockWaiter
}

func (s *tableSet) getTables() []*storedTable { return slices.Concat(s.current, s.previous) }

// getLocks may return a lock twice.
func (s *tableSet) getLocks() (locks []lockRange) {
	for _, table := range s.getTables() {
		locks = append(locks, table.locks...)
	}
	return locks
}

// addLocks adds each distinct entry once.
func (s *tableSet) addLocks(locks []lockRange) {
	isAdded := make(entrySet, len(locks))
	for _, held := range locks {
		if entry := held.toEntry(); !isAdded[entry] {
			isAdded[entry] = true
			for _, table := range s.current {
				table.locks = append(table.locks, entry)
			}
		}
	}
}

// getTableDirectory returns directory, or its nearest ancestor under which the keys of a table and a queue are valid.
func (v *Volume) getTableDirectory(directory string) string {
	for len(directory) > len(v.AccessPrefix) && object.ValidateKey(getInternalKey(queueArea, directory, math.MaxUint64)) != nil {
		directory = object.GetParent(directory)
	}
	return directory
}

// locateCall sets call.directory, and chooses the queue at the first attempt.
func (t *tableStore) locateCall(w waiter, f *lockedFile, call *queuedCall) error {
	directory, isLinked, err := call.descriptor.GetDirectory(w)
	if err != nil {
		return err
	}
	if isLinked {
		call.directory = t.volume.getTableDirectory(directory)
	} else if call.key == "" {
		call.directory = f.directory
	}
	if call.key == "" {
		call.key = getInternalKey(queueArea, call.directory, f.id)
	}
	return nil
}

// checkFileTables reports whether the cluster's version has reached protocol.V5.
func (t *tableStore) checkFileTables(w waiter) (hasFileTables bool, _ error) {
	if !t.hasFileTables.Load() {
		version, err := t.volume.Client.GetClusterVersion(w.GetContext())
		if err != nil {
			return false, err
		}
		t.hasFileTables.CompareAndSwap(false, version >= protocol.V5)
	}
	return t.hasFileTables.Load(), nil
}

// newTableSet returns the unread tables that must record this mount's locks on a file in directory.
func (t *tableStore) newTableSet(w waiter, directory string) (*tableSet, error) {
	hasFileTables, err := t.checkFileTables(w)
	if err != nil {
		return nil, err
	}
	set := new(tableSet)
	if hasFileTables {
		set.current = append(set.current, &storedTable{lockTable: lockTable{isFileTable: true}})
	}
	set.current = append(set.current, &storedTable{prefix: t.volume.AccessPrefix})
	if directory != t.volume.AccessPrefix {
		set.current = append(set.current, &storedTable{prefix: directory})
	}
	return set, nil
}

// fetchTables fills set, including its waiters if it has a queueKey.
func (t *tableStore) fetchTables(w waiter, fileID uint64, set *tableSet) error {
	tables := set.getTables()
	var reads []clientcore.ReadRequest
	for _, table := range tables {
		reads = append(reads, clientcore.ReadRequest{Key: table.getKey(fileID), Length: clientcore.ToEnd})
	}
	if set.queueKey != "" {
		reads = append(reads, newQueueRead(set.queueKey))
	}
	results, err := t.volume.Client.ReadMany(w.GetContext(), reads...)
	if err != nil {
		return err
	}
	if set.queueKey != "" {
		set.waiters = decodeLockQueue(results[len(tables)].Data)
	}
	for index, table := range tables {
		table.version = results[index].Version
		if !results[index].Exists() {
			continue
		}
		isFileTable := table.isFileTable
		if err := codec.Decode(results[index].Data, &table.lockTable); err != nil {
			return fmt.Errorf("decode lock table %q: %w", reads[index].Key, err)
		}
		table.isFileTable = isFileTable
	}
	return nil
}

// readTables returns the locks of the other sessions. It also reads the queue, which is that of call unless that is nil.
func (t *tableStore) readTables(w waiter, f *lockedFile, call *queuedCall) (*tableSet, error) {
	directory, queueKey := f.directory, getInternalKey(queueArea, f.directory, f.id)
	if call != nil {
		if err := t.locateCall(w, f, call); err != nil {
			return nil, err
		}
		directory, queueKey = call.directory, call.key
	}
	set, err := t.newTableSet(w, directory)
	if err != nil {
		return nil, err
	}
	for _, former := range append([]string{f.directory}, f.formerDirectories...) {
		if !slices.ContainsFunc(set.getTables(), func(table *storedTable) bool { return !table.isFileTable && table.prefix == former }) {
			set.previous = append(set.previous, &storedTable{prefix: former})
		}
	}
	set.queueKey = queueKey
	if err := t.fetchTables(w, f.id, set); err != nil {
		return nil, err
	}
	if call != nil {
		call.waiters = set.waiters
	}
	isContended := call != nil && len(call.waiters) > 0
	for _, table := range set.getTables() {
		if f.session != nil {
			table.ownEntries, table.isOwnDelegation = newEntrySet(f.getLiveLocks(table.locks)), table.delegateID == f.session.id
			table.removeSession(f.session.id)
		}
		isContended = isContended || !table.isEmpty()
	}
	if isContended {
		f.contendedAt = clock.Now()
	}
	return set, nil
}

// commitTables returns clientcore.ErrConflict if one of them has changed since it was read, s is lost, or another mount has an earlier turn.
func (t *tableStore) commitTables(w waiter, fileID uint64, s *session, set *tableSet, turn *tableTurn) error {
	if err := turn.waitForTurn(w, s.id, set); err != nil {
		return err
	}
	if err := s.cancelUndecidedCommits(w, t.volume.Client); err != nil {
		return err
	}
	accessPrefix := t.volume.AccessPrefix
	transaction := clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfExists(s.key)}}
	for _, table := range set.getTables() {
		if table.prefix != accessPrefix && table.hasSession(s.id) {
			table.sessions = append(table.sessions, tableSession{s.id, uint16(len(accessPrefix)), accessPrefix})
		}
		table.addWrite(&transaction, fileID)
	}
	removal := turn.getRemoval()
	transaction.Mutations = append(transaction.Mutations, removal...)
	_, err := t.volume.Commit(w, transaction)
	s.recordOutcome(err)
	turn.hasConflict = errors.Is(err, clientcore.ErrConflict) && !s.isLost.Load()
	if err == nil && removal != nil {
		turn.call.isEnqueued = false
	}
	return err
}

// writeTables is commitTables for the session of f. It must follow commitOtherWrites.
func (m *Manager) writeTables(w waiter, f *lockedFile, set *tableSet, turn *tableTurn) error {
	err := m.tables.commitTables(w, f.id, f.session, set, turn)
	m.recordTableWrite(f, set, err)
	return err
}

// recordTableWrite follows a write of set that has returned err.
func (m *Manager) recordTableWrite(f *lockedFile, set *tableSet, err error) {
	directory := set.current[len(set.current)-1].prefix
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case err == nil:
		f.directory, f.formerDirectories, f.isInFileTable = directory, nil, set.current[0].isFileTable
		f.hasUnpublishedRelease.Store(false)
	case errors.Is(err, clientcore.ErrUnknownOutcome):
		// The tables may name locks that nobody holds, until the next publication.
		if directory != f.directory {
			f.directory, f.formerDirectories = directory, append(f.formerDirectories, f.directory)
		}
		f.isInTable, f.isPublished = true, false
		f.hasFailedPublication.Store(true)
	case errors.Is(err, clientcore.ErrConflict):
		f.contendedAt = clock.Now()
	}
}

// purgeDeadSessions stores the removal of the dead sessions from set, so that they cannot take their locks back. It reports
// whether there were any, in which case the caller must read the tables again.
func (t *tableStore) purgeDeadSessions(w waiter, fileID uint64, set *tableSet) (hasPurged bool, _ error) {
	for _, table := range set.getTables() {
		if len(table.deadSessionIDs) == 0 {
			continue
		}
		// The copy in set lacks the locks of this mount.
		stored := &storedTable{lockTable: lockTable{isFileTable: table.isFileTable}, prefix: table.prefix}
		if err := t.fetchTables(w, fileID, &tableSet{current: []*storedTable{stored}}); err != nil {
			return false, err
		}
		for _, sessionID := range table.deadSessionIDs {
			stored.removeSession(sessionID)
		}
		var transaction clientcore.Transaction
		stored.addWrite(&transaction, fileID)
		_, err := t.volume.Commit(w, transaction)
		if errors.Is(err, clientcore.ErrPermission) {
			// A read-only credential has not ended the session either.
			return false, nil
		} else if err != nil && !errors.Is(err, clientcore.ErrConflict) {
			return false, toLockError(err)
		}
		hasPurged = true
	}
	return hasPurged, nil
}

// DeleteMarkers deletes the directory markers that the store has created above tables and queues. Nothing reads them.
func (m *Manager) DeleteMarkers(w waiter) error {
	v := m.volume
	for _, area := range []string{tableArea, queueArea} {
		prefix := clientcore.ReservedPrefix + area + "/" + v.AccessPrefix
		for request, hasMore := (clientcore.ListRequest{Prefix: prefix, After: prefix}), true; hasMore; {
			page, err := v.Client.List(w.GetContext(), request)
			var deletions []clientcore.Mutation
			for _, entry := range page.Entries {
				request.After = entry.Key
				if object.IsDirectory(entry.Key) {
					deletions = append(deletions, clientcore.Delete(entry.Key))
				}
			}
			if err == nil && len(deletions) > 0 {
				_, err = v.Client.Commit(w.GetContext(), clientcore.Transaction{Mutations: deletions})
			}
			if err != nil {
				return err
			}
			hasMore = page.HasMore
		}
	}
	return nil
}
