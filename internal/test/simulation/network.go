package simulation

import (
	"encoding/binary"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

const trafficClassCount = replica.ClassBulk + 1

// link is one direction between two nodes.
type link struct {
	// Each count is the number of active faults of its kind. A cut loses
	// messages, and a stall holds them, as TCP does during a short outage.
	cutCount, lossCount, reorderCount int
	stalledUntil                      [trafficClassCount]time.Duration
	extraDelay                        time.Duration
	// blackHoleCount counts the faults that lose every message above pathMTU.
	blackHoleCount int
	// arrivals holds the latest arrival in each traffic class, which keeps the traffic class in order.
	arrivals [trafficClassCount]time.Duration
	sendQueue
	// logQueue limits the log traffic class alone, as on a link whose other connections get their fair share.
	logQueue sendQueue
}

// sendQueue models the bandwidth that the traffic classes of a link, or the links from a node, share.
type sendQueue struct {
	// bytesPerSecond is zero for no limit. The queue is empty from idleAt.
	bytesPerSecond int
	idleAt         time.Duration
	// minMessageTime also limits the rate of messages, if bytesPerSecond is not zero.
	minMessageTime time.Duration
	// byteCount is the size of all messages that were sent.
	byteCount int
}

// addMessage returns the time at which a message of size that arrives at now has been sent.
func (q *sendQueue) addMessage(now time.Duration, size int) time.Duration {
	q.byteCount += size
	if q.bytesPerSecond == 0 {
		return now
	}
	transferTime := time.Duration(size) * time.Second / time.Duration(q.bytesPerSecond)
	q.idleAt = max(q.idleAt, now) + max(transferTime, q.minMessageTime)
	return q.idleAt
}

type network struct {
	// inspectMessage and inspectPayload, unless they are nil, get the memory of a node that is about to send, or has just received.
	inspectMessage func(*node, any)
	inspectPayload func(*node, any)
	// latencies holds the one-way delay between sites.
	latencies [cluster.SiteCount][cluster.SiteCount]time.Duration
	// links has room for node IDs up to nodeLimit.
	links     []link
	nodeLimit int
	// byteCount is the size of all messages since countedFrom.
	byteCount   int
	countedFrom time.Duration
	// holderBandwidth is the bytes per second at which the copies of one pack are sent, or zero for no limit.
	// They do not use their node's egress, because it stands for many nodes without the metadata role.
	holderBandwidth int
	// encodeBuffer is reused, so that a message costs one allocation.
	encodeBuffer []byte
}

const (
	lossProbability    = 0.15
	reorderProbability = 0.2
	pathMTU            = 1500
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
func (s *simulator) sendMessage(from, to *node, trafficClass replica.TrafficClass, payload []byte) {
	var timeBytes [8]byte
	binary.LittleEndian.PutUint64(timeBytes[:], uint64(s.now))
	_, _ = s.digest.Write(timeBytes[:])
	_, _ = s.digest.Write(payload)
	if s.now-s.network.countedFrom > time.Second {
		s.network.countedFrom, s.network.byteCount = s.now, 0
	}
	s.network.byteCount += len(payload)
	if s.network.byteCount > maxBytesPerSecond {
		s.fail("message storm: %d bytes in one second, the last %d from %s to %s", s.network.byteCount, len(payload), from.Name, to.Name)
	}
	s.transmitBytes(&from.egress, from, to, trafficClass, len(payload),
		func(p *process) {
			p.replica.Receive(from.ID, payload)
			if s.network.inspectPayload != nil {
				s.network.inspectPayload(to, payload)
			}
		})
}

// transmitBytes calls receive with the process that runs on to when a message of size arrives, unless that is lost.
func (s *simulator) transmitBytes(
	egress *sendQueue, from, to *node, trafficClass replica.TrafficClass, size int, receive func(*process),
) {
	l := s.getLink(from, to)
	sentAt := s.now
	// No connection to a stopped process exists, so messages to it use none of the sender's bandwidth.
	if to.process != nil {
		sentAt = egress.addMessage(sentAt, size)
	}
	sentAt = l.addMessage(sentAt, size)
	if trafficClass == replica.ClassLog {
		sentAt = l.logQueue.addMessage(sentAt, size)
	}
	if l.cutCount > 0 || l.blackHoleCount > 0 && size > pathMTU || l.lossCount > 0 && s.drawBool(lossProbability) {
		return
	}
	latency := s.network.latencies[from.Site][to.Site]
	arrival := sentAt + s.drawDuration(latency, latency+latency/10) + l.extraDelay
	if l.reorderCount > 0 && s.drawBool(reorderProbability) {
		arrival += s.drawDuration(0, maxReorderDelay)
	} else {
		arrival = max(arrival, l.arrivals[trafficClass])
		l.arrivals[trafficClass] = arrival
	}
	var deliver func()
	deliver = func() {
		switch p := to.process; {
		case s.now < l.stalledUntil[trafficClass]:
			s.schedule(l.stalledUntil[trafficClass]-s.now, deliver)
		case p == nil || l.cutCount > 0:
		case p.pauseCount > 0:
			p.deferred = append(p.deferred, func() { receive(p) })
		default:
			receive(p)
		}
	}
	s.schedule(arrival-s.now, deliver)
}
