package simulation

import (
	"math"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// faultState describes the current round.
type faultState struct {
	// endsAt is the time by which every fault is removed.
	endsAt time.Duration
	// expendable is one site and one more node. Only they may lose data.
	expendable []*node
	// allowsRollback confines outages to expendable, because an undetected
	// rollback and an unreachable node both count against the fault model (H21).
	allowsRollback bool
	// removals ends the faults whose duration is untilRemoved.
	removals []func()
	// commandCount counts the additions and removals of nodes that are in progress.
	commandCount int
	// handleElection, if not nil, is called once with the next winner of an election.
	handleElection func(winner *node)
}

// untilRemoved is the duration of a fault that lasts until removeOutage.
const untilRemoved = time.Duration(math.MaxInt64)

type fault struct {
	name   string
	inject func(s *simulator, targets []*node, duration time.Duration)
	// losesData restricts the targets to the expendable nodes.
	losesData bool
}

var (
	commonFaults = []fault{
		{name: "delay", inject: (*simulator).delayLinks},
		{name: "stall", inject: (*simulator).stallLinks},
		{name: "loss", inject: (*simulator).loseMessages},
		{name: "reordering", inject: (*simulator).reorderMessages},
		{name: "partition", inject: (*simulator).isolateNodes},
		{name: "one-way partition", inject: (*simulator).cutOneWay},
		{name: "partial partition", inject: (*simulator).cutPartially},
		{name: "link cut", inject: (*simulator).cutSingleLinks},
		{name: "pause", inject: (*simulator).pauseNodes},
		{name: "crash", inject: (*simulator).crashNodes},
		{name: "cluster crash", inject: (*simulator).crashCluster},
		{name: "slow disk", inject: (*simulator).slowDisks},
		{name: "hung disk", inject: (*simulator).hangDisks},
		{name: "MTU black hole", inject: (*simulator).dropLargeMessages},
		{name: "interrupted election", inject: (*simulator).interruptElection},
		{name: "full disk", inject: (*simulator).fillDisks},
		{name: "sync failure", inject: (*simulator).failSyncs},
		{name: "planned stop", inject: (*simulator).stopNodes},
		{name: "drain", inject: (*simulator).drainNodes},
		{name: "flapping", inject: (*simulator).flapNodes},
		{name: "starvation", inject: func(s *simulator, targets []*node, duration time.Duration) {
			maxPause := chooseOne(s, 100*time.Millisecond, 400*time.Millisecond, 800*time.Millisecond)
			s.starveNodes(chooseOne(s, targets, s.getFaultableNodes()), duration, maxPause)
		}},
		{name: "store failure", inject: (*simulator).failStores},
		{name: "store corruption", inject: (*simulator).corruptStores, losesData: true},
		{name: "wipe", inject: (*simulator).wipeDisks, losesData: true},
	}
	// biasedFaults names the common faults that cut links, or that restart or replace voters meanwhile.
	biasedFaults       = []string{"partial partition", "link cut", "one-way partition", "crash", "cluster crash", "drain", "wipe"}
	rollbackFault      = fault{name: "rollback", inject: (*simulator).rollBackDisks, losesData: true}
	logCorruptionFault = fault{name: "log corruption", inject: (*simulator).corruptLogs, losesData: true}
)

// injectFaults runs a round of faults, and returns when all are removed.
func (s *simulator) injectFaults(duration time.Duration) {
	site := s.random.IntN(cluster.SiteCount)
	s.faults = faultState{
		endsAt:         s.now + duration,
		expendable:     append(s.getSiteNodes(site), chooseOne(s, s.getOtherNodes(s.getSiteNodes(site))...)),
		allowsRollback: s.drawBool(0.3),
	}
	// A random subset of the kinds reaches states that the full mix would not.
	enabled := []fault{chooseOne(s, commonFaults...)}
	for _, candidate := range commonFaults {
		if s.isBiased && slices.Contains(biasedFaults, candidate.name) || !s.isBiased && s.drawBool(0.5) {
			enabled = append(enabled, candidate)
		}
	}
	if s.faults.allowsRollback {
		enabled = append(enabled, rollbackFault, rollbackFault, rollbackFault, logCorruptionFault, logCorruptionFault)
	}
	s.logf("round of %v, expendable %v, rollback %t", duration, getNodeIDs(s.faults.expendable), s.faults.allowsRollback)
	switch {
	case s.drawBool(0.15):
		s.replaceNode(chooseOne(s, s.nodes...))
	case s.drawBool(0.05):
		s.addNode(s.random.IntN(cluster.SiteCount), func() {})
	case len(s.nodes) <= 4*cluster.SiteCount && s.drawBool(0.15):
		s.growCluster()
	}
	maxGap := chooseOne(s, 400*time.Millisecond, 1200*time.Millisecond, 2*time.Second, 3*time.Second)
	// Rare writes let the streams go idle between transactions.
	s.clients.writeShare = chooseOne(s, 0.15, 0.15, 0.15, 0.02, 0.002)
	for s.err == nil && s.now < s.faults.endsAt {
		if s.faults.allowsRollback {
			s.backUpDisks(s.faults.expendable)
		}
		s.injectFault(chooseOne(s, enabled...))
		s.runFor(min(s.drawDuration(0, maxGap), s.faults.endsAt-s.now))
	}
	for _, n := range s.nodes {
		n.disk.failsNextSync = false
	}
	s.logf("faults end")
}

func (s *simulator) injectFault(f fault) {
	targets := s.chooseTargets(f.losesData || s.faults.allowsRollback)
	limit := chooseOne(s, 300*time.Millisecond, time.Second, 2*time.Second, 8*time.Second)
	duration := min(s.drawDuration(limit/8, limit), s.faults.endsAt-s.now)
	s.counts[f.name]++
	s.logf("fault: %s of %v for %v", f.name, getNodeIDs(targets), duration)
	f.inject(s, targets, duration)
}

func (s *simulator) scheduleRemoval(duration time.Duration, remove func()) {
	if duration == untilRemoved {
		s.faults.removals = append(s.faults.removals, remove)
	} else {
		s.schedule(duration, remove)
	}
}

// injectOutage starts a lasting fault within the fault model, and returns the
// nodes that must serve in spite of it.
func (s *simulator) injectOutage() (survivors []*node) {
	// A process that a removed fault has kept down starts first.
	s.runFor(time.Millisecond)
	targets := s.faults.expendable
	site, extra := targets[:len(targets)-1], targets[len(targets)-1:]
	// A node that is still to be added bridges the partition. In the extra node's site it is
	// cut too, since with its vote both sides would have a majority of sites.
	partitionWith := func(cut func(*simulator, []*node, time.Duration)) func(*simulator, []*node, time.Duration) {
		return func(s *simulator, _ []*node, duration time.Duration) {
			cut(s, targets, duration)
			pending := slices.DeleteFunc(slices.Clone(s.nodesByID), func(n *node) bool { return n.Site != extra[0].Site || slices.Contains(s.nodes, n) })
			s.changeBothWays(targets, pending, duration, cutLink)
		}
	}
	outages := []fault{
		{name: "lasting crash", inject: (*simulator).crashNodes},
		{name: "lasting pause", inject: (*simulator).pauseNodes},
		{name: "lasting partition", inject: partitionWith((*simulator).isolateNodes)},
		{name: "lasting one-way partition", inject: partitionWith((*simulator).cutOneWay)},
		{name: "lasting bridged partition", inject: func(s *simulator, _ []*node, duration time.Duration) {
			// With a bridge in the extra node's site, both sides would have a majority of sites.
			bridge := chooseOne(s, s.getSiteNodes(cluster.SiteCount-site[0].Site-extra[0].Site)...)
			s.logf("%s is the bridge", bridge.Name)
			s.isolateExcept(targets, []*node{bridge}, duration)
		}},
		{name: "lasting crash and store failure", inject: func(s *simulator, _ []*node, duration time.Duration) {
			s.crashNodes(site, duration)
			s.failStores(extra, duration)
		}},
		{name: "lasting crash and hung disk", inject: func(s *simulator, _ []*node, duration time.Duration) {
			s.crashNodes(site, duration)
			s.hangDisks(extra, duration)
			// Until then the hung node looks healthy, and the others are ready without being able to commit.
			s.runFor(timeouts.DiskProbe + timeouts.DiskFailure)
		}},
		{name: "lasting link cut", inject: func(s *simulator, _ []*node, duration time.Duration) {
			chooseOne(s, s.changeOneWay, s.changeBothWays)(extra, site[:1+s.random.IntN(len(site))], duration, cutLink)
		}},
	}
	if s.isBiased {
		outages = slices.DeleteFunc(outages, func(f fault) bool { return !strings.HasSuffix(f.name, "partition") && f.name != "lasting link cut" })
	}
	outage := chooseOne(s, outages...)
	s.counts[outage.name]++
	s.logf("fault: %s of %v", outage.name, getNodeIDs(targets))
	outage.inject(s, targets, untilRemoved)
	// A node that has joined the lost site since has no voter there to be its gate.
	return slices.DeleteFunc(s.getOtherNodes(targets), func(n *node) bool { return n.isRetiring || n.Site == site[0].Site })
}

func (s *simulator) removeOutage() {
	s.logf("the lasting fault ends")
	for _, remove := range s.faults.removals {
		remove()
	}
	s.faults.removals = nil
}

// getFaultableNodes returns the nodes that any fault of this round may hit.
func (s *simulator) getFaultableNodes() []*node {
	if s.faults.allowsRollback {
		return s.faults.expendable
	}
	return s.nodes
}

// chooseTargets returns one node, a leader, a site, a site plus a node, or any subset.
func (s *simulator) chooseTargets(isConfined bool) []*node {
	candidates, site := s.nodes, s.random.IntN(cluster.SiteCount)
	if isConfined {
		candidates, site = s.faults.expendable, s.faults.expendable[0].Site
	}
	switch s.random.IntN(8) {
	case 6, 7:
		if leaders := slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return !n.isLeader() }); len(leaders) > 0 {
			return []*node{chooseOne(s, leaders...)}
		}
		fallthrough
	case 0, 1:
		return []*node{chooseOne(s, candidates...)}
	case 2, 3:
		return slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return n.Site != site })
	case 4:
		return s.faults.expendable
	default:
		return slices.DeleteFunc(slices.Clone(candidates), func(*node) bool { return s.drawBool(0.5) })
	}
}

func (n *node) isLeader() bool {
	return n.process != nil && slices.ContainsFunc(n.process.replica.GetStatus().Groups, func(group replica.GroupStatus) bool {
		return cluster.NodeID(group.Leader) == n.ID
	})
}

func (s *simulator) getSiteNodes(site int) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.Site != site })
}

func (s *simulator) getOtherNodes(excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func getNodeIDs(nodes []*node) (ids []cluster.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// changeLinks calls change with 1 for each link from sources to destinations,
// and with -1 after duration.
func (s *simulator) changeLinks(sources, destinations []*node, duration time.Duration, change func(l *link, sign int)) {
	for _, from := range sources {
		for _, to := range destinations {
			change(s.getLink(from, to), 1)
			s.scheduleRemoval(duration, func() { change(s.getLink(from, to), -1) })
		}
	}
}

func (s *simulator) changeBothWays(targets, peers []*node, duration time.Duration, change func(l *link, sign int)) {
	s.changeLinks(targets, peers, duration, change)
	s.changeLinks(peers, targets, duration, change)
}

func (s *simulator) changeOneWay(targets, peers []*node, duration time.Duration, change func(l *link, sign int)) {
	if s.drawBool(0.5) {
		targets, peers = peers, targets
	}
	s.changeLinks(targets, peers, duration, change)
}

func cutLink(l *link, sign int) { l.cutCount += sign }

func (s *simulator) delayLinks(targets []*node, duration time.Duration) {
	delay := s.drawDuration(10*time.Millisecond, 400*time.Millisecond)
	s.changeOneWay(targets, s.getOtherNodes(targets), duration, func(l *link, sign int) { l.extraDelay += time.Duration(sign) * delay })
}

func (s *simulator) stallLinks(targets []*node, duration time.Duration) {
	// Each traffic class is a connection of its own, so one can stall while the others flow.
	trafficClasses := chooseOne(s, []replica.TrafficClass{replica.ClassControl}, []replica.TrafficClass{
		replica.ClassLog,
	}, []replica.TrafficClass{replica.ClassControl, replica.ClassLog, replica.ClassBulk})
	if s.drawBool(0.5) {
		s.stallTrafficClasses(targets, s.getOtherNodes(targets), duration, trafficClasses...)
	} else {
		s.stallTrafficClasses(s.getOtherNodes(targets), targets, duration, trafficClasses...)
	}
}

func (s *simulator) stallTrafficClasses(
	sources, destinations []*node, duration time.Duration, trafficClasses ...replica.TrafficClass,
) {
	for _, from := range sources {
		for _, to := range destinations {
			for _, trafficClass := range trafficClasses {
				l := s.getLink(from, to)
				l.stalledUntil[trafficClass] = max(l.stalledUntil[trafficClass], s.now+duration)
			}
		}
	}
}

func (s *simulator) loseMessages(targets []*node, duration time.Duration) {
	s.changeBothWays(targets, s.nodes, duration, func(l *link, sign int) { l.lossCount += sign })
}

// dropLargeMessages loses the messages above pathMTU that the targets send to other nodes.
func (s *simulator) dropLargeMessages(targets []*node, duration time.Duration) {
	s.changeLinks(targets, s.getOtherNodes(targets), duration, func(l *link, sign int) { l.blackHoleCount += sign })
}

func (s *simulator) reorderMessages(targets []*node, duration time.Duration) {
	s.changeBothWays(targets, s.nodes, duration, func(l *link, sign int) { l.reorderCount += sign })
}

func (s *simulator) isolateNodes(targets []*node, duration time.Duration) {
	s.changeBothWays(targets, s.getOtherNodes(targets), duration, cutLink)
}

// isolateExcept cuts the targets from all other nodes but the bridges. That includes
// nodes that are still to be added, which could otherwise give the targets a majority of sites.
func (s *simulator) isolateExcept(targets, bridges []*node, duration time.Duration) {
	others := slices.DeleteFunc(slices.Clone(s.nodesByID), func(n *node) bool { return slices.Contains(targets, n) || slices.Contains(bridges, n) })
	s.changeBothWays(targets, others, duration, cutLink)
}

// cutPartially cuts the targets from most other nodes, in one direction or both.
func (s *simulator) cutPartially(targets []*node, duration time.Duration) {
	peers := slices.DeleteFunc(s.getOtherNodes(targets), func(*node) bool { return s.drawBool(0.3) })
	chooseOne(s, s.changeOneWay, s.changeBothWays)(targets, peers, duration, cutLink)
}

func (s *simulator) cutOneWay(targets []*node, duration time.Duration) {
	s.changeOneWay(targets, s.getOtherNodes(targets), duration, cutLink)
}

// cutSingleLinks cuts the targets from one node or one site, and from no other.
func (s *simulator) cutSingleLinks(targets []*node, duration time.Duration) {
	peer := chooseOne(s, s.nodes...)
	peers := chooseOne(s, []*node{peer}, s.getSiteNodes(peer.Site))
	chooseOne(s, s.changeOneWay, s.changeBothWays)(targets, peers, duration, cutLink)
}

func (s *simulator) pauseNodes(targets []*node, duration time.Duration) {
	for _, n := range targets {
		if p := n.process; p != nil {
			p.pauseCount++
			s.scheduleRemoval(duration, func() { s.resumeProcess(p) })
		}
	}
}

// repeatUntil calls step, and again after each delay that it returns, until end.
func (s *simulator) repeatUntil(end time.Duration, step func() time.Duration) {
	if s.now < end {
		s.schedule(step(), func() { s.repeatUntil(end, step) })
	}
}

// flapNodes injects and removes one fault again and again, at a period near the timeouts.
func (s *simulator) flapNodes(targets []*node, duration time.Duration) {
	inject := chooseOne(s, s.isolateNodes, s.cutOneWay, s.cutSingleLinks, s.pauseNodes, s.crashNodes)
	end, period := s.now+duration, s.drawDuration(100*time.Millisecond, 1500*time.Millisecond)
	s.repeatUntil(end, func() time.Duration {
		inject(targets, min(s.drawDuration(period/4, 3*period/4), end-s.now))
		return period
	})
}

// starveNodes lets each target run only in short slices, between pauses of up to maxPause.
func (s *simulator) starveNodes(targets []*node, duration, maxPause time.Duration) {
	end := s.now + duration
	for _, n := range targets {
		s.repeatUntil(end, func() time.Duration {
			pause := min(s.drawDuration(0, maxPause), end-s.now)
			s.pauseNodes([]*node{n}, pause)
			return pause + s.drawDuration(5*time.Millisecond, maxPause/4)
		})
	}
}

// crashNodes kills the targets' processes or cuts their power.
func (s *simulator) crashNodes(targets []*node, duration time.Duration) {
	isPowerLoss := s.drawBool(0.7)
	for _, n := range targets {
		n.process = nil
		if isPowerLoss {
			n.disk.losePower(s.random)
		}
		n.downCount++
		downtime := duration
		if duration != untilRemoved {
			downtime -= s.drawDuration(0, min(duration, 300*time.Millisecond))
		}
		s.scheduleRemoval(downtime, func() {
			n.downCount--
			s.startNode(n)
		})
	}
}

func (s *simulator) crashCluster(_ []*node, duration time.Duration) {
	s.crashNodes(s.nodes, min(duration, time.Second))
}

// stopNodes asks the targets to leave, and restarts them after duration.
func (s *simulator) stopNodes(targets []*node, duration time.Duration) {
	for _, n := range targets {
		p := n.process
		if p == nil {
			continue
		}
		var poll func()
		poll = func() {
			if p.replica.Leave() {
				p.replica.Close()
				n.process = nil
			}
			s.scheduleOn(p, 20*time.Millisecond, poll)
		}
		s.scheduleOn(p, 0, poll)
		s.schedule(duration, func() {
			if n.process == p {
				n.process = nil
			}
			s.startNode(n)
		})
	}
}
