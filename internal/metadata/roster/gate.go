package roster

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A gated member does not count for stability. It answers reads only under a short
// lease from a gate, which is any member that does count. While that lease runs
// the gate sends no receipt that the holder has not sent it, so a pause of the
// holder delays writes by one short lease instead of a roster lease.

// GateGrant is a gate's lease to a gated member. A zero Duration is no grant.
type GateGrant struct {
	// RequestedAt is the holder's clock when it asked.
	RequestedAt, Duration time.Duration
	// Floor is the timestamp that the holder must apply before it answers. It
	// covers what the gate has reported and the holder may never have received.
	Floor object.Timestamp
}

// Code implements codec.Message.
func (g *GateGrant) Code(c *codec.Coder) {
	codec.Int(c, &g.RequestedAt)
	codec.Int(c, &g.Duration)
	codec.Uint(c, &g.Floor)
}

// Positions holds one position per stream.
type Positions [cluster.SiteCount]wal.Position

// gateLease is the gate's side of the leases of one process.
type gateLease struct {
	incarnation uint64
	expiry      time.Duration
	// requestedDuration is that of the last request that was accepted.
	requestedDuration time.Duration
	receipts          Positions
	// isLevel says that the holder has reached every receipt of the gate. It stays
	// so, because the gate's receipts follow the holder's from then on.
	isLevel bool
	floor   object.Timestamp
}

// Gate is one process's record of the short leases that may be live.
type Gate struct {
	leases []gateLease
	// highestIndexes holds the highest index of any receipt of this process.
	highestIndexes [cluster.SiteCount]uint64
}

func (g *Gate) findLease(incarnation uint64) int {
	return slices.IndexFunc(g.leases, func(h gateLease) bool { return h.incarnation == incarnation })
}

// Record notes the newest receipts of incarnation.
func (g *Gate) Record(incarnation uint64, receipts Positions) {
	if index := g.findLease(incarnation); index >= 0 {
		g.leases[index].receipts = receipts
	}
}

// limitDuration returns the part of requested that incarnation may have. A holder
// asks for more when grants come late. If the others do not, the delay is its own,
// and a longer lease would make every commit wait for it.
func (g *Gate) limitDuration(incarnation uint64, requested time.Duration) time.Duration {
	durations := append(make([]time.Duration, 0, 16), requested)
	for index := range g.leases {
		if h := &g.leases[index]; h.incarnation != incarnation {
			durations = append(durations, h.requestedDuration)
		}
	}
	slices.Sort(durations)
	return min(requested, durations[(len(durations)-1)/2]*5/4)
}

// Grant answers a request for request.Duration that came with receipts. The
// gate's own lease ends at leaseExpiry, and request.Floor is its own floor. The
// result is no grant for a process that lags or is not yet level.
func (g *Gate) Grant(now, leaseExpiry time.Duration, feeds []*stream.Feed, incarnation uint64, receipts Positions, request GateGrant) GateGrant {
	// The hold, with its margin for clock rates, must end before the gate's lease.
	requested := request.Duration
	request.Duration = min(g.limitDuration(incarnation, requested), (leaseExpiry-now)*100/102)
	if request.Duration <= 0 {
		return GateGrant{}
	}
	isLevel, oldest := true, stream.GetArrived(feeds).Add(-request.Duration)
	for index, feed := range feeds {
		shared := feed.GetEntry(feed.FindShared(receipts[index]))
		if shared == nil || shared.Index < feed.GetLast().Index && feed.GetEntry(shared.Index+1).Timestamp < oldest {
			return GateGrant{}
		}
		isLevel = isLevel && shared.Index >= min(g.highestIndexes[index], feed.GetLast().Index)
	}
	index := g.findLease(incarnation)
	if index < 0 {
		index, g.leases = len(g.leases), append(g.leases, gateLease{incarnation: incarnation})
	}
	h := &g.leases[index]
	h.receipts, h.requestedDuration, h.expiry = receipts, requested, max(h.expiry, clock.GetGrantorExpiry(now, request.Duration))
	if !h.isLevel && isLevel {
		// H12: a replaced entry can be restored, and the gate's old receipt then counts.
		for _, feed := range feeds {
			h.floor = max(h.floor, feed.GetReplacedThrough())
		}
		h.isLevel = true
	}
	if !h.isLevel {
		return GateGrant{}
	}
	request.Floor = max(request.Floor, h.floor)
	return request
}

// LimitReceipt returns the entry that the gate may report for a stream, given
// that it could report candidate. It returns nil if the last receipt must stay.
func (g *Gate) LimitReceipt(now time.Duration, index int, feed *stream.Feed, candidate *stream.Entry) *stream.Entry {
	g.leases = slices.DeleteFunc(g.leases, func(h gateLease) bool { return now >= h.expiry })
	for offset := 0; offset < len(g.leases) && candidate != nil; offset++ {
		candidate = feed.GetEntry(min(candidate.Index, feed.FindShared(g.leases[offset].receipts[index])))
	}
	if candidate != nil {
		g.highestIndexes[index] = max(g.highestIndexes[index], candidate.Index)
	}
	return candidate
}
