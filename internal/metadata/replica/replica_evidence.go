package replica

import "slices"

// GetIncarnation returns the incarnation under which the control group knows this replica.
func (r *Replica) GetIncarnation() uint64 {
	defer r.unlock()
	r.lock()
	return r.detector.self.disk.Incarnation
}

// IsChangingVoters reports whether a quorum or a lease may still depend on a replaced
// voter, which includes the previous disk of a node that kept its vote.
func (r *Replica) IsChangingVoters() bool {
	defer r.unlock()
	r.lock()
	if len(r.state.PreviousVoterIDs) > 0 {
		return true
	}
	return slices.Contains(r.state.Voters, r.config.Self) &&
		(!slices.Contains(r.state.VoterIDs, r.detector.self.disk.ID) || !r.consensus.isReconfigured())
}
