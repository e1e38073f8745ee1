package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// awaitResult is the answer to Replica.AwaitOutcome.
type awaitResult struct {
	outcome    object.Outcome
	err        error
	isAnswered bool
}

func (s scenario) awaitOutcome(site int, t *transaction) *awaitResult {
	result := new(awaitResult)
	voters := executor.GetDecidingSlots(&t.Transaction, s.config.PartitionCount)
	done := func(outcome object.Outcome, err error) { *result = awaitResult{outcome, err, true} }
	s.getExecutors(site, t.Mutations[0].Key)[0].AwaitOutcome(t.ID, t.Deadline, voters, done)
	return result
}

func TestOutcomeIsReportedByIDOnceItIsStable(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		coordinator := s.getLeader(0)
		newWrite := func() *transaction {
			return s.newTransaction(coordinator.process, []int{s.chooseLocalKey(coordinator)}, nil)
		}
		// A member that is silent but leads nothing delays stability and not execution.
		for _, n := range s.getSiteNodes(2) {
			if n != s.getLeader(2) && n != s.getLeader(-1) {
				s.crashNodes([]*node{n}, untilRemoved)
				break
			}
		}
		write := newWrite()
		early, unsubmitted := s.awaitOutcome(1, write), s.awaitOutcome(1, newWrite())
		s.submitTransaction(coordinator.process, write)
		s.runFor(200 * time.Millisecond)
		late := s.awaitOutcome(0, write)
		s.runFor(100 * time.Millisecond)
		s.require(!early.isAnswered && !late.isAnswered, "an outcome was reported before it was stable")
		s.waitUntil(time.Second, "all have the outcome", func() bool {
			return early.isAnswered && late.isAnswered && write.outcome != nil
		})
		for _, result := range []*awaitResult{early, late} {
			s.require(result.err == nil && result.outcome.Version == write.outcome.Version,
				"got %+v, expected %+v", result, write.outcome)
		}
		s.waitUntil(4*time.Second, "the wait for an unsubmitted ID fails", func() bool { return unsubmitted.err != nil })
	})
}
