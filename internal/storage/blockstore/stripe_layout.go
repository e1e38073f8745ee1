package blockstore

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

func getShardInfo(id stripe.ID, index stripe.Index) BlockInfo {
	return BlockInfo{id.GetShard(index), uint32(id.GetShardLength())}
}

// rowKey names the rows that have one placement.
type rowKey struct {
	group uint64
	code  stripe.Code
	site  int
}

// rowPlacement caches a stripe.Row, and its helpers once they are needed.
type rowPlacement struct {
	*stripe.Row
	helpers []*cluster.Node
	// nearby holds, by position, the results of listShardCandidates for a missing shard.
	nearby map[int][]*cluster.Node
}

func (l *Layout) getRow(id stripe.ID, site int) *rowPlacement {
	key := rowKey{getGroup(id.GetShard(0)), id.GetCode(), site}
	if l.rows[key] == nil {
		if l.rows == nil {
			l.rows = make(map[rowKey]*rowPlacement)
		}
		l.rows[key] = &rowPlacement{Row: stripe.PlaceRow(l.m, id, site), nearby: make(map[int][]*cluster.Node)}
	}
	return l.rows[key]
}

// getShardTarget returns nil if the shard's site has too few nodes.
func (l *Layout) getShardTarget(id stripe.ID, index stripe.Index) *cluster.Node {
	return l.getRow(id, index.GetSite()).Targets[index.GetPosition()]
}

// getShardHelper returns nil if the shard's site has no spare node.
func (l *Layout) getShardHelper(id stripe.ID, index stripe.Index) *cluster.Node {
	row := l.getRow(id, index.GetSite())
	if row.helpers == nil {
		row.helpers = row.ListHelpers()
	}
	return row.helpers[index.GetPosition()]
}

// getShardTargets is getTargets of a shard.
func (l *Layout) getShardTargets(shard object.BlockID) []*cluster.Node {
	if target := l.getShardTarget(stripe.SplitID(shard)); target != nil {
		return []*cluster.Node{target}
	}
	return nil
}

// listShardCandidates returns the nodes to ask for a shard: its target, and the likely holders once that has not confirmed it.
func (l *Layout) listShardCandidates(answers *survey, includesAlternates bool) []*cluster.Node {
	id, index := stripe.SplitID(answers.ID)
	target := l.getShardTarget(id, index)
	if !includesAlternates || l.isAwaited[index.GetSite()] || target != nil && (!slices.Contains(answers.asked, target) || !answers.isMissingOn(target)) {
		return answers.targets
	}
	nearby := l.getRow(id, index.GetSite()).nearby
	if nearby[index.GetPosition()] == nil {
		nodes := stripe.RankSite(l.m, answers.ID)
		nearby[index.GetPosition()] = append([]*cluster.Node{l.getShardHelper(id, index)}, nodes[:min(len(nodes), stripe.NearbyCount)]...)
	}
	return nearby[index.GetPosition()]
}

// stripeSurvey is what the nodes have answered about one stripe, or about the stripes of a range alike.
type stripeSurvey struct {
	// id is the first stripe of a range.
	id     stripe.ID
	shards [stripe.IndexCount]*survey
	// holder, which is nil for an operator's check, runs the survey for its own shard.
	holder *cluster.Node
	own    stripe.Index
}

// newStripeSurvey takes the survey of any shard, or of a range of shards of one kind, and derives those of the indexes in shards.
func newStripeSurvey(first *survey, shards stripe.Set) *stripeSurvey {
	v := new(stripeSurvey)
	v.id, v.own = stripe.SplitID(first.ID)
	last, _ := stripe.SplitID(first.blockRange.last)
	for index := range shards.Iterate() {
		v.shards[index] = &survey{
			BlockInfo: getShardInfo(v.id, index), blockCount: first.blockCount,
			blockRange: blockRange{v.id.GetShard(index), last.GetShard(index), first.blockRange.digest},
		}
	}
	return v
}

// setHolder names the node that runs the survey. Unless that is the shard's target, the survey might not ask it, so its answer is recorded now.
func (v *stripeSurvey) setHolder(l *Layout, holder *cluster.Node, isIntact bool) {
	v.holder = holder
	if own := v.shards[v.own]; isIntact && holder != nil && holder != l.getShardTarget(v.id, v.own) {
		own.asked, own.holders = []*cluster.Node{holder}, []*cluster.Node{holder}
	}
}

func listShardSurveys(stripes []*stripeSurvey) (surveys []*survey) {
	for _, answers := range stripes {
		surveys = append(surveys, answers.shards[:]...)
	}
	return slices.DeleteFunc(surveys, func(answers *survey) bool { return answers == nil })
}

func (v *stripeSurvey) isMixed() bool {
	return slices.ContainsFunc(v.shards[:], func(answers *survey) bool { return answers != nil && answers.isMixed })
}

func (v *stripeSurvey) getHolders() (holders stripe.Holders) {
	for index, answers := range v.shards {
		if answers != nil {
			holders[index] = answers.holders
		}
	}
	return holders
}

// classifyShards returns the shards that their targets have confirmed, and those that their targets have denied.
func (l *Layout) classifyShards(v *stripeSurvey) (confirmed, denied stripe.Set) {
	for index := range v.id.GetCode().GetAll().Iterate() {
		switch answers := v.shards[index]; {
		case answers == nil:
		case !answers.isMissingOn(l.getShardTarget(v.id, index)):
			confirmed |= stripe.NewSet(index)
		case slices.Contains(answers.lackers, l.getShardTarget(v.id, index)):
			denied |= stripe.NewSet(index)
		}
	}
	return confirmed, denied
}

// isShardSurplus reports whether the holder's copy may go: it is no target, and every target of the row has its shard.
// The shard's own target would not suffice, because that node may have the only copy of another shard until the moves have ended.
func (l *Layout) isShardSurplus(v *stripeSurvey) bool {
	confirmed, _ := l.classifyShards(v)
	row, target := v.id.GetCode().GetRow(v.own.GetSite()), l.getShardTarget(v.id, v.own)
	return confirmed&row == row && target != v.holder
}

// stripePlan says what the survey of a stripe has shown, and which shards to make now.
type stripePlan struct {
	// isComplete says that every target has its shard.
	isComplete, isDurable bool
	// isDecodable says that every shard exists or can be computed.
	isDecodable bool
	// isOrphaned says that two whole rows are absent from running nodes, as when a node has missed the deletion of the stripe.
	// If disks were lost instead, they are enough for the cluster's status to require a check of the references.
	isOrphaned bool
	// isDeferred says that a shard is left out while its site is awaited.
	isDeferred bool
	// isWaitingForLive says that a node which answers is to get a shard.
	isWaitingForLive bool
	repairs          [stripe.IndexCount]repairPlan
}

// planStripeRepair needs a survey of all shards.
func (l *Layout) planStripeRepair(v *stripeSurvey) (plan stripePlan) {
	code, holders := v.id.GetCode(), v.getHolders()
	confirmed, denied := l.classifyShards(v)
	available := holders.GetAvailable()
	recoverable := code.GetRecoverable(available)
	plan.isComplete, plan.isDurable, plan.isDecodable = confirmed == code.GetAll(), code.IsDurable(&holders), recoverable == code.GetAll()
	otherRows := code.GetAll() &^ code.GetRow(v.own.GetSite())
	isHolderTarget := v.holder != nil && l.getShardTarget(v.id, v.own) == v.holder
	plan.isOrphaned = isHolderTarget && denied&^available&otherRows == otherRows
	for index := range (recoverable &^ confirmed).Iterate() {
		if l.isAwaited[index.GetSite()] {
			plan.isDeferred = true
			continue
		}
		if plan.isOrphaned {
			continue
		}
		plan.isWaitingForLive = plan.isWaitingForLive || denied.Contains(index)
		// One holder asks for each shard: the first of its row, or of the stripe. Any other copy of the shard itself does too.
		leaders := confirmed & code.GetRow(index.GetSite())
		if leaders == 0 {
			leaders = confirmed
		}
		if v.holder == nil || index == v.own || isHolderTarget && leaders != 0 && leaders.GetFirst() == v.own {
			plan.repairs[index] = l.planShardRepair(v, index, getStripeUrgency(code, available, plan.isDurable))
		}
	}
	return plan
}

func getStripeUrgency(code stripe.Code, available stripe.Set, isDurable bool) urgency {
	if isDurable {
		return urgencyMove
	}
	for index := range available.Iterate() {
		if code.GetRecoverable(available&^stripe.NewSet(index)) != code.GetAll() {
			return urgencyLastCopy
		}
	}
	return urgencyRestore
}

// planShardRepair takes a shard that its target has not confirmed. A target that is only silent is expected back.
func (l *Layout) planShardRepair(v *stripeSurvey, index stripe.Index, repairUrgency urgency) repairPlan {
	plan, answers := repairPlan{urgency: repairUrgency}, v.shards[index]
	target, helper := l.getShardTarget(v.id, index), l.getShardHelper(v.id, index)
	if repairUrgency == urgencyMove || !slices.Contains(answers.lackers, helper) {
		helper = nil
	}
	if helper != nil && (target == nil || target.State == cluster.NodeOut || slices.Contains(answers.refusers, target)) {
		plan.steps, helper = append(plan.steps, repairStep{node: helper, isSubstitute: true}), nil
	}
	// A refuser's next attempt tells it whether its disk has recovered.
	if slices.Contains(answers.lackers, target) {
		plan.steps = append(plan.steps, repairStep{node: target, helper: helper})
	}
	return plan
}
