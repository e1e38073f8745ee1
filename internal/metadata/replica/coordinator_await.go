package replica

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// maxAwaitTime bounds the wait for a transaction that may never have entered the log.
const maxAwaitTime = 2 * time.Second

func (c *coordinator) awaitOutcome(
	id object.TransactionID, deadline object.Timestamp, voters cluster.SlotSet, done func(object.Outcome, error),
) {
	e, err := c.reads.getSubmissionExecutor(voters)
	if err != nil {
		done(object.Outcome{}, err)
		return
	}
	c.startSubmission(&submission{id: id, voters: voters, deadline: c.reads.GetLogTime().Add(maxAwaitTime)}, done)
	// An execution from now on completes the submission, and the executor has recorded an earlier one.
	c.config.Environment.Spawn(func() {
		outcome, isDecided := e.FindOutcome(id, deadline, voters)
		if isDecided {
			c.completeSubmissions([]executor.Completion{{Version: outcome.Version, ID: id, Outcome: outcome}})
		}
	})
}
