package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/protocol"
)

// In a large site even merged verdicts are most of a voter's packets. While its log is dense they therefore
// take the packets that the rounds send anyway: from an executor to its parent, to the recipient's
// parent, and with the next entries or stable timestamp to the recipient. See journal/large-site-writes.md.

// maxAheadTargetCount bounds the messages of one run with verdicts that have waited for others.
const maxAheadTargetCount = 9

// planVerdicts runs at each heartbeat.
func (t *relayTree) planVerdicts() {
	t.log.carriesVerdicts = t.log.density >= minHoldingDensity && t.state.GetReplicaCount(t.getSite(t.config.Self)) > 2 &&
		t.state.GetClusterVersion() >= protocol.V6
}

// addVerdicts makes a packet due at dueAt at the latest.
func (b *outbox) addVerdicts(dueAt time.Duration, added ...addressedVerdicts) {
	if len(b.verdicts) == 0 || dueAt < b.verdictsDueAt {
		b.verdictsDueAt = dueAt
	}
	b.verdicts = append(b.verdicts, added...)
}

// carryOwnVerdicts follows a run of an executor, and reports whether a packet to the parent is due.
// The other executors of this process got their batches at the same time, so it waits for their runs.
func (t *relayTree) carryOwnVerdicts(carried []addressedVerdicts) (isDue bool) {
	if t.parent == nil {
		// The recipients pull them.
		return false
	}
	box := &t.parent.outbox
	box.addVerdicts(t.now+maxVerdictHoldTime, carried...)
	if len(box.verdicts) == 0 {
		return false
	}
	if !slices.ContainsFunc(t.partitions.hosted, func(h *partitionReplica) bool { return h.isRunning }) {
		box.verdictsDueAt = t.now
	}
	return t.now >= box.verdictsDueAt
}

// carryVerdicts passes on verdicts that a packet from sender has for another node.
func (t *relayTree) carryVerdicts(sender *peer, addressed addressedVerdicts) {
	index, found := t.detector.findPeer(addressed.To)
	if !found {
		return
	}
	recipient := t.detector.peers[index]
	if t.detector.isChild(recipient) {
		recipient.outbox.addVerdicts(t.now+t.interval+maxVerdictHoldTime, addressed)
		return
	}
	// Only an executor's own parent passes them to another parent, so a changing tree cannot make them circle.
	index, found = t.detector.findPeer(recipient.status.Parent)
	if found && !slices.Contains(t.state.Voters, sender.id) && t.detector.isNeighbor(t.detector.peers[index]) {
		recipient = t.detector.peers[index]
	}
	recipient.outbox.addVerdicts(t.now+maxVerdictHoldTime, addressed)
}
