package stream

import (
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// Message is a Raft message of one group.
type Message struct {
	Group int
	Raft  *raftpb.Message
}

// messageFields holds the scalars of a decoded message in one allocation.
type messageFields struct {
	messageType                                        raftpb.MessageType
	to, from, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

// Code implements codec.Message. Entries are neither copied nor re-encoded.
func (m *Message) Code(c *codec.Coder) {
	source := m.Raft
	f := messageFields{
		source.GetType(), source.GetTo(), source.GetFrom(), source.GetTerm(), source.GetLogTerm(),
		source.GetIndex(), source.GetCommit(), source.GetRejectHint(), source.GetReject(),
	}
	messageType, entries, context, base := uint8(f.messageType), source.GetEntries(), source.GetContext(), source.GetSnapshot().GetData()
	codec.Int(c, &m.Group)
	codec.Uint(c, &messageType)
	codec.Fixed64(c, &f.to)
	codec.Fixed64(c, &f.from)
	codec.Uint(c, &f.term)
	codec.Uint(c, &f.logTerm)
	codec.Uint(c, &f.index)
	codec.Uint(c, &f.commit)
	codec.Uint(c, &f.rejectHint)
	codec.Bool(c, &f.reject)
	codec.Slice(c, &entries, wal.CodeEntry)
	codec.Bytes(c, &context)
	codec.Bytes(c, &base)
	if !c.IsDecoding() {
		return
	}
	f.messageType = raftpb.MessageType(messageType)
	d := new(f)
	m.Raft = &raftpb.Message{
		Type: &d.messageType, To: &d.to, From: &d.from, Term: &d.term, LogTerm: &d.logTerm, Index: &d.index,
		Commit: &d.commit, RejectHint: &d.rejectHint, Reject: &d.reject, Entries: entries, Context: context,
	}
	if base != nil {
		var decoded wal.Base
		if codec.Decode(base, (*snapshotData)(&decoded)) != nil {
			c.Fail("invalid snapshot")
		}
		m.Raft.Snapshot = newSnapshot(&decoded)
	}
}
