package stripe

// Scope is the set of nodes that one fetch of a shard asks. A shard's fetches use the scopes in order.
type Scope uint8

// The scopes.
const (
	// ScopeTarget is the node on which the map puts the shard.
	ScopeTarget Scope = iota
	// ScopeNearby is the first NearbyCount nodes of RankSite.
	ScopeNearby
	// ScopeSite is every other node of the shard's site.
	ScopeSite
	scopeCount
)

// sourceSelector returns the shards of usable from which to compute the requested one, or zero if they do not suffice.
type sourceSelector func(r *Read, usable Set) Set

// strategy is a way to get the requested shard, from shards that are searched up to a scope. A shard
// that its target has denied may be moving, so unless isStrict it is searched up to ScopeNearby at least.
type strategy struct {
	selectSources sourceSelector
	scope         Scope
	isStrict      bool
}

// listStrategies returns selectors in order, for each scope in turn.
func listStrategies(selectors ...sourceSelector) (strategies []strategy) {
	for scope := range scopeCount {
		for _, selector := range selectors {
			strategies = append(strategies, strategy{selector, scope, false})
		}
	}
	return strategies
}

var (
	// A shard of the reader's site is decoded there if possible.
	localStrategies = listStrategies((*Read).selectShard, (*Read).selectRow, (*Read).selectColumn, (*Read).selectOtherRows, (*Read).selectAll)
	// For a shard of another site, the column sends one shard over the WAN and the row many. A search there may cost a round trip for nothing.
	remoteStrategies = append([]strategy{{(*Read).selectShard, ScopeTarget, true}, {(*Read).selectColumn, ScopeTarget, true}},
		listStrategies((*Read).selectShard, (*Read).selectColumn, (*Read).selectOtherRows, (*Read).selectRow, (*Read).selectAll)...)
	// A repair looks for shards that are being moved before it uses the WAN.
	repairStrategies = append([]strategy{{(*Read).selectShard, ScopeNearby, false}, {(*Read).selectRow, ScopeNearby, false}}, localStrategies...)
)

// Read decides which shards to fetch for a range of one shard. The caller reports the start and the end of each fetch.
type Read struct {
	code       Code
	requested  Index
	strategies []strategy
	// A shard is in at most one of available and pending. late is a subset of pending.
	available, pending, late Set
	// denied holds the shards that a running node has said it lacks.
	denied Set
	// failed holds, by scope, the shards that it and all smaller scopes did not supply.
	failed [scopeCount]Set
}

// NewRead returns the state of a read of shard requested by a node in site.
// With isBackground it minimizes the bytes on the WAN, and otherwise the round trips.
func NewRead(code Code, requested Index, site int, isBackground bool) *Read {
	r := &Read{code: code, requested: requested, strategies: remoteStrategies}
	if site == requested.GetSite() {
		r.strategies = localStrategies
		if isBackground {
			r.strategies = repairStrategies
		}
	}
	return r
}

// IsComplete reports whether the fetched shards determine the requested one.
func (r *Read) IsComplete() bool { return r.code.GetRecoverable(r.available).Contains(r.requested) }

// SelectFetches returns the shards to fetch now. The read has failed if there are none, none is pending and it is not complete.
func (r *Read) SelectFetches() Set {
	for _, next := range r.strategies {
		failed := r.failed[next.scope]
		if !next.isStrict {
			failed &^= r.denied &^ r.failed[ScopeNearby]
		}
		usable := r.code.GetAll() &^ failed &^ r.late
		if sources := next.selectSources(r, usable|r.available); sources != 0 {
			return sources &^ r.available &^ r.pending
		}
	}
	// The caller tells a deleted stripe from an unreachable one by the answers of all three sites.
	return NewSet(r.requested.getColumnPeers()) &^ r.failed[ScopeSite] &^ r.available &^ r.pending
}

// GetScope returns the scope of the next or pending fetch of shard index.
func (r *Read) GetScope(index Index) (scope Scope) {
	for r.failed[scope].Contains(index) {
		scope++
	}
	return scope
}

// GetPending returns the shards whose fetches have started and not ended.
func (r *Read) GetPending() Set { return r.pending }

// StartFetch records that shard index is being fetched.
func (r *Read) StartFetch(index Index) { r.pending |= NewSet(index) }

// MarkLate makes the read look for other sources while it waits for the pending shard index.
func (r *Read) MarkLate(index Index) { r.late |= NewSet(index) }

// MarkDenied records that a node has answered that it lacks shard index.
func (r *Read) MarkDenied(index Index) { r.denied |= NewSet(index) }

// IsLate reports whether MarkLate was called for the pending fetch of shard index.
func (r *Read) IsLate(index Index) bool { return r.late.Contains(index) }

// FinishFetch records the result of a fetch of shard index, which need not have started.
func (r *Read) FinishFetch(index Index, isFound bool) {
	r.pending, r.late = r.pending&^NewSet(index), r.late&^NewSet(index)
	if isFound {
		r.available |= NewSet(index)
	} else {
		r.failed[r.GetScope(index)] |= NewSet(index)
	}
}

func (r *Read) selectShard(usable Set) Set { return usable & NewSet(r.requested) }

func (r *Read) selectRow(usable Set) Set { return r.selectInRow(r.requested.GetSite(), usable) }

func (r *Read) selectColumn(usable Set) Set {
	if column := NewSet(r.requested.getColumnPeers()); usable&column == column {
		return column
	}
	return 0
}

// selectOtherRows is selectColumn with the column's missing shards decoded from their rows.
func (r *Read) selectOtherRows(usable Set) (sources Set) {
	for index := range NewSet(r.requested.getColumnPeers()).Iterate() {
		selected := usable & NewSet(index)
		if selected == 0 {
			selected = r.selectInRow(index.GetSite(), usable)
		}
		if selected == 0 {
			return 0
		}
		sources |= selected
	}
	return sources
}

func (r *Read) selectAll(usable Set) Set {
	if r.code.GetRecoverable(usable).Contains(r.requested) {
		return usable
	}
	return 0
}

// selectInRow returns enough shards of usable to decode the row in site, those already requested first.
func (r *Read) selectInRow(site int, usable Set) (sources Set) {
	usable &= r.code.GetRow(site)
	for _, candidates := range []Set{usable & (r.available | r.pending), usable} {
		for index := range candidates.Iterate() {
			if sources |= NewSet(index); sources.Count() == r.code.GetDataCount() {
				return sources
			}
		}
	}
	return 0
}
