package replica

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/stream"
)

// transferProbation is how long a voter must be eligible before a healthy
// leader hands a group to it.
const transferProbation = 500 * time.Millisecond

// handoverTimeout is how long a replaced leader postpones its own removal.
const handoverTimeout = time.Second

// comparePreference orders voters by their claim to lead a group: roster
// members first (H11), then the stream's own site, then the leader of another
// site's stream. A site with two leaders would get every batch across the WAN twice.
func (r *Replica) comparePreference(group int, a, b *peer) int {
	return cmp.Or(cmp.Compare(r.getPenalty(group, a), r.getPenalty(group, b)),
		cmp.Compare((int(a.id)+group)%control.VotersPerSite, (int(b.id)+group)%control.VotersPerSite), cmp.Compare(a.id, b.id))
}

const (
	penaltyOtherSite = iota + 1
	penaltySecondRoot
	penaltyInactive
)

func (r *Replica) getPenalty(group int, p *peer) int {
	switch {
	case !r.state.IsActive(p.id) || p.report != nil && p.report.Health.IsLeaving || !slices.Contains(r.state.VoterIDs, p.disk.ID):
		return penaltyInactive
	case group == controlGroup || r.getSite(p.id) == group:
		return 0
	case p.report != nil && p.report.Groups[r.getSite(p.id)].IsLeader:
		return penaltyOtherSite
	}
	return penaltySecondRoot
}

func (r *Replica) getVoterPeers(group int) (peers []stream.Peer) {
	for _, p := range r.peers {
		// A peer that cannot hear this voter gets no vote from it, however good its log.
		if p != r.self && r.isConnected(p) && (p.report.Groups[group].IsVoter || slices.Contains(r.groups[group].GetBase().Voters, p.disk.ID)) {
			peers = append(peers, stream.Peer{
				ID: p.disk.ID, Last: p.report.Groups[group].Last, IsPreferred: r.comparePreference(group, p, r.self) < 0, Standing: p.report.Groups[group].Standing,
			})
		}
	}
	return peers
}

// tickGroups runs the groups' timers, and exchanges their configurations through the reports.
func (r *Replica) tickGroups() {
	for index, group := range r.groups {
		r.self.report.Groups[index].Configuration = group.GetConfiguration()
		peerView := stream.PeerView{Peers: r.getVoterPeers(index), Tolerance: r.controller.tolerance, IsIsolated: r.getIsolationTime(r.self) > 0}
		for _, p := range r.peers {
			if p == r.self || !r.isLive(p) {
				continue
			}
			group.LearnConfiguration(p.disk.ID, p.report.Groups[index].Configuration)
			if p.report.Groups[index].IsLeader && r.getLeaderIsolationTime(p, group) > peerView.IsolationTime {
				peerView.IsolatedLeader, peerView.IsolationTime = p.disk.ID, r.getLeaderIsolationTime(p, group)
			}
		}
		group.Tick(r.now, peerView)
		r.self.report.Groups[index].Standing = group.GetStanding()
	}
}

// compareCoverage compares the coverage of p with that of this process.
func (r *Replica) compareCoverage(p *peer) int {
	return cmp.Compare(p.report.Health.Coverage, r.self.report.Health.Coverage)
}

// hasBetterClaim reports whether p should take a group over from this process. For the
// control group coverage comes first, because a planner admits only the nodes that it hears.
func (r *Replica) hasBetterClaim(group int, p *peer) bool {
	if order := r.compareCoverage(p); group == controlGroup && (order < 0 || order > 0 && r.now-r.controller.coveredAt >= transferProbation+r.controller.tolerance) {
		return order > 0
	}
	return r.getPenalty(group, p) < r.getPenalty(group, r.self) && r.now-p.eligibleAt >= transferProbation
}

// manageLeadership makes the groups that this process leads follow the map's
// voters, and hands each to a voter with a better claim.
func (r *Replica) manageLeadership() {
	for _, p := range r.peers {
		if !r.isLive(p) || r.getPenalty(controlGroup, p) == penaltyInactive {
			p.eligibleAt = r.now
		}
	}
	if !slices.ContainsFunc(r.peers, func(p *peer) bool { return r.isConnected(p) && r.compareCoverage(p) > 0 }) {
		r.controller.coveredAt = r.now
	}
	// A leader that removes itself leaves its group to an election timeout, so it
	// first tries to hand the group over.
	if slices.Contains(r.state.VoterIDs, r.self.disk.ID) {
		r.controller.votedAt = r.now
	}
	mayReconfigure := r.controller.votedAt == r.now || r.now-r.controller.votedAt > handoverTimeout
	// A map from before the restart may name voters that were replaced since.
	mayReconfigure = mayReconfigure && !slices.ContainsFunc(r.peers, func(p *peer) bool { return p.mapVersion > r.state.Version })
	for index, group := range r.groups {
		if !group.IsLeader() || r.state.Version == 0 {
			continue
		}
		if mayReconfigure && group.Reconfigure(r.state.VoterIDs) {
			// A successor would campaign without the entries of the change.
			continue
		}
		// A transfer is an election, and restarted voters withhold their votes (H20).
		if len(r.findNearest(func(p *peer) bool { return p.report.Groups[index].IsVoter && p.report.Groups[index].IsCaughtUp })) < stream.Quorum {
			continue
		}
		candidates := r.findNearest(func(p *peer) bool { return p.report.Groups[index].IsCaughtUp && r.hasBetterClaim(index, p) })
		if len(candidates) == 0 || index < streamCount && !r.prepareHandover(index) {
			continue
		}
		slices.SortFunc(candidates, func(a, b *peer) int { return r.comparePreference(index, a, b) })
		for _, p := range candidates {
			if group.TransferLeadership(p.disk.ID) {
				break
			}
		}
	}
}
