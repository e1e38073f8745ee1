package filelock

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// SessionArea is the area of internal keys that holds the sessions.
	SessionArea = clientwire.LockSessionArea
	// sessionIdleTime is how long a session outlives its last lock.
	sessionIdleTime = 30 * time.Second
	// maxObservedSessions bounds the observations of other mounts' sessions.
	maxObservedSessions = 4096
)

// session is the object that all locks of one mount depend on. Its ID is never reused.
type session struct {
	id  uint64
	key string
	// validUntil is the clock time before which no other mount deletes the object.
	validUntil atomic.Int64
	isLost     atomic.Bool
	// undecided has a key for each *clientcore.UndecidedCommitError that has not been cancelled.
	undecided sync.Map
}

// isValid reports whether s, which may be nil, is under a lease.
func (s *session) isValid() bool {
	return s != nil && !s.isLost.Load() && int64(clock.Now()) < s.validUntil.Load()
}

// isMissingIn reports whether a commit failed with err because the object has been deleted.
func (s *session) isMissingIn(err error) bool {
	conflict, isConflict := errors.AsType[*clientcore.ConflictError](err)
	return isConflict && conflict.Key == s.key
}

// renew creates or rewrites the object. The lease counts from before the request (I5).
func (s *session) renew(w waiter, v *Volume, conditions ...clientcore.Condition) error {
	sentAt := clock.Now()
	_, err := v.Client.Commit(w.GetContext(), clientcore.Transaction{Conditions: conditions, Mutations: []clientcore.Mutation{clientcore.Put(s.key, clientcore.Value{})}})
	if err == nil {
		s.validUntil.Store(int64(sentAt + timeouts.LockSessionLease*99/100))
	} else if errors.Is(err, clientcore.ErrConflict) {
		s.isLost.Store(true)
	}
	return err
}

// getSession returns a session under a valid lease.
func (m *Manager) getSession(w waiter) (*session, error) {
	m.lastUsedAt.Store(int64(clock.Now()))
	if s := m.session.Load(); s.isValid() {
		return s, nil
	}
	if err := acquireMutex(w, m.sessionMutex); err != nil {
		return nil, err
	}
	defer m.sessionMutex.Release(1)
	for s := m.session.Load(); s != nil && !s.isLost.Load(); {
		if s.isValid() {
			return s, nil
		}
		if err := s.renew(w, m.volume, clientcore.IfExists(s.key)); err != nil && !s.isLost.Load() {
			return nil, toLockError(err)
		}
	}
	s := &session{id: rand.Uint64() | 1}
	s.key = getInternalKey(SessionArea, m.volume.AccessPrefix, s.id)
	if err := s.renew(w, m.volume); err != nil {
		return nil, toLockError(err)
	}
	m.session.Store(s)
	go m.maintainSession(s)
	go m.answerInquiries(s)
	return s, nil
}

// toLockError reports a failure to lock, after which the caller holds nothing new.
func toLockError(err error) error {
	if errors.Is(err, clientcore.ErrPermission) || errors.Is(err, clientcore.ErrUnknownOutcome) {
		return unix.ENOLCK
	}
	return err
}

// maintainSession renews s until it is lost or idle, and then deletes it.
func (m *Manager) maintainSession(s *session) {
	v := m.volume
	for clock.Sleep(v.Context, timeouts.LockSessionRenewal) == nil {
		m.mutex.Lock()
		if len(m.files) == 0 && clock.Now()-time.Duration(m.lastUsedAt.Load()) > sessionIdleTime {
			s.isLost.Store(true)
		}
		m.mutex.Unlock()
		if s.isLost.Load() {
			v.RunInBackground("end lock session", func(w waiter) error { return m.deleteSession(w, s) })
			return
		}
		v.RunInBackground("renew lock session", func(w waiter) error { return s.renew(w, v, clientcore.IfExists(s.key)) })
		if s.hasUndecidedCommits() {
			go v.RunInBackground("cancel commits under locks", func(w waiter) error { return s.cancelUndecidedCommits(w, v.Client) })
		}
	}
}

func newSessionDeletion(key string) []clientcore.Mutation {
	return []clientcore.Mutation{clientcore.Delete(key), clientcore.Delete(key + inquirySuffix), clientcore.Delete(key + answerSuffix)}
}

func (m *Manager) deleteSession(w waiter, s *session) error {
	s.isLost.Store(true)
	_, err := m.volume.Client.Commit(w.GetContext(), clientcore.Transaction{Mutations: newSessionDeletion(s.key)})
	return err
}

// EndSession frees all locks of the mount.
func (m *Manager) EndSession(w waiter) error {
	if s := m.session.Load(); s != nil {
		return m.deleteSession(w, s)
	}
	return nil
}

type sessionState int

const (
	sessionAlive sessionState = iota
	// sessionOverdue has missed renewals, and is alive or dead within timeouts.LockSessionLease.
	sessionOverdue
	sessionDead
)

// observation is the clock time after which a session had version.
type observation struct {
	version clientcore.Version
	since   time.Duration
}

// checkSession returns the state of another session, and deletes it if it has
// stayed unchanged for timeouts.LockSessionLease on this mount's clock.
func (m *Manager) checkSession(w waiter, key string) (sessionState, error) {
	v := m.volume
	info, err := v.Client.Stat(w.GetContext(), key)
	if errors.Is(err, clientcore.ErrNotFound) {
		return sessionDead, nil
	} else if err != nil {
		return sessionAlive, err
	}
	now := clock.Now()
	m.mutex.Lock()
	if m.observations[key].version != info.Version {
		if len(m.observations) >= maxObservedSessions {
			clear(m.observations)
		}
		m.observations[key] = observation{info.Version, now}
	}
	unchangedTime := now - m.observations[key].since
	m.mutex.Unlock()
	if unchangedTime < timeouts.LockSessionLease {
		// The wall clock only decides whether a non-blocking call waits for the verdict.
		if time.Since(time.Unix(0, info.ChangeTime)) > 2*timeouts.LockSessionRenewal {
			return sessionOverdue, nil
		}
		return sessionAlive, nil
	}
	_, err = v.Commit(w, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(key, info.Version)}, Mutations: newSessionDeletion(key),
	})
	// A node refuses to delete a wider credential's session until the lease has passed in log time too.
	if errors.Is(err, clientcore.ErrConflict) || errors.Is(err, clientcore.ErrPermission) && m.session.Load().isValid() {
		return sessionOverdue, nil
	}
	return sessionDead, toLockError(err)
}
