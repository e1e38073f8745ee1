package replica

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// The merge waits for every stream, so one voter campaigns as soon as independent voters suspect a stream's leader.
// Their reports replace the pre-vote, and select that voter. It is the root of another site, because roots get each
// entry a round before the leader's own siblings do. If it loses, the ordinary timers run. See journal/short-leases.md.

// newSuspicion returns this voter's report that p is silent.
func (c *consensus) newSuspicion(p *peer) suspicion {
	created := suspicion{Node: p.id}
	for index := range created.Ends {
		created.Ends[index] = c.groups[index].GetLast()
	}
	site := c.getSite(p.id)
	candidates := c.detector.findNearest(func(other *peer) bool {
		return c.getSite(other.id) != site && !other.isDoubted && c.getPenalty(site, other) < penaltyInactive
	})
	if len(candidates) > 0 {
		created.Successor = slices.MinFunc(candidates, func(a, b *peer) int { return cmp.Compare(c.getPenalty(site, a), c.getPenalty(site, b)) }).id
	}
	return created
}

// isSuccessor reports whether this voter is the one to replace leader in a stream.
func (c *consensus) isSuccessor(index int, leader *peer) bool {
	self, reporters := c.detector.self, c.detector.listReporters(leader)
	if c.detector.isSuspectedBySiblings(leader, reporters) {
		sibling := reporters[slices.IndexFunc(reporters, func(p *peer) bool { return c.getSite(p.id) == c.getSite(leader.id) })]
		return sibling.findSuspicion(leader).Successor == self.id
	}
	// The leader's whole site may be silent. The roots of the two others then compare their logs.
	own := self.findSuspicion(leader)
	rivalIndex := slices.IndexFunc(reporters, func(p *peer) bool {
		site := c.getSite(p.id)
		return site != c.getSite(self.id) && site != c.getSite(leader.id) && c.leadsOwnStream(p)
	})
	if own == nil || rivalIndex < 0 || c.getSite(self.id) == c.getSite(leader.id) || !c.leadsOwnStream(self) {
		return false
	}
	rival := reporters[rivalIndex]
	rivalEnd := rival.findSuspicion(leader).Ends[index]
	return rivalEnd.IsBehind(own.Ends[index]) || rivalEnd == own.Ends[index] && c.comparePreference(index, self, rival) < 0
}

// canElect reports whether a quorum of a group's voters would answer a request for votes at once (H20).
func (c *consensus) canElect(group int) bool {
	return len(c.detector.findNearest(func(p *peer) bool {
		return !p.isSuspected && p.report.Groups[group].IsVoter && p.report.Groups[group].IsCaughtUp
	})) >= stream.Quorum
}

// succeedSuspectedLeaders campaigns in each stream whose leader this voter should replace.
func (c *consensus) succeedSuspectedLeaders() {
	for index, group := range c.groups[:streamCount] {
		id, _ := group.GetLeader()
		if id == 0 || c.succeededAt[index] != 0 && c.now-c.succeededAt[index] < timeouts.Failover {
			continue
		}
		if leader := c.detector.getPeer(control.GetNodeID(id)); leader.isSuspected && c.isSuccessor(index, leader) && c.canElect(index) {
			c.config.Logger.Info("campaigning because the leader is silent", "group", index, "leader", leader.id,
				"silence", (c.now - leader.heardAt).Round(time.Millisecond))
			c.succeededAt[index] = c.now
			group.CampaignWithoutPreVote(c.now)
		}
	}
}
