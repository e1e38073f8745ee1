package object

import "iter"

// Creation stands for the mutations of a transaction that may create a key in
// Directory. Missing directories on that path are created with UID and GID.
type Creation struct {
	Directory string
	UID, GID  uint32
}

// IterateMarkers yields the markers of the directories on the path, outermost first.
func (c *Creation) IterateMarkers() iter.Seq[string] {
	return func(yield func(string) bool) {
		for parent := range IterateParents(c.Directory) {
			if !yield(parent) {
				return
			}
		}
		yield(c.Directory)
	}
}

// AppendCreations appends the transaction's creations to creations, in order.
func (t *Transaction) AppendCreations(creations []Creation) []Creation {
	var previous string
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if directory := GetParent(mutation.Key); mutation.Kind.IsCreating() && directory != "" && directory != previous {
			creations, previous = append(creations, Creation{directory, mutation.Attributes.UID, mutation.Attributes.GID}), directory
		}
	}
	return creations
}

// CreateParents returns the owned directory markers that are missing on the paths
// of creations, which are those of an applied transaction. The writes of Evaluate
// must already be in state.
func CreateParents(transaction *Transaction, creations []Creation, version Timestamp, state State) (writes []KeyedRecord) {
	var created map[string]bool
	for _, creation := range creations {
		for marker := range creation.IterateMarkers() {
			if !state.OwnsKey(marker) || created[marker] || state.GetRecord(marker) != nil {
				continue
			}
			if created == nil {
				created = make(map[string]bool)
			}
			created[marker] = true
			writes = append(writes, KeyedRecord{Key: marker, Record: new(newRecord(transaction, version, marker, creation.UID, creation.GID))})
		}
	}
	return writes
}
