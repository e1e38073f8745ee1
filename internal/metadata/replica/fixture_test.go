package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// script drives the parts of one replica directly, so their effects stay in its event.
type script struct {
	*testing.T
	*Replica
	process *recordingProcess
}

// recordingProcess is an Environment that delivers and runs nothing, and a Stores in memory.
type recordingProcess struct {
	now  time.Duration
	sent []outgoingMessage
	// spawned holds the work that a test has yet to run.
	spawned []func()
}

func (p *recordingProcess) Now() time.Duration               { return p.now }
func (p *recordingProcess) Spawn(work func())                { p.spawned = append(p.spawned, work) }
func (p *recordingProcess) GetWallTime() int64               { return 0 }
func (p *recordingProcess) Wake()                            {}
func (p *recordingProcess) List() ([]int, error)             { return nil, nil }
func (p *recordingProcess) Remove(int) error                 { return nil }
func (p *recordingProcess) Open(int) (executor.Store, error) { return executortest.NewStore(), nil }

func (p *recordingProcess) Send(to cluster.NodeID, trafficClass TrafficClass, sent codec.Message) {
	decoded := new(message)
	err := codec.Decode(codec.Append(nil, sent), decoded)
	if err != nil {
		panic(err)
	}
	p.sent = append(p.sent, outgoingMessage{destination{to, trafficClass}, decoded})
}

func newNodes(nodesPerSite int) (nodes []cluster.Node) {
	for index := range nodesPerSite * cluster.SiteCount {
		id := cluster.NodeID(index + 1)
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("node", id), Site: index / nodesPerSite, Metadata: true})
	}
	return nodes
}

// newScript returns node self of a cluster with one partition, in which all nodes are
// members and have just reported. The first three nodes of each site vote.
func newScript(t *testing.T, self cluster.NodeID, nodesPerSite int) *script {
	process := &recordingProcess{now: time.Hour}
	r, err := New(Config{
		Self: self, Nodes: newNodes(nodesPerSite), PartitionCount: 1, Environment: process, Stores: process,
		FS: vfs.NewMem(), LogDirectory: "/log", Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 0)),
		LogRetention: 1 << 20, SegmentSize: 1 << 20, InlineBudget: 1 << 20, FlushInterval: time.Second,
	})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	r.state.Version, r.state.Epoch = 1, 1
	for _, p := range r.detector.peers {
		if p != r.detector.self {
			p.disk = wal.Disk{ID: control.NewRaftID(p.id, 1), Sequence: 5, Incarnation: 1}
		}
		p.report, p.heardAt, p.mapVersion = new(report), r.now, 1
		r.state.Roster = append(r.state.Roster, cluster.Member{Node: p.id, Incarnation: p.disk.Incarnation, JoinedAt: 1})
	}
	return &script{t, r, process}
}

func (s *script) getPeer(id cluster.NodeID) *peer { return s.detector.getPeer(id) }

// advanceTime moves the clock, and hears from all peers but silent.
func (s *script) advanceTime(duration time.Duration, silent ...cluster.NodeID) {
	s.now += duration
	s.process.now = s.now
	for _, p := range s.detector.peers {
		if !slices.Contains(silent, p.id) {
			p.heardAt = s.now
		}
	}
}

func (s *script) runNextTask() {
	next := s.tasks[0]
	s.tasks = s.tasks[1:]
	next.work()
	next.finish()
}

func (s *script) runTasks() {
	for len(s.tasks) > 0 {
		s.runNextTask()
	}
}

func newPut(key string) *object.Transaction {
	put := object.Mutation{Kind: object.Put, Key: key, Value: object.NewInlineValue([]byte("value of " + key))}
	return &object.Transaction{
		ID: object.NewTransactionID(), Deadline: object.NewTimestamp(10 * time.Second), Mutations: []object.Mutation{put},
	}
}

// appendRound appends a batch at logTime to each stream. The first stream's has transactions.
func (s *script) appendRound(logTime time.Duration, transactions ...*object.Transaction) object.Timestamp {
	var queue stream.Queue
	for _, transaction := range transactions {
		queue.Add(stream.AppendSubmissionChecksum(executor.EncodeSubmission(transaction, 1)))
	}
	queue.Seal(func(submissions [][]byte) []byte { return executor.AssembleBatch(submissions, 0) })
	header := stream.Header{Timestamp: object.NewTimestamp(logTime), MapVersion: 1}
	for index, feed := range s.log.feeds {
		last := feed.GetLast().Position
		require.True(s, queue.Cut(header, func(data []byte) bool {
			entry := &raftpb.Entry{Index: new(last.Index + 1), Term: new(last.Term), Data: data}
			return s.log.appendEntries(index, last, []*raftpb.Entry{entry}, nil, cluster.AllSlots)
		}))
	}
	return header.Timestamp
}

func (s *script) commitFeeds() {
	for _, feed := range s.log.feeds {
		feed.Commit(feed.GetLast().Position)
	}
}

// openPartition assigns the partition to this node, and makes its executor ready.
func (s *script) openPartition() *partitionReplica {
	s.state.Partitions[0] = []cluster.NodeID{s.config.Self}
	for range 2 {
		s.partitions.managePartitions(s.coordinator.awaitsOutcome)
		s.runTasks()
	}
	require.True(s, s.partitions.hosted[0].isReady)
	return s.partitions.hosted[0]
}
