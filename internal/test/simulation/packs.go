package simulation

import (
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// block is a pack in the simulated block store, which has no repair and loses no copy.
type block struct {
	data []byte
	// copyCounts counts the synced copies in each site.
	copyCounts [cluster.SiteCount]int
}

// acknowledgementSize is the bytes of a holder's reply.
const acknowledgementSize = 40

var errPackTimeout = fmt.Errorf("pack is not durable after %v: %w", timeouts.PackWrite, object.ErrUnavailable)

// RunAfter implements packing.Environment.
func (p *process) RunAfter(delay time.Duration, action func()) {
	p.simulator.scheduleOn(p, delay, action)
}

// WritePack implements packing.Environment.
func (p *process) WritePack(data []byte, deadline object.Timestamp, done func(object.BlockID, error)) {
	s := p.simulator
	id, written := object.BlockID{Deadline: deadline, Random: s.random.Uint64()}, &block{data: data}
	s.blocks[id] = written
	isFinished := false
	finish := func(result string, err error) {
		if !isFinished {
			isFinished = true
			s.counts[result]++
			done(id, err)
		}
	}
	p.RunAfter(timeouts.PackWrite, func() { finish("failed pack", errPackTimeout) })
	targets := p.choosePackTargets()
	delegate := p.node
	if index := slices.IndexFunc(targets, func(n *node) bool { return n.Site == p.node.Site }); index >= 0 {
		delegate = targets[index]
	}
	receiveReply := func(receiver *process) {
		if receiver == p {
			finish("pack", nil)
		}
	}
	s.transmitBytes(&p.node.egress, p.node, delegate, replica.ClassBulk, len(data), func(sender *process) {
		sender.runAsHolder(func() {
			sender.replicateBlock(written, targets, func() { sender.sendAcknowledgement(p.node, receiveReply) })
		})
	})
}

func (p *process) sendAcknowledgement(to *node, receive func(*process)) {
	p.simulator.transmitBytes(new(sendQueue), p.node, to, replica.ClassBulk, acknowledgementSize, receive)
}

// replicateBlock calls done once the acknowledgements of targets satisfy I1.
func (p *process) replicateBlock(written *block, targets []*node, done func()) {
	egress := &sendQueue{bytesPerSecond: p.simulator.network.holderBandwidth}
	var acknowledgedCounts [cluster.SiteCount]int
	for _, target := range targets {
		acknowledge := func(receiver *process) {
			acknowledgedCounts[target.Site]++
			if receiver == p && cluster.IsDurable(acknowledgedCounts) {
				done()
			}
		}
		storeCopy := func(holder *process) {
			holder.runAsHolder(func() {
				written.copyCounts[target.Site]++
				holder.sendAcknowledgement(p.node, acknowledge)
			})
		}
		if target == p.node {
			storeCopy(p)
		} else {
			p.simulator.transmitBytes(egress, p.node, target, replica.ClassBulk, len(written.data), storeCopy)
		}
	}
}

// runAsHolder spawns work after any pause of the holder that p stands for.
func (p *process) runAsHolder(work func()) {
	var delay time.Duration
	if p.simulator.drawHolderPause != nil {
		delay = p.simulator.drawHolderPause()
	}
	p.RunAfter(delay, func() { p.Spawn(work) })
}

// choosePackTargets returns a random member of the roster in each site, or two while a site has none.
func (p *process) choosePackTargets() (targets []*node) {
	s, state := p.simulator, p.replica.GetState()
	var candidates [cluster.SiteCount][]*node
	for _, index := range s.random.Perm(len(s.nodes)) {
		if n := s.nodes[index]; state.IsActive(n.ID) && !state.IsReservedVoter(&n.Node) {
			candidates[n.Site] = append(candidates[n.Site], n)
		}
	}
	count := 1
	if slices.ContainsFunc(candidates[:], func(nodes []*node) bool { return len(nodes) == 0 }) {
		count = 2
	}
	for _, nodes := range candidates {
		targets = append(targets, nodes[:min(count, len(nodes))]...)
	}
	return targets
}

// readValue returns the content of a value that a client has got, and requires that it is durable (I1).
func (s *simulator) readValue(value object.Value) []byte {
	data, isInline := value.GetBytes()
	if isInline {
		return data
	}
	s.counts["read of a pack"]++
	extent := value[0]
	stored := s.blocks[extent.Block]
	if stored == nil || !cluster.IsDurable(stored.copyCounts) {
		s.fail("a record refers to block %v, which is not durable", extent.Block)
		return nil
	}
	return stored.data[extent.Offset:][:extent.Length]
}
