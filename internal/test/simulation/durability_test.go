package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func TestH29InterruptedElectionsHaveOneWinnerPerTerm(t *testing.T) {
	runScenario(t, 4, 3, useOnePartition, func(s scenario) {
		for range 10 {
			s.faults.endsAt = s.now + 4*time.Second
			s.interruptElection(nil, 0)
			s.runFor(s.faults.endsAt - s.now)
			s.waitUntilHealed()
		}
		s.require(s.counts["crash of a new leader"] > 0, "no election was interrupted")
	})
}

// submitMutation submits mutation outside the history, and returns its error.
func (s scenario) submitMutation(n *node, mutation object.Mutation) (err error) {
	s.t.Helper()
	t := &object.Transaction{
		ID: object.TransactionID{s.random.Uint64()}, Deadline: n.process.replica.GetLogTime().Add(transactionLifetime),
		Mutations: []object.Mutation{mutation},
	}
	isAnswered := false
	n.process.replica.Submit(t, func(_ object.Outcome, cause error) {
		isAnswered, err = true, cause
	})
	s.waitUntil(requestTimeout, "the submission is answered", func() bool { return isAnswered })
	return err
}

func TestH32CoordinatorAppendsNothingThatExecutorsCannotApply(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		for _, mutation := range []object.Mutation{{Kind: 200, Key: "k"}, {Key: "k", Value: object.Value{{}}}} {
			err := s.submitMutation(s.getExecutorNode(0), mutation)
			s.require(errors.Is(err, object.ErrInvalid), "%+v has the error %v, expected ErrInvalid", mutation, err)
		}
	})
}

func TestH32ExecutorsStopAtEntryThatTheyCannotApply(t *testing.T) { checkExecutorsStop(t, 0) }

// No sync ends, so the entry is received and never committed.
func TestH32ExecutorsStopBeforeTheirReceipt(t *testing.T) { checkExecutorsStop(t, 1000*time.Hour) }

// checkExecutorsStop uses four nodes in a site, so that one gets its entries through a filter.
func checkExecutorsStop(t *testing.T, diskDelay time.Duration) {
	t.Parallel()
	s := scenario{newSimulator(1, getTrace()), t, 1}
	s.config.PartitionCount, s.config.ReplaceAfter = 4, time.Hour
	s.createCluster(4)
	s.waitUntilHealed()
	for _, n := range s.nodes {
		n.diskDelay = diskDelay
	}
	writer := s.getExecutorNode(0)
	write := s.newTransaction(writer.process, []int{s.chooseLocalKey(writer)}, nil)
	appendedBy := writer.process.replica.GetLogTime().Add(200 * time.Millisecond)
	// A later release has a kind of mutation that this one lacks, and uses it in every partition.
	fromLaterRelease := object.Transaction{ID: write.ID, Deadline: write.Deadline}
	for index := range 100 {
		fromLaterRelease.Mutations = append(fromLaterRelease.Mutations, object.Mutation{Kind: 200, Key: fmt.Sprint(index)})
	}
	encoded := executor.EncodeSubmission(&fromLaterRelease, s.config.PartitionCount)
	writer.process.replica.SubmitEncoded(&write.Transaction, encoded, func(object.Outcome, error) {})

	stopped := make(map[*node]bool)
	executors := slices.Concat(s.getNewestMap().Partitions...)
	for range 300 {
		s.runFor(10 * time.Millisecond)
		for _, n := range s.nodes {
			err := n.process.replica.GetExecutorFailure()
			stopped[n] = stopped[n] || err != nil && strings.Contains(err.Error(), "cannot apply entry")
			for partition := range s.getNewestMap().IteratePartitions() {
				e, err := n.process.replica.GetOpenExecutor(partition)
				s.require(err != nil || e.GetApplied() < appendedBy, "an executor on %s has passed the entry", n.Name)
			}
		}
	}
	for _, id := range executors {
		s.require(stopped[s.getNode(id)], "node %d has not said why its executors stopped", id)
	}
}

func TestWritesAreRefusedOnlyWhenTooManyDisksAreFull(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		writer := s.getExecutorNode(0)
		var executors []*node
		for _, id := range s.getNewestMap().Partitions[0] {
			executors = append(executors, s.getNode(id))
		}
		for _, testCase := range []struct {
			full     []*node
			expected error
		}{
			{append(s.getSiteNodes(0), s.getExecutorNode(1)), nil},
			{executors[:4], object.ErrNoSpace},
			{append(s.getOtherNodes(executors), executors[:2]...), object.ErrNoSpace},
			{s.nodes, object.ErrNoSpace},
			{nil, nil},
		} {
			s.fillDisks(testCase.full, untilRemoved)
			s.runFor(300 * time.Millisecond)
			putErr := s.submitMutation(writer, object.Mutation{Key: "other"})
			deleteErr := s.submitMutation(writer, object.Mutation{Kind: object.Delete, Key: "other"})
			s.require(errors.Is(putErr, testCase.expected) && deleteErr == nil,
				"with full disks on %v a put has the error %v and a delete %v", getNodeIDs(testCase.full), putErr, deleteErr)
			s.removeOutage()
		}
	})
}
