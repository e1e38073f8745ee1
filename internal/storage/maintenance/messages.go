package maintenance

import (
	"encoding/json"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// step is one stage of a round. The coordinator starts a step only when the one
// before has ended on every node, except that stepCompact and stepEncode overlap stepSweep.
type step uint8

const (
	// stepBegin creates the node's state for the round.
	stepBegin step = iota
	// stepMark scans one partition and delivers its references to their owners.
	stepMark
	// stepReport delivers the node's copies to their owners.
	stepReport
	// stepCheck returns the CheckReport of an owner's blocks.
	stepCheck
	// stepPlan counts an owner's garbage and delivers its sparse blocks to the markers.
	stepPlan
	// stepCompact rewrites one partition's extents in the sparse blocks.
	stepCompact
	// stepSweep deletes an owner's garbage.
	stepSweep
	// stepDiscard deletes those of an owner's blocks that are unreferenced and unreadable.
	stepDiscard
	// stepEnd frees the node's state.
	stepEnd
	// stepRecheck follows a second stepMark, and reports the blocks without a copy that are still referenced.
	stepRecheck
	// stepPoll asks the coordinator whether the round has ended.
	stepPoll
	// stepRetain delivers the blocks that the node retains for readers to their owners, before stepSweep.
	stepRetain
	// stepEncode follows stepCompact, and moves one partition's cold extents to stripes. It needs protocol version 6.
	stepEncode
)

// purpose says why a round runs.
type purpose uint8

const (
	purposeCollect purpose = iota
	purposeCheck
	purposeDiscard
	// purposeAssess is purposeCheck for the cluster's status, which must not displace an operator's check.
	purposeAssess
)

func (p purpose) needsKeys() bool { return p == purposeCheck || p == purposeAssess }

// roundID names a round. A coordinator runs at most one for each purpose.
type roundID struct {
	Coordinator cluster.NodeID
	Purpose     purpose
	Random      uint64
}

func (r *roundID) Code(c *codec.Coder) {
	codec.Uint(c, &r.Coordinator)
	codec.Uint(c, &r.Purpose)
	codec.Fixed64(c, &r.Random)
}

// roundPlan is what the coordinator decides for all nodes, so that they agree
// whichever version of the cluster map each has.
type roundPlan struct {
	Round   roundID
	Shard   blockstore.Shard
	Options blockstore.CheckOptions
	// Owners lists by site the nodes among which the blocks are divided.
	Owners [cluster.SiteCount][]cluster.NodeID
	// Markers holds the node that scans each partition.
	Markers []cluster.NodeID
	// Timestamp is the snapshot that every partition is scanned at (H24).
	Timestamp object.Timestamp
	// CompactionBytes bounds the live bytes that the round moves in each partition, unless it is below minCompactionBytes.
	CompactionBytes int64        `json:",omitempty"`
	Encoding        encodingPlan `json:",omitzero"`
}

type stepRequest struct {
	roundPlan
	Step      step
	Partition cluster.Partition
	// Holds is the garbage that stepSweep keeps.
	Holds BlockPin `json:",omitzero"`
}

type stepReply struct {
	// FailedOwners missed a delivery, so their tables are incomplete.
	FailedOwners []cluster.NodeID `json:",omitempty"`
	Check        CheckReport      `json:",omitzero"`
	Collection   CollectReport    `json:",omitzero"`
	// WastedBytes counts the unreferenced bytes in blocks not worth compacting.
	WastedBytes int64 `json:",omitempty"`
	// UsedBytes counts the referenced bytes in blocks. A node before protocol.V6 omits it.
	UsedBytes int64 `json:",omitempty"`
	// ColdBlocks counts the blocks that stepPlan has chosen for stepEncode.
	ColdBlocks int64 `json:",omitempty"`
	// NeedsRecheck says that stepCheck found a referenced block without a copy.
	NeedsRecheck bool `json:",omitempty"`
	// CopyCount is the result of stepBegin: the number of blocks on the node.
	CopyCount int64 `json:",omitempty"`
	// HasEnded is the result of stepPoll.
	HasEnded bool `json:",omitempty"`
}

// jsonMessage encodes what value points to as JSON. Steps are few, and their
// replies are the reports that fsck prints.
type jsonMessage struct{ value any }

func (m *jsonMessage) Code(c *codec.Coder) {
	var data []byte
	if !c.IsDecoding() {
		data, _ = json.Marshal(m.value) // The steps' types have no field that can fail.
	}
	codec.Bytes(c, &data)
	if c.IsDecoding() && json.Unmarshal(data, m.value) != nil {
		c.Fail("step is not valid JSON")
	}
}

// blockEntry describes a block. The meaning of its fields depends on the step that sent it.
type blockEntry struct {
	id object.BlockID
	// byteCount is the referenced bytes in stepMark, and otherwise the block's length.
	byteCount int64
	// key is one object that refers to the block. Only a check sends it.
	key string
	// isDamaged describes the sender's copy in stepReport.
	isDamaged bool
	// end is the highest offset after a referenced byte in stepMark. Protocol version 4 omits it.
	end uint32
	// temperatures describes the references in stepMark. It needs protocol.V6.
	temperatures temperatureSet
}

func (e *blockEntry) Code(c *codec.Coder) {
	e.id.Code(c)
	codec.Int(c, &e.byteCount)
	codec.String(c, &e.key)
	codec.Bool(c, &e.isDamaged)
}

// delivery carries entries from the node that runs step to one that needs them.
type delivery struct {
	round roundID
	step  step
	// partitions has bit i set if the entries concern the partition with index i.
	partitions uint64
	entries    []blockEntry
}

func (d *delivery) Code(c *codec.Coder) {
	d.round.Code(c)
	codec.Uint(c, &d.step)
	codec.Uint(c, &d.partitions)
	codec.Messages(c, &d.entries)
	if d.step == stepMark && c.Includes(protocol.V5) {
		for index := range d.entries {
			codec.Uint(c, &d.entries[index].end)
		}
	}
	if d.step == stepMark && c.Includes(protocol.V6) {
		for index := range d.entries {
			codec.Uint(c, &d.entries[index].temperatures)
		}
	}
}
