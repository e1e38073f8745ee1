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

// AppendCreations appends the transaction's creations to creations, in order. It omits a mutation that precedes
// the deletion of both its key and its directory, because CreateParents follows all mutations and would undo the latter.
func (t *Transaction) AppendCreations(creations []Creation) []Creation {
	var previous string
	var deletions deletionIndex
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		directory := GetParent(mutation.Key)
		if !mutation.Kind.IsCreating() || directory == "" || directory == previous || t.keepsDirectory(directory) {
			continue
		}
		if t.IsLegacy || !deletions.isDeletedAfter(t, directory, index) || !deletions.isDeletedAfter(t, mutation.Key, index) {
			creations, previous = append(creations, Creation{directory, mutation.Attributes.UID, mutation.Attributes.GID}), directory
		}
	}
	return creations
}

// deletionIndex has the index in Mutations of each key's last Delete. Directories
// and files are indexed separately and on demand, because most transactions need neither map.
type deletionIndex struct {
	directories, files deletionTable
}

type deletionTable struct {
	isBuilt     bool
	lastIndexes map[string]int
}

// isDeletedAfter reports whether a mutation of transaction after that at mutationIndex deletes key.
func (d *deletionIndex) isDeletedAfter(transaction *Transaction, key string, mutationIndex int) bool {
	table, isDirectory := &d.files, IsDirectory(key)
	if isDirectory {
		table = &d.directories
	}
	for index := 0; !table.isBuilt && index < len(transaction.Mutations); index++ {
		if mutation := &transaction.Mutations[index]; mutation.Kind == Delete && IsDirectory(mutation.Key) == isDirectory {
			if table.lastIndexes == nil {
				table.lastIndexes = make(map[string]int)
			}
			table.lastIndexes[mutation.Key] = index
		}
	}
	table.isBuilt = true
	return table.lastIndexes[key] > mutationIndex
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
