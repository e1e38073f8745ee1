package executor

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// policyLog holds the policies since the last checkpoint. Tasks finish out of order,
// so each looks up the set of its own version (I2).
type policyLog struct {
	// mutex orders the writers. sets is ordered by version, and is replaced instead of changed.
	mutex sync.Mutex
	sets  atomic.Pointer[[]*object.PolicySet]
}

// getAt returns the set at position at, which is not below the last checkpoint. It is nil before the first policy.
func (l *policyLog) getAt(at object.Timestamp) *object.PolicySet {
	sets := l.sets.Load()
	if sets == nil {
		return nil
	}
	if count := countSetsThrough(*sets, at); count > 0 {
		return (*sets)[count-1]
	}
	return nil
}

func countSetsThrough(sets []*object.PolicySet, at object.Timestamp) int {
	return sort.Search(len(sets), func(index int) bool { return sets[index].GetVersion() > at })
}

func (l *policyLog) addSet(set *object.PolicySet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sets []*object.PolicySet
	if previous := l.sets.Load(); previous != nil {
		sets = *previous
	}
	l.sets.Store(new(append(sets, set)))
}

// dropBefore releases the sets that were replaced at or before position at.
func (l *policyLog) dropBefore(at object.Timestamp) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sets := l.sets.Load(); sets != nil {
		l.sets.Store(new(slices.Clone((*sets)[max(countSetsThrough(*sets, at)-1, 0):])))
	}
}

// GetPolicies implements object.PolicyState.
func (t *task) GetPolicies() *object.PolicySet { return t.executor.policies.getAt(t.Version - 1) }

// GetPolicies returns the latest applied policies, which may be neither fresh nor stable.
func (e *Executor) GetPolicies() *object.PolicySet { return e.policies.getAt(Latest) }

// retainedUsage codes the part of groupSummaries that the previous release's format lacks.
type retainedUsage groupSummaries

func (r *retainedUsage) Code(c *codec.Coder) {
	for index := range r {
		codec.Int(c, &r[index].Usage.RetainedCount)
		codec.Int(c, &r[index].Usage.RetainedBytes)
	}
}

// appendPolicyWrites appends the writes that bring the stored policies to the floor. A cluster
// that is not finalized has no policy, so its stores stay readable by the previous release.
func (e *Executor) appendPolicyWrites(pairs []Pair) []Pair {
	m := &e.maintenance
	set := e.policies.getAt(m.floor)
	if set.GetVersion() > m.header.Timestamp {
		pairs = append(pairs, Pair{[]byte(policiesKey), encodeStoredValue(nil, set, false)})
	}
	if set != nil {
		pairs = append(pairs, Pair{[]byte(retainedUsageKey), encodeStoredValue(nil, (*retainedUsage)(&m.groups), false)})
	}
	return pairs
}

// loadPolicies follows the loading of maintenance.groups.
func (e *Executor) loadPolicies() error {
	data, err := e.config.Store.Get([]byte(policiesKey))
	if err != nil || data == nil {
		return err
	}
	set := new(object.PolicySet)
	if _, err := decodeStoredValue(data, set); err != nil {
		return err
	}
	e.policies.addSet(set)
	data, err = e.config.Store.Get([]byte(retainedUsageKey))
	if err == nil {
		_, err = decodeStoredValue(data, (*retainedUsage)(&e.maintenance.groups))
	}
	return err
}
