package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

const (
	keyCount = 24
	// firstDeletedKey is the lowest key that clients delete. The history check is
	// sharper on the others, whose every read names its write.
	firstDeletedKey = 16
	// transactionLifetime is the time for which a client retries a transaction.
	transactionLifetime = 4 * time.Second
)

type clientState struct {
	isStopped bool
	// writeShare is the fraction of operations that write.
	writeShare   float64
	history      history.History
	lastValue    history.Value
	transactions []*transaction
	listings     []*listing
	observations []observation
	// directoryID is the FileID of checkedDirectory, or zero.
	directoryID uint64
}

// transaction is one ID, with all its submissions.
type transaction struct {
	object.Transaction
	operation history.Operation
	// value is what each of its puts writes.
	value history.Value
	// outcome is the first outcome that any submission returned.
	outcome *object.Outcome
	// undecidedCount counts the submissions that may be in the log.
	undecidedCount int
	lastError      error
	// listing is the source of the transaction's prefix condition, or nil.
	listing *listing
}

func formatKey(key history.Key) string { return fmt.Sprintf("directory%d/key%d", key%3, key) }

func (s *simulator) getSlots(key int) cluster.SlotSet {
	return cluster.GetKeySlots(formatKey(history.Key(key)), s.config.PartitionCount)
}

func (s *simulator) startClients() {
	if s.clients.isStopped {
		return
	}
	s.schedule(s.drawDuration(0, 4*time.Millisecond), s.startClients)
	p := chooseOne(s, s.nodes...).process
	if p == nil {
		return
	}
	switch isWrite := s.drawBool(s.clients.writeShare); {
	case isWrite && s.drawBool(0.1):
		s.startListing(p, s.chooseKeys(1)[0], func(source *listing) { s.startPrefixUpdate(p, s.chooseKeys(1)[0], source) })
	case isWrite && s.drawBool(0.7):
		keys := s.chooseKeys(1 + s.random.IntN(3))
		s.startSnapshotRead(p, keys, func(records []*object.Record) { s.startUpdate(p, keys, records) })
	case isWrite:
		s.startUpdate(p, s.chooseKeys(1+s.random.IntN(2)), nil)
	case s.drawBool(0.85):
		s.startLookup(p, s.chooseKeys(1)[0], nil)
	case s.drawBool(0.15):
		s.startListing(p, s.chooseKeys(1)[0], nil)
	default:
		s.startSnapshotRead(p, s.chooseKeys(2+s.random.IntN(3)), nil)
	}
}

// probeKey reads key at every node, just after a client has learned of a write.
// A replica that lags is most likely to be caught then.
func (s *simulator) probeKey(key int) {
	s.probeHolders(key)
	for _, n := range s.nodes {
		switch {
		case n.process == nil || n.mayDiverge:
		case s.drawBool(0.02):
			s.startListing(n.process, key, nil)
		case s.drawBool(0.2):
			s.startSnapshotRead(n.process, []int{key}, nil)
		case s.runsKey(n, key):
			s.startLookup(n.process, key, nil)
		}
	}
}

// stopClients starts no more operations and lets the retries end.
func (s *simulator) stopClients() {
	s.clients.isStopped = true
	s.runFor(500 * time.Millisecond)
}

func (s *simulator) chooseKeys(count int) []int { return s.random.Perm(keyCount)[:count] }

// chooseProcess returns preferred if by its own map it runs one of slots,
// and otherwise a random process that does, or nil.
func (s *simulator) chooseProcess(preferred *process, slots cluster.SlotSet) *process {
	var candidates []*process
	for _, n := range s.nodes {
		if n.process != nil && !n.mayDiverge && runsSlots(n, slots) {
			candidates = append(candidates, n.process)
		}
	}
	switch {
	case slices.Contains(candidates, preferred):
		return preferred
	case len(candidates) == 0:
		return nil
	}
	return chooseOne(s, candidates...)
}

// checkError counts the errors that a client may get, and fails on any other.
func (s *simulator) checkError(operation string, err error) {
	if errors.Is(err, object.ErrNoSpace) && !s.hasFilledDisk {
		s.fail("%s failed although no disk was ever full: %v", operation, err)
	}
	for _, expected := range []error{
		object.ErrUnknownOutcome, object.ErrUnavailable, object.ErrOverloaded, object.ErrExpired, object.ErrNoSpace,
	} {
		if errors.Is(err, expected) {
			s.counts[operation+" "+expected.Error()]++
			return
		}
	}
	s.fail("%s returned an unexpected error: %v", operation, err)
}

// readKey reads key at p, as the object server does. It calls done on success.
func (s *simulator) readKey(p *process, key int, at object.Timestamp, done func(*object.Record)) {
	name := formatKey(history.Key(key))
	finish := func(record *object.Record, err error) {
		if err != nil {
			s.checkError("read", err)
			return
		}
		done(record)
	}
	s.scheduleOn(p, s.drawDuration(0, 200*time.Microsecond), func() {
		e, reported, err := p.replica.GetExecutor(s.getSlots(key))
		if err != nil {
			// StartLookup waits if the lease has lapsed only briefly.
			lookup := &replica.Lookup{Key: name}
			if at != executor.Latest {
				lookup.At = at
			}
			if err := p.replica.StartLookup(lookup, func(record *object.Record, _ cachelease.Reply, err error) { finish(record, err) }); err != nil {
				finish(nil, err)
			}
			return
		}
		// A pause or a new batch may come between the lease check and the read.
		s.scheduleOn(p, s.drawDuration(0, 200*time.Microsecond), func() {
			if at == executor.Latest {
				record, ok := e.TryLookup(name, reported)
				if ok {
					done(record)
					return
				}
			}
			e.Lookup(name, at, reported, finish)
		})
	})
}

func (s *simulator) newReadAccess(key int, record *object.Record) history.Access {
	access := history.Access{Key: history.Key(key), Kind: history.Read}
	if record == nil {
		return access
	}
	data := s.readValue(record.Value)
	if len(data) >= 8 {
		access.Value = history.Value(binary.LittleEndian.Uint64(data))
		s.checkVersion(access.Value, record.Version)
	} else {
		s.fail("key %d has the value %x, which no client wrote", key, data)
	}
	return access
}

// startLookup reads the latest record of key. done may be nil.
func (s *simulator) startLookup(p *process, key int, done func(*object.Record)) {
	calledAt := s.now
	s.readKey(p, key, executor.Latest, func(record *object.Record) {
		s.counts["lookup"]++
		access := s.newReadAccess(key, record)
		s.clients.history.Record(history.Operation{Site: p.node.Site, Call: calledAt, Return: s.now, Accesses: []history.Access{access}})
		if done != nil {
			done(record)
		}
	})
}

// startSnapshotRead takes a snapshot at p and reads keys at any nodes. done may be nil.
func (s *simulator) startSnapshotRead(p *process, keys []int, done func([]*object.Record)) {
	operation := history.Operation{Site: p.node.Site, Call: s.now}
	s.scheduleOn(p, s.drawDuration(0, 200*time.Microsecond), func() {
		snapshot, err := p.replica.GetSnapshot()
		if err != nil {
			s.checkError("snapshot", err)
			return
		}
		records := make([]*object.Record, len(keys))
		for index, key := range keys {
			reader := s.chooseProcess(chooseOne(s, p, p, nil), s.getSlots(key))
			if reader == nil {
				return
			}
			s.readKey(reader, key, snapshot, func(record *object.Record) {
				records[index] = record
				s.observeVersion("a snapshot", key, record.GetVersion(), snapshot)
				operation.Accesses = append(operation.Accesses, s.newReadAccess(key, record))
				if len(operation.Accesses) < len(keys) {
					return
				}
				s.counts["snapshot read"]++
				operation.Return = s.now
				s.clients.history.Record(operation)
				if done != nil {
					s.schedule(0, func() { done(records) })
				}
			})
		}
	})
}

// newTransaction puts or deletes keys. If records is not nil, it requires that the keys
// still have those versions, and may leave all keys but the first unwritten.
func (s *simulator) newTransaction(p *process, keys []int, records []*object.Record) *transaction {
	t := &transaction{operation: history.Operation{Site: p.node.Site, Call: s.now}}
	t.ID = object.TransactionID{s.random.Uint64(), s.random.Uint64()}
	t.Deadline = p.replica.GetLogTime().Add(transactionLifetime)
	for index, record := range records {
		t.Conditions = append(t.Conditions, object.Condition{Key: formatKey(history.Key(keys[index])), Version: record.GetVersion()})
		t.operation.Accesses = append(t.operation.Accesses, s.newReadAccess(keys[index], record))
	}
	s.clients.lastValue++
	t.value = s.clients.lastValue
	if t.value%4 != 0 {
		s.requireDirectory(t)
	}
	data := make([]byte, chooseOne(s, 8, 64, 2048))
	binary.LittleEndian.PutUint64(data, uint64(s.clients.lastValue))
	for index, key := range keys {
		switch {
		case index > 0 && records != nil && s.drawBool(0.3):
		case key >= firstDeletedKey && s.drawBool(0.4):
			t.Mutations = append(t.Mutations, object.Mutation{Kind: object.Delete, Key: formatKey(history.Key(key))})
			t.operation.Accesses = append(t.operation.Accesses, history.Access{Key: history.Key(key), Kind: history.Write})
		default:
			t.Mutations = append(t.Mutations, object.Mutation{Kind: object.Put, Key: formatKey(history.Key(key)), Value: object.NewInlineValue(data)})
			t.operation.Accesses = append(t.operation.Accesses, history.Access{Key: history.Key(key), Kind: history.Write, Value: s.clients.lastValue})
		}
	}
	s.clients.transactions = append(s.clients.transactions, t)
	return t
}

// checkedDirectory is never removed once a put has created it.
const checkedDirectory = "directory0/"

// requireDirectory adds a condition that holds, and that the transactions of a batch share.
func (s *simulator) requireDirectory(t *transaction) {
	slots := cluster.GetKeySlots(checkedDirectory, s.config.PartitionCount)
	for _, n := range s.nodes {
		if s.clients.directoryID != 0 || n.process == nil || n.mayDiverge {
			continue
		}
		e, reported, err := n.process.replica.GetExecutor(slots)
		if err != nil {
			continue
		}
		record, _ := e.TryLookup(checkedDirectory, reported)
		if record != nil {
			s.clients.directoryID = record.FileID
		}
	}
	if s.clients.directoryID != 0 {
		condition := object.Condition{Kind: object.IfFileID, Key: checkedDirectory, Number: int64(s.clients.directoryID)}
		t.Conditions = append(t.Conditions, condition)
	}
}

func (s *simulator) startUpdate(p *process, keys []int, records []*object.Record) {
	s.retryTransaction(p, s.newTransaction(p, keys, records))
}

// retryTransaction submits t at preferred and then elsewhere until it is decided.
func (s *simulator) retryTransaction(preferred *process, t *transaction) {
	if t.outcome != nil && s.drawBool(0.9) || s.clients.isStopped || s.now-t.operation.Call > transactionLifetime+time.Second {
		return
	}
	if p := s.chooseProcess(preferred, executor.GetDecidingSlots(&t.Transaction, s.config.PartitionCount)); p != nil {
		s.scheduleOn(p, s.drawDuration(0, 200*time.Microsecond), func() { s.submitTransaction(p, t) })
	}
	s.schedule(s.drawDuration(20*time.Millisecond, time.Second), func() { s.retryTransaction(nil, t) })
}

// submitTransaction submits t once at p, which must be running.
func (s *simulator) submitTransaction(p *process, t *transaction) {
	t.undecidedCount++
	isAnswered := false
	p.replica.Submit(&t.Transaction, func(outcome object.Outcome, err error) {
		if isAnswered {
			s.fail("%s answered one submission of transaction %x twice", p.node.Name, t.ID)
		}
		isAnswered = true
		if err == nil {
			s.recordOutcome(t, outcome)
			return
		}
		t.lastError = err
		s.checkError("submit", err)
		if !errors.Is(err, object.ErrUnknownOutcome) {
			t.undecidedCount--
		}
	})
}

func (s *simulator) recordOutcome(t *transaction, outcome object.Outcome) {
	switch {
	case outcome.Status == object.StatusExpired:
		s.counts["submit after deadline"]++
	case t.outcome != nil:
		s.counts["repeated outcome"]++
		if outcome.Status != t.outcome.Status || outcome.Version != t.outcome.Version {
			s.fail("transaction %x has the outcomes %+v and %+v", t.ID, *t.outcome, outcome)
		}
	case outcome.Status == object.StatusApplied:
		s.counts["commit"]++
		t.outcome, t.operation.Return, t.operation.Outcome = &outcome, s.now, history.Succeeded
		write := t.operation.Accesses[len(t.operation.Accesses)-1]
		if slices.ContainsFunc(t.Mutations, func(mutation object.Mutation) bool { return mutation.Kind == object.Put }) {
			s.checkVersion(t.value, outcome.Version)
		}
		s.schedule(time.Nanosecond, func() { s.probeKey(int(write.Key)) })
	case outcome.Status == object.StatusConflict && len(t.Conditions) > 0:
		s.counts["conflict"]++
		t.outcome, t.operation.Return, t.operation.Outcome = &outcome, s.now, history.Failed
	default:
		s.fail("transaction %x has the unexpected outcome %+v", t.ID, outcome)
	}
}
