package writebehind

import (
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// bytesPerExtentByte estimates the content that one byte of encoded extents describes in a file with random writes.
const bytesPerExtentByte = 64

// evaluation is the effect of a transaction on the overlay, before it has been applied.
type evaluation struct {
	*admission
	// version is provisional. It lies above the versions that the transaction has read, and below that of its commit.
	version clientcore.Version
	// steps has an element for each mutation.
	steps []step
	// size is the memory of the transaction in a batch, and affectedIDs what a drop of it would affect.
	size        int64
	affectedIDs []uint64
	// records has the states of the keys after the steps so far. Their content is a hole.
	records map[string]*object.Record
}

// step is the effect of one mutation.
type step struct {
	// mutation also has the values that the store would otherwise choose differently.
	mutation clientwire.Mutation
	// result is nil for a move record, and source unless the mutation copies.
	result, source *state
}

// OwnsKey implements object.State.
func (*evaluation) OwnsKey(string) bool { return true }

// GetRecord implements object.State.
func (e *evaluation) GetRecord(key string) *object.Record { return e.records[key] }

// IsPrefixChanged implements object.State. checkConditions tests prefixes itself.
func (*evaluation) IsPrefixChanged(string, clientcore.Version) bool { return false }

func newHole(size int64) object.Value { return object.Value(nil).Resize(size) }

// evaluateTransaction changes nothing. It requires Queue.mutex.
func evaluateTransaction(a *admission) (*evaluation, error) {
	e := &evaluation{admission: a, version: a.queue.lastVersion, records: make(map[string]*object.Record, len(a.bases))}
	for key, base := range a.bases {
		if e.version = max(e.version, base.object.Version); base.object.Exists() {
			e.records[key] = &object.Record{Info: base.object.Info, Value: newHole(base.object.Size)}
		}
		e.size += keyOverhead + int64(len(key))
	}
	// A log position has room for 4,096 versions in each microsecond, and the commit comes a round trip later.
	e.version++
	if err := e.checkConditions(); err != nil {
		return nil, err
	}
	latest := make(map[string]*state)
	for index := range a.mutations {
		key := a.mutations[index].Key
		previous := latest[key]
		if previous == nil {
			previous = a.bases[key]
		}
		added, err := e.evaluateMutation(a.mutations[index], previous)
		if err != nil {
			return nil, err
		}
		e.steps, latest[key] = append(e.steps, added), added.result
	}
	e.affectedIDs = listAffectedIDs(e)
	return e, nil
}

// isCurrentVersion reports whether version, which may be provisional, is that of base.
func (e *evaluation) isCurrentVersion(base *state, version clientcore.Version) bool {
	return base.object.Version == version || base.object.Version == e.queue.overlay.translateVersion(base.object.Key, version)
}

func (e *evaluation) checkConditions() error {
	for index, condition := range e.transaction.Conditions {
		base, holds := e.bases[condition.Key], false
		switch condition.Kind {
		case object.IfPrefixUnchanged:
			if e.queue.directVersion > condition.Version {
				// The overlay has no record of that commit.
				return errNeedsDirectCommit
			}
			holds = e.changesAllNewKeys(&condition)
		case object.IfVersion:
			holds = e.isCurrentVersion(base, condition.Version)
		case object.IfExists:
			holds = base.object.Exists()
		default:
			holds = base.object.Exists() && base.object.FileID == uint64(condition.Number)
		}
		if !holds {
			return &clientcore.ConflictError{ConditionIndex: index, Key: condition.Key}
		}
	}
	return nil
}

// changesAllNewKeys stands for a condition on a prefix. The mount has those only to remove or move all keys under it, and
// has conditions on the keys that it moves. Queue.verifyPrefix does the same for the keys in the store.
func (e *evaluation) changesAllNewKeys(condition *clientcore.Condition) bool {
	for latest := range e.queue.overlay.iterateStatesAfter(condition.Key, condition.Version, false) {
		if latest.object.Exists() && !e.claim.isMutated[latest.object.Key] {
			return false
		}
	}
	return true
}

// evaluateMutation takes the state of the mutation's key, which is nil for a move record.
func (e *evaluation) evaluateMutation(mutation clientwire.Mutation, previous *state) (step, error) {
	added := step{mutation: mutation}
	e.size += keyOverhead + int64(len(mutation.Key)+mutation.Attributes.GetExtendedSize())
	resolved := mutation.Resolve(newHole(mutation.Value.GetSize()))
	var data []byte
	if source := getCopiedSource(&mutation); source != nil {
		added.source = e.bases[source.Key]
		switch {
		case added.source == nil || !e.claim.isMutated[source.Key]:
			return added, errNeedsDirectCommit
		case !e.isCurrentVersion(added.source, source.Version):
			return added, &clientcore.ConflictError{ConditionIndex: len(e.transaction.Conditions), Key: source.Key}
		case added.source.object.Size != mutation.Value.GetSize():
			return added, errNeedsDirectCommit
		}
		resolved.KeepContentHistory(&added.source.object.Info)
		// A node copies the inline bytes and the extents of the source into the transaction.
		data = added.source.object.Data
		e.size += min(added.source.object.Size, object.MaxRecordInlineSize) + added.source.object.Size/bytesPerExtentByte
	} else {
		// The caller may reuse its memory.
		data, _ = mutation.Value.GetExtents().GetBytes()
		data = slices.Clone(data)
		added.mutation.Value, e.size = newValue(data), e.size+int64(len(data))
	}
	if previous == nil {
		return added, nil
	}
	local := object.Transaction{WallTime: e.transaction.WallTime, ClusterVersion: e.clusterVersion, Mutations: []object.Mutation{resolved}, IsProvisional: true}
	if local.Validate() != nil {
		return added, errNeedsDirectCommit
	}
	outcome, writes := object.Evaluate(&local, e.version, e)
	if outcome.Status != object.StatusApplied {
		// The store gives the error, or waits for a reservation.
		return added, errNeedsDirectCommit
	}
	added.result = &state{object: clientcore.Object{Key: mutation.Key}}
	if len(writes) == 0 || writes[0].Record == nil {
		e.records[mutation.Key] = nil
		return added, nil
	}
	record := writes[0].Record
	if isInPlace(mutation.Kind) {
		if record.Size > maxQueuedFileSize {
			return added, errNeedsDirectCommit
		}
		data = spliceContent(previous.object.Data, &mutation, data, record.Size)
		e.size += record.Size
	} else if mutation.Kind == object.SetAttributes {
		data = previous.object.Data
	}
	e.records[mutation.Key], added.result.object.Info, added.result.object.Data = record, record.Info, data
	added.result.object.MarkProvisional()
	pinResult(&added.mutation, &record.Info)
	return added, nil
}

// newValue returns the content data, which may be empty.
func newValue(data []byte) clientwire.Value {
	if len(data) == 0 {
		return nil
	}
	return clientwire.Value{{Data: data, Length: int64(len(data))}}
}

// spliceContent returns the content of size bytes that mutation, whose value is data, makes of previous.
func spliceContent(previous []byte, mutation *clientwire.Mutation, data []byte, size int64) []byte {
	content := make([]byte, size)
	copy(content, previous)
	if mutation.Kind == object.Append {
		copy(content[len(previous):], data)
	} else if len(data) > 0 {
		copy(content[mutation.Number:], data)
	}
	return content
}

// pinResult makes mutation give its key the identity, generation and times of result, whichever batch commits it.
func pinResult(mutation *clientwire.Mutation, result *clientcore.Info) {
	if mutation.Kind == object.Put {
		mutation.Generation = result.Generation
		if mutation.IgnoresPrevious() || result.FileID == object.DeriveFileID(mutation.Key, result.Version) {
			mutation.FileID = result.FileID
		}
	}
	if object.IsDirectory(mutation.Key) || mutation.Kind == object.SetAttributes {
		return
	}
	mutation.Attributes.ModifyTime, mutation.Mask = result.ModifyTime, mutation.Mask|clientcore.SetModifyTime
	if mutation.FileID != 0 {
		mutation.Attributes.AccessTime, mutation.Mask = result.AccessTime, mutation.Mask|clientcore.SetAccessTime
	}
}
