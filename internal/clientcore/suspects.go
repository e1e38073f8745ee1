package clientcore

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// Voters suspect each other within tens of milliseconds, with timeouts that adapt to load. So a client that
// finds a voter silent asks a sibling, and leaves before its own limit if that agrees. See journal/silent-voter.md.

const (
	// A voter is overdue after this many silent ticks. One with only commits may take a tick longer without a fault.
	overdueBusyTicks, overdueReadTicks, overdueCommitTicks = 1, 2, 3
	// With minQueuedReads waiting, the sibling is asked this often in each tick, because it may not suspect the voter yet.
	busyInquiryCount = 3
)

// checkVoter probes a sibling of e if e is overdue. The monitor calls it at each tick.
func (p *pool) checkVoter(e *endpoint) {
	minTicks, inquiryCount := overdueCommitTicks, 1
	if readCount := e.windows[trafficRead].GetCount(); readCount >= minQueuedReads {
		minTicks, inquiryCount = overdueBusyTicks, busyInquiryCount
	} else if readCount > 0 {
		minTicks = overdueReadTicks
	}
	isOverdue := e.silentTicks >= minTicks && e.Site == p.site && e.isVoter.Load() && e.isHealthy() && !p.isPinned
	e.isOverdue.Store(isOverdue)
	if !isOverdue {
		return
	}
	endpoints := p.getNodes().endpoints
	index := slices.IndexFunc(endpoints, func(other *endpoint) bool {
		return other.Site == e.Site && other.silentTicks < minTicks && other.isVoter.Load() && other.isHealthy() && other.isConnected()
	})
	if index < 0 {
		return
	}
	p.startProbe(endpoints[index])
	for step := 1; step < inquiryCount; step++ {
		time.AfterFunc(time.Duration(step)*monitorInterval/busyInquiryCount, func() {
			if e.isHealthy() && !e.hasReplied.Load() {
				p.startProbe(endpoints[index])
			}
		})
	}
}

// leaveSuspects marks as silent the overdue voters that a node suspects. That node alone is not
// believed: one that is cut off from the other nodes suspects them all.
func (p *pool) leaveSuspects(suspects []cluster.NodeID) {
	if len(suspects) == 0 {
		return
	}
	for _, e := range p.getNodes().endpoints {
		if e.isOverdue.Load() && !e.hasReplied.Load() && slices.Contains(suspects, cluster.NodeID(e.nodeID.Load())) {
			p.setHealth(e, errSilent)
		}
	}
}
