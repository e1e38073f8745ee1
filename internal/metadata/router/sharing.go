package router

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// While a key is being written no lease covers it, so all its reads would wait at its executor.
// Beyond maxLookupsPerKey in flight they share one lookup, which is sent when another ends or
// after maxSharingDelay. No read joins a lookup that has been sent (H14).
const (
	maxLookupsPerKey = 4
	maxSharingDelay  = 4 * time.Millisecond
)

// lookupSlots is indexed by the hash of a key. A collision delays a lookup or leaves it unshared.
type lookupSlots [4096]lookupSlot

type lookupSlot struct {
	mutex     sync.Mutex
	sentCount int
	unsent    *pendingLookup
}

func (s *lookupSlots) getSlot(key string) *lookupSlot { return &s[xxh3.HashString(key)%uint64(len(s))] }

// admit reports whether the caller must send l now. Otherwise s takes care of its result.
func (s *lookupSlot) admit(l *pendingLookup) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch shared := s.unsent; {
	case shared != nil && shared.request.Key == l.request.Key:
		shared.request.RequestedValidity = max(shared.request.RequestedValidity, l.request.RequestedValidity)
		shared.followers = append(shared.followers, l.done)
	case shared == nil && s.sentCount >= maxLookupsPerKey:
		s.unsent = l
		time.AfterFunc(maxSharingDelay, func() { s.sendIfUnsent(l) })
	default:
		s.sentCount++
		return true
	}
	return false
}

func (s *lookupSlot) sendIfUnsent(l *pendingLookup) {
	s.mutex.Lock()
	isUnsent := s.unsent == l
	if isUnsent {
		s.unsent = nil
		s.sentCount++
	}
	s.mutex.Unlock()
	if isUnsent {
		l.sendRemote()
	}
}

// release records the end of a lookup that was sent.
func (s *lookupSlot) release() {
	s.mutex.Lock()
	s.sentCount--
	next := s.unsent
	hasRoom := s.sentCount < maxLookupsPerKey
	s.mutex.Unlock()
	if next != nil && hasRoom {
		s.sendIfUnsent(next)
	}
}
