package objectserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A transaction's footprint is the memory of the records that executors load for it.
// Unlike its cost it depends on the state, so the node looks the records up.
const (
	maxFootprint = 256 << 20
	// No record exceeds 256 KiB, so maxUncheckedKeyCount of them are within maxFootprint.
	maxUncheckedKeyCount = 1024
	// A random sample of footprintStepLength records usually settles the check.
	footprintStepLength = 256
)

// needsFootprintCheck reports whether checkFootprint may block for a commit without sources.
func needsFootprintCheck(commit *clientwire.CommitRequest) bool {
	return len(commit.Conditions)+len(commit.Mutations) > maxUncheckedKeyCount
}

func getDistinctKeys(commit *clientwire.CommitRequest, sources []clientwire.Source) []string {
	keys := make([]string, 0, len(commit.Conditions)+len(commit.Mutations)+len(sources))
	for index := range commit.Conditions {
		keys = append(keys, commit.Conditions[index].Key)
	}
	for index := range commit.Mutations {
		keys = append(keys, commit.Mutations[index].Key)
	}
	for _, source := range sources {
		keys = append(keys, source.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// checkFootprint refuses commit only after it has seen records of more than maxFootprint.
// It accepts as soon as those that it has seen extrapolate to less than a quarter of that.
func (s *Server) checkFootprint(
	ctx context.Context, commit *clientwire.CommitRequest, sources []clientwire.Source,
) error {
	if len(commit.Conditions)+len(commit.Mutations)+len(sources) <= maxUncheckedKeyCount {
		return nil
	}
	keys := getDistinctKeys(commit, sources)
	if len(keys) <= maxUncheckedKeyCount {
		return nil
	}
	rand.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	var size atomic.Int64
	seenCount := 0
	for step := range slices.Chunk(keys, footprintStepLength) {
		err := runParallel(len(step), func(index int) error {
			record, err := s.config.Metadata.Peek(ctx, step[index])
			size.Add(int64(record.GetMemorySize()))
			return err
		})
		seenCount += len(step)
		switch {
		case err != nil:
			return fmt.Errorf("look up the records of a large transaction: %w", err)
		case size.Load() > maxFootprint:
			return fmt.Errorf("the %d objects of the transaction have more than %d bytes of attributes and inline content: %w",
				len(keys), maxFootprint, object.ErrTooLarge)
		case size.Load()*int64(len(keys))/int64(seenCount) < maxFootprint/4:
			return nil
		}
	}
	return nil
}
