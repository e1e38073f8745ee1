// Package loadsim offers a seeded open-loop load to real retry loops, over modeled servers and in the
// virtual time of testing/synctest. The seed fixes arrivals, keys and delays, but not the order of the
// goroutines that are runnable at one instant, so a test asserts bounds and not exact counts.
package loadsim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// State is the condition of a Server.
type State uint8

// The states.
const (
	// Serving answers requests.
	Serving State = iota
	// Killed resets its connections and refuses new ones.
	Killed
	// Silent drops every message.
	Silent
	// Refusing answers with object.ErrUnavailable, as a node without a lease does.
	Refusing
)

var (
	errTimeout = fmt.Errorf("%w: %w", transport.ErrNoReply, context.DeadlineExceeded)
	errReset   = fmt.Errorf("%w: %w", transport.ErrNoReply, io.ErrUnexpectedEOF)
)

// Behavior describes how a Server works off its requests.
type Behavior struct {
	State State
	// ServiceTime is the processor time of a request, and a quarter of it that of a rejection.
	ServiceTime time.Duration
	// MaxQueueTime, unless zero, is the wait beyond which a request is rejected with object.ErrOverloaded.
	MaxQueueTime time.Duration
	// Delay is the wait of each reply but a probe's, as behind the requests of other senders.
	Delay time.Duration
	// LinkDelay is added to every round trip, as on a saturated interface.
	LinkDelay time.Duration
	// Err, if not nil, is the reply to each request but a probe.
	Err error
	// SchedulingPeriod, unless zero, is the time between the slices in which a starved process runs.
	SchedulingPeriod time.Duration
}

// Server is one node: a first-in, first-out queue in front of one processor.
type Server struct {
	roundTrip time.Duration

	mutex     sync.Mutex
	random    *rand.Rand
	behavior  Behavior
	busyUntil time.Time
	// firstSliceAt is relative to the server's creation, because virtual time starts at the real one.
	firstSliceAt time.Time
	pending      map[*Request]struct{}
}

// NewServer returns a serving Server at the distance roundTrip.
func NewServer(seed uint64, roundTrip, serviceTime time.Duration) *Server {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Server{
		roundTrip: roundTrip, random: random, behavior: Behavior{ServiceTime: serviceTime},
		firstSliceAt: time.Now().Add(-time.Duration(random.Int64N(int64(time.Hour)))), pending: make(map[*Request]struct{}),
	}
}

// Request is one attempt.
type Request struct {
	// IsProbe marks a request that needs no processor time and is never rejected.
	IsProbe bool
	// Wait is the time between its execution and its reply, as for a commit.
	Wait    time.Duration
	Timeout time.Duration
	Reply   []byte
	// Done is called once, like the done of transport.Peer.Go.
	Done func(payload []byte, err error)
}

// ChangeBehavior applies change to the server's Behavior.
func (s *Server) ChangeBehavior(change func(*Behavior)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.behavior)
	for request := range s.pending {
		switch s.behavior.State {
		case Killed:
			s.scheduleResult(request, s.roundTrip/2, errReset)
		case Refusing:
			s.scheduleResult(request, s.roundTrip/2, object.ErrUnavailable)
		default:
		}
	}
}

// Pause stops the server's processor for duration.
func (s *Server) Pause(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.busyUntil = time.Now().Add(duration + max(0, time.Until(s.busyUntil)))
}

// Send starts request, and reports whether it has left the sender.
func (s *Server) Send(request *Request) (isSent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending[request] = struct{}{}
	b, queueTime := &s.behavior, max(0, time.Until(s.busyUntil))
	if b.State == Killed {
		s.scheduleResult(request, 0, transport.ErrNotSent)
		return false
	}
	s.scheduleResult(request, request.Timeout, errTimeout)
	var err error
	cost, wait := time.Duration(float64(b.ServiceTime)*(0.5+s.random.Float64())), request.Wait
	switch {
	case b.State == Silent:
		return true
	case b.State == Refusing:
		cost, wait, err = cost/4, 0, object.ErrUnavailable
	case !request.IsProbe && b.MaxQueueTime > 0 && queueTime > b.MaxQueueTime:
		cost, wait, err = cost/4, 0, object.ErrOverloaded
	}
	if request.IsProbe {
		cost = 0
	} else {
		wait, err = wait+b.Delay, cmp.Or(b.Err, err)
	}
	s.busyUntil = time.Now().Add(queueTime + cost)
	repliedAt := s.busyUntil.Add(wait)
	if b.SchedulingPeriod > 0 {
		repliedAt = repliedAt.Add(b.SchedulingPeriod - repliedAt.Sub(s.firstSliceAt)%b.SchedulingPeriod)
	}
	s.scheduleResult(request, time.Until(repliedAt)+s.roundTrip+b.LinkDelay, err)
	return true
}

// scheduleResult ends request with err after delay, unless it has ended. A silent server's reply is lost.
func (s *Server) scheduleResult(request *Request, delay time.Duration, err error) {
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		_, isDue := s.pending[request]
		isDue = isDue && (s.behavior.State != Silent || err == errTimeout) //nolint:errorlint // Only the timer has this value.
		if isDue {
			delete(s.pending, request)
		}
		s.mutex.Unlock()
		if isDue && err == nil {
			request.Done(request.Reply, nil)
		} else if isDue {
			request.Done(nil, err)
		}
	})
}
