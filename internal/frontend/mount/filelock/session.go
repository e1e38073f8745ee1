package filelock

import (
	"errors"
	"fmt"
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
	// isLost says that the object has been or will be deleted, and end is set once the recovery has dealt with its locks.
	isLost atomic.Bool
	end    atomic.Pointer[sessionEnd]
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
	for {
		s := m.session.Load()
		if s.isValid() {
			return s, nil
		}
		if err := m.ensureSession(w, s); err != nil {
			return nil, toLockError(err)
		}
	}
}

// ensureSession is refreshSession, but replaces an s that is nil or has ended without a successor.
func (m *Manager) ensureSession(w waiter, s *session) error {
	if s != nil && s.end.Load() == nil {
		return m.refreshSession(w, s)
	}
	if err := acquireMutex(w, m.sessionMutex); err != nil {
		return err
	}
	defer m.sessionMutex.Release(1)
	if m.session.Load() != s {
		return nil
	}
	created, err := m.createSession(w)
	if err == nil {
		m.session.Store(created)
	}
	return err
}

// refreshSession renews the expired lease of s, or ends s if it is lost. It has no effect on the caller's files, so
// it never reports an unknown outcome.
func (m *Manager) refreshSession(w waiter, s *session) error {
	if err := acquireMutex(w, m.sessionMutex); err != nil {
		return err
	}
	defer m.sessionMutex.Release(1)
	var err error
	if !s.isValid() && !s.isLost.Load() {
		err = s.renew(w, m.volume, clientcore.IfExists(s.key))
	}
	if s.isLost.Load() {
		err = nil
		if s.end.Load() == nil {
			err = m.recoverLocks(w, s)
		}
	}
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		return fmt.Errorf("refresh lock session %x: %s: %w", s.id, err.Error(), clientcore.ErrUnavailable)
	}
	return err
}

func (v *Volume) newSession(id uint64) *session {
	return &session{id: id, key: getInternalKey(SessionArea, v.AccessPrefix, id)}
}

// createSession returns a new session, which is renewed until it is lost or idle.
func (m *Manager) createSession(w waiter) (*session, error) {
	s := m.volume.newSession(rand.Uint64() | 1)
	if err := s.renew(w, m.volume); err != nil {
		return nil, err
	}
	go m.maintainSession(s)
	go m.answerInquiries(s)
	go m.maintainFileTables(s)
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
		if !s.isLost.Load() {
			v.RunInBackground("renew lock session", func(w waiter) error { return s.renew(w, v, clientcore.IfExists(s.key)) })
		}
		if s.isLost.Load() {
			m.recoverInBackground(s)
			v.RunInBackground("end lock session", func(w waiter) error { return m.volume.deleteSession(w, s) })
			return
		}
		if s.hasUndecidedCommits() {
			go v.RunInBackground("cancel commits under locks", func(w waiter) error { return s.cancelUndecidedCommits(w, v.Client) })
		}
	}
}

func newSessionDeletion(key string) []clientcore.Mutation {
	return []clientcore.Mutation{clientcore.Delete(key), clientcore.Delete(key + inquirySuffix), clientcore.Delete(key + answerSuffix)}
}

func (v *Volume) deleteSession(w waiter, s *session) error {
	s.isLost.Store(true)
	_, err := v.Commit(w, clientcore.Transaction{Mutations: newSessionDeletion(s.key)})
	return err
}

// EndSession frees all locks of the mount.
func (m *Manager) EndSession(w waiter) error {
	if s := m.session.Load(); s != nil {
		// The locks must not be taken back.
		s.end.CompareAndSwap(nil, &sessionEnd{lostLockers: []Locker{{}}})
		return m.volume.deleteSession(w, s)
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
		// A credential cannot read the session of one whose prefix is disjoint.
		return sessionAlive, toLockError(err)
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
