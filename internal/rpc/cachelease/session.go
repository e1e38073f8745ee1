package cachelease

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// A client gets a session only while half of these are free.
	maxSessionCount = 4096
	// maxQueueSize bounds one holder's invalidations in bytes. A holder that
	// falls further behind loses its session, and with it all its bindings.
	maxQueueSize     = 64 << 10
	queuedKeyMinSize = 16
	// sessionTimeout is the idle time after which a session ends.
	sessionTimeout = time.Minute
	// A lease counts from before its request, and the next request leaves after the reply. It
	// therefore has no gaps only if it lasts two round trips and their jitter.
	roundTripsPerLease = 3
)

type sessionKey struct {
	node   cluster.NodeID
	holder uint64
}

// session is the directory's record of one holder.
//
// Invariant: every lease covers a stale binding only if it was granted before
// the binding's invalidation was queued, because each Grant returns the queue.
type session struct {
	sessionKey
	epoch uint64
	// expiry is the end of the latest lease. It outlives the session (H17).
	expiry, usedAt time.Duration
	// revokedUntil is the end of the latest lease that covers an invalidated binding.
	revokedUntil time.Duration
	// queue holds the invalidations that the holder has not reported as
	// processed. The last one has the number sequence.
	queue                  []string
	queueSize              int
	sequence, acknowledged uint64
	isClosed               bool
	// roundTrip is that of the latest Renewal.
	roundTrip time.Duration
	// watcher, if not nil, awaits the next invalidation.
	watcher func(Grant)
}

// getSession returns the session of a holder, or nil if there are too many.
func (d *Directory) getSession(now time.Duration, node cluster.NodeID, renewal *Renewal) *session {
	key := sessionKey{node, renewal.Holder}
	s := d.sessions[key]
	if s == nil {
		if len(d.sessions) >= maxSessionCount || node == Client && len(d.sessions) >= maxSessionCount/2 {
			return nil
		}
		d.lastEpoch++
		s = &session{sessionKey: key, epoch: d.lastEpoch}
		d.sessions[key] = s
	}
	s.roundTrip = renewal.RoundTrip
	// H18: the counts of another epoch say nothing about this one.
	s.usedAt = now
	if renewal.Epoch == s.epoch {
		if acknowledged := min(renewal.Acknowledged, s.sequence); acknowledged > s.acknowledged {
			s.acknowledged, d.isReleased = acknowledged, now < s.revokedUntil
		}
		for len(s.queue) > 0 && s.sequence-uint64(len(s.queue)) < renewal.Processed {
			s.queueSize -= len(s.queue[0]) + queuedKeyMinSize
			s.queue = s.queue[1:]
		}
	}
	return s
}

// getInvalidations returns a Grant without a lease. It repeats what earlier ones
// carried, because they may have been lost (H16).
func (s *session) getInvalidations() Grant {
	return Grant{Epoch: s.epoch, Invalidated: slices.Clip(s.queue), Sequence: s.sequence}
}

// getLeaseDuration follows roundTrip. However long that is, the holder gets a lease: the cause may be
// a queue of lookups, which only hits can shorten.
func (d *Directory) getLeaseDuration(node cluster.NodeID, roundTrip time.Duration) time.Duration {
	shortest := d.config.LeaseDuration
	if node == Client {
		shortest = d.config.ClientLeaseDuration
	}
	return max(shortest, min(roundTripsPerLease*min(max(roundTrip, 0), time.Hour), d.config.MaxLeaseDuration))
}

// renewLease grants a lease that ends within the process's roster lease.
func (d *Directory) renewLease(now time.Duration, s *session) Grant {
	grant := s.getInvalidations()
	grant.Duration = min(d.getLeaseDuration(s.node, s.roundTrip), getValidity(time.Duration(d.rosterExpiry.Load())-now))
	s.expiry = max(s.expiry, clock.GetGrantorExpiry(now, grant.Duration))
	d.lastExpiry, grant.IsPushed = max(d.lastExpiry, s.expiry), d.config.IsPushed || s.node == Client
	d.statistics.RenewalCount++
	return grant
}

func (d *Directory) queueInvalidation(now time.Duration, s *session, key string) {
	s.queueSize += len(key) + queuedKeyMinSize
	if s.queueSize > maxQueueSize {
		d.closeSession(s)
		return
	}
	s.queue = append(s.queue, key)
	s.sequence++
	s.revokedUntil = s.expiry
	d.statistics.InvalidationCount++
	// Without a running lease no write waits, and the next Grant carries the queue.
	if s.watcher != nil && s.expiry > now {
		d.notified = append(d.notified, s)
	}
}

// closeSession leaves the holder's entries in place, so that writes still wait
// for its lease (H17).
func (d *Directory) closeSession(s *session) {
	delete(d.sessions, s.sessionKey)
	s.isClosed, s.queue = true, nil
	if s.watcher != nil {
		d.notified = append(d.notified, s)
	}
}

func (d *Directory) closeIdleSessions(now time.Duration) {
	if now < d.nextSweepAt {
		return
	}
	d.nextSweepAt = now + sessionTimeout
	for _, s := range d.sessions {
		if now-s.usedAt >= sessionTimeout {
			d.closeSession(s)
		}
	}
}

// unlock releases the mutex and then makes the calls that were due under it.
func (d *Directory) unlock() {
	var answers []func()
	for _, s := range d.notified {
		if watcher := s.watcher; watcher != nil {
			var grant Grant
			s.watcher = nil
			if !s.isClosed {
				grant = s.getInvalidations()
			}
			answers = append(answers, func() { watcher(grant) })
		}
	}
	isReleased := d.isReleased
	d.notified, d.isReleased = nil, false
	d.mutex.Unlock()
	if isReleased {
		d.source.ReleaseReceipts()
	}
	for _, answer := range answers {
		answer()
	}
}

// Renew extends the lease of a holder on node. The caller reads now after the
// renewal has arrived (I5).
func (d *Directory) Renew(now time.Duration, node cluster.NodeID, renewal *Renewal) Grant {
	d.mutex.Lock()
	defer d.unlock()
	if s := d.getSession(now, node, renewal); s != nil {
		return d.renewLease(now, s)
	}
	return Grant{}
}

// Watch records the holder's acknowledgement and calls done once it has another
// to make or its session has ended, which is how invalidations are pushed. A
// later Watch replaces this one, and done then gets a zero Grant. It must not block.
func (d *Directory) Watch(now time.Duration, node cluster.NodeID, renewal *Renewal, done func(Grant)) {
	replaced := d.replaceWatcher(now, node, renewal, done)
	if replaced != nil {
		replaced(Grant{})
	}
}

func (d *Directory) replaceWatcher(now time.Duration, node cluster.NodeID, renewal *Renewal, done func(Grant)) (replaced func(Grant)) {
	d.mutex.Lock()
	defer d.unlock()
	s := d.getSession(now, node, renewal)
	if s == nil {
		s = &session{isClosed: true}
	}
	replaced, s.watcher = s.watcher, done
	if s.isClosed || s.epoch != renewal.Epoch || s.sequence > s.acknowledged {
		d.notified = append(d.notified, s)
	}
	return replaced
}
