package blockstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// stripeModel runs the decisions of Layout on the shards of one stripe, without a network or disks.
type stripeModel struct {
	id     stripe.ID
	layout *Layout
	random *rand.Rand
	held   map[cluster.NodeID]stripe.Set
	isFull map[cluster.NodeID]bool
}

func newStripeModel(seed uint64, code stripe.Code, nodesPerSite int) *stripeModel {
	random := rand.New(rand.NewPCG(seed, 0))
	model := &stripeModel{
		id: stripe.NewID(code, 1, 1, random.Uint64()), layout: newLayout(buildMap(nodesPerSite)), random: random,
		held: make(map[cluster.NodeID]stripe.Set), isFull: make(map[cluster.NodeID]bool),
	}
	for index := range code.GetAll().Iterate() {
		model.held[model.layout.getShardTarget(model.id, index).ID] = stripe.NewSet(index)
	}
	return model
}

func (s *stripeModel) editNode(id cluster.NodeID, edit func(*cluster.Node)) {
	m := *s.layout.m
	m.Nodes = slices.Clone(m.Nodes)
	edit(m.GetNode(id))
	s.layout = newLayout(&m)
}

func (s *stripeModel) isDurable() bool {
	var holders stripe.Holders
	for id, shards := range s.held {
		for index := range shards.Iterate() {
			holders[index] = append(holders[index], s.layout.m.GetNode(id))
		}
	}
	return s.id.GetCode().IsDurable(&holders)
}

func (s *stripeModel) runSurvey(holder *cluster.Node, own stripe.Index) *stripeSurvey {
	v := newStripeSurvey(newSurvey(getShardInfo(s.id, own)), s.id.GetCode().GetAll())
	v.setHolder(s.layout, holder, true)
	for index := range s.id.GetCode().GetAll().Iterate() {
		answers := v.shards[index]
		for nodes := s.layout.selectQueries(answers, true); len(nodes) > 0; nodes = s.layout.selectQueries(answers, true) {
			answers.asked = append(answers.asked, nodes...)
			for _, node := range nodes {
				if node.State == cluster.NodeUp {
					recordAnswers([]*survey{answers}, node, checkReply{isHeld: []bool{s.held[node.ID].Contains(index)}, isUnwritable: s.isFull[node.ID]}, 0)
				}
			}
		}
	}
	return v
}

// runPass lets one node reconcile its shards. Half of the repairs fail, and half of the others overflow to their helpers.
func (s *stripeModel) runPass(holder *cluster.Node) {
	for own := range s.held[holder.ID].Iterate() {
		v := s.runSurvey(holder, own)
		for index, plan := range s.layout.planStripeRepair(v).repairs {
			for _, step := range plan.steps {
				node := []*cluster.Node{step.node, step.helper, nil, nil}[s.random.IntN(4)]
				if node != nil && !s.isFull[node.ID] {
					s.held[node.ID] |= stripe.NewSet(stripe.Index(index))
				}
			}
		}
		if s.layout.isShardSurplus(v) {
			s.held[holder.ID] &^= stripe.NewSet(own)
		}
	}
}

func (s *stripeModel) selectNode() *cluster.Node {
	nodes := s.listNodes()
	return nodes[s.random.IntN(len(nodes))]
}

// listNodes returns the nodes of site 0.
func (s *stripeModel) listNodes() []*cluster.Node {
	return RankNodes(s.layout.m, 0, 0, func(*cluster.Node) bool { return true })
}

func (s *stripeModel) isSettled() bool {
	copyCount := 0
	for id, shards := range s.held {
		for index := range shards.Iterate() {
			if copyCount++; !s.layout.isTarget(s.id.GetShard(index), id) {
				return false
			}
		}
	}
	return copyCount == s.id.GetCode().GetAll().Count()
}

// runPassesUntil reports whether isDone became true while the nodes of site 0 reconciled in random order.
func (s *stripeModel) runPassesUntil(isDone func() bool) bool {
	for range 20_000 {
		if isDone() {
			return true
		}
		if node := s.selectNode(); node.State == cluster.NodeUp {
			s.runPass(node)
		}
	}
	return false
}

var stripeModelShapes = []struct {
	code         stripe.Code
	nodesPerSite int
}{{stripe.Narrow, 4}, {stripe.Narrow, 7}, {stripe.Wide, 15}, {stripe.Wide, 40}}

func TestMovesOfShardsKeepAStripeDurable(t *testing.T) {
	for seed := range uint64(60) {
		shape := stripeModelShapes[seed%uint64(len(stripeModelShapes))]
		s := newStripeModel(seed, shape.code, shape.nodesPerSite)
		for step := range 200 {
			if node := s.selectNode(); step%10 == 0 {
				s.editNode(node.ID, func(node *cluster.Node) { node.Draining = !node.Draining && s.random.IntN(2) == 0 })
			} else {
				s.runPass(node)
			}
			require.True(t, s.isDurable(), "seed %d, step %d: the nodes hold %x", seed, step, s.held)
		}
		require.True(t, s.runPassesUntil(func() bool { return s.isSettled() || !s.isDurable() }) && s.isDurable(), "seed %d: the nodes hold %x", seed, s.held)
	}
}

func TestLostShardIsRebuiltOnItsTargetOrAnotherNode(t *testing.T) {
	for seed := range uint64(120) {
		shape := stripeModelShapes[seed%uint64(len(stripeModelShapes))]
		s := newStripeModel(seed, shape.code, shape.nodesPerSite)
		lost := s.layout.getShardTarget(s.id, stripe.NewIndex(0, s.random.IntN(shape.code.GetWidth()))).ID
		delete(s.held, lost)
		if fault := s.random.IntN(3); fault == 0 {
			s.editNode(lost, func(node *cluster.Node) { node.State = cluster.NodeOut })
		} else {
			s.isFull[lost] = fault == 1
		}
		require.True(t, s.runPassesUntil(s.isDurable), "seed %d: the nodes hold %x", seed, s.held)
		clear(s.isFull)
		require.True(t, s.runPassesUntil(s.isSettled), "seed %d: the nodes hold %x", seed, s.held)
	}
}

func TestNoShardIsRebuiltInAnAwaitedSite(t *testing.T) {
	s := newStripeModel(1, stripe.Narrow, 9)
	for rank, node := range s.listNodes() {
		delete(s.held, node.ID)
		if rank >= 3 {
			s.editNode(node.ID, func(node *cluster.Node) { node.State = cluster.NodeOut })
		}
	}
	leader := stripe.NewIndex(1, 0)
	for _, isAwaited := range []bool{true, false} {
		s.layout.isAwaited[0] = isAwaited
		plan := s.layout.planStripeRepair(s.runSurvey(s.layout.getShardTarget(s.id, leader), leader))
		require.False(t, plan.isDurable)
		require.Equal(t, isAwaited, plan.isDeferred)
		require.Equal(t, isAwaited, len(plan.repairs[0].steps) == 0)
	}
}
