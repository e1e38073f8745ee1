// Package namespace has the rules for directories in the flat key space.
//
// A mount finds a directory by its marker, the object whose key ends in a slash. So a marker must
// outlast the keys under it, while programs delete the keys of a listing in order, marker first,
// and expect none to remain. Three rules serve both:
//
//   - A removal deletes a marker only if its directory is empty. Otherwise it marks it as deleted.
//   - A listing omits a marked directory that has keys.
//   - The removal of its last key prunes a marked directory, whichever client has marked it.
//
// A directory is empty at a commit if a listing found it empty, and every partition finds in the
// log that nothing under it has changed since. A search in the log would not be bounded (I10).
package namespace

import (
	"context"

	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// DeletedAttribute marks a deleted directory that keeps its mode and owner for the keys that remain in it.
// The name is part of the stored format.
const DeletedAttribute = "s3.deleted"

// ExplicitAttribute marks a directory that a user has stored without a mode. Any attribute keeps a
// directory from satisfying IsImplicit, in earlier releases too. The name is part of the stored format.
const ExplicitAttribute = "tierstore.explicit"

// IsMarkedDeleted reports whether key is a directory that a removal has marked, and that has got no attribute since.
func IsMarkedDeleted(key string, info *object.Info) bool {
	return object.IsDirectory(key) && info.Size == 0 && len(info.Extended) == 1 && info.Extended[0].Name == DeletedAttribute
}

// IsImplicit reports whether key exists only as the parent of other keys: it is marked as deleted, or was created with one of them.
func IsImplicit(key string, info *object.Info) bool {
	return IsMarkedDeleted(key, info) || object.IsDirectory(key) && info.Size == 0 && info.Mode == 0 && len(info.Extended) == 0
}

// RemoveMark returns attributes for a copy, which is a new directory even if its source is marked as deleted.
func RemoveMark(attributes object.Attributes) object.Attributes {
	attributes.Merge(&object.Attributes{Extended: []object.ExtendedAttribute{{Name: DeletedAttribute, Remove: true}}}, 0)
	return attributes
}

// Lister reads pages of keys.
type Lister interface {
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
}

// Store is the cluster as one credential sees it.
type Store interface {
	Lister
	// ReadInfos returns a zero Info for an absent key.
	ReadInfos(ctx context.Context, keys []string) ([]object.Info, error)
	// Commit sends exactly conditions and mutations.
	Commit(ctx context.Context, conditions []object.Condition, mutations []clientwire.Mutation) error
	// GetAccessPrefix returns the directory to which the credential is limited, or "".
	GetAccessPrefix() string
}

// Namespace applies the rules to a Store. It remembers nothing between calls.
type Namespace struct {
	store Store
	// pruneSlots bounds the pruning of all calls, which would otherwise overload store.
	pruneSlots *semaphore.Weighted
}

// New returns the namespace of store.
func New(store Store) *Namespace {
	return &Namespace{store: store, pruneSlots: semaphore.NewWeighted(maxParallelPrunes)}
}

func newMutation(kind object.MutationKind, key string) clientwire.Mutation {
	return clientwire.Mutation{Mutation: object.Mutation{Kind: kind, Key: key}}
}
