package executor

import (
	"sort"
	"strings"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// change says that a key's version changed.
type change struct {
	Version object.Timestamp
	Key     string
}

func (h *change) Code(c *codec.Coder) {
	codec.Uint(c, &h.Version)
	codec.String(c, &h.Key)
}

// Decision is the outcome of a transaction ID.
type Decision struct {
	ID       object.TransactionID
	Deadline object.Timestamp
	Outcome  object.Outcome
}

// Code implements codec.Message.
func (d *Decision) Code(c *codec.Coder) {
	d.ID.Code(c)
	codec.Uint(c, &d.Deadline)
	d.Outcome.Code(c)
}

// journal is the recent history that later transactions and other partitions
// depend on, each list in version order. Checkpoints store it in chunks,
// atomically with the records (H6).
type journal struct {
	Changes   []change
	Decisions []Decision
	Verdicts  []Verdict
}

func (j *journal) Code(c *codec.Coder) {
	codec.Messages(c, &j.Changes)
	codec.Messages(c, &j.Decisions)
	codec.Messages(c, &j.Verdicts)
}

func getChangeVersion(c *change) object.Timestamp     { return c.Version }
func getDecisionVersion(d *Decision) object.Timestamp { return d.Outcome.Version }
func getVerdictVersion(v *Verdict) object.Timestamp   { return v.Version }

// countThrough returns the number of leading items at or before timestamp.
func countThrough[T any](items []T, timestamp object.Timestamp, getVersion func(*T) object.Timestamp) int {
	return sort.Search(len(items), func(index int) bool { return getVersion(&items[index]) > timestamp })
}

// selectRange returns the items after after and at or before through.
func selectRange[T any](items []T, after, through object.Timestamp, getVersion func(*T) object.Timestamp) []T {
	items = items[countThrough(items, after, getVersion):]
	return items[:countThrough(items, through, getVersion)]
}

// dropFirst removes count leading items and releases what they refer to.
func dropFirst[T any](items []T, count int) []T {
	clear(items[:count])
	return items[count:]
}

func (j *journal) getChunk(after, through object.Timestamp) journal {
	return journal{
		Changes:   selectRange(j.Changes, after, through, getChangeVersion),
		Decisions: selectRange(j.Decisions, after, through, getDecisionVersion),
		Verdicts:  selectRange(j.Verdicts, after, through, getVerdictVersion),
	}
}

// findLastChange returns the last change under prefix in (after, through], or zero.
func (j *journal) findLastChange(prefix string, after, through object.Timestamp) object.Timestamp {
	changes := selectRange(j.Changes, after, through, getChangeVersion)
	for index := len(changes) - 1; index >= 0; index-- {
		if strings.HasPrefix(changes[index].Key, prefix) {
			return changes[index].Version
		}
	}
	return 0
}
