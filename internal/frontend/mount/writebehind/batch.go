package writebehind

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// maxBatchKeyCount bounds the keys of a batch, and twice that number its mutations.
	maxBatchKeyCount = 4096
	// maxBatchSize bounds the bytes of keys, attributes and content in a batch, with keyOverhead for each use of a key.
	maxBatchSize, keyOverhead = 6 << 20, 256
)

// batch is a sequence of accepted transactions that commits as one. Queue.mutex guards it.
type batch struct {
	outcome *outcome
	// startedAt is a clock time, and wallTime that of the latest transaction.
	startedAt time.Duration
	wallTime  int64
	// changes is indexed by key.
	changes map[string]*keyChange
	// moveRecords has the latest mutation of each.
	moveRecords map[string]clientwire.Mutation
	// prefixes may have no key in the store that the batch does not change.
	prefixes                        []string
	size                            int64
	transactionCount, mutationCount int
	affected                        *lossSegment
	isSent                          bool
}

// keyChange is what a batch needs of one key, and does to it.
type keyChange struct {
	// base is the state before the batch. final is nil unless the batch mutates the key.
	base, final *state
	steps       []step
	// needsExactBase says that the batch would lose or copy a concurrent change of base, and isRemoved that it deletes base.
	needsExactBase, isRemoved bool
	// concurrentVersion, unless it is zero, is another writer's version of base that the batch may follow.
	concurrentVersion clientcore.Version
	// modifyTime is that of a directory after the batch, or zero if the batch sets none explicitly.
	modifyTime int64
}

func newBatch(affected *lossSegment) *batch {
	return &batch{
		outcome: &outcome{done: make(chan struct{})}, startedAt: clock.Now(), affected: affected,
		changes: make(map[string]*keyChange), moveRecords: make(map[string]clientwire.Mutation),
	}
}

func (b *batch) hasRoomFor(e *evaluation) bool {
	return len(b.changes)+len(e.bases) <= maxBatchKeyCount && b.mutationCount+len(e.steps) <= 2*maxBatchKeyCount &&
		b.size+e.size <= maxBatchSize && b.affected.getLength()+len(e.affectedIDs) <= maxSegmentLength
}

// hidesRemovedState reports whether e deletes a state that the batch makes. The nodes keep a deleted object for its descriptors
// only as it was before their transaction.
func (b *batch) hidesRemovedState(e *evaluation) bool {
	return slices.ContainsFunc(e.mutations, func(mutation clientwire.Mutation) bool {
		base := e.bases[mutation.Key]
		return mutation.Kind == object.Delete && mutation.FileID == 0 && base != nil && base.outcome == b.outcome && base.object.Exists()
	})
}

// listTransientEntries returns the mutations that change the times of each remaining directory in which the batch
// has added and removed a name. It requires Queue.mutex.
func (b *batch) listTransientEntries() (mutations []clientcore.Mutation) {
	isChanged := make(map[string]bool)
	for key, change := range b.changes {
		if change.final != nil && change.final.object.FileID != change.base.object.FileID {
			isChanged[object.GetParent(key)] = true
		}
	}
	for key, change := range b.changes {
		directory := object.GetParent(key)
		if change.final == nil || change.final.object.Exists() || isChanged[directory] || isInternalKey(key) {
			continue
		}
		if marker := b.changes[directory]; marker == nil || marker.final == nil || marker.final.object.Exists() {
			mutations, isChanged[directory] = append(mutations, clientcore.Put(key, clientcore.Value{}), clientcore.Delete(key)), true
		}
	}
	return mutations
}

func (b *batch) getChange(base *state) *keyChange {
	change := b.changes[base.object.Key]
	if change == nil {
		change = &keyChange{base: base}
		b.changes[base.object.Key] = change
	} else if change.final == nil && !change.needsExactBase && change.base.object.FileID == base.object.FileID {
		// So far the batch depends only on the identity.
		change.base = base
	}
	return change
}

// requireExactState makes the batch depend on all of current, unless that has replaced the base.
func (b *batch) requireExactState(current *state) {
	if change := b.getChange(current); !change.isRemoved {
		change.needsExactBase = true
	}
}

// getOrigin returns a state from before the batch that has the content of current, or nil.
func (b *batch) getOrigin(current *state) *state {
	if current.outcome == b.outcome {
		return current.origin
	}
	return current
}

// applyEvaluation accepts a transaction. It requires q.mutex.
func (q *Queue) applyEvaluation(b *batch, e *evaluation) {
	b.affected.addIDs(e.affectedIDs)
	b.size, b.wallTime = b.size+e.size, max(b.wallTime, e.transaction.WallTime)
	b.transactionCount, b.mutationCount = b.transactionCount+1, b.mutationCount+len(e.steps)
	q.lastVersion, q.lastChangeAt = e.version, clock.Now()
	for _, condition := range e.transaction.Conditions {
		switch base := e.bases[condition.Key]; {
		case condition.Kind == object.IfPrefixUnchanged:
			b.prefixes = append(b.prefixes, condition.Key)
		case condition.Kind == object.IfVersion && base.object.Exists():
			b.requireExactState(base)
		default:
			b.getChange(base)
		}
	}
	for index := range e.steps {
		if source := e.steps[index].source; source != nil {
			b.requireExactState(source)
			e.steps[index].result.origin = b.getOrigin(source)
		}
	}
	q.noteApplied(&e.transaction)
	for _, added := range e.steps {
		if added.result == nil {
			b.moveRecords[added.mutation.Key] = added.mutation
		} else {
			q.applyStep(b, e, added)
		}
	}
}

// applyStep requires q.mutex.
func (q *Queue) applyStep(b *batch, e *evaluation, added step) {
	mutation, result := &added.mutation, added.result
	change := b.getChange(e.bases[mutation.Key])
	previous := cmp.Or(change.final, change.base)
	result.outcome = b.outcome
	if (isInPlace(mutation.Kind) || mutation.Kind == object.SetAttributes) && !object.IsDirectory(mutation.Key) {
		result.base = previous
		if previous.outcome == b.outcome {
			result.base = previous.base
		}
	}
	switch {
	case mutation.Kind == object.Delete && change.isRemoved:
		// The first step deletes the base. A Put that stayed would bring its directory back.
		change.steps = change.steps[:1]
	case mutation.Kind == object.Delete && !change.base.object.Exists():
		change.steps = nil
	case mutation.Kind == object.Delete:
		change.steps, change.isRemoved = []step{added}, true
	case mutation.Kind == object.SetAttributes:
		result.origin, result.creation = b.getOrigin(previous), previous.creation
		change.steps = append(change.steps, added)
	default:
		if needsReservation(mutation.Kind) && previous.object.Exists() {
			b.requireExactState(previous)
		}
		if object.IsDirectory(mutation.Key) && result.object.Generation == e.version && !previous.object.Exists() {
			result.creation = b.outcome
			mutation.Attributes.Extended = append(slices.Clip(mutation.Attributes.Extended), q.reservations.addNewDirectory(&result.object, e.logTime))
		}
		change.steps = append(change.steps, added)
	}
	change.final = result
	q.overlay.setState(result)
	q.recordDirectoryTimes(b, e, &added, previous)
}

// onlyAppends reports whether the change erases nothing that another writer may have committed.
func (c *keyChange) onlyAppends() bool {
	return !slices.ContainsFunc(c.steps, func(added step) bool {
		return added.mutation.Kind != object.Append || added.mutation.Mask&object.SetAccess != 0 || len(added.mutation.Attributes.Extended) > 0
	})
}

// getCondition returns the condition on the key. It returns false if the base is not what the batch has read.
// isLate says that the changes of other writers no longer count as concurrent with the batch.
func (c *keyChange) getCondition(isLate bool) (_ clientcore.Condition, isPossible bool) {
	base := &c.base.object
	switch {
	case !base.Exists():
		return clientcore.IfAbsent(base.Key), true
	case c.needsExactBase || c.base.isDiverged && c.final != nil && !object.IsDirectory(base.Key) && !c.onlyAppends():
		// A diverged base may include any change of another writer, however late.
		return clientcore.IfVersion(base.Key, c.base.getStoredVersion()), !c.base.isDiverged
	case c.final == nil || c.isRemoved && object.IsDirectory(base.Key) || c.concurrentVersion != 0 && (!isLate || c.onlyAppends()):
		return clientcore.IfFileID(base.Key, base.FileID), true
	}
	return clientcore.IfVersion(base.Key, cmp.Or(c.concurrentVersion, c.base.getStoredVersion())), true
}

func (b *batch) isLate() bool { return clock.Now()-b.startedAt > maxPendingAge }

// appendMutations takes a change whose origins have been committed.
func (c *keyChange) appendMutations(mutations []clientcore.Mutation) []clientcore.Mutation {
	for _, added := range c.steps {
		if origin := added.result.origin; added.source != nil && origin != nil {
			source := &clientwire.Source{Key: origin.object.Key, Version: origin.getStoredVersion()}
			added.mutation.Value = clientwire.Value{{Source: source, Length: origin.object.Size}}
		} else if added.source != nil {
			added.mutation.Value = newValue(added.result.object.Data)
		}
		mutations = append(mutations, clientcore.Mutation{}.WithWireMutation(added.mutation))
	}
	if c.modifyTime != 0 && c.final.object.Exists() {
		// The store lets an explicit time win over the changes of entries in the same transaction.
		mutations = append(mutations, clientcore.SetAttributes(c.final.object.Key, clientcore.Attributes{ModifyTime: c.modifyTime}, clientcore.SetModifyTime))
	}
	return mutations
}
