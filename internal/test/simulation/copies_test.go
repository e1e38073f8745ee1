package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// measureSentBytes submits one new put copyCount times at once, and returns the bytes
// that all nodes send in the next second.
func (s scenario) measureSentBytes(valueSize, copyCount int) (byteCount int) {
	const key = "load/copied"
	coordinator := s.getExecutors(0, key)[0]
	value := make([]byte, valueSize)
	for index := range value {
		value[index] = byte(s.random.Uint32())
	}
	put := &object.Transaction{
		ID:        object.TransactionID{s.random.Uint64(), s.random.Uint64()},
		Deadline:  coordinator.GetLogTime().Add(10 * time.Second),
		Mutations: []object.Mutation{{Kind: object.Put, Key: key, Value: object.NewInlineValue(value)}},
	}
	for _, n := range s.nodes {
		n.egress.byteCount = 0
	}
	var appliedCount int
	for range copyCount {
		coordinator.Submit(put, func(outcome object.Outcome, err error) {
			if err == nil && outcome.Status == object.StatusApplied {
				appliedCount++
			}
		})
	}
	s.runFor(time.Second)
	s.require(appliedCount == copyCount, "%d submissions got StatusApplied, expected %d", appliedCount, copyCount)
	for _, n := range s.nodes {
		byteCount += n.egress.byteCount
	}
	return byteCount
}

func TestCopiesOfAWaitingTransactionEnterTheLogOnce(t *testing.T) {
	const valueSize, copyCount = 60 << 10, 4
	runScenario(t, 2, 3, nil, func(s scenario) {
		emptyBytes, singleBytes := s.measureSentBytes(1, 1), s.measureSentBytes(valueSize, 1)
		repeatedBytes := s.measureSentBytes(valueSize, copyCount)
		s.require(repeatedBytes-singleBytes < (singleBytes-emptyBytes)/2,
			"the nodes sent %d bytes for %d copies, expected about %d as for one", repeatedBytes, copyCount, singleBytes)
	})
}
