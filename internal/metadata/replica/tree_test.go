package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// addChild subscribes node id to the slots of the first stream.
func (s *script) addChild(id cluster.NodeID, slots cluster.SlotSet) {
	child := s.getPeer(id)
	child.status.Parent = s.config.Self
	child.updateSubscribers(&[streamCount]subscription{{Number: 1, After: genesis.Index, Slots: slots}})
}

func TestProcessMovesToAnotherVoterAndLastToTheRoot(t *testing.T) {
	s := newScript(t, 4, 4)
	s.getPeer(2).status.Parent, s.getPeer(3).status.Parent = 1, 1
	var silent []cluster.NodeID
	for _, expected := range []cluster.NodeID{2, 3, 1, 0} {
		s.advanceTime(time.Second, silent...)
		s.tree.chooseParent()
		require.Equal(t, expected, s.detector.self.status.Parent, "with %v silent", silent)
		require.Len(t, s.tree.takePackets(nil), len(s.detector.peers)-1-len(silent), "packets that announce the move")
		silent = append(silent, expected)
	}
}

func TestRelaySendsEachChildItsRangesAfterUnlocking(t *testing.T) {
	s := newScript(t, 2, 5)
	s.addChild(4, cluster.GetKeySlots("a", 1))
	s.addChild(5, cluster.GetKeySlots("b", 1))
	s.lock()
	s.appendRound(time.Second, newPut("a"), newPut("b"))
	s.advance()
	sentUnderLock := len(s.process.sent)
	s.unlock()
	require.Zero(t, sentUnderLock)
	require.Empty(t, s.partitions.decoded)
	batches := make(map[cluster.NodeID]string)
	for _, sent := range s.process.sent {
		for _, sentChunk := range sent.message.Packet.Chunks {
			batches[sent.to] += string(sentChunk.Entries[0].GetData())
		}
	}
	require.Contains(t, batches[4], "value of a")
	require.NotContains(t, batches[4], "value of b")
	require.Contains(t, batches[5], "value of b")
}

func TestSmallPacketDoesNotPassLargeOne(t *testing.T) {
	process := new(recordingProcess)
	queue := &sendQueue{environment: process}
	queue.addPacket(&packet{MapVersion: 1, Transactions: [][]byte{make([]byte, maxInlineSendSize+1)}})
	queue.flushPackets()
	queue.addPacket(&packet{MapVersion: 2})
	queue.flushPackets()
	require.Empty(t, process.sent)
	require.Len(t, process.spawned, 1)
	process.spawned[0]()
	queue.addPacket(&packet{MapVersion: 3})
	queue.flushPackets()
	require.Len(t, process.sent, 3)
	for index, sent := range process.sent {
		require.EqualValues(t, index+1, sent.message.Packet.MapVersion)
	}
}

func TestParentMergesVerdictsOfAllChildrenOrTimesOut(t *testing.T) {
	s := newScript(t, 2, 9)
	for _, id := range []cluster.NodeID{4, 5} {
		s.addChild(id, cluster.AllSlots)
		s.getPeer(id).report.Health.Executors = make([]control.ExecutorHealth, 1)
	}
	s.tree.relayVerdicts(4, []addressedVerdicts{{To: 6}, {To: 7}})
	require.Empty(t, s.messages)
	s.tree.relayVerdicts(5, []addressedVerdicts{{To: 6}})
	require.Equal(t, []outgoingMessage{
		newVerdictMessage(6, addressedVerdicts{To: 6}, addressedVerdicts{To: 6}),
		newVerdictMessage(7, addressedVerdicts{To: 7}),
	}, s.messages)

	s.effects = effects{}
	s.tree.relayVerdicts(5, []addressedVerdicts{{To: 8}})
	require.Empty(t, s.messages)
	s.advanceTime(s.tickAt - s.now)
	s.tree.sendRelayedVerdicts()
	require.Equal(t, []outgoingMessage{newVerdictMessage(8, addressedVerdicts{To: 8})}, s.messages)
}

func TestVerdictsForManyRecipientsTakeOneMessage(t *testing.T) {
	const partitionCount = 12
	s := newScript(t, 4, 15)
	s.state.Partitions = nil
	for index := range cluster.NodeID(partitionCount) {
		s.state.Partitions = append(s.state.Partitions, []cluster.NodeID{4 + index})
	}
	s.verdictRouter.parent.Store(2)
	for recipientCount, expected := range map[int]int{1: 1, 5: 5, minRelayedTargetCount: 1, partitionCount - 1: 1} {
		voters := cluster.SlotSet(1<<recipientCount-1) << 1
		verdicts := []executor.Verdict{{DecidingSlots: voters, Recipients: voters}}
		messages, _ := s.verdictRouter.routeVerdicts(s.state, s.now, s.state.GetPartition(0), verdicts)
		require.Len(t, messages, expected, "%d recipients", recipientCount)
		require.Len(t, messages[0].message.Verdicts, recipientCount/expected)
	}
}

func TestWindowCoversTheRecentEntriesOfAFastLog(t *testing.T) {
	const interval, roundCount = 10 * time.Millisecond, 30
	s := newScript(t, 2, 5)
	for round := range time.Duration(roundCount) {
		s.appendRound(time.Second+round*interval, newPut("a"))
	}
	feed := s.log.feeds[0]
	countAdmitted := func(window int64) (count int) {
		child := subscriber{subscription: subscription{LastIndex: genesis.Index + 1}, next: genesis.Index + 2}
		for ; child.next <= feed.GetLast().Index && child.hasRoom(feed, window, true); child.next++ {
			count++
		}
		return count
	}
	require.Equal(t, int(windowDuration/interval)-1, countAdmitted(1), "entries beyond the window's bytes")
	require.Equal(t, roundCount-1, countAdmitted(gatedWindow), "entries within the window's bytes")
}

func TestLeaderSpreadsABacklogOverTheRounds(t *testing.T) {
	const interval, size, rate = 8 * time.Millisecond, 1000, 500_000
	var pacer streamPacer
	for round := range time.Duration(10) {
		count := 0
		for pacer.admitBatch(time.Second+round*interval, interval, size, rate) {
			count++
		}
		require.Equal(t, 4, count, "batches of round %d", round)
	}
	require.True(t, pacer.admitBatch(2*time.Second, interval, 100*rate, rate), "a batch larger than a round's share")
	require.True(t, pacer.admitBatch(2*time.Second, interval, size, 0), "a batch without a rate")
}

func TestVerdictsTakeTheNextPacketToAChildAndGoToTheParentOfAnotherNode(t *testing.T) {
	s := newScript(t, 2, 9)
	s.getPeer(4).status.Parent, s.getPeer(5).status.Parent, s.getPeer(6).status.Parent = 2, 2, 3
	takeVerdicts := func() map[cluster.NodeID][]addressedVerdicts {
		sent := make(map[cluster.NodeID][]addressedVerdicts)
		for _, due := range s.tree.takePackets(nil) {
			sent[due.peer.id] = due.log.Verdicts
		}
		return sent
	}
	s.acceptCarriedVerdicts(s.getPeer(4), []addressedVerdicts{{To: 5}, {To: 6}})
	require.Empty(t, takeVerdicts())
	s.advanceTime(maxVerdictHoldTime)
	require.Equal(t, map[cluster.NodeID][]addressedVerdicts{3: {{To: 6}}}, takeVerdicts())
	s.getPeer(5).outbox.isDue = true
	require.Equal(t, map[cluster.NodeID][]addressedVerdicts{5: {{To: 5}}}, takeVerdicts())

	s.acceptCarriedVerdicts(s.getPeer(3), []addressedVerdicts{{To: 5}, {To: 6}})
	s.advanceTime(s.interval + maxVerdictHoldTime)
	require.Equal(t, map[cluster.NodeID][]addressedVerdicts{5: {{To: 5}}, 6: {{To: 6}}}, takeVerdicts(), "from another parent")
}
