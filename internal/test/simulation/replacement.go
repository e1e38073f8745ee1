package simulation

import (
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
)

// operatorInterval is the period at which the simulated operator repeats a command.
const operatorInterval = 50 * time.Millisecond

// drainNodes moves the roles off the targets whose site has a spare.
func (s *simulator) drainNodes(targets []*node, duration time.Duration) {
	for _, n := range targets {
		n.drainCount++
		s.scheduleRemoval(duration, func() { n.drainCount-- })
	}
}

// chooseRunningProcess returns a random process that is not paused, or nil.
func (s *simulator) chooseRunningProcess() *process {
	if p := chooseOne(s, s.nodes...).process; p != nil && p.pauseCount == 0 {
		return p
	}
	return nil
}

// reconcileDraining acts as an operator who repeats commands until the map has them.
func (s *simulator) reconcileDraining() {
	s.schedule(operatorInterval, s.reconcileDraining)
	if p := s.chooseRunningProcess(); p != nil {
		for _, n := range s.nodes {
			// The command is refused if the site has no spare.
			_, _ = p.replica.Propose(control.Command{Kind: control.SetDraining, Node: cluster.Node{ID: n.ID, Draining: n.drainCount > 0}})
		}
	}
}

// repeatCommand proposes command until a map reflects it, and then calls done.
func (s *simulator) repeatCommand(command control.Command, done func()) {
	if p := s.chooseRunningProcess(); p != nil {
		isDone, err := p.replica.Propose(command)
		if err != nil && !errors.Is(err, object.ErrConflict) {
			s.fail("%s refused the command %+v: %v", p.node.Name, command, err)
		} else if isDone {
			done()
			return
		}
	}
	s.schedule(operatorInterval, func() { s.repeatCommand(command, done) })
}

// addNode adds a metadata node to site, starts it, and then calls done.
func (s *simulator) addNode(site int, done func()) {
	added := s.createNode(site)
	s.faults.commandCount++
	s.repeatCommand(control.Command{Kind: control.AddNode, Node: added.Node}, func() {
		s.counts["node added"]++
		s.faults.commandCount--
		s.nodes, s.config.Nodes = append(slices.Clone(s.nodes), added), append(slices.Clone(s.config.Nodes), added.Node)
		slices.SortFunc(s.config.Nodes, func(a, b cluster.Node) int { return int(a.ID) - int(b.ID) })
		s.startNode(added)
		done()
	})
}

// replaceNode adds a node to the site of old, drains old, removes it and stops it for good.
func (s *simulator) replaceNode(old *node) {
	s.logf("%s is to be replaced", old.Name)
	old.isRetiring = true
	s.addNode(old.Site, func() {
		old.drainCount++
		s.faults.commandCount++
		s.repeatCommand(control.Command{Kind: control.RemoveNode, Node: cluster.Node{ID: old.ID}}, func() {
			s.logf("%s is removed", old.Name)
			s.counts["node removed"]++
			s.faults.commandCount--
			old.process = nil
			old.downCount++
			s.nodes = s.getOtherNodes([]*node{old})
		})
	})
}
