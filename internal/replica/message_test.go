package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/codec/codectest"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/stream"
)

func FuzzMessage(f *testing.F) {
	entries := []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("batch")}}
	codectest.FuzzMessage(f,
		message{Packet: &packet{
			Report: &report{Sightings: []sighting{{Incarnation: 1}}},
			Raft:   []stream.Message{{Group: 1, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: entries}}},
			Chunks: []chunk{{Stream: 2, Entries: entries}},
		}},
		message{Forward: &forward{Stream: 1, Transaction: []byte("transaction")}},
		message{Verdicts: &verdictBatch{Verdicts: []executor.Verdict{{Version: 7, Recipients: 2}}}},
		message{Page: &page{IsReply: true, Page: executor.Page{Pairs: []executor.Pair{{Key: []byte("k"), Value: []byte("v")}}}}},
	)
}
