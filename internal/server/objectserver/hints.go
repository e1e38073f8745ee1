package objectserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/object"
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
	if mayOverflowWithHints(transaction) {
		if err := s.compareStoredBytes(ctx, transaction); err != nil {
			return err
		}
		needs = s.getMissingBytes(transaction, wasStale)
	}
	if wasStale {
		if err := s.inlineCounterBytes(ctx, transaction.Mutations); err != nil {
			return err
		}
	}
	// A small object becomes inline as a whole, so that the next commits need no hint.
	collector := hintCollector{server: s, isWhole: len(needs) <= maxWholeHintCount}
	err := runParallel(len(needs), func(index int) error {
		if err := collector.addKey(ctx, needs[index]); err != nil {
			return fmt.Errorf("read key %q for a condition or counter: %w", needs[index].key, err)
		}
		return nil
	})
	slices.SortFunc(collector.hints, func(a, b object.Hint) int { return cmp.Compare(a.Offset, b.Offset) })
	transaction.Hints = collector.hints
	if err != nil {
		return err
	}
	return transaction.CheckAdmission()
}

// inlineCounterBytes makes inline the stored bytes that a mutation writes and a later Add may
// read. Hints cover only what a key held before the transaction.
func (s *Server) inlineCounterBytes(ctx context.Context, mutations []object.Mutation) error {
	var written []*object.Mutation
	isCounter := make(map[string]bool)
	for index := range slices.Backward(mutations) {
		if mutation := &mutations[index]; mutation.Kind == object.Add {
			isCounter[mutation.Key] = true
		} else if isCounter[mutation.Key] && hasStoredBytes(&object.Record{Value: mutation.Value}) {
			written = append(written, mutation)
		}
	}
	return runParallel(len(written), func(index int) error {
		mutation := written[index]
		data, _, err := s.readRange(ctx, "", mutation.Value, 0, min(mutation.Value.GetSize(), object.MaxCounterSize))
		if err != nil {
			return fmt.Errorf("read the new value of counter %q: %w", mutation.Key, err)
		}
		mutation.Value = mutation.Value.Splice(0, object.NewInlineValue(data))
		return nil
	})
}

// maxWholeHintCount bounds the objects of one transaction that are hinted whole.
const maxWholeHintCount = 16

// hintCollector gathers the hints of one transaction.
type hintCollector struct {
	server  *Server
	isWhole bool

	mutex sync.Mutex
	hints []object.Hint
	size  int
}

func hasStoredBytes(record *object.Record) bool {
	if record.Tree != nil {
		return record.GetInlineSize() < record.Size
	}
	return slices.ContainsFunc(record.Value, func(extent object.Extent) bool { return extent.IsStored() })
}

func (c *hintCollector) addKey(ctx context.Context, need neededBytes) error {
	record, err := c.server.config.Metadata.Peek(ctx, need.key)
	if err != nil {
		return err
	}
	if record == nil || !hasStoredBytes(record) {
		c.server.inlineKeys.Add(need.key)
		return nil
	}
	if c.isWhole && record.Size <= object.MaxInlineSize {
		need.ranges = []byteRange{{0, record.Size}}
	}
	for _, needed := range mergeRanges(need.ranges) {
		// If the record is outdated, the submission will be stale or need no hint.
		err := c.addRange(ctx, need.key, record, needed)
		if err != nil && !errors.Is(err, object.ErrExpired) {
			return err
		}
	}
	return nil
}

// addRange adds one hint for each stored extent, which stays valid while patches change others.
func (c *hintCollector) addRange(ctx context.Context, key string, record *object.Record, needed byteRange) error {
	s := c.server
	extents := extentReader{server: s, allowance: getExtentAllowance(needed.end - needed.start)}
	defer extents.release()
	value, err := object.ReadExtents(ctx, &extents, key, record, needed.start, needed.end-needed.start)
	if err != nil {
		return err
	}
	homeKey := key
	if record.Size > object.MaxInlineSize {
		homeKey = ""
	}
	var offset int64
	for index, extent := range value {
		start, end := max(needed.start, offset), min(needed.end, offset+extent.Length)
		if extent.IsStored() && start < end {
			stored := value[index : index+1]
			data, _, err := s.readRange(ctx, homeKey, stored, start-offset, end-start)
			if err == nil {
				digest := stored.Slice(start-offset, end-start).GetDigest()
				err = c.addHint(object.Hint{Key: key, Offset: start, Digest: digest, Data: data})
			}
			if err != nil {
				return err
			}
		}
		offset += extent.Length
	}
	return nil
}

func (c *hintCollector) addHint(hint object.Hint) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hints = append(c.hints, hint)
	c.size += len(hint.Key) + len(hint.Digest) + len(hint.Data)
	if c.size > object.MaxTransactionSize {
		return fmt.Errorf("the stored ranges of the conditions take more than %d bytes: %w",
			object.MaxTransactionSize, object.ErrTooLarge)
	}
	return nil
}
