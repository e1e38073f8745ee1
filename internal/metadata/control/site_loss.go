package control

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// FindSilentSite returns the voters of the site that has been wholly silent for longest, and
// that silence. It returns no voters if each site has one without any.
func FindSilentSite(state *State, getSilence func(cluster.NodeID) time.Duration) ([]cluster.NodeID, time.Duration) {
	var found []cluster.NodeID
	var longest time.Duration
	for voters := range slices.Chunk(state.Voters, VotersPerSite) {
		silence := getSilence(voters[0])
		for _, voter := range voters[1:] {
			silence = min(silence, getSilence(voter))
		}
		if silence > longest {
			found, longest = voters, silence
		}
	}
	return found, longest
}

// planSiteLoss evicts the silent members of a site whose voters a quorum does not hear. A cut
// link, whose ends the third site hears, is left to findDisconnected.
func (p *Planner) planSiteLoss(state *State) {
	getSilence := func(node cluster.NodeID) time.Duration {
		heardAt := p.Observe(node).HeardAt
		if heardAt != 0 {
			return p.now - heardAt
		}
		return p.now - p.startedAt
	}
	voters, silence := FindSilentSite(state, getSilence)
	if silence < timeouts.SiteLoss+p.getTimeoutExtension() {
		return
	}
	isConfirmed := p.isReportedByQuorum(state.VoterIDs, func(health *Health) bool {
		return !slices.ContainsFunc(voters, func(voter cluster.NodeID) bool { return health.GetSilence(voter) == 0 })
	})
	if !isConfirmed {
		return
	}
	for _, node := range getActiveNodes(state) {
		// The last heartbeats of a site's processes are up to one interval apart.
		isSilent := getSilence(node) >= timeouts.SiteLoss-timeouts.Heartbeat
		if isSilent && state.GetNode(node).Site == state.GetNode(voters[0]).Site {
			p.evictMember(state, node, "it is silent, and so are all voters of its site")
		}
	}
}
