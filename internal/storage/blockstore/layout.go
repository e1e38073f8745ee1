package blockstore

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// Layout decides, under one cluster map, where the copies of a block belong, whether the
// existing ones suffice, and which to make next. It does no I/O, and is not safe for concurrent use.
type Layout struct {
	m *cluster.Map
	// isAwaited marks the sites that are down and expected back.
	isAwaited [cluster.SiteCount]bool
	// groups caches GetTargets, whose cost grows with the cluster.
	groups map[uint64]*groupPlacement
	// substitutions holds the results of getTargetsWithout, by a hash of its arguments.
	substitutions map[uint64][]*cluster.Node
	// rows caches the placement of stripes.
	rows map[rowKey]*rowPlacement
}

// groupPlacement is where the blocks of one group belong.
type groupPlacement struct {
	targets []*cluster.Node
	// hash changes when the targets do, or one may have lost copies. It is never zero.
	hash uint64
	// alternates caches getAlternates.
	alternates [cluster.SiteCount]*alternates
}

// alternates are the nodes that may have a site's copy while its first target lacks it. Either may be nil.
type alternates struct {
	// helper follows the target in the ranking. It was the target if that was added, and it takes the
	// copies for which the target's queue has no room. Each group has another one, so the whole site repairs.
	helper *cluster.Node
	// predecessor is a draining node that precedes the target.
	predecessor *cluster.Node
}

func newLayout(m *cluster.Map) *Layout {
	return &Layout{m: m, groups: make(map[uint64]*groupPlacement), substitutions: make(map[uint64][]*cluster.Node)}
}

func (l *Layout) getGroup(id object.BlockID) *groupPlacement {
	group := l.groups[getGroup(id)]
	if group == nil {
		group = &groupPlacement{targets: GetTargets(l.m, id), hash: 1}
		for _, target := range group.targets {
			group.hash = mixNode(group.hash, target)
		}
		l.groups[getGroup(id)] = group
	}
	return group
}

func (l *Layout) getTargets(id object.BlockID) []*cluster.Node {
	if stripe.IsShard(id) {
		return l.getShardTargets(id)
	}
	return l.getGroup(id).targets
}

func (l *Layout) isTarget(id object.BlockID, node cluster.NodeID) bool {
	return containsNode(l.getTargets(id), node)
}

// getTargetsWithout returns the targets that block id would have if the nodes excluded were out.
func (l *Layout) getTargetsWithout(id object.BlockID, excluded []*cluster.Node) []*cluster.Node {
	key := GetGroupHash(id)
	for _, node := range excluded {
		key = mixNode(key, node)
	}
	targets, found := l.substitutions[key]
	if !found {
		isTarget := getTargetFilter(l.m)
		targets = selectTargets(l.m, id, func(node *cluster.Node) bool { return isTarget(node) && !slices.Contains(excluded, node) })
		l.substitutions[key] = targets
	}
	return targets
}

// getAlternates returns none unless target is the first target of block id in its site.
func (l *Layout) getAlternates(id object.BlockID, target *cluster.Node) alternates {
	group := l.getGroup(id)
	if !isFirstInSite(group.targets, target) {
		return alternates{}
	}
	if group.alternates[target.Site] == nil {
		isTarget, hash := getTargetFilter(l.m), GetGroupHash(id)
		nodes := alternates{
			helper:      SelectNode(l.m, target.Site, hash, func(node *cluster.Node) bool { return node != target && isTarget(node) }),
			predecessor: SelectNode(l.m, target.Site, hash, func(node *cluster.Node) bool { return node == target || node.Draining }),
		}
		if nodes.predecessor == target {
			nodes.predecessor = nil
		}
		group.alternates[target.Site] = &nodes
	}
	return *group.alternates[target.Site]
}

func isFirstInSite(targets []*cluster.Node, node *cluster.Node) bool {
	index := slices.IndexFunc(targets, func(target *cluster.Node) bool { return target.Site == node.Site })
	return index >= 0 && targets[index] == node
}

// selectQueries updates answers.targets, and returns the nodes to ask next.
func (l *Layout) selectQueries(answers *survey, includesAlternates bool) (nodes []*cluster.Node) {
	answers.targets = l.getTargets(answers.ID)
	isShard := stripe.IsShard(answers.ID)
	if len(answers.refusers) > 0 && !isShard {
		slices.SortFunc(answers.refusers, func(a, b *cluster.Node) int { return int(a.ID) - int(b.ID) })
		answers.targets = l.getTargetsWithout(answers.ID, answers.refusers)
	}
	if answers.isMixed {
		return nil
	}
	candidates := slices.Clip(answers.targets)
	if isShard {
		candidates = l.listShardCandidates(answers, includesAlternates)
	} else if includesAlternates && !IsDurable(answers.holders) {
		for _, lacker := range answers.lackers {
			alternates := l.getAlternates(answers.ID, lacker)
			candidates = append(candidates, alternates.helper, alternates.predecessor)
		}
	}
	for _, node := range candidates {
		if node != nil && !slices.Contains(answers.asked, node) && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// isComplete reports whether every target has a copy, and those copies satisfy I1.
func (l *Layout) isComplete(answers *survey) bool {
	return IsDurable(answers.targets) && !slices.ContainsFunc(answers.targets, answers.isMissingOn)
}

// isSurplus reports whether the copies in answers replace that of node self. Substitutes
// replace only the copy of a node that cannot be a substitute itself.
func (l *Layout) isSurplus(answers *survey, self cluster.NodeID) bool {
	node := l.m.GetNode(self)
	canBeSubstitute := node != nil && getTargetFilter(l.m)(node)
	return !l.isTarget(answers.ID, self) && l.isComplete(answers) && (len(answers.refusers) == 0 || !canBeSubstitute)
}

// urgency orders repairs. Its values are part of the protocol.
type urgency uint8

const (
	// urgencyRestore is for a block whose copies do not satisfy I1.
	urgencyRestore urgency = iota
	// urgencyLastCopy is for a block that one more loss would destroy. No delay or budget applies.
	urgencyLastCopy
	// urgencyMove is for a block that satisfies I1 without the new copy.
	urgencyMove
	urgencyCount
)

// repairStep asks node to fetch a block.
type repairStep struct {
	node *cluster.Node
	// helper, which may be nil, is asked if node has no room in its queue.
	helper       *cluster.Node
	isSubstitute bool
}

// repairPlan says which copies of a block to make now.
type repairPlan struct {
	urgency urgency
	steps   []repairStep
	// isDeferred says that a copy is left out while a site is awaited.
	isDeferred bool
}

// planRepair takes the node that holds the surveyed block, or nil for a repair that an operator requests.
func (l *Layout) planRepair(answers *survey, holder *cluster.Node) (plan repairPlan) {
	holders, isHolderTarget := answers.holders, holder != nil && l.isTarget(answers.ID, holder.ID)
	if holder != nil && !isHolderTarget && !slices.Contains(answers.asked, holder) {
		holders = append(slices.Clip(holders), holder)
	}
	if IsDurable(holders) {
		plan.urgency = urgencyMove
	} else if len(holders) <= 1 {
		plan.urgency = urgencyLastCopy
	}
	for _, node := range answers.lackers {
		switch {
		// A refuser's next attempt tells it whether its disk has recovered.
		case !slices.Contains(answers.targets, node) && !slices.Contains(answers.refusers, node):
		// A holder that is no target waits to drop its copy, which needs them all.
		case isHolderTarget && l.isDeferred(answers, node, plan.urgency):
			plan.isDeferred = true
		default:
			step := repairStep{node: node, isSubstitute: !l.isTarget(answers.ID, node.ID)}
			helper := l.getAlternates(answers.ID, node).helper
			if plan.urgency != urgencyMove && slices.Contains(answers.lackers, helper) {
				step.helper = helper
			}
			plan.steps = append(plan.steps, step)
		}
	}
	return plan
}

// isDeferred reports whether the copy on node only makes up for an awaited site. One copy in each
// of the two other sites survives one more node, and a node that is down is expected back.
func (l *Layout) isDeferred(answers *survey, node *cluster.Node, repairUrgency urgency) bool {
	if l.isAwaited[node.Site] {
		isSilent := func(target *cluster.Node) bool {
			return answers.isMissingOn(target) && !slices.Contains(answers.lackers, target)
		}
		return repairUrgency != urgencyLastCopy || slices.ContainsFunc(answers.targets, isSilent)
	}
	return slices.Contains(l.isAwaited[:], true) && slices.Contains(answers.targets, node) && !isFirstInSite(answers.targets, node) &&
		slices.ContainsFunc(answers.targets, func(other *cluster.Node) bool { return other.Site != node.Site && !l.isAwaited[other.Site] })
}
