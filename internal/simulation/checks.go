package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/history"
	"tierstore.example/tierstore/internal/object"
)

const (
	// healTimeout exceeds the longest probation plus the longest grace period.
	healTimeout = 30 * time.Second
	// healedDuration is the time for which a healed cluster stays ready.
	healedDuration = time.Second
	// requestTimeout bounds a request to a healed cluster.
	requestTimeout = 3 * time.Second
)

type hashKey struct {
	partition cluster.Partition
	timestamp object.Timestamp
}

// agreement holds the first observation of each fact that all replicas must share.
type agreement struct {
	states   map[uint64]*control.State
	hashes   map[hashKey]uint64
	versions map[history.Value]object.Timestamp
}

func (s *simulator) watchAgreement() {
	s.agreement = agreement{make(map[uint64]*control.State), make(map[hashKey]uint64), make(map[history.Value]object.Timestamp)}
	var check func()
	check = func() {
		s.schedule(100*time.Millisecond, check)
		for _, n := range s.nodes {
			if n.process != nil {
				s.checkState(n)
				s.checkHashes(n)
			}
		}
	}
	check()
}

func (s *simulator) checkState(n *node) {
	state := n.process.replica.GetState()
	if first := s.agreement.states[state.Version]; first == nil {
		s.agreement.states[state.Version] = state
		s.logf("map %d: roster %v, voters %x, previous %x, partitions %v", state.Version, getRosterSummary(state), state.VoterIDs, state.PreviousVoterIDs, state.Partitions)
	} else if state.Version > 0 && !reflect.DeepEqual(first, state) {
		s.fail("%s has the cluster map %s, and another node had %s", n.Name, state.Encode(), first.Encode())
	}
}

// getRosterSummary returns the members' node IDs, negated for revoked members.
func getRosterSummary(state *control.State) (ids []int) {
	for _, member := range state.Roster {
		if member.RevokedAt == 0 {
			ids = append(ids, int(member.Node))
		} else {
			ids = append(ids, -int(member.Node))
		}
	}
	return ids
}

func (s *simulator) checkHashes(n *node) {
	for partition := range n.process.replica.GetState().IteratePartitions() {
		e, _, err := n.process.replica.GetPartitionExecutor(partition)
		if err != nil {
			continue
		}
		for _, sample := range e.GetProgress().Hashes {
			key := hashKey{partition, sample.Timestamp}
			if first, found := s.agreement.hashes[key]; found && first != sample.Hash {
				s.fail("partition %v has hash %x at timestamp %d on %s, and %x elsewhere", partition, sample.Hash, sample.Timestamp, n.Name, first)
			}
			s.agreement.hashes[key] = sample.Hash
		}
	}
}

// checkVersion requires that the writer and all readers of value see one version.
func (s *simulator) checkVersion(value history.Value, version object.Timestamp) {
	if first, found := s.agreement.versions[value]; found && first != version {
		s.fail("value %d has the versions %d and %d", value, first, version)
	}
	s.agreement.versions[value] = version
}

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

// getUnreadyReason returns "" if all of nodes are ready and their voters have leaders.
func (s *simulator) getUnreadyReason(nodes []*node) string {
	for _, n := range nodes {
		if n.process == nil {
			return n.Name + " is down"
		}
		status := n.process.replica.GetStatus()
		if !status.IsReady {
			return n.Name + " is not ready"
		}
		isVoter := slices.Contains(n.process.replica.GetState().Voters, n.ID)
		for index, group := range status.Groups {
			if isVoter && (group.Leader == 0 || !s.nodes[group.Leader-1].leadsGroup(index)) {
				return fmt.Sprintf("%s follows node %d, which does not lead group %d", n.Name, group.Leader, index)
			}
		}
	}
	return ""
}

// getUnhealedReason returns "" if every node is ready, no log is full and no role is moving.
func (s *simulator) getUnhealedReason() string {
	if reason := s.getUnreadyReason(s.nodes); reason != "" {
		return reason
	}
	for _, n := range s.nodes {
		state := n.process.replica.GetState()
		// Restarted executors protect nothing new until their first checkpoint is flushed.
		if size := n.process.replica.GetStatus().LogBytes; size > s.config.GetLogLimit() {
			return fmt.Sprintf("%s has a full log of %d bytes", n.Name, size)
		}
		if state.GetNode(n.ID).Draining {
			return n.Name + " is draining"
		}
		if len(state.PreviousVoterIDs) > 0 {
			return n.Name + " sees a change of voters"
		}
		for partition, replicas := range state.Partitions {
			if len(replicas) != 2*cluster.SiteCount {
				return fmt.Sprintf("%s sees partition %d on nodes %v", n.Name, partition, replicas)
			}
		}
	}
	return ""
}

func (s *simulator) waitUntilHealed() { s.waitUntilSteady(s.getUnhealedReason) }

// waitUntilSteady runs until getReason has returned "" for healedDuration.
func (s *simulator) waitUntilSteady(getReason func() string) {
	unhealedAt, reason := s.now, "the cluster has not been observed"
	s.runUntil(healTimeout, func() string {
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

func (s *simulator) runsKey(n *node, key int) bool {
	return runsSlots(n, s.getSlots(key))
}

// checkCommits requires that one submission commits at each of nodes that has an executor.
func (s *simulator) checkCommits(nodes []*node) {
	if s.err != nil {
		return
	}
	transactions := make([]*transaction, len(nodes))
	for index, n := range nodes {
		transactions[index] = s.submitLocalWrite(n)
	}
	s.runUntil(requestTimeout, func() string {
		for index, t := range transactions {
			if t != nil && t.outcome == nil {
				return fmt.Sprintf("%s does not commit, error: %v", nodes[index].Name, t.lastError)
			}
		}
		return ""
	})
}

// submitLocalWrite submits a write once at n, or returns nil if n has no executor.
func (s *simulator) submitLocalWrite(n *node) *transaction {
	keys := slices.DeleteFunc(s.chooseKeys(keyCount), func(key int) bool { return !s.runsKey(n, key) })
	if len(keys) == 0 {
		return nil
	}
	// An executor that was assigned a moment ago is still being copied.
	index := max(0, slices.IndexFunc(keys, func(key int) bool {
		_, _, err := n.process.replica.GetExecutor(s.getSlots(key))
		return err == nil
	}))
	t := s.newTransaction(n.process, keys[index:index+1], nil)
	s.submitTransaction(n.process, t)
	return t
}

// auditKeys reads every key at every replica, both the latest record, for the
// history, and the record at one snapshot, which all replicas must agree on.
func (s *simulator) auditKeys() {
	if s.err != nil {
		return
	}
	snapshot, err := s.nodes[0].process.replica.GetSnapshot()
	if err != nil {
		s.fail("take a snapshot of the healed cluster: %v", err)
		return
	}
	pendingCount := 0
	versions := make(map[int]object.Timestamp)
	for _, n := range s.nodes {
		for key := range keyCount {
			if !s.runsKey(n, key) {
				continue
			}
			pendingCount += 2
			s.startLookup(n.process, key, func(*object.Record) { pendingCount-- })
			s.readKey(n.process, key, snapshot, func(record *object.Record) {
				pendingCount--
				if first, found := versions[key]; found && first != record.GetVersion() {
					s.fail("key %d has version %d on %s, and %d elsewhere", key, record.GetVersion(), n.Name, first)
				}
				versions[key] = record.GetVersion()
			})
		}
	}
	s.runUntil(requestTimeout, func() string {
		if pendingCount > 0 {
			return fmt.Sprintf("%d reads of the audit have no result", pendingCount)
		}
		return ""
	})
}

// checkHistory also runs after another check has failed, and adds its findings.
func (s *simulator) checkHistory() {
	for _, t := range s.clients.transactions {
		if t.outcome == nil {
			t.operation.Return, t.operation.Outcome = s.now, history.Failed
			if t.undecidedCount > 0 {
				s.counts["undecided"]++
				t.operation.Outcome = history.Unknown
			}
		}
		s.clients.history.Record(t.operation)
	}
	s.err = errors.Join(s.err, s.clients.history.Check(history.Options{FormatKey: formatKey}).Err())
}
