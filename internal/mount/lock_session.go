package mount

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	sessionArea = "sessions"
	// LockLease is how long a session must stay unchanged before another mount
	// deletes it, which frees its locks and fences its writes.
	LockLease = 4 * time.Second
	// sessionRenewalInterval leaves room for a stall of writes after a site loss.
	sessionRenewalInterval = time.Second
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
}

func (v *volume) getSessionKey(id uint64) string {
	return v.getInternalKey(sessionArea, strconv.FormatUint(id, 16))
}

// renew creates or rewrites the object. The lease counts from before the request (I5).
func (s *session) renew(w waiter, v *volume, conditions ...client.Condition) error {
	sentAt := clock.Now()
	_, err := v.client.Commit(w.GetContext(), client.Transaction{Conditions: conditions, Mutations: []client.Mutation{client.Put(s.key, client.Value{})}})
	if err == nil {
		s.validUntil.Store(int64(sentAt + LockLease*99/100))
	} else if errors.Is(err, client.ErrConflict) {
		s.isLost.Store(true)
	}
	return err
}

// getSession returns a session under a valid lease.
func (m *lockManager) getSession(w waiter) (*session, error) {
	isValid := func(s *session) bool { return s != nil && !s.isLost.Load() && int64(clock.Now()) < s.validUntil.Load() }
	m.lastUsedAt.Store(int64(clock.Now()))
	if s := m.session.Load(); isValid(s) {
		return s, nil
	}
	if err := m.sessionMutex.lock(w); err != nil {
		return nil, err
	}
	defer m.sessionMutex.unlock()
	for s := m.session.Load(); s != nil && !s.isLost.Load(); {
		if isValid(s) {
			return s, nil
		}
		if err := s.renew(w, m.volume, client.IfExists(s.key)); err != nil && !s.isLost.Load() {
			return nil, toLockError(err)
		}
	}
	s := &session{id: rand.Uint64() | 1}
	s.key = m.volume.getSessionKey(s.id)
	if err := s.renew(w, m.volume); err != nil {
		return nil, toLockError(err)
	}
	m.session.Store(s)
	go m.maintainSession(s)
	return s, nil
}

// toLockError reports a failure to lock, after which the caller holds nothing new.
func toLockError(err error) error {
	if errors.Is(err, client.ErrPermission) || errors.Is(err, client.ErrUnknownOutcome) {
		return unix.ENOLCK
	}
	return err
}

// maintainSession renews s until it is lost or idle, and then deletes it.
func (m *lockManager) maintainSession(s *session) {
	v := m.volume
	for clock.Sleep(v.ctx, sessionRenewalInterval) == nil {
		m.mutex.Lock()
		if len(m.files) == 0 && clock.Now()-time.Duration(m.lastUsedAt.Load()) > sessionIdleTime {
			s.isLost.Store(true)
		}
		m.mutex.Unlock()
		if s.isLost.Load() {
			v.runInBackground("end lock session", func(w waiter) error { return m.deleteSession(w, s) })
			return
		}
		v.runInBackground("renew lock session", func(w waiter) error { return s.renew(w, v, client.IfExists(s.key)) })
	}
}

func (m *lockManager) deleteSession(w waiter, s *session) error {
	s.isLost.Store(true)
	_, err := m.volume.client.Delete(w.GetContext(), s.key)
	return err
}

func (m *lockManager) endSession(w waiter) error {
	if s := m.session.Load(); s != nil {
		return m.deleteSession(w, s)
	}
	return nil
}

type sessionState int

const (
	sessionAlive sessionState = iota
	// sessionOverdue has missed renewals, and is alive or dead within LockLease.
	sessionOverdue
	sessionDead
)

// observation is the clock time after which a session had version.
type observation struct {
	version client.Version
	since   time.Duration
}

// checkSession returns the state of another session, and deletes it if it has
// stayed unchanged for LockLease on this mount's clock.
func (m *lockManager) checkSession(w waiter, id uint64) (sessionState, error) {
	v := m.volume
	key := v.getSessionKey(id)
	info, err := v.client.Stat(w.GetContext(), key)
	if errors.Is(err, client.ErrNotFound) {
		return sessionDead, nil
	} else if err != nil {
		return sessionAlive, err
	}
	now := clock.Now()
	m.mutex.Lock()
	if m.observations[id].version != info.Version {
		if len(m.observations) >= maxObservedSessions {
			clear(m.observations)
		}
		m.observations[id] = observation{info.Version, now}
	}
	unchangedTime := now - m.observations[id].since
	m.mutex.Unlock()
	if unchangedTime < LockLease {
		// The wall clock only decides whether a non-blocking call waits for the verdict.
		if time.Since(time.Unix(0, info.ChangeTime)) > 2*sessionRenewalInterval {
			return sessionOverdue, nil
		}
		return sessionAlive, nil
	}
	_, err = v.commit(w, client.Transaction{Conditions: []client.Condition{client.IfVersion(key, info.Version)}, Mutations: []client.Mutation{client.Delete(key)}})
	if errors.Is(err, client.ErrConflict) {
		return sessionOverdue, nil
	}
	return sessionDead, toLockError(err)
}
