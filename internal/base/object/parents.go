package object

import (
	"iter"
	"slices"
	"strings"
)

// Creation stands for the mutations of a transaction that may create a key in
// Directory. Missing directories on that path are created with UID and GID.
type Creation struct {
	Directory string
	UID, GID  uint32
}

// IterateMarkers yields the markers on the paths of creations, each with its creation.
// It skips those that a path shares with the previous one.
func IterateMarkers(creations []Creation) iter.Seq2[string, *Creation] {
	return func(yield func(string, *Creation) bool) {
		var previous string
		for index := range creations {
			directory := creations[index].Directory
			for marker := directory; !strings.HasPrefix(previous, marker); marker = GetParent(marker) {
				if !yield(marker, &creations[index]) {
					return
				}
			}
			previous = directory
		}
	}
}

// AppendCreations appends the transaction's creations to creations, in order.
func (t *Transaction) AppendCreations(creations []Creation) []Creation {
	var previous string
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		directory := GetParent(mutation.Key)
		if mutation.Kind.IsCreating() && directory != "" && directory != previous && !t.keepsDirectory(directory) {
			creations, previous = append(creations, Creation{directory, mutation.Attributes.UID, mutation.Attributes.GID}), directory
		}
	}
	return creations
}

// keepsDirectory reports whether a small transaction is conditioned on directory and deletes no
// directory. It then creates no parent, so the partitions of the ancestors take no part in it.
func (t *Transaction) keepsDirectory(directory string) bool {
	const maxOperationCount = 32
	if t.IsLegacy || len(t.Conditions)+len(t.Mutations) > maxOperationCount {
		return false
	}
	isRequired := slices.ContainsFunc(t.Conditions, func(condition Condition) bool {
		return condition.Key == directory && condition.IsDirectoryIdentity()
	})
	return isRequired && !slices.ContainsFunc(t.Mutations, func(mutation Mutation) bool {
		return mutation.Kind == Delete && IsDirectory(mutation.Key)
	})
}

// CreateParents returns the owned directory markers that are missing on the paths
// of creations, which are those of an applied transaction. The writes of Evaluate
// must already be in state.
func CreateParents(transaction *Transaction, creations []Creation, version Timestamp, state State) (writes []KeyedRecord) {
	var created map[string]bool
	for marker, creation := range IterateMarkers(creations) {
		if !state.OwnsKey(marker) || created[marker] || state.GetRecord(marker) != nil {
			continue
		}
		if created == nil {
			created = make(map[string]bool)
		}
		created[marker] = true
		record := newRecord(transaction, version, marker, creation.UID, creation.GID)
		writes = append(writes, KeyedRecord{Key: marker, Record: &record})
	}
	return writes
}
