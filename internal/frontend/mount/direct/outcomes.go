package direct

import (
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// An epoch is current for epochDuration or maxEpochCommits, and accepted for as long again.
const (
	epochDuration   = time.Minute
	maxEpochCommits = 500_000
)

type commitID struct {
	random [16]byte
	userID uint32
}

type commitEpoch struct {
	id        uint64
	startedAt time.Duration
	// isApplied holds the commits that succeeded, and as false those whose outcome is unknown.
	isApplied map[commitID]bool
}

// outcomeTable makes a direct commit apply at most once. It forgets outcomes only with their
// epoch, and refuses the requests of an unknown epoch. The zero value is ready for use.
type outcomeTable struct {
	mutex             sync.Mutex
	current, previous *commitEpoch
	// running holds channels that are closed when their commit returns.
	running map[commitID]chan struct{}
}

// rotate requires t.mutex.
func (t *outcomeTable) rotate(now time.Duration) {
	if t.current == nil {
		t.running = make(map[commitID]chan struct{})
	} else if now-t.current.startedAt < epochDuration && len(t.current.isApplied) < maxEpochCommits {
		return
	}
	t.previous = t.current
	t.current = &commitEpoch{id: rand.Uint64() | 1, startedAt: now, isApplied: make(map[commitID]bool)}
}

func (t *outcomeTable) getEpoch() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rotate(clock.Now())
	return t.current.id
}

// begin returns the epoch if the caller is to run the commit, or a channel to wait for
// before it asks again, or else the result.
func (t *outcomeTable) begin(epochID uint64, id commitID) (*commitEpoch, <-chan struct{}, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rotate(clock.Now())
	epoch := t.current
	if epoch.id != epochID {
		epoch = t.previous
	}
	if epoch == nil || epoch.id != epochID {
		return nil, nil, unix.ESTALE
	}
	isApplied, isKnown := epoch.isApplied[id]
	switch {
	case isApplied:
		return nil, nil, nil
	case isKnown:
		return nil, nil, unix.EIO
	case t.running[id] != nil:
		return nil, t.running[id], nil
	}
	t.running[id] = make(chan struct{})
	return epoch, nil, nil
}

// runOnce calls commit unless an earlier call with the same id may have applied.
func (t *outcomeTable) runOnce(w waiter, epochID uint64, id commitID, commit func() error) error {
	epoch, done, err := t.begin(epochID, id)
	for done != nil {
		select {
		case <-done:
		case <-w.GetContext().Done():
			return unix.EIO
		}
		epoch, done, err = t.begin(epochID, id)
	}
	if epoch == nil {
		return err
	}
	err = commit()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil || fstree.ToErrno(err) == unix.EIO {
		epoch.isApplied[id] = err == nil
	}
	close(t.running[id])
	delete(t.running, id)
	return err
}
