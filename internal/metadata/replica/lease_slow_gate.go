package replica

import (
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// Entries, receipts and verdicts each pass a gate in both directions, so one on a starved host delays every commit
// several times. A gated member of a large site therefore compares the relays by the age of the log in
// their heartbeats, and leaves one that is behind. See journal/slow-relays.md.
const (
	// minSlowGateExcess is far above the difference that the grid of the batches causes.
	minSlowGateExcess = 12 * time.Millisecond
	// maxRelayAge bounds one sample, so that a single long pause moves nobody.
	maxRelayAge = 120 * time.Millisecond
	// relayAgeDivisor is the number of heartbeats over which ages are averaged.
	relayAgeDivisor = 16
	// A gate without members may seem fast, so it is avoided for up to twice slowGateDuration. Its members return at different times.
	slowGateDuration = 10 * time.Second
)

// relayAge measures how old the log is that one voter of this site could pass on.
type relayAge struct {
	relay *peer
	// mean is over sampleCount samples, up to relayAgeDivisor.
	mean        time.Duration
	sampleCount int
	// pending, if not nil, arrived at log time pendingAt, and names entries that this process may not have yet.
	pending   *report
	pendingAt time.Duration
}

// slowGateDetector finds the relay that a gated member should not use.
type slowGateDetector struct {
	ages []relayAge
	// slow, if not nil, is avoided before slowUntil.
	slow      *peer
	slowUntil time.Duration
}

// compareGates follows each report of p.
func (l *readLease) compareGates(p *peer) {
	d := &l.gateHolder.slowGates
	isRelay := func(p *peer) bool {
		return p.status.Parent != 0 && l.detector.isNeighbor(p) && slices.Contains(l.state.Voters, p.id)
	}
	if !l.lease.isGated || !isRelay(p) {
		return
	}
	// In a sparse log an age says nothing, and siblings that share the streams have each other's delay.
	if l.log.density < minHoldingDensity || !l.state.HasDedicatedVoters(l.getSite(p.id)) || l.tree.sharesStreams() {
		d.ages = nil
		return
	}
	d.ages = slices.DeleteFunc(d.ages, func(age relayAge) bool { return !isRelay(age.relay) })
	index := slices.IndexFunc(d.ages, func(age relayAge) bool { return age.relay == p })
	if index < 0 {
		index, d.ages = len(d.ages), append(d.ages, relayAge{relay: p})
	}
	age := &d.ages[index]
	if age.pending == nil || l.takeAgeSample(age) {
		age.pending, age.pendingAt = p.report, l.getLogTime()
	}
	isFaster := func(other relayAge) bool {
		return min(age.sampleCount, other.sampleCount) == relayAgeDivisor && other.mean+minSlowGateExcess < age.mean
	}
	switch {
	case !slices.ContainsFunc(d.ages, isFaster):
	case d.slow != p && l.now < d.slowUntil:
		// The other relay is no better with all members, so they are shared until slowUntil.
		d.slow = nil
	default:
		const phaseCount = 16
		d.slow, d.slowUntil = p, l.now+slowGateDuration+slowGateDuration*time.Duration(l.config.Self%phaseCount)/phaseCount
	}
}

// takeAgeSample reports whether the pending report is done with.
func (l *readLease) takeAgeSample(age *relayAge) bool {
	arrived := object.Timestamp(math.MaxUint64)
	for index, feed := range l.log.feeds {
		last := age.pending.Groups[index].Last.Index
		entry := feed.GetEntry(last)
		if entry == nil {
			return last < feed.GetLast().Index
		}
		arrived = min(arrived, entry.Timestamp)
	}
	age.sampleCount = min(age.sampleCount+1, relayAgeDivisor)
	age.mean += (min(age.pendingAt-arrived.GetLogTime(), maxRelayAge) - age.mean) / time.Duration(age.sampleCount)
	return true
}
