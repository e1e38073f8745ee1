package s3

import (
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const pruneConcurrency = 64

// treeRemoval deletes a directory that has only implicit directories.
type treeRemoval struct {
	clientcore.Transaction
	// blockingKey, if set, prevents the removal.
	blockingKey string
}

func (r *request) planTreeRemoval(directory string) (removal treeRemoval, err error) {
	timestamp, err := r.scanSnapshot(r.Context(), clientcore.ListRequest{Prefix: directory, Limit: 4}, func(entry *clientcore.ListEntry) bool {
		if entry.Key != r.getBucketKey() && !isImplicitDirectory(entry.Key, &entry.Info) || len(removal.Mutations) == clientcore.MaxOperationCount-1 {
			removal.blockingKey = entry.Key
			return false
		}
		removal.Mutations = append(removal.Mutations, clientcore.Delete(entry.Key))
		return true
	})
	removal.Conditions = []clientcore.Condition{clientcore.IfPrefixUnchanged(directory, timestamp)}
	return removal, err
}

// getDirectory returns key up to and including its last slash.
func getDirectory(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// mayPrune reports whether directory is below the bucket and the access key covers it.
func (r *request) mayPrune(directory string) bool {
	return directory != r.getBucketKey() && r.authorize(directory, true) == nil
}

// pruneDirectories removes the implicit directories that committed deletions
// left empty, so that the mount does not show them and listings need not skip
// them. Of concurrent deletions in one directory, the last to commit finds it empty.
func (r *request) pruneDirectories(deletions []clientcore.Mutation) error {
	lastKeys := make(map[string]string)
	for _, mutation := range deletions {
		if directory := getDirectory(mutation.GetKey()); r.mayPrune(directory) {
			lastKeys[directory] = max(lastKeys[directory], mutation.GetKey())
		}
	}
	var group errgroup.Group
	group.SetLimit(pruneConcurrency)
	for directory, lastKey := range lastKeys {
		group.Go(func() error {
			// Tools delete in key order. Looking forward first avoids a scan over
			// the tombstones of the earlier keys on every request.
			page, err := r.store.List(r.Context(), clientcore.ListRequest{Prefix: directory, After: lastKey, Limit: 1})
			if err != nil || len(page.Entries) > 0 && !object.IsDirectory(page.Entries[0].Key) {
				return err
			}
			return retryOnConflict(func() error { return r.pruneAncestors(directory) })
		})
	}
	return group.Wait()
}

// pruneAncestors removes directory and its ancestors while they are empty. After
// a commit it examines the next ancestor again, whose other children may have
// been removed meanwhile.
func (r *request) pruneAncestors(directory string) error {
	var ancestors []string
	for ; r.mayPrune(directory); directory = object.GetParent(directory) {
		ancestors = append(ancestors, directory)
	}
	for {
		var transaction clientcore.Transaction
		emptyCount, err := countLeading(len(ancestors), func(index int) (bool, error) {
			removal, err := r.planTreeRemoval(ancestors[index])
			if removal.blockingKey == "" {
				transaction = removal.Transaction
			}
			return removal.blockingKey == "", err
		})
		if err != nil || len(transaction.Mutations) == 0 {
			return err
		}
		_, err = r.store.Commit(r.Context(), transaction)
		if err != nil {
			return err
		}
		ancestors = ancestors[emptyCount:]
	}
}

// countLeading returns the number of indexes below length that satisfy isMatch, which precede those that do
// not. Its calls are logarithmic in the result, and the last one that matches has the highest such index.
func countLeading(length int, isMatch func(index int) (bool, error)) (count int, _ error) {
	for count < length {
		index := min(max(count, 2*count-1), (count+length)/2)
		matches, err := isMatch(index)
		switch {
		case err != nil:
			return 0, err
		case matches:
			count = index + 1
		default:
			length = index
		}
	}
	return count, nil
}
