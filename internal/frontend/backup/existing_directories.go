package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A directory that exists must admit nobody to a restored object whom the saved one kept out, and nobody to an
// object that is yet to be replaced whom it keeps out itself. So one whose access changes is closed before the
// first entry, and opened after the last. A closed directory is a placeholder whose attribute has its original access.

const originalAccessFormat = "%o %d %d"

// existingDirectory is a directory of the selection that existed before the restore.
type existingDirectory struct {
	access clientcore.Attributes
	// extendedSize is the size of its extended attributes.
	extendedSize int
	// inherited is the nearest directory of the selection above the saved one that has a mode, or nil.
	inherited *clientcore.Attributes
	// closed holds the attributes during the restore. It is nil if the access does not change.
	closed *clientcore.Attributes
}

// getOriginalAccess returns the access of directory before any interrupted restore. isOriginal is false if one has created it.
func getOriginalAccess(directory *clientcore.Info) (access clientcore.Attributes, isOriginal bool) {
	encoded, isPlaceholder := directory.GetExtended(placeholderAttribute)
	if !isPlaceholder {
		return directory.GetAccess(), true
	}
	_, err := fmt.Sscanf(encoded, originalAccessFormat, &access.Mode, &access.UID, &access.GID)
	return access, err == nil
}

// planClosing makes closeDirectories give key the mode and the owner of access.
func (r *restorer) planClosing(key string, access clientcore.Attributes) {
	existing := r.existing[key]
	original := fmt.Sprintf(originalAccessFormat, existing.access.Mode, existing.access.UID, existing.access.GID)
	access.Extended = []clientcore.ExtendedAttribute{{Name: placeholderAttribute, Value: original}}
	existing.closed, r.unclosedKeys = &access, append(r.unclosedKeys, key)
}

// planOverwrite reads the directories of saved, which has the access of each directory of the selection by its new key.
func (r *restorer) planOverwrite(ctx context.Context, saved map[string]clientcore.Attributes) error {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(saved)), directoryChunkLength) {
		var directories []clientcore.Object
		if err := retryTransient(ctx, r.client, "", func() (err error) {
			directories, err = r.readDirectories(ctx, keys)
			return err
		}); err != nil {
			return err
		}
		for _, directory := range directories {
			access, isOriginal := getOriginalAccess(&directory.Info)
			if !directory.Exists() || !isOriginal {
				continue
			}
			r.existing[directory.Key] = &existingDirectory{
				access: access, extendedSize: directory.GetExtendedSize(), inherited: r.findSavedAncestor(directory.Key, saved),
			}
			_, isClosed := directory.GetExtended(placeholderAttribute)
			if restored := r.getRestoredAccess(directory.Key, new(saved[directory.Key])); isClosed || !restored.HasSameAccess(&access) {
				r.planClosing(directory.Key, restored.GetCommonAccess(&access))
			}
		}
	}
	return r.closeDirectories(ctx)
}

// closeDirectories commits what planClosing has planned since the last successful call.
func (r *restorer) closeDirectories(ctx context.Context) error {
	err := r.commitMutations(ctx, r.unclosedKeys, func(key string, _ int64) []clientcore.Mutation {
		closed := *r.existing[key].closed
		if r.existing[key].extendedSize+closed.GetExtendedSize() > object.MaxAttributesSize {
			// A repeated restore then takes the closed access for the original one, which only narrows the result.
			closed.Extended = nil
		}
		return []clientcore.Mutation{clientcore.SetAttributes(key, closed, object.SetAccess|object.IgnoreAttributeCount)}
	})
	if err == nil {
		r.unclosedKeys = nil
	}
	return err
}

// getClosedAttributes returns what the entry of key leaves on it until openDirectories, or nil if it is restored at once.
func (r *restorer) getClosedAttributes(key string) *clientcore.Attributes {
	// Without MayOverwrite the directory has no other objects.
	if existing := r.existing[key]; existing != nil && r.mayOverwrite {
		return existing.closed
	}
	return nil
}

// openDirectories follows the last entry, and gives the closed directories their attributes.
func (r *restorer) openDirectories(ctx context.Context) error {
	saved := make(map[string]*object.Info)
	for index := range r.directories {
		if directory := &r.directories[index]; r.getClosedAttributes(directory.key) != nil {
			saved[directory.key] = &directory.info
		}
	}
	// The name in a removal counts toward the size limit of its mutation, which the saved attributes may reach.
	removal := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: placeholderAttribute, Remove: true}}}
	return r.commitMutations(ctx, slices.Sorted(maps.Keys(saved)), func(key string, wallTime int64) []clientcore.Mutation {
		attributes, mask := r.getRestoredAttributes(key, saved[key], wallTime)
		return []clientcore.Mutation{clientcore.SetAttributes(key, removal, 0), clientcore.SetAttributes(key, attributes, mask)}
	})
}

// commitMutations commits the mutations of each of keys together, in as few transactions as their limits allow.
func (r *restorer) commitMutations(ctx context.Context, keys []string, newMutations func(key string, wallTime int64) []clientcore.Mutation) error {
	return commitChunks(ctx, r.client, keys, func(key *string) string { return *key }, func(keys []string) error {
		transaction := clientcore.Transaction{WallTime: time.Now().UnixNano()}
		for _, key := range keys {
			transaction.Mutations = append(transaction.Mutations, newMutations(key, transaction.WallTime)...)
		}
		_, err := r.client.Commit(ctx, transaction)
		return err
	})
}
