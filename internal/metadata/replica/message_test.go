package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func FuzzMessage(f *testing.F) {
	entries := []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("batch")}}
	codectest.FuzzMessage(f,
		message{Packet: &packet{
			Report: &report{RelayedHeartbeats: []relayedHeartbeat{{Incarnation: 1}}},
			Raft:   []stream.Message{{Group: 1, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: entries}}},
			status: status{Suspicions: []suspicion{{Node: 2}}, Bypasses: []roster.Bypass{{Node: 2, Through: 7}}},
			Chunks: []chunk{{Stream: 2, Entries: entries}},
		}},
		message{Forward: &forward{Stream: 1, Transactions: [][]byte{[]byte("transaction"), {1}}}},
		message{Verdicts: []addressedVerdicts{{To: 7, Batch: []byte("batch")}}},
		message{Page: &page{IsReply: true, Page: executor.Page{Pairs: []executor.Pair{{Key: []byte("k"), Value: []byte("v")}}}}},
	)
}

func FuzzVerdictBatch(f *testing.F) {
	codectest.FuzzMessage(f, verdictBatch{Verdicts: []executor.Verdict{{Version: 7, Recipients: 2}}})
}
