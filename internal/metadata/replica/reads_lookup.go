package replica

import (
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// bindingState connects the cache directory to the log.
type bindingState struct {
	directory *cachelease.Directory
	// tracked is the state under which the current sessions were granted.
	tracked *servingState
}

// bindingSource implements cachelease.Source.
type bindingSource struct{ *readService }

func (s bindingSource) IsSettled(key string, record *object.Record) bool {
	e, _, err := s.GetKeyExecutor(key)
	return err == nil && e.IsSettled(key, record)
}

// ReleaseReceipts does not take the replica's lock itself, because a lookup may
// finish inside an executor's Run.
func (s bindingSource) ReleaseReceipts() { s.environment.Wake() }

// GetDirectory returns the cache directory.
func (r *readService) GetDirectory() *cachelease.Directory { return r.bindings.directory }

// trackServing ends all sessions if writes can pass without an invalidation: an
// executor no longer receives the log, or the process was out of the roster
// (H18). next must be published already.
func (r *readService) trackServing(next *servingState) {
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

// GetKeyExecutor is GetExecutor for one key.
func (r *readService) GetKeyExecutor(key string) (*executor.Executor, object.Timestamp, error) {
	return r.GetExecutor(r.GetState().GetKeySlots(key))
}

// Lookup is a read of one key.
type Lookup struct {
	// From is the node that asks.
	From cluster.NodeID
	Key  string
	// At is a snapshot, or zero for the latest record. Only the latter is leased.
	At object.Timestamp
	cachelease.Request
}

func (l *Lookup) needsLease() bool { return l.At == 0 && (l.Holder != 0 || l.RequestedValidity > 0) }

// maxShortValidity is the validity that the shortest lease of a voter always has the time for.
const maxShortValidity = 50 * time.Millisecond

func (r *readService) grantCacheLease(arrivedAt, now time.Duration, lookup *Lookup, record *object.Record) cachelease.Reply {
	if lookup.RequestedValidity > maxShortValidity {
		r.longValidityAt.Store(int64(now))
	}
	return r.bindings.directory.Grant(arrivedAt, now, lookup.From, lookup.Key, record, &lookup.Request)
}

// TryLookup answers a lookup of the latest record, or returns false instead of
// waiting or failing.
func (r *readService) TryLookup(lookup *Lookup) (record *object.Record, reply cachelease.Reply, ok bool) {
	e, reported, err := r.GetKeyExecutor(lookup.Key)
	if err != nil || lookup.At != 0 {
		return nil, reply, false
	}
	record, ok = e.TryLookup(lookup.Key, reported)
	if ok && lookup.needsLease() {
		now := r.environment.Now()
		reply = r.grantCacheLease(now, now, lookup, record)
	}
	return record, reply, ok
}

// TryLookupRecent is TryLookup for a caller that accepts a bounded age. The record has every write that was
// acknowledged before currentAt, which is the time of the call or the end of the last lease, whichever is earlier.
func (r *readService) TryLookupRecent(key string) (_ *object.Record, currentAt time.Duration, ok bool) {
	s := r.serving.Load()
	currentAt = min(r.environment.Now(), s.lease.expiry-1)
	if currentAt <= 0 || !s.hasLease(currentAt) {
		return nil, 0, false
	}
	slots := s.state.GetKeySlots(key)
	e, reported, err := r.findLeasedExecutor(s, func(partition cluster.Partition) bool { return partition.GetSlots().Overlaps(slots) })
	if err != nil {
		return nil, 0, false
	}
	record, ok := e.TryLookup(key, reported)
	return record, currentAt, ok
}

// StartLookup calls done once with the answer, unless it returns an error. It
// never blocks, and done must not either.
func (r *readService) StartLookup(lookup *Lookup, done func(*object.Record, cachelease.Reply, error)) error {
	err := r.startLookup(lookup, done)
	if errors.Is(err, r.leaseError) && r.parkRead(r.GetState().GetKeySlots(lookup.Key), func() {
		if err := r.startLookup(lookup, done); err != nil {
			done(nil, cachelease.Reply{}, err)
		}
	}) {
		return nil
	}
	return err
}

func (r *readService) startLookup(lookup *Lookup, done func(*object.Record, cachelease.Reply, error)) error {
	e, reported, err := r.GetKeyExecutor(lookup.Key)
	if err != nil {
		return err
	}
	at, arrivedAt := lookup.At, r.environment.Now()
	if at == 0 {
		at = executor.Latest
	}
	finish := func(record *object.Record, err error) {
		var reply cachelease.Reply
		if err == nil && lookup.needsLease() {
			reply = r.grantCacheLease(arrivedAt, r.environment.Now(), lookup, record)
		}
		done(record, reply, err)
	}
	if e.IsResident(lookup.Key, at) {
		e.Lookup(lookup.Key, at, reported, finish)
	} else {
		r.diskLookups.startLookup(func() { e.Lookup(lookup.Key, at, reported, finish) })
	}
	return nil
}
