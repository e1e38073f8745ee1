package stream

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// concatenateSubmissions makes a batch whose ranges have one byte for each submission.
func concatenateSubmissions(submissions [][]byte) []byte {
	return codec.Append(nil, &Batch{Preamble: []byte{1}, Ranges: slices.Concat(submissions...)})
}

func TestQueueSplitsAndRetainsRefusedBatches(t *testing.T) {
	var queue Queue
	for range maxBatchSubmissionCount + 1 {
		queue.Add(AppendSubmissionChecksum([]byte{1}))
	}
	queue.Seal(concatenateSubmissions)
	queue.Add(AppendSubmissionChecksum([]byte{2}))
	queue.Cut(Header{Timestamp: 1}, func([]byte) bool { return false })
	for _, expected := range []int{maxBatchSubmissionCount, 1, 0} {
		var batch Batch
		header := Header{Timestamp: object.NewTimestamp(time.Second), MapVersion: 7}
		ok := queue.Cut(header, func(data []byte) bool { return codec.Decode(data, &batch) == nil })
		requireEqual(t, "Cut", ok, true)
		requireEqual(t, "header", batch.Header, header)
		requireEqual(t, "batch length", len(batch.Ranges), expected)
	}
	requireEqual(t, "unsealed submissions", len(queue.Drain()), 1)
	requireEqual(t, "IsEmpty", queue.IsEmpty(), true)
}

func TestQueueAssemblesALoneSubmissionBeforeSeal(t *testing.T) {
	var queue Queue
	queue.AddAlone(AppendSubmissionChecksum([]byte{1, 2}), concatenateSubmissions)
	requireEqual(t, "IsEmpty", queue.IsEmpty(), false)
	queue.Seal(nil)
	queue.AddAlone(AppendSubmissionChecksum([]byte{3}), concatenateSubmissions)
	var batch Batch
	queue.Cut(Header{Timestamp: 1}, func(data []byte) bool { return codec.Decode(data, &batch) == nil })
	requireEqual(t, "batch length", len(batch.Ranges), 2)
	requireEqual(t, "remaining submissions", len(queue.Drain()), 1)
}
