package main

import (
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

const (
	// A packet is delivered in the tick that contains its arrival time.
	tickInterval   = 250 * time.Microsecond
	delayLineCount = 6
	// maxQueueTime is the length of a host's send queue, beyond which packets are dropped.
	maxQueueTime = 200 * time.Millisecond
)

// siteRoundTrips is indexed by the sum of two different sites.
var siteRoundTrips = [...]time.Duration{1: 20 * time.Millisecond, 2: 30 * time.Millisecond, 3: 40 * time.Millisecond}

// network carries the packets between the hosts' devices.
type network struct {
	hosts   []*host
	indexes map[netip.Addr]int
	// counters is indexed by sender and then by receiver.
	counters   [][]packetCounter
	delayLines [delayLineCount]delayLine
}

type packetCounter struct {
	// emptyCount is the packets without a payload, which are nearly all acknowledgements.
	packetCount, emptyCount atomic.Int64
}

type packet struct {
	receiver *host
	data     []byte
}

// delayLine holds packets by the tick of their arrival.
type delayLine struct {
	mutex    sync.Mutex
	nextTick int
	ticks    [time.Second / tickInterval][]packet
}

func startNetwork(hosts []*host) *network {
	n := &network{hosts: hosts, indexes: make(map[netip.Addr]int)}
	for index, h := range hosts {
		n.indexes[h.address] = index
		n.counters = append(n.counters, make([]packetCounter, len(hosts)))
	}
	for index := range hosts {
		go n.forwardPackets(index)
	}
	for index := range n.delayLines {
		go n.delayLines[index].deliverPackets()
	}
	return n
}

func getDelay(sender, receiver *host) time.Duration {
	if sender.site == receiver.site {
		return *roundTrip / 2
	}
	return siteRoundTrips[sender.site+receiver.site] / 2
}

// isEmptySegment takes an IPv4 packet with a TCP header and no IP options.
func isEmptySegment(data []byte) bool {
	const ipHeaderSize, dataOffsetIndex = 20, 12
	return len(data) == ipHeaderSize+4*int(data[ipHeaderSize+dataOffsetIndex]>>4)
}

func (n *network) forwardPackets(senderIndex int) {
	const minSegmentSize = 40
	sender, buffer := n.hosts[senderIndex], make([]byte, 1<<16)
	var sentAt time.Duration
	for {
		size, err := sender.device.Read(buffer)
		if err != nil {
			return
		}
		now := clock.GetUptime()
		receiverIndex, isKnown := n.indexes[netip.AddrFrom4([4]byte(buffer[16:20]))]
		if !isKnown || buffer[0]>>4 != 4 || size < minSegmentSize || sentAt > now+maxQueueTime {
			continue
		}
		counter := &n.counters[senderIndex][receiverIndex]
		counter.packetCount.Add(1)
		if isEmptySegment(buffer[:size]) {
			counter.emptyCount.Add(1)
		}
		sentAt = max(sentAt, now) + time.Second/time.Duration(*maxRate)
		next := packet{n.hosts[receiverIndex], slices.Clone(buffer[:size])}
		n.delayLines[receiverIndex%delayLineCount].addPacket(sentAt+getDelay(sender, next.receiver), next)
	}
}

func (l *delayLine) addPacket(arrivesAt time.Duration, added packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	packets := &l.ticks[max(l.nextTick, int(arrivesAt/tickInterval))%len(l.ticks)]
	*packets = append(*packets, added)
}

func (l *delayLine) deliverPackets() {
	runtime.LockOSThread()
	for tick := 0; ; tick++ {
		// The timers of the Go runtime have a resolution of a millisecond.
		for dueAt := time.Duration(tick) * tickInterval; clock.GetUptime() < dueAt; {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(dueAt-clock.GetUptime()))), nil)
		}
		l.mutex.Lock()
		packets := l.ticks[tick%len(l.ticks)]
		l.ticks[tick%len(l.ticks)], l.nextTick = nil, tick+1
		l.mutex.Unlock()
		for _, due := range packets {
			// TCP repeats a packet that is lost.
			_, _ = due.receiver.device.Write(due.data)
		}
	}
}
