package faulttest

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
)

const (
	// requestInterval is the open-loop period of each session.
	requestInterval = 25 * time.Millisecond
	probeInterval   = 300 * time.Millisecond
)

var lockedUpdate = operation{kindLockedUpdate, []history.Key{lockedKey}, []history.Key{lockedKey}}

// session is one application's access to the store.
type session struct {
	driver
	name string
	site int
	// nodes are the only nodes that the session can use.
	nodes []string
}

func (s *session) isMount() bool {
	_, isMount := s.driver.(mountDriver)
	return isMount
}

// isDirect reports whether s makes direct calls on a mount.
func (s *session) isDirect() bool {
	mount, _ := s.driver.(mountDriver)
	return mount.isDirect
}

func (s *session) isOrdinaryMount() bool { return s.isMount() && !s.isDirect() }

func (s *session) isS3() bool {
	_, isS3 := s.driver.(s3Driver)
	return isS3
}

// newFreshRead returns the read of key that is most likely to be served from a cache.
func (s *session) newFreshRead(key history.Key) operation {
	if s.isMount() {
		return operation{kind: kindDescriptorRead, readKeys: []history.Key{key}}
	}
	return operation{kind: kindRead, readKeys: []history.Key{key}}
}

// drawOperation returns one operation of the mix that every test offers.
func (r *recorder) drawOperation(random *rand.Rand, s *session) operation {
	// Low keys are written many times a second, and high keys seldom.
	first := history.Key(random.IntN(1 + random.IntN(sharedKeyCount)))
	// The relation is symmetric, so two transactions can each read what the other writes.
	second := first ^ history.Key(1+random.IntN(3))
	deletedKey := first | (deletedKeyPeriod - 1)
	recentKey := r.getKeyCount() - 1 - history.Key(random.IntN(sharedKeyCount))
	inPlaceKey := history.Key(sharedKeyCount + random.IntN(inPlaceKeyCount))
	type keys = []history.Key
	switch percentile := random.IntN(100); {
	case percentile < 3 && s.isMount():
		return lockedUpdate
	case percentile < 9 && s.isMount():
		return operation{kindDescriptorWrite, nil, keys{inPlaceKey}}
	case percentile < 15:
		return s.newFreshRead(inPlaceKey + history.Key(percentile%2))
	case percentile < 35:
		return s.newFreshRead(first)
	case percentile < 37 && s.isMount():
		return operation{kindDescriptorSendfile, keys{[]history.Key{first, inPlaceKey}[percentile%2]}, nil}
	case percentile < 42 && s.isMount():
		return operation{kindSendfile, keys{[]history.Key{inPlaceKey, first}[percentile%2]}, nil}
	case percentile < 50:
		return operation{kindRead, keys{first}, nil}
	case percentile < 64, percentile < 73 && s.isS3():
		return operation{kindRead, keys{recentKey}, nil}
	case percentile < 73:
		return operation{kindSnapshot, keys{first, second}, nil}
	case percentile < 74:
		return operation{kind: kindList}
	case percentile < 75:
		return operation{kindDelete, nil, keys{deletedKey}}
	case percentile < 77 && s.isMount():
		return operation{kindPutByRename, nil, keys{first | 1}}
	case percentile == 80:
		return operation{kindConditionalDelete, keys{deletedKey}, keys{deletedKey}}
	case percentile == 81 && !s.isS3():
		return operation{kindTransaction, nil, keys{first, second}}
	case percentile < 82:
		return operation{kindPut, nil, keys{first}}
	case percentile < 90:
		return operation{kindPut, nil, keys{r.allocateKey()}}
	case s.isS3():
		return operation{kindTransaction, keys{first}, keys{first}}
	default:
		// A store that is not serializable shows lost updates or write skew on this.
		return operation{kindTransaction, keys{first, second}, keys{first, r.allocateKey()}}
	}
}

// load runs operations in the background.
type load struct {
	*recorder
	ctx      context.Context
	cancel   context.CancelFunc
	requests sync.WaitGroup
}

func newLoad(ctx context.Context, r *recorder) *load {
	l := &load{recorder: r}
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

// stop returns when every request of the load has ended.
func (l *load) stop() {
	l.cancel()
	l.requests.Wait()
}

func (l *load) startOperation(s *session, o operation) {
	l.requests.Go(func() { _ = l.runOperation(l.ctx, s, o) })
}

// repeat calls action once per interval until the load stops.
func (l *load) repeat(interval time.Duration, action func()) {
	l.requests.Go(func() {
		for ticks := time.Tick(interval); l.ctx.Err() == nil; <-ticks {
			action()
		}
	})
}

func (l *load) offerMix(s *session, interval time.Duration, random *rand.Rand) {
	l.repeat(interval, func() { l.startOperation(s, l.drawOperation(random, s)) })
}

// startProbe writes probedKey, and reads it through all of readers as soon as the
// write returns. That exposes a cache that is stale for a fraction of a millisecond.
func (l *load) startProbe(writer *session, readers []*session) {
	l.requests.Go(func() {
		if l.putKey(l.ctx, writer, probedKey) == nil {
			for _, reader := range readers {
				l.startOperation(reader, reader.newFreshRead(probedKey))
				if reader.isMount() {
					l.startOperation(reader, operation{kind: kindSendfile, readKeys: []history.Key{probedKey}})
					l.startOperation(reader, operation{kind: kindDescriptorSendfile, readKeys: []history.Key{probedKey}})
				}
			}
		}
	})
}

// offerProbes writes through each of writers in turn.
func (l *load) offerProbes(writers, readers []*session) {
	var probeCount int
	l.repeat(probeInterval, func() {
		probeCount++
		l.startProbe(writers[probeCount%len(writers)], readers)
	})
}

// offerHotReads reads probedKey so often that each of readers keeps a cache lease on it.
func (l *load) offerHotReads(readers ...*session) {
	const hotReadInterval, burstLength = time.Millisecond, 3
	for _, reader := range readers {
		l.repeat(hotReadInterval, func() {
			for range burstLength {
				_ = l.runOperation(l.ctx, reader, reader.newFreshRead(probedKey))
			}
		})
	}
}
