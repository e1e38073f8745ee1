package simulation

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

const (
	// healTimeout exceeds the longest probation plus the longest grace period.
	healTimeout = 30 * time.Second
	// healedDuration is the time for which a healed cluster stays ready.
	healedDuration = time.Second
	// requestTimeout bounds a request to a healed cluster.
	requestTimeout = 3 * time.Second
	// leaderlessTimeout bounds the time for which a group has no leader once only
	// faults within the model remain: a restart after a failed sync (1 s), the
	// longest grace period (3 s), and the election itself.
	leaderlessTimeout = 6 * time.Second
)

func (s *simulator) traceStatus() {
	for _, n := range s.nodes {
		if n.process != nil && s.trace != nil {
			status, _ := json.Marshal(n.process.replica.GetStatus())
			s.logf("%s status %s", n.Name, status)
		}
	}
}

func (n *node) leadsGroup(index int) bool {
	return n.process != nil && n.process.pauseCount == 0 && cluster.NodeID(n.process.replica.GetStatus().Groups[index].Leader) == n.ID
}

// getLeaderlessReason returns "" if each voter among nodes follows a running leader in every group.
func (s *simulator) getLeaderlessReason(nodes []*node) string {
	for _, n := range nodes {
		if n.process == nil || !slices.Contains(n.process.replica.GetState().Voters, n.ID) {
			continue
		}
		for index, group := range n.process.replica.GetStatus().Groups {
			if group.Leader == 0 || !s.getNode(cluster.NodeID(group.Leader)).leadsGroup(index) {
				return fmt.Sprintf("%s follows node %d, which does not lead group %d", n.Name, group.Leader, index)
			}
		}
	}
	return ""
}

// newLeaderCheck returns a function that fails the run if, from now on, it finds
// some group without a leader for leaderlessTimeout.
func (s *simulator) newLeaderCheck() func() {
	start, ledAt := s.now, make(map[int]time.Duration)
	return func() {
		groupCount := 0
		for _, n := range s.nodes {
			if n.process == nil || n.process.pauseCount > 0 {
				continue
			}
			groups := n.process.replica.GetStatus().Groups
			groupCount = max(groupCount, len(groups))
			for index, group := range groups {
				if cluster.NodeID(group.Leader) == n.ID && group.IsCaughtUp {
					ledAt[index] = s.now
				}
			}
		}
		for index := range groupCount {
			if s.now-max(start, ledAt[index]) > leaderlessTimeout {
				s.traceStatus()
				s.fail("group %d has had no leader for %v", index, leaderlessTimeout)
			}
		}
	}
}

// getUnreadyReason returns "" if all of nodes are ready.
func getUnreadyReason(nodes []*node) string {
	for _, n := range nodes {
		if n.process == nil {
			return n.Name + " is down"
		}
		if !n.process.replica.GetStatus().IsReady {
			return n.Name + " is not ready"
		}
	}
	return ""
}

// getUnjoinedReason returns "" if every node has joined the roster.
func (s *simulator) getUnjoinedReason() string {
	for _, n := range s.nodes {
		if n.process == nil || !n.process.replica.IsServing() {
			return n.Name + " does not serve"
		}
	}
	return ""
}

// getUnhealedReason returns "" if every node is ready and no role is moving.
func (s *simulator) getUnhealedReason() string {
	if s.faults.commandCount > 0 {
		return "a node is still being added or removed"
	}
	if reason := getUnreadyReason(s.nodes); reason != "" {
		return reason
	}
	for _, n := range s.nodes {
		state := n.process.replica.GetState()
		if state.GetNode(n.ID).Draining {
			return n.Name + " is draining"
		}
		if len(state.PreviousVoterIDs)+len(state.OutgoingVoters) > 0 {
			return n.Name + " sees a change of voters"
		}
		if state.IsSplitting() {
			return n.Name + " sees a split"
		}
		expectedCount := 0
		for site := range cluster.SiteCount {
			expectedCount += state.GetReplicaCount(site)
		}
		for partition, replicas := range state.Partitions {
			if len(replicas) != expectedCount {
				return fmt.Sprintf("%s sees partition %d on nodes %v", n.Name, partition, replicas)
			}
		}
	}
	return ""
}

func (s *simulator) waitUntilHealed() { s.waitUntilSteady(s.getUnhealedReason) }

// waitUntilSteady runs until getReason has returned "" for healedDuration.
func (s *simulator) waitUntilSteady(getReason func() string) {
	unhealedAt, reason, checkLeaders := s.now, "the cluster has not been observed", s.newLeaderCheck()
	s.runUntil(healTimeout, func() string {
		checkLeaders()
		if current := getReason(); current != "" {
			unhealedAt, reason = s.now, current
		}
		if s.now-unhealedAt < healedDuration {
			return reason
		}
		return ""
	})
	if s.err == nil {
		s.logf("steady")
	}
}

// checkOutage requires survivors to serve during a lasting fault. Sometimes the
// fault lasts until the lost voters and executors have been replaced.
func (s *simulator) checkOutage(survivors []*node) {
	getReason := func() string { return getUnreadyReason(survivors) }
	s.waitUntilSteady(getReason)
	s.checkCommits(survivors)
	if s.drawBool(0.25) {
		s.counts["outage beyond replace_after"]++
		s.runFor(s.config.ReplaceAfter)
		s.waitUntilSteady(getReason)
		s.checkCommits(survivors)
	}
}

func (s *simulator) runsKey(n *node, key int) bool {
	return runsSlots(n, s.getSlots(key))
}

// isLogOverLimit compares the sizes in status with the configured limit, whatever the replica reports of them.
// Entries count in full if none may stay on the disk alone.
func (s *simulator) isLogOverLimit(status replica.Status) bool {
	limit := s.config.GetLogLimit()
	return status.LogBytes > limit && (status.ResidentLogBytes > limit || s.config.MaxLogLength == 0)
}

// checkCommits requires of nodes, which are ready, that no log is full now, and
// within requestTimeout that every group has a leader and that one submission,
// never retried, commits at each that has an executor.
func (s *simulator) checkCommits(nodes []*node) {
	if s.err != nil {
		return
	}
	transactions := make([]*transaction, len(nodes))
	for index, n := range nodes {
		if status := n.process.replica.GetStatus(); status.IsLogFull || s.isLogOverLimit(status) {
			s.traceStatus()
			s.fail("%s has been ready for %v and has a full log of %d bytes", n.Name, healedDuration, status.LogBytes)
		}
		transactions[index] = s.submitLocalWrite(n)
	}
	s.runUntil(requestTimeout, func() string {
		for index, t := range transactions {
			if t != nil && t.outcome == nil {
				return fmt.Sprintf("%s does not commit, error: %v", nodes[index].Name, t.lastError)
			}
		}
		return s.getLeaderlessReason(nodes)
	})
}

// chooseLocalKey returns a key of any partition that n is assigned, or -1.
func (s *simulator) chooseLocalKey(n *node) int {
	keys := s.chooseKeys(keyCount)
	if index := slices.IndexFunc(keys, func(key int) bool { return s.runsKey(n, key) }); index >= 0 {
		return keys[index]
	}
	return -1
}

// submitLocalWrite submits a write once at n, or returns nil if n has no executor.
func (s *simulator) submitLocalWrite(n *node) *transaction {
	key := s.chooseLocalKey(n)
	if key < 0 {
		return nil
	}
	t := s.newTransaction(n.process, []int{key}, nil)
	s.submitTransaction(n.process, t)
	return t
}
