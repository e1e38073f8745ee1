package object

import "fmt"

// The unit of cost is one inline byte, on which a replica spends about a nanosecond.
// journal/execution-cost.md has the measurements behind these weights.
const (
	conditionCost = 1 << 10
	mutationCost  = 2 << 10
	// spliceCost is the path of an ExtentTree that a change of a range copies.
	spliceCost = 4 << 10
	extentCost = 256
	// A byte of a key is copied into the table, the change log, the checkpoint and the store.
	keyByteCost = 8
	// Each byte of a byte condition may meet another extent.
	comparedByteCost = 4
	attributeCost    = 256
	// attributeMergeCost is a copy of MaxAttributeCount extended attributes.
	attributeMergeCost = 16 << 10
	// markerLookupCost is spent on a parent directory whether or not it exists.
	markerLookupCost = 256
	// One key of 4 KiB can have 512 KiB of markers, which the change log keeps for 30 seconds.
	// So the bytes of a marker beyond maxShortMarkerLength cost longMarkerByteCost more.
	maxShortMarkerLength, longMarkerByteCost = 256, 32
	// Up to maxUnindexedMutationCount mutations, a repeated marker counts as a new one.
	maxUnindexedMutationCount = 8
)

// GetCost estimates the work and the memory that a replica spends on the transaction.
// It assumes that every parent directory is missing. Above MaxTransactionCost the
// result is a lower bound.
func (t *Transaction) GetCost() int64 { return t.GetOperationCost() + t.getParentCost() }

// GetOperationCost is GetCost without the parent directories.
func (t *Transaction) GetOperationCost() (cost int64) {
	for index := range t.Conditions {
		cost += t.Conditions[index].getCost()
	}
	for index := range t.Hints {
		cost += t.Hints[index].getCost()
	}
	for index := range t.Mutations {
		cost += t.Mutations[index].GetCost()
	}
	return cost
}

func (n *Condition) getCost() int64 {
	return int64(conditionCost + keyByteCost*len(n.Key) + comparedByteCost*len(n.Data))
}

func (h *Hint) getCost() int64 { return int64(spliceCost + len(h.Key) + len(h.Data)) }

// CostMeter is a State that Evaluate tells of its progress, and that may suspend it there.
type CostMeter interface {
	// SpendCost precedes work of about cost.
	SpendCost(cost int64)
}

func (e *evaluation) spendCost(cost int64) {
	if e.meter != nil {
		e.meter.SpendCost(cost)
	}
}

// GetCost returns the mutation's share of Transaction.GetCost, without its parent directories.
func (m *Mutation) GetCost() int64 {
	cost := int64(mutationCost+keyByteCost*len(m.Key)+extentCost*len(m.Value)) + m.Value.GetInlineSize()
	switch m.Kind {
	case Patch, Append, Truncate:
		cost += spliceCost
	case Relayout:
		// The digest covers the bytes of the range, which may all be inline.
		cost += spliceCost + m.Value.GetSize()
	default:
	}
	if m.ChangesPolicy() {
		cost += policyCost
	}
	if count := len(m.Attributes.Extended); count > 0 {
		cost += int64(attributeCost*count + m.Attributes.GetExtendedSize())
		if !m.isReplacing() {
			cost += attributeMergeCost
		}
	}
	return cost
}

func (t *Transaction) getParentCost() (cost int64) {
	var counted map[string]bool
	if len(t.Mutations) > maxUnindexedMutationCount {
		counted = make(map[string]bool)
	}
	var buffer [maxUnindexedMutationCount]Creation
	for marker := range IterateMarkers(t.AppendCreations(buffer[:0])) {
		cost += int64(markerLookupCost + len(marker))
		if !counted[marker] {
			cost += int64(mutationCost + keyByteCost*len(marker) + longMarkerByteCost*max(0, len(marker)-maxShortMarkerLength))
		}
		if cost > MaxTransactionCost {
			break
		}
		if counted != nil {
			counted[marker] = true
		}
	}
	return cost
}

// CheckAdmission is Validate with the limits that apply only to a new entry of the log (H32).
func (t *Transaction) CheckAdmission() error {
	if err := t.Validate(); err != nil {
		return err
	}
	for index := range t.Mutations {
		count := len(t.Mutations[index].Attributes.Extended)
		// A mutation may remove every attribute and set as many others.
		if count > 2*MaxAttributeCount && t.Mutations[index].Mask&IgnoreAttributeCount == 0 {
			return fmt.Errorf("mutation %d changes %d extended attributes, limit %d: %w",
				index, count, 2*MaxAttributeCount, ErrTooLarge)
		}
	}
	if cost := t.GetCost(); cost > MaxTransactionCost {
		return fmt.Errorf("transaction's operations, keys and parent directories have an execution cost "+
			"of at least %d, limit %d: %w", cost, MaxTransactionCost, ErrTooLarge)
	}
	return nil
}
