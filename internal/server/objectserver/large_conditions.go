package objectserver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A hint repeats the bytes of its condition. If both do not fit in the log entry, the node
// compares the bytes itself, and the log checks that their record still has the same revision.

const (
	// hintOverhead covers the digest and the framing of a hint, in bytes.
	hintOverhead = 64
	// maxHintedSize leaves room for the framing of a log entry, and for hints of whole objects.
	maxHintedSize = object.MaxTransactionSize * 7 / 8
	// comparisonLength bounds one read of a comparison, in bytes.
	comparisonLength = 1 << 20
	// impossibleRevision makes an IfRevision condition stale.
	impossibleRevision = ^object.Timestamp(0)
)

// mayOverflowWithHints reports whether hints for all byte conditions may exceed the size of a transaction.
func mayOverflowWithHints(transaction *object.Transaction) bool {
	hintSize := 0
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfBytes {
			hintSize += len(condition.Key) + len(condition.Data) + hintOverhead
		}
	}
	return hintSize > object.MaxInlineSize && hintSize+len(codec.Append(nil, transaction)) > maxHintedSize
}

// compareStoredBytes replaces the byte conditions on objects with stored bytes by short ones, at the same indexes.
func (s *Server) compareStoredBytes(ctx context.Context, transaction *object.Transaction) error {
	conditions, conditionsByKey := slices.Clone(transaction.Conditions), make(map[string][]*object.Condition)
	var keys []string
	for index := range conditions {
		if condition := &conditions[index]; condition.Kind == object.IfBytes {
			if conditionsByKey[condition.Key] == nil {
				keys = append(keys, condition.Key)
			}
			conditionsByKey[condition.Key] = append(conditionsByKey[condition.Key], condition)
		}
	}
	hasMismatch := make([]bool, len(keys))
	err := runParallel(len(keys), func(index int) (err error) {
		hasMismatch[index], err = s.shortenConditions(ctx, keys[index], conditionsByKey[keys[index]])
		if err != nil {
			return fmt.Errorf("read key %q for a condition: %w", keys[index], err)
		}
		return nil
	})
	if index := slices.Index(hasMismatch, true); index >= 0 {
		// If the differing byte matches by now, the others are still unchecked.
		conditions = append(conditions, object.Condition{Kind: object.IfRevision, Key: keys[index], Version: impossibleRevision})
	}
	transaction.Conditions = conditions
	return err
}

// shortenConditions turns each of conditions that holds into one on the revision of key, and any
// other into one on its first differing byte. Only the log reports a conflict (H1).
func (s *Server) shortenConditions(ctx context.Context, key string, conditions []*object.Condition) (hasMismatch bool, _ error) {
	record, err := s.config.Metadata.Peek(ctx, key)
	if err != nil || record == nil || !hasStoredBytes(record) {
		return false, err
	}
	for _, condition := range conditions {
		if len(condition.Data) == 0 {
			continue
		}
		index, err := s.findMismatch(ctx, record, condition)
		switch {
		case errors.Is(err, object.ErrExpired):
			*condition = object.Condition{Kind: object.IfRevision, Key: key, Version: impossibleRevision}
		case err != nil:
			return false, err
		case index < 0:
			*condition = object.Condition{Kind: object.IfRevision, Key: key, Version: record.Revision}
		default:
			condition.Number, condition.Data, hasMismatch = condition.Number+int64(index), condition.Data[index:index+1], true
		}
	}
	return hasMismatch, nil
}

// findMismatch returns the index of a byte of condition.Data that record lacks, or -1.
func (s *Server) findMismatch(ctx context.Context, record *object.Record, condition *object.Condition) (int, error) {
	length := int64(len(condition.Data))
	if condition.Number+length > record.Size {
		return len(condition.Data) - 1, nil
	}
	extents := extentReader{server: s, allowance: getExtentAllowance(length)}
	defer extents.release()
	value, err := object.ReadExtents(ctx, &extents, condition.Key, record, condition.Number, length)
	for start := int64(0); start < length && err == nil; start += comparisonLength {
		var data []byte
		data, _, err = s.readRange(ctx, "", value, condition.Number+start, min(comparisonLength, length-start))
		for index := range data {
			if data[index] != condition.Data[int(start)+index] {
				return int(start) + index, err
			}
		}
	}
	return -1, err
}
