package client

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/transport"
)

const (
	// leaseCallTimeout ends the watch of a client that has stopped reading.
	leaseCallTimeout = time.Second
	// If for maxLateTime every renewal arrives with less than half of it left, the node
	// is too far away or too busy. Bindings would then delay writes and answer few
	// reads, so the client asks for none during suspensionTime.
	maxLateTime, suspensionTime = 250 * time.Millisecond, 2 * time.Second
)

// grantor is the client's state for the cache lease of one node.
type grantor struct {
	// id is one more than the node's index in pool.endpoints.
	id cluster.NodeID
	// peer is a connection of its own, because writes wait for its acknowledgements.
	peer                   *transport.Peer
	isWatching, isRenewing atomic.Bool
	// lateSince is zero if the last renewal arrived in time.
	lateSince, suspendedUntil atomic.Int64
}

func (g *grantor) isSuspended(now time.Duration) bool { return int64(now) < g.suspendedUntil.Load() }

// acceptLease follows the holder's acceptance of grant, the reply to call, and reports
// whether it arrived with less than half of its lease left.
func (g *grantor) acceptLease(holder *binding.Holder, call *binding.Call, grant *binding.Grant) (isLate bool) {
	if grant.Duration == 0 {
		return false
	}
	if !g.isWatching.Load() && g.isWatching.CompareAndSwap(false, true) {
		g.startWatch(holder)
	}
	return clock.Now() > call.SentAt+grant.Duration/2
}

func (g *grantor) recordRenewal(now time.Duration, isLate bool) {
	switch lateSince := time.Duration(g.lateSince.Load()); {
	case !isLate:
		g.lateSince.Store(0)
	case lateSince == 0:
		g.lateSince.Store(int64(now))
	case now-lateSince > maxLateTime:
		g.lateSince.Store(0)
		g.suspendedUntil.Store(int64(now + suspensionTime))
	}
}

// startCall sends the holder's state, accepts the reply, and then calls done, with
// a zero Grant after an error.
func (g *grantor) startCall(holder *binding.Holder, method transport.Method, done func(*binding.Call, *binding.Grant)) {
	call := holder.NewCall(clock.Now(), g.id)
	g.peer.Go(method, &call.Renewal, leaseCallTimeout, func(payload []byte, err error) {
		var grant binding.Grant
		if err != nil || codec.Decode(payload, &grant) != nil {
			grant = binding.Grant{}
		}
		holder.AcceptGrant(&call, &grant)
		done(&call, &grant)
	})
}

// startRenewal extends the lease, unless a renewal is in flight. If that fails, reads take over.
func (g *grantor) startRenewal(holder *binding.Holder) {
	if g.isRenewing.Load() || g.isSuspended(clock.Now()) || !g.isRenewing.CompareAndSwap(false, true) {
		return
	}
	g.startCall(holder, clientwire.MethodRenew, func(call *binding.Call, grant *binding.Grant) {
		g.recordRenewal(clock.Now(), g.acceptLease(holder, call, grant))
		g.isRenewing.Store(false)
	})
}

// startWatch acknowledges each push with the next watch. After an error the next
// lease starts it again.
func (g *grantor) startWatch(holder *binding.Holder) {
	g.startCall(holder, clientwire.MethodWatch, func(_ *binding.Call, grant *binding.Grant) {
		if grant.Epoch != 0 {
			g.startWatch(holder)
		} else {
			g.isWatching.Store(false)
		}
	})
}
