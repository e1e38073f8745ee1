package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// verdictSubscription is a recent pull by the executor of slots on node.
type verdictSubscription struct {
	node   cluster.NodeID
	slots  cluster.SlotSet
	expiry time.Duration
	// isCreatingParent adds the verdicts on which the executor has no vote. The partition of a
	// top directory would otherwise get those of every write as soon as it is late for one.
	isCreatingParent bool
}

// verdictRouter addresses the verdicts of this process's executors. It is safe for concurrent use.
type verdictRouter struct {
	self cluster.NodeID
	// parent is the ID of the parent in the relay tree, or zero.
	parent atomic.Uint32
	// usesPackets says that the packets of the tree carry the verdicts.
	usesPackets atomic.Bool

	mutex sync.Mutex
	// subscriptions has at most two entries for each executor in the cluster. It is replaced and never modified.
	subscriptions []verdictSubscription
}

func (v *verdictRouter) addSubscription(node cluster.NodeID, pull *verdictPull, now time.Duration) {
	added := verdictSubscription{node, pull.Recipient, now + subscriptionDuration, pull.Source == cluster.AllSlots}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.subscriptions = append(slices.DeleteFunc(slices.Clone(v.subscriptions), func(old verdictSubscription) bool {
		return old.expiry <= now || old.node == node && old.slots == added.slots && old.isCreatingParent == added.isCreatingParent
	}), added)
}

func (v *verdictRouter) getSubscriptions() []verdictSubscription {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.subscriptions
}

// verdictTarget selects the verdicts for one node.
type verdictTarget struct {
	node cluster.NodeID
	// voters and participants hold the slots that need a verdict in that role.
	voters, participants cluster.SlotSet
}

// getVerdictTargets returns the nodes that need verdicts of source and do not
// compute them: the other partitions' executors in this site, and subscribers.
func (v *verdictRouter) getVerdictTargets(
	state *control.State, now time.Duration, source cluster.Partition,
) (targets []verdictTarget) {
	self, sourceSlots, sourceNodes := state.GetNode(v.self), source.GetSlots(), state.GetExecutors(source)
	getTarget := func(node cluster.NodeID) *verdictTarget {
		index := slices.IndexFunc(targets, func(target verdictTarget) bool { return target.node == node })
		if index < 0 {
			index, targets = len(targets), append(targets, verdictTarget{node: node})
		}
		return &targets[index]
	}
	for partition, nodes := range state.IteratePartitions() {
		for _, node := range nodes {
			if slots := partition.GetSlots(); self != nil && !slots.Covers(sourceSlots) && state.GetNode(node).Site == self.Site &&
				(node == self.ID || !slices.Contains(sourceNodes, node)) {
				getTarget(node).voters |= slots
			}
		}
	}
	for _, entry := range v.getSubscriptions() {
		switch {
		case entry.slots.Covers(sourceSlots) || entry.expiry <= now:
		case entry.isCreatingParent:
			getTarget(entry.node).participants |= entry.slots
		default:
			getTarget(entry.node).voters |= entry.slots
		}
	}
	return targets
}

// routeVerdicts returns the messages that take verdicts of source to the other voters, and the verdicts
// that packets carry instead. A partition that only holds a parent directory needs them only while that
// directory is missing, so it gets them by subscription.
func (v *verdictRouter) routeVerdicts(
	state *control.State, now time.Duration, source cluster.Partition, verdicts []executor.Verdict,
) (messages []outgoingMessage, carried []addressedVerdicts) {
	isSubscribed := slices.ContainsFunc(v.getSubscriptions(), func(s verdictSubscription) bool { return s.isCreatingParent && s.expiry > now })
	if !slices.ContainsFunc(verdicts,
		func(verdict executor.Verdict) bool { return isSubscribed || verdict.DecidingSlots != 0 }) {
		return nil, nil
	}
	targets, parent := v.getVerdictTargets(state, now, source), cluster.NodeID(v.parent.Load())
	isRelayable := func(node cluster.NodeID) bool { return parent != 0 && node != v.self && node != parent }
	relayable, direct := encodeVerdicts(source, targets, verdicts, isRelayable)
	switch {
	case v.usesPackets.Load():
		// A chain of dependent transactions must not take a round for each step, so a few such verdicts also go ahead.
		waited := slices.DeleteFunc(slices.Clone(verdicts), func(verdict executor.Verdict) bool { return !verdict.HasWaited })
		if ahead, _ := encodeVerdicts(source, targets, waited, isRelayable); len(ahead) <= maxAheadTargetCount {
			direct = append(direct, ahead...)
		}
		carried = relayable
	case len(relayable) >= minRelayedTargetCount:
		messages = append(messages, newVerdictMessage(parent, relayable...))
	default:
		direct = append(direct, relayable...)
	}
	for _, addressed := range direct {
		messages = append(messages, newVerdictMessage(addressed.To, addressed))
	}
	return messages, carried
}

// encodeVerdicts returns the verdicts of each target that needs some, divided by isRelayable.
func encodeVerdicts(
	source cluster.Partition, targets []verdictTarget, verdicts []executor.Verdict, isRelayable func(cluster.NodeID) bool,
) (relayable, direct []addressedVerdicts) {
	var buffer []byte
	batch := &verdictBatch{Source: source.GetSlots()}
	for _, target := range targets {
		batch.Verdicts = target.appendSelected(batch.Verdicts[:0], verdicts)
		if len(batch.Verdicts) == 0 {
			continue
		}
		start := len(buffer)
		buffer = codec.Append(buffer, batch)
		if addressed := (addressedVerdicts{target.node, buffer[start:]}); isRelayable(target.node) {
			relayable = append(relayable, addressed)
		} else {
			direct = append(direct, addressed)
		}
	}
	return relayable, direct
}

func newVerdictMessage(to cluster.NodeID, verdicts ...addressedVerdicts) outgoingMessage {
	return outgoingMessage{destination{to, ClassLog}, &message{Verdicts: verdicts}}
}

func (t *verdictTarget) appendSelected(selected, verdicts []executor.Verdict) []executor.Verdict {
	for index := range verdicts {
		if verdict := &verdicts[index]; verdict.DecidingSlots.Overlaps(t.voters) ||
			verdict.Recipients.Overlaps(t.participants) {
			selected = append(selected, *verdict)
			selected[len(selected)-1].Recipients &= t.voters | t.participants
		}
	}
	return selected
}
