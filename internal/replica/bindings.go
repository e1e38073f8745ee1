package replica

import (
	"errors"
	"slices"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

// bindingState connects the cache directory to the log.
type bindingState struct {
	directory *binding.Directory
	// tracked is the state under which the current sessions were granted.
	tracked *servingState
}

// bindingSource implements binding.Source.
type bindingSource struct{ *Replica }

func (s bindingSource) IsSettled(key string, record *object.Record) bool {
	e, _, err := s.GetKeyExecutor(key)
	return err == nil && e.IsSettled(key, record)
}

// ReleaseReceipts does not take the replica's lock itself, because a lookup may
// finish inside an executor's Run.
func (s bindingSource) ReleaseReceipts() { s.spawn(func() {}, s.advance) }

func (r *Replica) startBindings() {
	r.bindings = bindingState{binding.NewDirectory(r.config.Bindings, bindingSource{r}, r.config.Random.Uint64()), new(servingState)}
}

// GetDirectory returns the cache directory.
func (r *Replica) GetDirectory() *binding.Directory { return r.bindings.directory }

// receiveBatch marks the keys of a new batch as pending and invalidates their holders (H13).
func (r *Replica) receiveBatch(e *executor.Executor, timestamp object.Timestamp, transactions []executor.Ordered) {
	r.prefetchRecords(e, transactions)
	if changes := e.Receive(timestamp, transactions); len(changes) > 0 {
		r.bindings.directory.Invalidate(r.environment.Now(), timestamp, changes)
	}
}

// trackServing ends all sessions if writes can pass without an invalidation: an
// executor no longer receives the log, or the process was out of the roster
// (H18). next must be published already.
func (r *Replica) trackServing(next *servingState) {
	previous := r.bindings.tracked
	isDetached := slices.ContainsFunc(previous.hosted, func(e *executor.Executor) bool { return !slices.Contains(next.hosted, e) })
	hasRejoined := previous.lease.joinedThrough != 0 &&
		(next.lease.joinedThrough != previous.lease.joinedThrough || next.lease.request.JoinedAt != previous.lease.request.JoinedAt)
	if isDetached || hasRejoined {
		r.bindings.directory.Reset(r.environment.Now())
	}
	r.bindings.directory.SetRosterExpiry(next.lease.expiry)
	r.bindings.tracked = next
}

// getReceiptLimit returns the highest timestamp whose receipt may be reported now (H17).
func (r *Replica) getReceiptLimit() object.Timestamp {
	limit, releaseAt := r.bindings.directory.GetReceiptLimit(r.now, stream.GetArrived(r.feeds))
	if releaseAt != 0 {
		r.requestTickAt(releaseAt)
	}
	return limit
}

// findReceipt returns the last entry through candidate that is within limit, or
// nil if the receipt must stay at previous.
func findReceipt(feed *stream.Feed, candidate *stream.Entry, previous wal.Position, limit object.Timestamp) *stream.Entry {
	for candidate != nil && candidate.Timestamp > limit {
		if candidate.Position == previous || candidate.Index == 0 {
			return nil
		}
		candidate = feed.GetEntry(candidate.Index - 1)
	}
	return candidate
}

// GetKeyExecutor is GetExecutor for one key.
func (r *Replica) GetKeyExecutor(key string) (*executor.Executor, object.Timestamp, error) {
	return r.GetExecutor(r.GetState().GetKeySlots(key))
}

// Lookup is a read of one key.
type Lookup struct {
	// From is the node that asks.
	From cluster.NodeID
	Key  string
	// At is a snapshot, or zero for the latest record. Only the latter is leased.
	At object.Timestamp
	binding.Request
}

func (l *Lookup) needsLease() bool { return l.At == 0 && (l.Holder != 0 || l.RequestedValidity > 0) }

// TryLookup answers a lookup of the latest record, or returns false instead of
// waiting or failing.
func (r *Replica) TryLookup(lookup *Lookup) (record *object.Record, reply binding.Reply, ok bool) {
	e, reported, err := r.GetKeyExecutor(lookup.Key)
	if err != nil || lookup.At != 0 {
		return nil, reply, false
	}
	if record, ok = e.TryLookup(lookup.Key, reported); ok && lookup.needsLease() {
		now := r.environment.Now()
		reply = r.bindings.directory.Grant(now, now, lookup.From, lookup.Key, record, &lookup.Request)
	}
	return record, reply, ok
}

// StartLookup calls done once with the answer, unless it returns an error. It
// never blocks, and done must not either.
func (r *Replica) StartLookup(lookup *Lookup, done func(*object.Record, binding.Reply, error)) error {
	err := r.startLookup(lookup, done)
	if errors.Is(err, r.leaseError) && r.parkRead(r.GetState().GetKeySlots(lookup.Key), func() {
		if err := r.startLookup(lookup, done); err != nil {
			done(nil, binding.Reply{}, err)
		}
	}) {
		return nil
	}
	return err
}

func (r *Replica) startLookup(lookup *Lookup, done func(*object.Record, binding.Reply, error)) error {
	e, reported, err := r.GetKeyExecutor(lookup.Key)
	if err != nil {
		return err
	}
	at, arrivedAt := lookup.At, r.environment.Now()
	if at == 0 {
		at = executor.Latest
	}
	finish := func(record *object.Record, err error) {
		var reply binding.Reply
		if err == nil && lookup.needsLease() {
			reply = r.bindings.directory.Grant(arrivedAt, r.environment.Now(), lookup.From, lookup.Key, record, &lookup.Request)
		}
		done(record, reply, err)
	}
	if e.IsResident(lookup.Key, at) {
		e.Lookup(lookup.Key, at, reported, finish)
	} else {
		r.environment.Spawn(func() { e.Lookup(lookup.Key, at, reported, finish) })
	}
	return nil
}
