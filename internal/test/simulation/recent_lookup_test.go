package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
)

// checkRecentLookup fails the test if n misses a write that was acknowledged before the time that it claims. It returns that time's age.
func (s scenario) checkRecentLookup(n *node, load *writeLoad) (age time.Duration, isAnswered bool) {
	key := formatKey(history.Key(s.chooseLocalKey(n)))
	record, currentAt, isAnswered := n.process.replica.TryLookupRecent(key)
	if !isAnswered {
		return 0, false
	}
	age = n.process.Now() - currentAt
	currentAt = s.now - time.Duration(float64(age)/(1+n.drift))
	actual, expected := record.GetVersion(), object.Timestamp(0)
	for _, t := range load.transactions {
		if t.Mutations[0].Key != key {
			continue
		}
		if t.outcome != nil && t.outcome.Status == object.StatusApplied && t.operation.Return < currentAt {
			expected = max(expected, t.outcome.Version)
		}
		// An absent key may be the result of any deletion.
		if record == nil && t.Mutations[0].Kind == object.Delete {
			if t.outcome == nil {
				return age, true
			}
			actual = max(actual, t.outcome.Version)
		}
	}
	s.require(actual >= expected, "%s has version %d of %s as of %v, expected at least %d", n.Name, actual, key, currentAt, expected)
	return age, true
}

func TestStarvedNodesKnowARecentStateWithoutALease(t *testing.T) {
	const duration, maxAge = 15 * time.Second, 2 * time.Second
	runScenario(t, 2, 3, nil, func(s scenario) {
		load := s.startWriteLoad(s.nodes, 500*time.Millisecond)
		s.starveNodes(s.nodes, duration, 900*time.Millisecond)
		lapsedCount, recentCount := 0, 0
		for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
			for _, n := range s.nodes {
				if n.process.pauseCount > 0 || s.canRead(n) {
					continue
				}
				lapsedCount++
				if age, isAnswered := s.checkRecentLookup(n, load); isAnswered && age < maxAge {
					recentCount++
				}
			}
		}
		load.isStopped = true
		s.require(2*recentCount > lapsedCount, "%d of %d lookups without a lease had an age under %v, expected most", recentCount, lapsedCount, maxAge)
	})
}

// The absences end before and after the node is bypassed and evicted, while the others go on writing.
func TestRecentLookupOfAnAbsentNodeMissesNoWrite(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		load := s.startWriteLoad(s.nodes, 5*time.Millisecond)
		for _, duration := range []time.Duration{60 * time.Millisecond, 250 * time.Millisecond, 450 * time.Millisecond, time.Second} {
			for _, injectFault := range []func([]*node, time.Duration){s.pauseNodes, s.isolateNodes} {
				s.runFor(300 * time.Millisecond)
				n := chooseOne(s.simulator, s.nodes...)
				injectFault([]*node{n}, duration)
				for end := s.now + duration + 200*time.Millisecond; s.now < end; s.runFor(time.Millisecond) {
					s.checkRecentLookup(n, load)
				}
			}
		}
		load.isStopped = true
	})
}
