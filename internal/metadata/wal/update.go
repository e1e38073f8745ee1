package wal

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// Position identifies a Raft entry.
type Position struct {
	Index, Term uint64
}

// Code implements codec.Message.
func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.Term)
}

// IsBehind reports whether a log ending at p is less up to date than one ending at other.
func (p Position) IsBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Base summarizes the truncated prefix of a group's log.
type Base struct {
	Position
	// Summary is the application's state at Position.
	Summary []byte
	// Voters and OutgoingVoters are the configuration that the entry at
	// ConfigurationIndex produced. That entry is committed and may follow Position.
	Voters, OutgoingVoters []uint64
	ConfigurationIndex     uint64
	// TermStarts holds the first entry of each of the last terms through Position. Code omits it, as in format version 2.
	TermStarts []Position
}

// Code implements codec.Message.
func (b *Base) Code(c *codec.Coder) {
	b.Position.Code(c)
	codec.Bytes(c, &b.Summary)
	codec.Slice(c, &b.Voters, codec.Fixed64)
	codec.Slice(c, &b.OutgoingVoters, codec.Fixed64)
	codec.Uint(c, &b.ConfigurationIndex)
}

// GroupUpdate is a change to one Raft group, applied in field order. It also
// describes a group's whole state, as the change from an empty one.
type GroupUpdate struct {
	Group              int
	Term, Vote, Commit uint64
	// DiscardsLog drops all earlier entries, as restoring a snapshot does.
	DiscardsLog bool
	Base        *Base
	// Entries replaces the log from the first entry's index.
	Entries []*raftpb.Entry
}

// CodeEntry codes a Raft entry without copying its data.
func CodeEntry(c *codec.Coder, entry **raftpb.Entry) {
	position := Position{(*entry).GetIndex(), (*entry).GetTerm()}
	entryType, data := uint8((*entry).GetType()), (*entry).GetData()
	position.Code(c)
	codec.Uint(c, &entryType)
	codec.Bytes(c, &data)
	if c.IsDecoding() {
		*entry = &raftpb.Entry{Index: new(position.Index), Term: new(position.Term), Type: new(raftpb.EntryType(entryType)), Data: data}
	}
}

// Code implements codec.Message.
func (g *GroupUpdate) Code(c *codec.Coder) {
	codec.Int(c, &g.Group)
	codec.Uint(c, &g.Term)
	codec.Fixed64(c, &g.Vote)
	codec.Uint(c, &g.Commit)
	codec.Bool(c, &g.DiscardsLog)
	codec.Optional(c, &g.Base)
	codec.Slice(c, &g.Entries, CodeEntry)
}

// merge applies update to g. Entries before a gap belong to a truncated prefix
// whose segment is gone, and a later Base covers them.
func (g *GroupUpdate) merge(update *GroupUpdate) {
	g.Term, g.Vote, g.Commit = update.Term, update.Vote, update.Commit
	if update.DiscardsLog {
		g.Entries = nil
	}
	if update.Base != nil {
		g.Base = update.Base
	}
	if len(update.Entries) > 0 && len(g.Entries) > 0 {
		first, next := g.Entries[0].GetIndex(), update.Entries[0].GetIndex()
		if next < first || next-first > uint64(len(g.Entries)) {
			g.Entries = nil
		} else {
			g.Entries = g.Entries[:next-first]
		}
	}
	g.Entries = append(g.Entries, update.Entries...)
}

// trim drops the entries that the base covers and checks that the rest follow it.
func (g *GroupUpdate) trim() error {
	var base Position
	if g.Base != nil {
		base = g.Base.Position
	}
	for len(g.Entries) > 0 && g.Entries[0].GetIndex() <= base.Index {
		g.Entries = g.Entries[1:]
	}
	if len(g.Entries) > 0 && g.Entries[0].GetIndex() != base.Index+1 {
		return fmt.Errorf("group %d has base index %d and first entry %d: %w", g.Group, base.Index, g.Entries[0].GetIndex(), object.ErrCorrupt)
	}
	if last := base.Index + uint64(len(g.Entries)); g.Commit > last {
		return fmt.Errorf("group %d has commit index %d and last entry %d: %w", g.Group, g.Commit, last, object.ErrCorrupt)
	}
	g.Commit = max(g.Commit, base.Index)
	return nil
}

// Disk is the progress of one disk, as its owner or a peer knows it.
type Disk struct {
	// ID is chosen when the disk is formatted and is its owner's Raft ID.
	ID uint64
	// Sequence counts the disk's writes of Raft state.
	Sequence uint64
	// Incarnation is the process that reported Sequence.
	Incarnation uint64
}

// Code implements codec.Message.
func (d *Disk) Code(c *codec.Coder) {
	codec.Fixed64(c, &d.ID)
	codec.Uint(c, &d.Sequence)
	codec.Fixed64(c, &d.Incarnation)
}

// Update is one atomic write. It also describes the whole state of a log.
type Update struct {
	Self Disk
	// Peers, if not empty, replaces what is remembered of other nodes' disks.
	Peers  []Disk
	Groups []GroupUpdate
	// IsBootstrapped says that the disk has belonged to a cluster, even if it has no group.
	IsBootstrapped bool
	// IsCopied says that the log's files are a copy, which may be old, and that their owner has not caught up since.
	IsCopied bool
	// fileIdentity is, in the first frame of a segment, the identity of the file that it was written to.
	fileIdentity uint64
}

// Code implements codec.Message.
func (u *Update) Code(c *codec.Coder) {
	u.Self.Code(c)
	codec.Messages(c, &u.Peers)
	codec.Messages(c, &u.Groups)
	// The remaining fields are omitted if they are zero, as in format version 2.
	hasBase := slices.ContainsFunc(u.Groups, func(g GroupUpdate) bool { return g.Base != nil && len(g.Base.TermStarts) > 0 })
	hasExtension := hasBase || u.IsCopied || u.fileIdentity != 0
	if u.IsBootstrapped || hasExtension || c.IsDecoding() && !c.IsAtEnd() {
		codec.Bool(c, &u.IsBootstrapped)
	}
	if hasExtension || c.IsDecoding() && !c.IsAtEnd() {
		codec.Bool(c, &u.IsCopied)
		codec.Fixed64(c, &u.fileIdentity)
		for _, group := range u.Groups {
			if group.Base != nil {
				codec.Messages(c, &group.Base.TermStarts)
			}
		}
	}
}

// GetGroup returns the state of group, and adds it if it is missing.
func (u *Update) GetGroup(group int) *GroupUpdate {
	for index := range u.Groups {
		if u.Groups[index].Group == group {
			return &u.Groups[index]
		}
	}
	u.Groups = append(u.Groups, GroupUpdate{Group: group})
	return &u.Groups[len(u.Groups)-1]
}

func (u *Update) merge(update *Update, keepsEntries bool) {
	u.Self, u.IsBootstrapped, u.IsCopied = update.Self, u.IsBootstrapped || update.IsBootstrapped, update.IsCopied
	if len(update.Peers) > 0 {
		// The caller of Open changes its peers while a write encodes the summary.
		u.Peers = slices.Clone(update.Peers)
	}
	for _, change := range update.Groups {
		if !keepsEntries {
			change.Entries = nil
		}
		u.GetGroup(change.Group).merge(&change)
	}
}
