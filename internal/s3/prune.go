package s3

import (
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/object"
)

const pruneConcurrency = 64

// treeRemoval deletes a directory that has only implicit directories.
type treeRemoval struct {
	client.Transaction
	// blockingKey, if set, prevents the removal.
	blockingKey string
}

func (r *request) planTreeRemoval(directory string) (removal treeRemoval, err error) {
	timestamp, err := r.scanSnapshot(r.Context(), client.ListRequest{Prefix: directory, Limit: 4}, func(entry *client.ListEntry) bool {
		if entry.Key != r.getBucketKey() && !isImplicitDirectory(entry.Key, &entry.Info) || len(removal.Mutations) == client.MaxOperationCount-1 {
			removal.blockingKey = entry.Key
			return false
		}
		removal.Mutations = append(removal.Mutations, client.Delete(entry.Key))
		return true
	})
	removal.Conditions = []client.Condition{client.IfPrefixUnchanged(directory, timestamp)}
	return removal, err
}

// getDirectory returns key up to and including its last slash.
func getDirectory(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// pruneDirectories removes the implicit directories that committed deletions
// left empty, so that the mount does not show them and listings need not skip
// them. Of concurrent deletions in one directory, the last to commit finds it empty.
func (r *request) pruneDirectories(deletions []client.Mutation) error {
	lastKeys := make(map[string]string)
	for _, mutation := range deletions {
		if directory := getDirectory(mutation.GetKey()); directory != r.getBucketKey() {
			lastKeys[directory] = max(lastKeys[directory], mutation.GetKey())
		}
	}
	var group errgroup.Group
	group.SetLimit(pruneConcurrency)
	for directory, lastKey := range lastKeys {
		group.Go(func() error {
			// Tools delete in key order. Looking forward first avoids a scan over
			// the tombstones of the earlier keys on every request.
			page, err := r.store.List(r.Context(), client.ListRequest{Prefix: directory, After: lastKey, Limit: 1})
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
	for {
		var transaction client.Transaction
		for ; directory != r.getBucketKey(); directory = object.GetParent(directory) {
			removal, err := r.planTreeRemoval(directory)
			if err != nil {
				return err
			}
			if removal.blockingKey != "" {
				break
			}
			transaction = removal.Transaction
		}
		if len(transaction.Mutations) == 0 {
			return nil
		}
		if _, err := r.store.Commit(r.Context(), transaction); err != nil {
			return err
		}
	}
}
