package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// message is what replicas exchange. One field is set. The transport's
// handshake carries the version of this format.
type message struct {
	Packet  *packet
	Forward *forward
	// Verdicts is either all for the receiver, or all for other nodes.
	Verdicts []addressedVerdicts
	Pull     *verdictPull
	Page     *page
	Command  *control.Command
	Probe    *linkProbe
	Transfer *logTransfer
	Damage   *damageReport
}

func (m *message) Code(c *codec.Coder) {
	codec.Optional(c, &m.Packet)
	codec.Optional(c, &m.Forward)
	codec.Messages(c, &m.Verdicts)
	codec.Optional(c, &m.Pull)
	codec.Optional(c, &m.Page)
	codec.Optional(c, &m.Command)
	codec.Optional(c, &m.Probe)
	codec.Optional(c, &m.Transfer)
	// The presence of this field also says that the submissions have their checksums.
	if c.Includes(protocol.V5) {
		codec.Optional(c, &m.Damage)
	} else if c.IsDecoding() {
		m.addSubmissionChecksums()
	}
	if c.Includes(protocol.V6) {
		if m.Packet != nil {
			m.Packet.codeVersion6(c)
		}
		if m.Probe != nil {
			codec.Bool(c, &m.Probe.IsSmall)
		}
	}
	codec.NextVersionField(c, m)
}

// streamStatus is a process's progress in one stream.
type streamStatus struct {
	Receipt, Commit wal.Position
	Notice          stream.Notice
	// RelayedIndex is the last entry of a voter that takes its entries from its
	// parent, or zero if it needs them from the leader.
	RelayedIndex uint64
}

func (s *streamStatus) Code(c *codec.Coder) {
	s.Receipt.Code(c)
	s.Commit.Code(c)
	s.Notice.Code(c)
	codec.Uint(c, &s.RelayedIndex)
}

// status is a process's progress at its own time SentAt. It is a statement of
// fact, so any process may forward it.
type status struct {
	Disk   wal.Disk
	SentAt time.Duration
	// Parent is zero for a root of the relay tree.
	Parent cluster.NodeID
	// Round is the timestamp through which the process and its descendants have
	// received and synced every stream. It only times packets.
	Round   object.Timestamp
	Streams [streamCount]streamStatus

	// Suspicions and Bypasses are replaced and never modified.
	Suspicions []suspicion
	Bypasses   []roster.Bypass
}

func (s *status) codeVersion6(c *codec.Coder) {
	codec.Messages(c, &s.Suspicions)
	codec.Messages(c, &s.Bypasses)
}

func (s *status) Code(c *codec.Coder) {
	s.Disk.Code(c)
	codec.Int(c, &s.SentAt)
	codec.Uint(c, &s.Parent)
	codec.Uint(c, &s.Round)
	for index := range s.Streams {
		s.Streams[index].Code(c)
	}
}

// subscription asks the receiver for a stream's entries, unless Number is zero.
type subscription struct {
	// A new Number restarts the transfer after index After. LastIndex acknowledges it.
	Number, After, LastIndex uint64
	// Slots selects the transactions, and is fixed for one Number.
	Slots cluster.SlotSet
}

func (s *subscription) Code(c *codec.Coder) {
	codec.Uint(c, &s.Number)
	codec.Uint(c, &s.After)
	codec.Uint(c, &s.LastIndex)
	codec.Uint(c, &s.Slots)
}

// groupReport is the sender's state in one group.
type groupReport struct {
	Last                          wal.Position
	Term                          uint64
	IsVoter, IsLeader, IsCaughtUp bool
	Configuration                 stream.Configuration
	ElectionEligibility           stream.ElectionEligibility
	// Base and Header describe the base of the sender's feed.
	Base   wal.Position
	Header stream.Header
	// IsComplete says that no entry of that feed is filtered.
	IsComplete bool
}

func (g *groupReport) Code(c *codec.Coder) {
	g.Last.Code(c)
	codec.Uint(c, &g.Term)
	codec.Bool(c, &g.IsVoter)
	codec.Bool(c, &g.IsLeader)
	codec.Bool(c, &g.IsCaughtUp)
	g.Configuration.Code(c)
	g.ElectionEligibility.Code(c)
	g.Base.Code(c)
	g.Header.Code(c)
	codec.Bool(c, &g.IsComplete)
}

// relayedHeartbeat is a recent heartbeat of a node without the metadata role.
type relayedHeartbeat struct {
	control.Silence
	Incarnation uint64
}

func (s *relayedHeartbeat) Code(c *codec.Coder) {
	s.Silence.Code(c)
	codec.Fixed64(c, &s.Incarnation)
}

// report is the part of a packet that is sent once per heartbeat.
type report struct {
	Health  control.Health
	Request roster.Grant
	Groups  [groupCount]groupReport
	// IsBootstrapped is that of the sender's wal.Update.
	IsBootstrapped bool
	// RelayedHeartbeats goes to the control leader only.
	RelayedHeartbeats []relayedHeartbeat
}

func (r *report) Code(c *codec.Coder) {
	r.Health.Code(c)
	r.Request.Code(c)
	for index := range r.Groups {
		r.Groups[index].Code(c)
	}
	codec.Bool(c, &r.IsBootstrapped)
	codec.Messages(c, &r.RelayedHeartbeats)
}

// chunk is a run of one stream's entries for a subscriber.
type chunk struct {
	Stream           uint8
	Subscription     uint64
	Previous, Commit wal.Position
	Entries          []*raftpb.Entry
	// Sizes holds the length of each entry's data before filtering, or is empty.
	Sizes []int
	// BaseHeader, if not nil, says that Previous is the sender's base. A receiver
	// that lacks Previous skips to it.
	BaseHeader *stream.Header
	// slots is not sent. The sender's sendQueue filters Entries by it, and sets Sizes.
	slots cluster.SlotSet
}

func (k *chunk) Code(c *codec.Coder) {
	codec.Uint(c, &k.Stream)
	codec.Uint(c, &k.Subscription)
	k.Previous.Code(c)
	k.Commit.Code(c)
	codec.Slice(c, &k.Entries, wal.CodeEntry)
	codec.Slice(c, &k.Sizes, codec.Int)
	codec.Optional(c, &k.BaseHeader)
}

// packet carries everything that one process has for another.
type packet struct {
	status
	// BootSequence is the sender's Disk.Sequence at its start.
	BootSequence uint64
	// ToIncarnation is the receiver's process whose disk the sender has checked.
	ToIncarnation uint64
	IsRolledBack  bool
	// HasCaughtUp says that the sender has caught up in some group since its start.
	HasCaughtUp bool
	// Echo is the SentAt of the receiver's last packet, which came EchoDelay ago.
	Echo, EchoDelay, LogTime time.Duration
	// ClockLead is the lead of LogTime over the base of the sender's logClock.
	ClockLead               time.Duration
	MapVersion              uint64
	Grant                   roster.Grant
	GateRequest             gateRequest
	GateGrant               roster.GateGrant
	Stable, Demand, Highest object.Timestamp
	Subscriptions           [streamCount]subscription
	Descendants             []status
	Report                  *report
	State                   []byte
	Raft                    []stream.Message
	Chunks                  []chunk
	// Transactions are on their way up to a leader.
	Transactions [][]byte

	// AbsenceEnds is the sender's result of getAbsenceEnds for the receiver.
	AbsenceEnds  []wal.Position
	ShortRequest shortRequest
	ShortGrant   roster.GateGrant
	// IsUrgent says that a short lease or a suspicion depends on the packet.
	IsUrgent bool
	// Verdicts are for the receiver, or on their way through the tree.
	Verdicts []addressedVerdicts
}

// codeVersion6 codes the fields that protocol.V6 has added, which follow the whole message of protocol.V5.
func (p *packet) codeVersion6(c *codec.Coder) {
	codec.Messages(c, &p.AbsenceEnds)
	p.ShortRequest.Code(c)
	p.ShortGrant.Code(c)
	codec.Bool(c, &p.IsUrgent)
	codec.Messages(c, &p.Verdicts)
	p.status.codeVersion6(c)
	for index := range p.Descendants {
		p.Descendants[index].codeVersion6(c)
	}
}

func (p *packet) Code(c *codec.Coder) {
	p.status.Code(c)
	codec.Uint(c, &p.BootSequence)
	codec.Fixed64(c, &p.ToIncarnation)
	codec.Bool(c, &p.IsRolledBack)
	codec.Bool(c, &p.HasCaughtUp)
	codec.Int(c, &p.Echo)
	codec.Int(c, &p.EchoDelay)
	codec.Int(c, &p.LogTime)
	codec.Int(c, &p.ClockLead)
	codec.Uint(c, &p.MapVersion)
	p.Grant.Code(c)
	codec.Int(c, &p.GateRequest.Duration)
	codec.Bool(c, &p.GateRequest.IsUrgent)
	p.GateGrant.Code(c)
	codec.Uint(c, &p.Stable)
	codec.Uint(c, &p.Demand)
	codec.Uint(c, &p.Highest)
	for index := range p.Subscriptions {
		p.Subscriptions[index].Code(c)
	}
	codec.Messages(c, &p.Descendants)
	codec.Optional(c, &p.Report)
	codec.Bytes(c, &p.State)
	codec.Messages(c, &p.Raft)
	codec.Messages(c, &p.Chunks)
	codec.Slice(c, &p.Transactions, codeSubmission)
}

// forward takes transactions to a stream's leader.
type forward struct {
	Stream       uint8
	Transactions [][]byte
}

func (f *forward) Code(c *codec.Coder) {
	codec.Uint(c, &f.Stream)
	codec.Slice(c, &f.Transactions, codeSubmission)
}

// verdictBatch carries the verdicts of the executor of Source.
type verdictBatch struct {
	Source   cluster.SlotSet
	Verdicts []executor.Verdict
	// Pruned holds the recipient whose pull began before the kept verdicts.
	Pruned cluster.SlotSet
}

func (v *verdictBatch) Code(c *codec.Coder) {
	codec.Uint(c, &v.Source)
	executor.CodeVerdicts(c, &v.Verdicts)
	codec.Uint(c, &v.Pruned)
}

// verdictPull asks for the verdicts of Source for Recipient from First on.
type verdictPull struct {
	Source, Recipient cluster.SlotSet
	First             object.Timestamp
}

func (v *verdictPull) Code(c *codec.Coder) {
	codec.Uint(c, &v.Source)
	codec.Uint(c, &v.Recipient)
	codec.Uint(c, &v.First)
}
