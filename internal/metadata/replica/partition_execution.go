package replica

import (
	"cmp"
	"time"

	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// executorRun asks for a run of the executor that hosted has now.
type executorRun struct {
	hosted   *partitionReplica
	executor *executor.Executor
}

// runExecutor makes h's executor take its input.
func (s *partitionSet) runExecutor(h *partitionReplica) {
	if !h.isRunning {
		h.isRunning, s.runs = true, append(s.runs, executorRun{h, h.executor})
	}
}

// endRun reports whether the executor must run again.
func (s *partitionSet) endRun(run executorRun, hasMore bool, err error) bool {
	h, e := run.hosted, run.executor
	if h.executor == e && err != nil {
		s.failExecutor(h, err)
	}
	s.feedExecutors()
	if h.executor != e {
		return false
	}
	h.pull.runCount++
	if progress := e.GetProgress(); progress.Missing != 0 {
		s.subscribeToVerdicts(h, &progress)
		s.mustWake = s.mustWake || !s.log.isActive()
	}
	h.isRunning = hasMore || e.HasInput()
	return h.isRunning
}

// feedExecutors hands each executor the merged log that it lacks.
func (s *partitionSet) feedExecutors() {
	closed := min(stream.GetClosed(s.log.feeds), s.getMarkedThrough())
	for _, h := range s.hosted {
		if h.executor == nil || h.executor.GetEnqueued() >= closed {
			continue
		}
		// The step is bounded too, because batches are decoded under the lock.
		room := min(maxBacklog-h.executor.GetProgress().Backlog, maxBacklog/16)
		if room <= 0 {
			continue
		}
		var batches [][]executor.Ordered
		var err error
		loaded := s.spiller.loadBatches(h.executor.GetEnqueued(), closed)
		if loaded <= h.executor.GetEnqueued() {
			continue
		}
		through := stream.Merge(s.log.feeds, h.executor.GetEnqueued(), loaded, func(index int, entry *stream.Entry) bool {
			if stream.IsStub(entry.Raft) {
				entry = new(*entry)
				entry.Raft = s.spiller.loadEntry(index, entry.Raft)
			}
			transactions, decodeErr := s.decodeBatch(index, entry)
			version := stream.GetClusterVersion(s.log.feeds, entry.Timestamp)
			transactions, versionErr := executor.SelectRules(transactions, version)
			batches, err = append(batches, transactions), cmp.Or(err, versionErr, decodeErr)
			room -= len(transactions)
			return room > 0 && err == nil
		})
		if err != nil {
			s.failExecutor(h, err) // H32
			continue
		}
		h.executor.Enqueue(batches, through)
		s.runExecutor(h)
	}
}

// getApplyLag returns the most log time that a ready executor has yet to apply while it has work to run.
// One that only waits for another partition's verdicts gains nothing from fewer lookups.
func (s *partitionSet) getApplyLag() (lag time.Duration) {
	closed := stream.GetClosed(s.log.feeds)
	for _, h := range s.hosted {
		if h.isReady && h.isRunning {
			lag = max(lag, closed.GetLogTime()-h.executor.GetApplied().GetLogTime())
		}
	}
	return lag
}
