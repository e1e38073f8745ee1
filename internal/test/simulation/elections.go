package simulation

import (
	"slices"
	"time"
)

// electionMessage is what a replica logs, with the group and the term, when it starts to lead.
const electionMessage = "elected leader"

// recordElection requires that no term of a group is won twice, even by one node (H29).
// Two leaders of a term can write different entries that every log comparison takes for equal.
func (s *simulator) recordElection(name, election string) {
	if first, found := s.agreement.winners[election]; found {
		s.fail("%s logged %q, and %s had before", name, election, first)
	}
	s.agreement.winners[election] = name
	if handle := s.faults.handleElection; handle != nil {
		s.faults.handleElection = nil
		handle(s.nodesByID[slices.IndexFunc(s.nodesByID, func(n *node) bool { return n.Name == name })])
	}
}

// interruptElection crashes a leader while the disks of its site, which has its successor,
// are slow. The winner then loses power with its packets unsent, perhaps with the whole
// cluster. A crash at a random time almost never meets those few milliseconds.
func (s *simulator) interruptElection(_ []*node, _ time.Duration) {
	const unsentDuration = 100 * time.Millisecond
	faultable, end := s.getFaultableNodes(), min(s.now+4*time.Second, s.faults.endsAt)
	leaders := slices.DeleteFunc(slices.Clone(faultable), func(n *node) bool { return !n.isLeader() })
	if len(leaders) == 0 {
		return
	}
	leader := chooseOne(s, leaders...)
	s.crashNodes([]*node{leader}, end-s.now)
	// The stall starts late, or the slow voters would have the shortest logs after a power loss.
	s.schedule(s.drawDuration(0, 500*time.Millisecond), func() {
		neighbors := slices.DeleteFunc(slices.Clone(faultable), func(n *node) bool { return n.Site != leader.Site })
		s.slowDisks(neighbors, max(0, min(time.Second, end-s.now)))
	})
	s.faults.handleElection = func(winner *node) {
		if s.now+2*unsentDuration > end || !slices.Contains(faultable, winner) {
			return
		}
		s.counts["crash of a new leader"]++
		s.changeLinks([]*node{winner}, s.nodes, unsentDuration, cutLink)
		s.schedule(s.drawDuration(0, unsentDuration/4), func() {
			s.crashNodes(chooseOne(s, []*node{winner}, s.nodes, s.nodes), min(time.Second, end-s.now))
		})
	}
}
