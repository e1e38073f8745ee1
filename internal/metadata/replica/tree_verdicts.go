package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

// Under load every executor of a site has verdicts for every other in each round. An executor
// with many recipients therefore sends one message to its parent, which merges those of its
// children into one for each recipient. See journal/ordering-voters.md.
const (
	// minRelayedTargetCount is the number of recipients from which that saves half of the messages.
	minRelayedTargetCount = 6
	// maxVerdictHoldTime is how long a parent waits for the verdicts of its other children.
	maxVerdictHoldTime = time.Millisecond
)

// addressedVerdicts is an encoded verdictBatch for node To. Its recipient pulls it if it is lost.
type addressedVerdicts struct {
	To    cluster.NodeID
	Batch []byte
}

func (a *addressedVerdicts) Code(c *codec.Coder) {
	codec.Uint(c, &a.To)
	codec.Bytes(c, &a.Batch)
}

// verdictRelay holds the verdicts of a process's children.
type verdictRelay struct {
	held    []addressedVerdicts
	senders []cluster.NodeID
	dueAt   time.Duration
}

// holdVerdicts adds the verdicts of one of childCount children.
func (v *verdictRelay) holdVerdicts(
	now time.Duration, from cluster.NodeID, verdicts []addressedVerdicts, childCount int,
) {
	if len(v.held) == 0 {
		v.dueAt, v.senders = now+maxVerdictHoldTime, v.senders[:0]
	}
	v.held = append(v.held, verdicts...)
	if !slices.Contains(v.senders, from) {
		v.senders = append(v.senders, from)
	}
	if len(v.senders) >= childCount {
		v.dueAt = now
	}
}

// takeDue removes the held verdicts if they are due, and returns them grouped by recipient.
func (v *verdictRelay) takeDue(now time.Duration) (groups [][]addressedVerdicts) {
	if now < v.dueAt {
		return nil
	}
	held := v.held
	v.held = nil
	slices.SortStableFunc(held, func(a, b addressedVerdicts) int { return int(a.To) - int(b.To) })
	for start, end := 0, 1; end <= len(held); end++ {
		if end == len(held) || held[end].To != held[start].To {
			groups, start = append(groups, held[start:end]), end
		}
	}
	return groups
}

func (t *relayTree) relayVerdicts(from cluster.NodeID, addressed []addressedVerdicts) {
	childCount := 0
	for _, p := range t.detector.peers {
		if t.detector.isChild(p) && len(p.report.Health.Executors) > 0 {
			childCount++
		}
	}
	t.verdictRelay.holdVerdicts(t.now, from, addressed, childCount)
	t.sendRelayedVerdicts()
}

func (t *relayTree) sendRelayedVerdicts() {
	for _, group := range t.verdictRelay.takeDue(t.now) {
		t.sendLater(group[0].To, ClassLog, &message{Verdicts: group})
	}
	if len(t.verdictRelay.held) > 0 {
		t.requestTickAt(t.verdictRelay.dueAt)
	}
}
