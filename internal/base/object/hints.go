package object

import "bytes"

// keyHints holds the hints of one key.
type keyHints struct {
	hints []*Hint
	// hinted is the record before the transaction with the hints applied, once it is needed.
	hinted *Record
}

func indexHints(hints []Hint) map[string]*keyHints {
	if len(hints) == 0 {
		return nil
	}
	byKey := make(map[string]*keyHints)
	for index := range hints {
		group := byKey[hints[index].Key]
		if group == nil {
			group = new(keyHints)
			byKey[hints[index].Key] = group
		}
		group.hints = append(group.hints, &hints[index])
	}
	return byKey
}

// getHintedRecord returns record, which key had before the transaction, with the valid hints made inline.
func (e *evaluation) getHintedRecord(key string, record *Record) *Record {
	group := e.hints[key]
	if group == nil || record == nil {
		return record
	}
	if group.hinted == nil {
		group.hinted = new(*record)
		group.hinted.Revision = e.version
		e.applyHints(group.hinted, group.hints)
	}
	return group.hinted
}

// setHintedContent gives record, the successor of previous, the content that mutation starts from.
func (e *evaluation) setHintedContent(record, previous *Record, mutation *Mutation) {
	record.Value, record.Tree = previous.Value, previous.Tree
	group := e.hints[mutation.Key]
	if group == nil {
		return
	}
	_, isWritten := e.findWrite(mutation.Key)
	switch {
	case !isWritten:
		hinted := e.getHintedRecord(mutation.Key, previous)
		record.Value, record.Tree = hinted.Value, hinted.Tree
	case e.transaction.IsLegacy:
		e.applyHints(record, group.hints)
	case mutation.Kind == Add && record.GetInlineSize() < record.Size:
		// An earlier mutation may have copied stored bytes back. A node sorts the hints of a key by offset.
		e.applyHints(record, group.hints[:min(len(group.hints), MaxCounterSize)])
	}
}

func (e *evaluation) applyHints(record *Record, hints []*Hint) {
	for _, hint := range hints {
		e.spendCost(hint.getCost())
		e.swapRange(record, hint.Offset, hint.Digest, NewInlineValue(hint.Data), 1)
	}
}

// swapRange substitutes replacement at offset if that range of record has digest and at
// most maxCount extents, and reports whether it did.
func (e *evaluation) swapRange(record *Record, offset int64, digest []byte, replacement Value, maxCount int) bool {
	if e.transaction.IsLegacy {
		maxCount = MaxExtentCount
	}
	size := replacement.GetSize()
	current := e.reader.sliceContent(record, offset, size, maxCount)
	if size == 0 || current.GetSize() != size || !bytes.Equal(current.GetDigest(), digest) {
		return false
	}
	e.spliceContent(record, offset, replacement)
	return true
}
