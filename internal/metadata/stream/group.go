package stream

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/wal"
)

const (
	// VoterCount is the size of every configuration: three voters in each site.
	VoterCount = 9
	// Quorum is a majority of VoterCount.
	Quorum = 5
	// maxAppendSize bounds the bytes of an append of several entries. It is small
	// because a leader repeats its probe at each heartbeat response.
	maxAppendSize = 64 << 10
)

// GroupConfig configures one voter of one Raft group.
type GroupConfig struct {
	// ID is the voter's Raft ID.
	ID uint64
	// Incarnation is unique to this start of the process.
	Incarnation uint64
	// IsCopied is that of the recovered wal.Update.
	IsCopied bool
	// SummarySize is how many leading bytes of an entry stand for the log up to
	// it. Zero keeps the whole entry.
	SummarySize int
	Random      *rand.Rand
	Logger      raft.Logger
	// Apply, if not nil, receives each committed entry and restored summary.
	Apply func(data []byte)
}

// storage serves snapshots from the base and the newest configuration. A new
// voter therefore receives every entry that is not yet truncated (I1), although
// the change that added it follows those entries.
type storage struct {
	spilledStorage
	base wal.Base
}

func (s *storage) Snapshot() (*raftpb.Snapshot, error) { return newSnapshot(&s.base), nil }

// snapshotData is the encoding of a base in a snapshot.
type snapshotData wal.Base

func (s *snapshotData) Code(c *codec.Coder) {
	(*wal.Base)(s).Code(c)
	codec.Messages(c, &s.TermStarts)
}

func newSnapshot(base *wal.Base) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: codec.Append(nil, (*snapshotData)(base)), Metadata: &raftpb.SnapshotMetadata{
		Index: new(base.Index), Term: new(base.Term),
		ConfState: &raftpb.ConfState{Voters: base.Voters, VotersOutgoing: base.OutgoingVoters, AutoLeave: new(len(base.OutgoingVoters) > 0)},
	}}
}

// Group is one voter of one Raft group. It is not safe for concurrent use.
type Group struct {
	config  GroupConfig
	node    *raft.RawNode
	storage *storage
	// hardState holds the group's number and the newest term, vote and commit index.
	hardState    wal.GroupUpdate
	appliedIndex uint64
	// lastConfigurationIndex is the highest configuration change ever appended.
	lastConfigurationIndex uint64
	leader                 uint64
	election               election
	// snapshotsSentAt holds the send time of each unacknowledged snapshot.
	snapshotsSentAt map[uint64]time.Duration
}

// NewGroup starts a voter from its recovered state, which may be empty.
func NewGroup(config GroupConfig, recovered *wal.GroupUpdate, now time.Duration) (*Group, error) {
	g := &Group{
		config: config, storage: &storage{spilledStorage: spilledStorage{MemoryStorage: raft.NewMemoryStorage()}},
		hardState:       wal.GroupUpdate{Group: recovered.Group, Term: recovered.Term, Vote: recovered.Vote, Commit: recovered.Commit},
		snapshotsSentAt: make(map[uint64]time.Duration),
	}
	g.election = election{isTrusted: recovered.Base == nil, contactAt: now, startedAt: now, contactTerm: recovered.Term}
	g.election.responseTicks = make(map[uint64]int)
	if recovered.Base != nil {
		g.restoreBase(*recovered.Base)
	}
	g.appendEntries(recovered.Entries)
	g.adoptStubs(recovered.Entries)
	mustSucceed(g.storage.SetHardState(&raftpb.HardState{Term: new(recovered.Term), Vote: new(recovered.Vote), Commit: new(recovered.Commit)}))
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: config.ID, Storage: g.storage, Applied: g.appliedIndex, Logger: config.Logger,
		ElectionTick: quorumTickCount, HeartbeatTick: 1,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true, // H2
		MaxSizePerMsg:             maxAppendSize, MaxCommittedSizePerReady: 64 << 20, MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs: 1024, MaxInflightBytes: 16 << 20,
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft group %d: %w", recovered.Group, err)
	}
	return g, nil
}

// mustSucceed stops the process if in-memory Raft state violates its invariants.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("raft invariant violated: %w", err))
	}
}

func (g *Group) restoreBase(base wal.Base) {
	g.storage.base, g.appliedIndex = base, base.Index
	mustSucceed(g.storage.ApplySnapshot(newSnapshot(&base)))
	if g.config.Apply != nil && len(base.Summary) > 0 {
		g.config.Apply(base.Summary)
	}
}

func (g *Group) appendEntries(entries []*raftpb.Entry) {
	mustSucceed(g.storage.Append(entries))
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			g.lastConfigurationIndex = max(g.lastConfigurationIndex, entry.GetIndex())
		}
	}
}

// GetBase returns the truncated prefix and the current configuration.
func (g *Group) GetBase() *wal.Base { return &g.storage.base }

// GetPosition returns the entry at index, or false if the log lacks it.
func (g *Group) GetPosition(index uint64) (wal.Position, bool) {
	term, err := g.storage.Term(index)
	return wal.Position{Index: index, Term: term}, err == nil
}

// GetLast returns the last entry of the log.
func (g *Group) GetLast() wal.Position {
	index, _ := g.storage.LastIndex()
	position, _ := g.GetPosition(index)
	return position
}

// GetCommitIndex returns the highest index that Raft knows to be committed.
func (g *Group) GetCommitIndex() uint64 { return g.hardState.Commit }

// GetEntry returns the entry at index, or nil if the log lacks it.
func (g *Group) GetEntry(index uint64) *raftpb.Entry {
	if index <= g.storage.base.Index || index > g.GetLast().Index {
		return nil
	}
	return g.storage.getEntries(index, index+1)[0]
}

// GetEntries returns the entries after index, which the log must contain. Old ones may be stubs.
func (g *Group) GetEntries(index uint64) []*raftpb.Entry {
	return g.storage.getEntries(index+1, g.GetLast().Index+1)
}

// IsVoter reports whether this process is in its own view of the configuration.
func (g *Group) IsVoter() bool {
	return slices.Contains(g.storage.base.Voters, g.config.ID) || slices.Contains(g.storage.base.OutgoingVoters, g.config.ID)
}

// GetLeader returns the leader's Raft ID, or zero, and the current term.
func (g *Group) GetLeader() (id, term uint64) { return g.leader, g.hardState.Term }

// IsLeader reports whether this voter leads.
func (g *Group) IsLeader() bool { return g.leader == g.config.ID }

// IsSettled reports whether this voter leads and has applied its whole log, except perhaps the
// empty entry that starts its term. A proposal then commits with that entry, a round trip sooner.
func (g *Group) IsSettled() bool {
	last := g.GetLast()
	if !g.IsLeader() || last.Term != g.hardState.Term {
		return false
	}
	if last.Index != g.appliedIndex+1 {
		return last.Index == g.appliedIndex
	}
	entry := g.GetEntry(last.Index)
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) == 0
}

// Propose appends data if this voter leads and has room.
func (g *Group) Propose(data []byte) bool { return g.node.Propose(data) == nil }

// AppendRelayed passes a follower the entries after its last one, which reached
// it through another process. The last of them must be of the current term. The
// leader's log then contains them all, so the leader could have sent this message.
//
// A leader's append also tells the receiver of a configuration change that the
// change before it is committed. Without that a voter could campaign two
// configurations behind, with a quorum that misses the current one (H22). So a
// change, and what follows it, waits until commitIndex covers its predecessor.
func (g *Group) AppendRelayed(entries []*raftpb.Entry, commitIndex uint64) {
	last, previousChange, commit := g.GetLast(), g.lastConfigurationIndex, uint64(0)
	for offset, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		if previousChange > commitIndex {
			entries = entries[:offset]
			break
		}
		previousChange, commit = entry.GetIndex(), commitIndex
	}
	if len(entries) == 0 {
		return
	}
	g.Deliver(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(g.leader), To: new(g.config.ID), Term: new(g.hardState.Term),
		Index: new(last.Index), LogTerm: new(last.Term), Entries: entries, Commit: &commit,
	})
}

// Output is what a group asks of its caller.
type Output struct {
	// Messages can be sent at once.
	Messages []*raftpb.Message
	// Updates must be written to the log in order.
	Updates []wal.GroupUpdate
	// Responses, which include requests for votes, can be delivered once all updates so far are durable.
	Responses []*raftpb.Message
	// Replaced holds the entries that the leader's log has displaced.
	Replaced []*raftpb.Entry
}

// Process performs the group's pending work and appends its effects to output.
func (g *Group) Process(now time.Duration, output *Output) {
	for g.node.HasReady() || g.advanceHandover(now, output) && g.node.HasReady() {
		ready := g.node.Ready()
		if ready.SoftState != nil {
			g.leader = ready.Lead
		}
		for _, state := range ready.ReadStates {
			g.handleReadState(state)
		}
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				g.handleAppend(message, output)
			case message.GetTo() == raft.LocalApplyThread:
				g.handleApply(message, output)
			case message.GetTo() == adoptionSender:
			case message.GetType() == raftpb.MsgVote:
				// H29: the library would request votes while the candidate's term, vote and
				// entries are unsynced. After a power loss it could win that term again.
				output.Responses = append(output.Responses, message)
			default:
				if message.GetType() == raftpb.MsgSnap {
					g.snapshotsSentAt[message.GetTo()] = now
				}
				output.Messages = append(output.Messages, message)
			}
		}
	}
}

func (g *Group) handleAppend(message *raftpb.Message, output *Output) {
	// A change of the commit index alone is written with the next update.
	mustWrite := len(message.GetEntries()) > 0
	if message.Term != nil {
		mustWrite = mustWrite || message.GetTerm() != g.hardState.Term || message.GetVote() != g.hardState.Vote
		g.hardState.Term, g.hardState.Vote, g.hardState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	update := g.hardState
	if snapshot := message.GetSnapshot(); snapshot != nil {
		update.Base, update.DiscardsLog, mustWrite = new(wal.Base), true, true
		mustSucceed(codec.Decode(snapshot.GetData(), (*snapshotData)(update.Base)))
		output.Replaced = append(output.Replaced, g.findReplacedByBase(update.Base)...)
		g.restoreBase(*update.Base)
	}
	update.Entries = message.GetEntries()
	if len(update.Entries) > 0 && update.Entries[0].GetIndex() <= g.GetLast().Index {
		output.Replaced = append(output.Replaced, g.GetEntries(update.Entries[0].GetIndex()-1)...)
	}
	g.appendEntries(update.Entries)
	if mustWrite {
		output.Updates = append(output.Updates, update)
	}
	for _, response := range message.GetResponses() {
		if response.GetTo() != adoptionSender {
			output.Responses = append(output.Responses, response)
		}
	}
}

func (g *Group) handleApply(message *raftpb.Message, output *Output) {
	base := &g.storage.base
	for _, entry := range message.GetEntries() {
		g.appliedIndex = entry.GetIndex()
		switch {
		case entry.GetType() == raftpb.EntryConfChangeV2 && entry.GetIndex() > base.ConfigurationIndex:
			var change raftpb.ConfChangeV2
			mustSucceed(proto.Unmarshal(entry.GetData(), &change))
			state := g.node.ApplyConfChange(&change)
			base.Voters, base.OutgoingVoters, base.ConfigurationIndex = state.GetVoters(), state.GetVotersOutgoing(), entry.GetIndex()
			// Without this commit index a restart would bring back voters that may be gone for good.
			output.Updates = append(output.Updates, g.hardState)
		case entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 && g.config.Apply != nil:
			g.config.Apply(entry.GetData())
		}
	}
	for _, response := range message.GetResponses() {
		g.Deliver(response)
	}
}

// Deliver passes the group a response to itself whose updates are durable.
func (g *Group) Deliver(response *raftpb.Message) {
	// Step fails only for a voter that has left the configuration.
	_ = g.node.Step(response)
}

// Truncate drops the applied entries through index and appends the write that
// records it to output.
func (g *Group) Truncate(index uint64, output *Output) {
	base := &g.storage.base
	index = min(index, g.appliedIndex)
	if index <= base.Index {
		return
	}
	// GetEntries would compute the encoded size of every entry in the log.
	for candidate := index; candidate > base.Index; candidate-- {
		entry := g.GetEntry(candidate)
		if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 {
			if g.config.SummarySize > 0 {
				data = data[:g.config.SummarySize]
			}
			base.Summary = slices.Clone(data)
			break
		}
	}
	g.recordTermStarts(index)
	base.Position, _ = g.GetPosition(index)
	mustSucceed(g.storage.Compact(index))
	update := g.hardState
	update.Base = new(*base)
	output.Updates = append(output.Updates, update)
}

// Notice says that a voter holds an entry durably. Quorum notices with one term
// and configuration commit the lowest of their entries.
type Notice struct {
	wal.Position
	ConfigurationIndex uint64
}

// Code implements codec.Message.
func (n *Notice) Code(c *codec.Coder) {
	n.Position.Code(c)
	codec.Uint(c, &n.ConfigurationIndex)
}

// GetNotice returns the notice for a durable entry, or false if there is none:
// the entry must be of the current term (H3), and the configuration that
// decides its commit must be a single, known set.
func (g *Group) GetNotice(durable wal.Position) (Notice, bool) {
	base := &g.storage.base
	isSettled := g.lastConfigurationIndex <= max(g.appliedIndex, base.ConfigurationIndex) && len(base.OutgoingVoters) == 0
	return Notice{durable, base.ConfigurationIndex}, isSettled && durable.Term == g.hardState.Term && g.IsVoter()
}

// FindCommitted returns the highest entry that notices from distinct voters
// commit, or zero. It reorders notices.
func FindCommitted(notices []Notice) wal.Position {
	slices.SortFunc(notices, func(a, b Notice) int { return int(int64(b.Index - a.Index)) })
	for end := Quorum - 1; end < len(notices); end++ {
		count := 0
		for _, notice := range notices[:end+1] {
			if notice.Term == notices[end].Term && notice.ConfigurationIndex == notices[end].ConfigurationIndex {
				count++
			}
		}
		if count >= Quorum {
			return notices[end].Position
		}
	}
	return wal.Position{}
}
