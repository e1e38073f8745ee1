package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/wal"
)

type hashKey struct {
	partition cluster.Partition
	timestamp object.Timestamp
}

// agreement holds the first observation of each fact that all replicas must share.
type agreement struct {
	states        map[uint64]*control.State
	newestVersion uint64
	// commits holds, by group, entries that were committed, sorted by index.
	commits  map[int][]wal.Position
	hashes   map[hashKey]uint64
	versions map[history.Value]object.Timestamp
	// winners holds the node that won each election.
	winners map[string]string
}

func (s *simulator) watchAgreement() {
	s.agreement = agreement{commits: make(map[int][]wal.Position), states: make(map[uint64]*control.State), hashes: make(map[hashKey]uint64), versions: make(map[history.Value]object.Timestamp)}
	s.agreement.winners = make(map[string]string)
	var check func()
	check = func() {
		s.schedule(100*time.Millisecond, check)
		for _, n := range s.nodes {
			if n.process != nil {
				s.checkState(n)
				s.checkHashes(n)
				s.checkCommitted(n)
			}
		}
		s.checkLeases()
	}
	check()
	var checkOften func()
	checkOften = func() {
		s.schedule(5*time.Millisecond, checkOften)
		s.checkSnapshots()
	}
	checkOften()
}

// checkSnapshots requires that every process with a lease, paused or not, reads at or above all stable timestamps (I4).
func (s *simulator) checkSnapshots() {
	var stable object.Timestamp
	for _, n := range s.nodes {
		if n.process != nil && !n.isOutvoted {
			stable = max(stable, n.process.replica.GetStable())
		}
	}
	for _, n := range s.nodes {
		if n.process == nil {
			continue
		}
		if snapshot, err := n.process.replica.GetSnapshot(); err == nil && snapshot < stable {
			s.fail("%s has a lease to read at log time %v, and %v is stable", n.Name, snapshot.GetLogTime(), stable.GetLogTime())
		}
	}
}

func (s *simulator) checkState(n *node) {
	state := n.process.replica.GetState()
	if first := s.agreement.states[state.Version]; first == nil {
		s.agreement.states[state.Version], s.agreement.newestVersion = state, max(s.agreement.newestVersion, state.Version)
		s.logf("map %d: roster %v, voters %x, previous %x, partitions %v", state.Version, getRosterSummary(state), state.VoterIDs, state.PreviousVoterIDs, state.Partitions)
	} else if state.Version > 0 && !reflect.DeepEqual(first, state) {
		s.fail("%s has the cluster map %s, and another node had %s", n.Name, state.Encode(), first.Encode())
	}
}

// checkCommitted requires that all committed entries of a group can be in one
// log, in which each index has one term and terms never decrease.
func (s *simulator) checkCommitted(n *node) {
	if n.isOutvoted {
		return
	}
	for group, status := range n.process.replica.GetStatus().Groups {
		known, entry := s.agreement.commits[group], status.Commit
		index, found := slices.BinarySearchFunc(known, entry.Index, func(other wal.Position, index uint64) int { return cmp.Compare(other.Index, index) })
		switch {
		case entry.Term == 0 || found && known[index] == entry:
		case found || index > 0 && known[index-1].Term > entry.Term || index < len(known) && known[index].Term < entry.Term:
			s.fail("%s has committed entry %+v of group %d, and others %+v", n.Name, entry, group, known[max(0, index-1):min(len(known), index+1)])
		default:
			s.agreement.commits[group] = slices.Insert(known, index, entry)
		}
	}
}

// checkLeases requires that no process holds a lease after its removal from the roster (H10).
func (s *simulator) checkLeases() {
	for _, n := range s.nodes {
		if n.process == nil || !n.process.replica.IsServing() {
			continue
		}
		own, newest := n.process.replica.GetState().GetMember(n.ID), s.agreement.states[s.agreement.newestVersion].GetMember(n.ID)
		if newest == nil || own == nil || newest.JoinedAt != own.JoinedAt {
			s.fail("%s holds a lease as %+v, and map %d has it as %+v", n.Name, own, s.agreement.newestVersion, newest)
		}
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
	if n.mayDiverge {
		return
	}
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

// auditKeys reads every key at every replica, both the latest record, for the
// history, and the record at one snapshot, which all replicas must agree on.
func (s *simulator) auditKeys() {
	if s.err != nil {
		return
	}
	pendingCount := 1
	versions := make(map[int]object.Timestamp)
	s.nodes[0].process.replica.StartSnapshot(func(snapshot object.Timestamp, err error) {
		pendingCount--
		if err != nil {
			s.fail("take a snapshot of the healed cluster: %v", err)
			return
		}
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
	})
	s.runUntil(requestTimeout, func() string {
		if pendingCount > 0 {
			return fmt.Sprintf("%d reads of the audit have no result", pendingCount)
		}
		return ""
	})
}

// checkHistory also runs after another check has failed, and adds its findings.
func (s *simulator) checkHistory() {
	s.recordListingReads()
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
	result := s.clients.history.Check(history.Options{FormatKey: formatKey})
	s.err = errors.Join(s.err, result.Err())
	if result.IsUndecided {
		s.err = errors.Join(s.err, errors.New("the search for a serial order of the history reached its limit"))
	}
}
