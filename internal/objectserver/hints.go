package objectserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/object"
)

// byteRange is [start, end) of an object.
type byteRange struct{ start, end int64 }

// neededBytes is the ranges of one key that an executor must have inline.
type neededBytes struct {
	key    string
	ranges []byteRange
}

func getNeededBytes(transaction *object.Transaction) (needs []neededBytes) {
	var indexes map[string]int
	addRange := func(key string, needed byteRange) {
		if indexes == nil {
			indexes = make(map[string]int)
		}
		if _, exists := indexes[key]; !exists {
			indexes[key], needs = len(needs), append(needs, neededBytes{key: key})
		}
		needs[indexes[key]].ranges = append(needs[indexes[key]].ranges, needed)
	}
	for _, condition := range transaction.Conditions {
		switch condition.Kind {
		case object.IfBytes:
			addRange(condition.Key, byteRange{condition.Number, condition.Number + int64(len(condition.Data))})
		case object.IfCounterAtLeast:
			addRange(condition.Key, byteRange{0, object.MaxCounterSize})
		}
	}
	for index := range transaction.Mutations {
		if mutation := &transaction.Mutations[index]; mutation.Kind == object.Add {
			addRange(mutation.Key, byteRange{0, object.MaxCounterSize})
		}
	}
	return needs
}

// mergeRanges returns the disjoint ranges that cover ranges. Hints must not
// overlap, because each one changes the digest of the range that it covers.
func mergeRanges(ranges []byteRange) (merged []byteRange) {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// getMissingBytes returns the bytes that may need a hint. It skips keys that were
// inline a moment ago, which spares a hot key a lookup per commit, unless a
// submission has proved that guess wrong.
func (s *Server) getMissingBytes(transaction *object.Transaction, wasStale bool) []neededBytes {
	return slices.DeleteFunc(getNeededBytes(transaction), func(need neededBytes) bool { return !wasStale && s.inlineKeys.Contains(need.key) })
}

// attachHints supplies the stored bytes that conditions and counters read.
func (s *Server) attachHints(ctx context.Context, transaction *object.Transaction, wasStale bool) error {
	needs := s.getMissingBytes(transaction, wasStale)
	if len(needs) == 0 {
		return nil
	}
	hints := make([][]object.Hint, len(needs))
	err := runParallel(len(needs), func(index int) (err error) {
		// A small object becomes inline as a whole, so that the next commits need no hint.
		isWhole := len(needs) <= maxWholeHintCount
		if hints[index], err = s.getHints(ctx, needs[index], isWhole); err != nil {
			return fmt.Errorf("read key %q for a condition or counter: %w", needs[index].key, err)
		}
		return nil
	})
	transaction.Hints = slices.Concat(hints...)
	return err
}

// maxWholeHintCount bounds the objects of one transaction that are hinted whole.
const maxWholeHintCount = 16

func isStored(extent object.Extent) bool { return extent.IsStored() }

func (s *Server) getHints(ctx context.Context, need neededBytes, isWhole bool) (hints []object.Hint, _ error) {
	record, err := s.config.Metadata.Peek(ctx, need.key)
	if err != nil {
		return nil, err
	}
	if record == nil || !slices.ContainsFunc(record.Value, isStored) {
		s.inlineKeys.Add(need.key)
		return nil, nil
	}
	if isWhole && record.Size <= object.MaxInlineSize {
		need.ranges = []byteRange{{0, record.Size}}
	}
	for _, needed := range mergeRanges(need.ranges) {
		offset := needed.start
		// One hint for each stored extent stays valid while patches change others.
		for _, extent := range record.Value.Slice(needed.start, needed.end-needed.start) {
			if offset += extent.Length; !extent.IsStored() {
				continue
			}
			stored := object.Value{extent}
			data, _, err := s.readRange(ctx, need.key, record.Value, offset-extent.Length, extent.Length)
			if errors.Is(err, object.ErrExpired) {
				continue // The record is outdated, and the submission will be stale or need no hint.
			} else if err != nil {
				return nil, err
			}
			hints = append(hints, object.Hint{Key: need.key, Offset: offset - extent.Length, Digest: stored.GetDigest(), Data: data})
		}
	}
	return hints, nil
}
