package namespace

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const maxParallelListings = 16

// removal is the last mutation of a marker in a transaction, with the state of its directory.
type removal struct {
	Directory
	mutationIndex int
	// isWritten says that the transaction writes a key in the directory.
	isWritten bool
	// isRepeated says that an earlier mutation deletes the marker too.
	isRepeated bool
}

func isUserDirectory(key string) bool {
	return object.IsDirectory(key) && !strings.HasPrefix(key, object.ReservedPrefix) && object.ValidateKey(key) == nil
}

// readRemovals returns the removals of directories in transaction.
func readRemovals(ctx context.Context, lister Lister, transaction *Transaction) (removals []removal, _ error) {
	mutations := transaction.Mutations
	if !slices.ContainsFunc(transaction.RemovalIndexes, func(index int) bool { return isUserDirectory(mutations[index].Key) }) {
		return nil, nil
	}
	lastIndexes, deleteCounts := make(map[string]int, len(mutations)), make(map[string]int)
	for index := range mutations {
		lastIndexes[mutations[index].Key] = index
		if mutations[index].Kind == object.Delete && object.IsDirectory(mutations[index].Key) {
			deleteCounts[mutations[index].Key]++
		}
	}
	isDeleted := func(key string) bool {
		index, isMutated := lastIndexes[key]
		return isMutated && mutations[index].Kind == object.Delete
	}
	for _, index := range transaction.RemovalIndexes {
		if key := mutations[index].Key; isUserDirectory(key) && lastIndexes[key] == index {
			removals = append(removals, removal{mutationIndex: index, isRepeated: deleteCounts[key] > 1})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelListings)
	for index := range removals {
		r := &removals[index]
		group.Go(func() (err error) {
			r.Directory, err = ReadDirectory(ctx, lister, mutations[r.mutationIndex].Key, func(entry *object.ListEntry) bool {
				return isDeleted(entry.Key)
			})
			// Many markers with their attributes would not fit in memory.
			r.Marker.Extended = nil
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	isWritten := make(map[string]bool)
	for index := range mutations {
		// The commit creates the parents even of a key that a later mutation deletes.
		if key := mutations[index].Key; mutations[index].Kind.IsCreating() || !isDeleted(key) {
			addAncestors(isWritten, key)
		}
	}
	// The listings are no snapshot, so that of an ancestor may have missed what keeps a marker.
	for index := range removals {
		if !removals[index].IsEmpty() {
			addAncestors(isWritten, removals[index].Marker.Key)
		}
	}
	for index := range removals {
		removals[index].isWritten = isWritten[removals[index].Marker.Key]
	}
	return removals, nil
}

func addAncestors(directories map[string]bool, key string) {
	for directory := object.GetParent(key); directory != "" && !directories[directory]; directory = object.GetParent(directory) {
		directories[directory] = true
	}
}

// plan replaces the removal in mutations by a mark, if keys remain or if isMarkForced.
// It returns the condition under which its choice is right.
func (r *removal) plan(mutations []clientwire.Mutation, isMarkForced bool) ([]clientwire.Mutation, object.Condition) {
	marker := &r.Marker
	ifAbsent := object.Condition{Kind: object.IfVersion, Key: marker.Key}
	switch {
	case marker.Version == 0 && !r.isWritten:
		return mutations, ifAbsent
	case r.IsEmpty() && !r.isWritten && !isMarkForced:
		return mutations, r.GetCondition()
	}
	mark := newMutation(object.Put, marker.Key)
	mark.Overwrite, mark.Attributes.Extended = object.KeepAccess, []object.ExtendedAttribute{{Name: DeletedAttribute}}
	if marker.Version == 0 {
		// Without a mark, the parent that the commit creates would never be pruned.
		return append(mutations, mark), ifAbsent
	}
	if mutations[r.mutationIndex].FileID == 0 && !r.isRepeated {
		// The mark depends on nothing that was read, so concurrent removals do not conflict.
		mutations[r.mutationIndex] = mark
		return mutations, object.Condition{Kind: object.IfExists, Key: marker.Key}
	}
	// A move or an earlier Delete takes the marker, so a new one gets its mode and owner.
	mark.FileID, mark.Attributes.Mode, mark.Attributes.UID, mark.Attributes.GID = rand.Uint64()|1, marker.Mode, marker.UID, marker.GID
	access := marker.EncodeAccess()
	return append(mutations, mark), object.Condition{Kind: object.IfAccess, Key: marker.Key, Number: int64(marker.FileID), Data: access[:]}
}
