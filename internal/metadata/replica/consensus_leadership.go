package replica

import (
	"cmp"
	"slices"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// comparePreference orders voters by their claim to lead a group: roster
// members first (H11), then the stream's own site, then the leader of another
// site's stream. A site with two leaders would get every batch across the WAN twice.
func (c *consensus) comparePreference(group int, a, b *peer) int {
	return cmp.Or(cmp.Compare(c.getPenalty(group, a), c.getPenalty(group, b)),
		cmp.Compare((int(a.id)+group)%control.VotersPerSite, (int(b.id)+group)%control.VotersPerSite), cmp.Compare(a.id, b.id))
}

const (
	penaltyOtherSite = iota + 1
	penaltySecondRoot
	penaltyInactive
)

func (c *consensus) getPenalty(group int, p *peer) int {
	switch {
	case !c.state.IsActive(p.id) || p.report != nil && p.report.Health.IsLeaving || !slices.Contains(c.state.VoterIDs, p.disk.ID),
		c.isSiteSendStalled(p):
		return penaltyInactive
	case group == controlGroup || c.getSite(p.id) == group:
		return 0
	case c.leadsOwnStream(p):
		return penaltyOtherSite
	}
	return penaltySecondRoot
}

// leadsOwnStream reports whether p, by its last report, leads the stream of its site.
func (c *consensus) leadsOwnStream(p *peer) bool {
	site := c.getSite(p.id)
	return site >= 0 && p.report != nil && p.report.Groups[site].IsLeader
}

func (c *consensus) getVoterPeers(group int) (peers []stream.Peer) {
	for _, p := range c.detector.peers {
		// A peer that cannot hear this voter gets no vote from it, however good its log.
		if p != c.detector.self && c.detector.isConnected(p) && (p.report.Groups[group].IsVoter || slices.Contains(c.groups[group].GetBase().Voters, p.disk.ID)) {
			peers = append(peers, stream.Peer{
				ID: p.disk.ID, Last: p.report.Groups[group].Last, IsPreferred: c.comparePreference(group, p, c.detector.self) < 0, ElectionEligibility: p.report.Groups[group].ElectionEligibility,
			})
		}
	}
	return peers
}

// tickGroups runs the groups' timers, and exchanges their configurations through the reports.
func (c *consensus) tickGroups() {
	for index, group := range c.groups {
		c.detector.self.report.Groups[index].Configuration = group.GetConfiguration()
		peerView := stream.PeerView{Peers: c.getVoterPeers(index), Tolerance: c.detector.tolerance, IsIsolated: c.detector.getIsolationTime(c.detector.self) > 0}
		if c.isSiteSendStalled(c.detector.self) {
			peerView.CampaignDelay = timeouts.SendStall / 2
		}
		for _, p := range c.detector.peers {
			if p == c.detector.self || !c.detector.isLive(p) {
				continue
			}
			group.LearnConfiguration(p.disk.ID, p.report.Groups[index].Configuration)
			if p.report.Groups[index].IsLeader && c.detector.getLeaderIsolationTime(p, group) > peerView.IsolationTime {
				peerView.IsolatedLeader, peerView.IsolationTime = p.disk.ID, c.detector.getLeaderIsolationTime(p, group)
			}
		}
		group.Tick(c.now, peerView)
		c.requestBetterLog(index)
		c.detector.self.report.Groups[index].ElectionEligibility = group.GetElectionEligibility()
	}
}

// compareCoverage compares the coverage of p with that of this process.
func (c *consensus) compareCoverage(p *peer) int {
	return cmp.Compare(p.report.Health.Coverage, c.detector.self.report.Health.Coverage)
}

// hasBetterClaim reports whether p should take a group over from this process. For the
// control group coverage comes first, because a planner admits only the nodes that it hears.
func (c *consensus) hasBetterClaim(group int, p *peer) bool {
	if order := c.compareCoverage(p); group == controlGroup &&
		(order < 0 || order > 0 && c.now-c.controller.coveredAt >= timeouts.TransferProbation+c.detector.tolerance) {
		return order > 0
	}
	order := cmp.Compare(c.getPenalty(group, p), c.getPenalty(group, c.detector.self))
	return (order < 0 || order == 0 && c.isFasterRoot(group, p)) && c.now-p.eligibleAt >= timeouts.TransferProbation
}

// manageLeadership makes the groups that this process leads follow the map's
// voters, and hands each to a voter with a better claim.
func (c *consensus) manageLeadership() {
	c.measureSyncDelays()
	for _, p := range c.detector.peers {
		if !c.detector.isLive(p) || p.isSuspected || c.getPenalty(controlGroup, p) == penaltyInactive {
			p.eligibleAt = c.now
		}
	}
	if !slices.ContainsFunc(c.detector.peers, func(p *peer) bool { return c.detector.isConnected(p) && c.compareCoverage(p) > 0 }) {
		c.controller.coveredAt = c.now
	}
	// A leader that removes itself leaves its group to an election timeout, so it
	// first tries to hand the group over.
	if slices.Contains(c.state.VoterIDs, c.detector.self.disk.ID) {
		c.controller.votedAt = c.now
	}
	mayReconfigure := c.controller.votedAt == c.now || c.now-c.controller.votedAt > timeouts.LeaderHandover
	// A map from before the restart may name voters that were replaced since.
	mayReconfigure = mayReconfigure && !slices.ContainsFunc(c.detector.peers, func(p *peer) bool { return p.mapVersion > c.state.Version })
	for index, group := range c.groups {
		if !group.IsLeader() || c.state.Version == 0 {
			continue
		}
		if mayReconfigure && group.Reconfigure(c.state.VoterIDs) {
			// A successor would campaign without the entries of the change.
			continue
		}
		// A transfer is an election, and restarted voters withhold their votes (H20).
		if !c.canElect(index) {
			continue
		}
		candidates := c.detector.findNearest(func(p *peer) bool { return p.report.Groups[index].IsCaughtUp && c.hasBetterClaim(index, p) })
		if len(candidates) == 0 || index < streamCount && !c.prepareHandover(index) {
			continue
		}
		slices.SortFunc(candidates, func(a, b *peer) int { return c.comparePreference(index, a, b) })
		for _, p := range candidates {
			if group.TransferLeadership(p.disk.ID) {
				break
			}
		}
	}
}
