package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// A process that does not vote subscribes to the transactions of its own slots
// only, so its share of the log's bytes falls as nodes are added.

// getNeededSlots returns the slots whose transactions this process must receive.
func (r *Replica) getNeededSlots() (slots cluster.SlotSet) {
	if r.state.Version == 0 || slices.Contains(r.state.Voters, r.config.Self) {
		return cluster.AllSlots
	}
	for partition, nodes := range r.state.IteratePartitions() {
		if slices.Contains(nodes, r.config.Self) {
			slots |= partition.GetSlots()
		}
	}
	return slots | r.getHostedSlots()
}

func (r *Replica) getHostedSlots() (slots cluster.SlotSet) {
	for _, h := range r.hosts {
		slots |= h.partition.GetSlots()
	}
	return slots
}

// filterEntry returns an entry of feed index as a subscriber to slots needs it. Its
// data is valid until filterBuffer is emptied.
func (r *Replica) filterEntry(index int, entry *stream.Entry, slots cluster.SlotSet) *raftpb.Entry {
	if slots == cluster.AllSlots || !entry.HasTransactions() {
		return entry.Raft
	}
	start := len(r.filterBuffer)
	r.filterBuffer = executor.AppendFilteredBatch(r.filterBuffer, entry, r.decodeBatch(index, entry), slots, len(r.state.Partitions))
	data := r.filterBuffer[start:]
	if len(data) >= len(entry.GetBatch()) {
		return entry.Raft
	}
	return &raftpb.Entry{Index: entry.Raft.Index, Term: entry.Raft.Term, Type: entry.Raft.Type, Data: data}
}

// recordOmission notes that a batch at timestamp came with the transactions of slots only.
func (r *Replica) recordOmission(timestamp object.Timestamp, slots cluster.SlotSet) {
	for group := range r.omittedThrough {
		if !slots.Overlaps(1 << group) {
			r.omittedThrough[group] = max(r.omittedThrough[group], timestamp)
		}
	}
}

// getSlotsBase returns the timestamp after which the feeds have every
// transaction of slots. An executor from before it must be replaced by a copy.
func (r *Replica) getSlotsBase(slots cluster.SlotSet) object.Timestamp {
	base := r.getLogBase()
	for group, timestamp := range r.omittedThrough {
		if slots.Overlaps(1 << group) {
			base = max(base, timestamp)
		}
	}
	return base
}
