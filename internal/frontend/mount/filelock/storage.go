package filelock

import (
	"errors"
	"math"
	"slices"
	"strconv"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A mount records each lock in two tables, in one commit. The one under its credential's prefix stays
// valid through renames. Every credential that reaches the file also reaches the one under its directory.
const tableArea, queueArea = "locks", "lock-queues"

func getInternalKey(area, prefix string, id uint64) string {
	return clientcore.ReservedPrefix + area + "/" + prefix + strconv.FormatUint(id, 16)
}

// storedTable is the table under prefix, without the locks of this mount.
type storedTable struct {
	lockTable
	prefix  string
	version clientcore.Version
}

func (t *storedTable) getSessionKey(sessionID uint64) string {
	prefix := t.prefix
	if index := slices.IndexFunc(t.widerSessions, func(s widerSession) bool { return s.id == sessionID }); index >= 0 {
		prefix = prefix[:min(len(prefix), int(t.widerSessions[index].prefixLength))]
	}
	return getInternalKey(SessionArea, prefix, sessionID)
}

// tableSet is one read of a file's tables.
type tableSet struct {
	// current has the tables that must record this mount's locks. The last is that of the directory.
	current []*storedTable
	// previous has the tables of the file's former directories that may name this mount.
	previous []*storedTable
}

func (s *tableSet) getTables() []*storedTable { return slices.Concat(s.current, s.previous) }

// getLocks may return a lock twice.
func (s *tableSet) getLocks() (locks []lockRange) {
	for _, table := range s.getTables() {
		locks = append(locks, table.locks...)
	}
	return locks
}

func (s *tableSet) addLocks(locks []lockRange) {
	for _, table := range s.current {
		table.locks = append(table.locks, locks...)
	}
}

// locateCall sets call.directory, and chooses the queue at the first attempt.
func (m *Manager) locateCall(w waiter, f *lockedFile, call *queuedCall) error {
	directory, isLinked, err := call.descriptor.GetDirectory(w)
	if err != nil {
		return err
	}
	if isLinked {
		for len(directory) > len(m.volume.AccessPrefix) && object.ValidateKey(getInternalKey(queueArea, directory, math.MaxUint64)) != nil {
			directory = object.GetParent(directory)
		}
		call.directory = directory
	} else if call.key == "" {
		call.directory = f.directory
	}
	if call.key == "" {
		call.key = getInternalKey(queueArea, call.directory, f.id)
	}
	return nil
}

// readTables returns the locks of the other sessions. It also reads the queue of call, unless that is nil.
func (m *Manager) readTables(w waiter, f *lockedFile, call *queuedCall) (*tableSet, error) {
	accessPrefix, directory := m.volume.AccessPrefix, f.directory
	if call != nil {
		if err := m.locateCall(w, f, call); err != nil {
			return nil, err
		}
		directory = call.directory
	}
	set := &tableSet{current: []*storedTable{{prefix: accessPrefix}}}
	if directory != accessPrefix {
		set.current = append(set.current, &storedTable{prefix: directory})
	}
	for _, former := range append([]string{f.directory}, f.formerDirectories...) {
		if !slices.ContainsFunc(set.getTables(), func(table *storedTable) bool { return table.prefix == former }) {
			set.previous = append(set.previous, &storedTable{prefix: former})
		}
	}
	tables := set.getTables()
	var reads []clientcore.ReadRequest
	for _, table := range tables {
		reads = append(reads, clientcore.ReadRequest{Key: getInternalKey(tableArea, table.prefix, f.id), Length: clientcore.ToEnd})
	}
	if call != nil {
		reads = append(reads, clientcore.ReadRequest{Key: call.key, Length: queueSlotCount * queueSlotSize})
	}
	results, err := m.volume.Client.ReadMany(w.GetContext(), reads...)
	if err != nil {
		return nil, err
	}
	if call != nil {
		call.waiters = decodeLockQueue(results[len(tables)].Data)
	}
	isContended := call != nil && len(call.waiters) > 0
	for index, table := range tables {
		table.version = results[index].Version
		if results[index].Exists() {
			err = errors.Join(err, codec.Decode(results[index].Data, &table.lockTable))
		}
		if f.session != nil {
			table.removeSession(f.session.id)
		}
		isContended = isContended || !table.isEmpty()
	}
	if isContended {
		f.contendedAt = clock.Now()
	}
	return set, err
}

// writeTables returns clientcore.ErrConflict if one of them has changed since it was read.
func (m *Manager) writeTables(w waiter, f *lockedFile, set *tableSet) error {
	if err := f.session.cancelUndecidedCommits(w, m.volume.Client); err != nil {
		return err
	}
	transaction := clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfExists(f.session.key)}}
	for _, table := range set.getTables() {
		if table.prefix != m.volume.AccessPrefix && table.hasSession(f.session.id) {
			table.widerSessions = append(table.widerSessions, widerSession{f.session.id, uint16(len(m.volume.AccessPrefix))})
		}
		key := getInternalKey(tableArea, table.prefix, f.id)
		mutation := clientcore.Delete(key)
		if !table.isEmpty() {
			mutation = clientcore.Put(key, clientcore.Bytes(codec.Append(nil, &table.lockTable)))
		}
		transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(key, table.version))
		transaction.Mutations = append(transaction.Mutations, mutation)
	}
	_, err := m.volume.Commit(w, transaction)
	f.session.recordOutcome(err)
	directory := set.current[len(set.current)-1].prefix
	switch {
	case err == nil:
		f.directory, f.formerDirectories = directory, nil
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
	return err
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
