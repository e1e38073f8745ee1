package simulation

import (
	"encoding/binary"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/replica"
)

const laneCount = replica.LaneBulk + 1

// link is one direction between two nodes.
type link struct {
	// Each count is the number of active faults of its kind. A cut loses
	// messages, and a stall holds them, as TCP does during a short outage.
	cutCount, lossCount, reorderCount int
	stalledUntil                      [laneCount]time.Duration
	extraDelay                        time.Duration
	// arrivals holds the latest arrival in each lane, which keeps the lane in order.
	arrivals [laneCount]time.Duration
	// bytesPerSecond, if not zero, makes all lanes share one queue, which is empty from idleAt.
	bytesPerSecond int
	idleAt         time.Duration
	// byteCount is the size of all messages that were sent.
	byteCount int
}

type network struct {
	// latencies holds the one-way delay between sites.
	latencies [cluster.SiteCount][cluster.SiteCount]time.Duration
	// links has room for node IDs up to nodeLimit.
	links     []link
	nodeLimit int
	// byteCount is the size of all messages since countedFrom.
	byteCount   int
	countedFrom time.Duration
}

const (
	lossProbability    = 0.15
	reorderProbability = 0.2
	// maxBytesPerSecond is far above what every node needs to copy the whole log.
	maxBytesPerSecond = 1 << 30
	maxAddedNodeCount = 24
	maxReorderDelay   = 150 * time.Millisecond
)

func (s *simulator) createNetwork() {
	s.network.nodeLimit = len(s.nodes) + maxAddedNodeCount
	s.network.links = make([]link, s.network.nodeLimit*s.network.nodeLimit)
	limit := chooseOne(s, 2*time.Millisecond, 15*time.Millisecond, 40*time.Millisecond)
	for from := range cluster.SiteCount {
		s.network.latencies[from][from] = 200 * time.Microsecond
		for to := range from {
			latency := s.drawDuration(limit/2, limit)
			s.network.latencies[from][to], s.network.latencies[to][from] = latency, latency
		}
	}
}

func (s *simulator) getLink(from, to *node) *link {
	return &s.network.links[int(from.ID-1)*s.network.nodeLimit+int(to.ID-1)]
}

// sendMessage delivers payload to whichever process runs on to at its arrival.
func (s *simulator) sendMessage(from, to *node, lane replica.Lane, payload []byte) {
	var timeBytes [8]byte
	binary.LittleEndian.PutUint64(timeBytes[:], uint64(s.now))
	_, _ = s.digest.Write(timeBytes[:])
	_, _ = s.digest.Write(payload)
	if s.now-s.network.countedFrom > time.Second {
		s.network.countedFrom, s.network.byteCount = s.now, 0
	}
	if s.network.byteCount += len(payload); s.network.byteCount > maxBytesPerSecond {
		s.fail("message storm: %d bytes in one second, the last %d from %s to %s", s.network.byteCount, len(payload), from.Name, to.Name)
	}
	l := s.getLink(from, to)
	l.byteCount += len(payload)
	if l.cutCount > 0 || l.lossCount > 0 && s.drawBool(lossProbability) {
		return
	}
	latency := s.network.latencies[from.Site][to.Site]
	arrival := s.now + s.drawDuration(latency, latency+latency/10) + l.extraDelay
	if l.bytesPerSecond > 0 {
		l.idleAt = max(l.idleAt, s.now) + time.Duration(len(payload))*time.Second/time.Duration(l.bytesPerSecond)
		arrival += l.idleAt - s.now
	}
	if l.reorderCount > 0 && s.drawBool(reorderProbability) {
		arrival += s.drawDuration(0, maxReorderDelay)
	} else {
		arrival = max(arrival, l.arrivals[lane])
		l.arrivals[lane] = arrival
	}
	var deliver func()
	deliver = func() {
		switch p := to.process; {
		case s.now < l.stalledUntil[lane]:
			s.schedule(l.stalledUntil[lane]-s.now, deliver)
		case p == nil || l.cutCount > 0:
		case p.pauseCount > 0:
			p.deferred = append(p.deferred, func() { p.replica.Receive(from.ID, payload) })
		default:
			p.replica.Receive(from.ID, payload)
		}
	}
	s.schedule(arrival-s.now, deliver)
}
