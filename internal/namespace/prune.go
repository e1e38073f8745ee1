package namespace

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	maxParallelPrunes = 64
	// maxMarkerReadCount bounds the markers, with their attributes, that one call holds in memory.
	maxMarkerReadCount = 64
	// maxTreeKeySize bounds the keys that one commit prunes, in bytes.
	maxTreeKeySize = object.MaxTransactionSize / 2
)

// PruneRule selects the directories that Prune may delete, if they have no other keys.
type PruneRule struct {
	// IncludesUnmarked extends the directories that are marked as deleted to all that satisfy IsImplicit.
	IncludesUnmarked bool
	// IsInScope, unless it is nil, reports whether directory may be deleted. It must hold below every directory for which it holds.
	IsInScope func(directory string) bool
	// Deadline is the time from which one failure ends the call, so that an outage does not cost a timeout for each directory.
	Deadline time.Time
}

func (r *PruneRule) isPrunable(key string, info *object.Info) bool {
	return IsMarkedDeleted(key, info) || r.IncludesUnmarked && IsImplicit(key, info)
}

func (n *Namespace) mayPrune(rule *PruneRule, directory string) bool {
	return isUserDirectory(directory) && strings.HasPrefix(directory, n.store.GetAccessPrefix()) &&
		(rule.IsInScope == nil || rule.IsInScope(directory))
}

// Prune follows the commit that has removed removedKeys, and deletes the directories of rule that it
// has left empty. Of concurrent removals in one directory, the last to commit finds it empty.
// A failure leaves only an empty directory.
func (n *Namespace) Prune(ctx context.Context, removedKeys []string, rule PruneRule) error {
	lastKeys, err := n.findPruneCandidates(ctx, removedKeys, &rule)
	if err != nil || len(lastKeys) == 0 {
		return err
	}
	var firstErr error
	var once sync.Once
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPrunes)
	for directory, lastKey := range lastKeys {
		group.Go(func() error {
			err := n.pruneDirectory(ctx, directory, lastKey, &rule)
			if err != nil {
				once.Do(func() { firstErr = err })
			}
			if time.Now().Before(rule.Deadline) {
				return nil
			}
			return err
		})
	}
	_ = group.Wait() // firstErr has the cause.
	return firstErr
}

// findPruneCandidates returns the directories that may have become prunable, each with its greatest removed key.
func (n *Namespace) findPruneCandidates(ctx context.Context, removedKeys []string, rule *PruneRule) (lastKeys map[string]string, _ error) {
	lastKeys = make(map[string]string)
	for _, key := range removedKeys {
		// A marker may have been marked, or deleted from its parent.
		for _, directory := range []string{key, object.GetParent(key)} {
			if n.mayPrune(rule, directory) {
				lastKeys[directory] = max(lastKeys[directory], key)
			}
		}
	}
	// A lookup asks one partition, and a listing all of them.
	for directories := range slices.Chunk(slices.Collect(maps.Keys(lastKeys)), maxMarkerReadCount) {
		markers, err := n.store.ReadInfos(ctx, directories)
		if err != nil {
			return nil, err
		}
		for index, directory := range directories {
			if markers[index].Version == 0 || !rule.isPrunable(directory, &markers[index]) {
				delete(lastKeys, directory)
			}
		}
	}
	return lastKeys, nil
}

func (n *Namespace) pruneDirectory(ctx context.Context, directory, lastKey string, rule *PruneRule) error {
	if err := n.pruneSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.pruneSlots.Release(1)
	// Programs delete in key order. Looking forward first avoids a scan over the tombstones of the earlier keys.
	page, err := n.store.List(ctx, object.ListRequest{Prefix: directory, After: lastKey, Limit: 1})
	if err != nil || len(page.Entries) > 0 && !rule.isPrunable(page.Entries[0].Key, &page.Entries[0].Info) {
		return err
	}
	var ancestors []string
	for ; n.mayPrune(rule, directory); directory = object.GetParent(directory) {
		ancestors = append(ancestors, directory)
	}
	return conflict.Retry(ctx, func() error { return n.pruneAncestors(ctx, ancestors, rule) })
}

// pruneAncestors deletes ancestors, which are innermost first, while they are empty. After a commit
// it examines the next ancestor again, whose other children may have been removed meanwhile.
func (n *Namespace) pruneAncestors(ctx context.Context, ancestors []string, rule *PruneRule) error {
	for {
		var outermost treeRemoval
		emptyCount, err := countLeading(len(ancestors), func(index int) (bool, error) {
			tree, err := n.planTreeRemoval(ctx, ancestors[index], rule)
			if tree.isPossible {
				outermost = tree
			}
			return tree.isPossible, err
		})
		if err != nil || len(outermost.deletions) == 0 {
			return err
		}
		if err := n.store.Commit(ctx, []object.Condition{outermost.condition}, outermost.deletions); err != nil {
			return err
		}
		ancestors = ancestors[emptyCount:]
	}
}

// treeRemoval deletes a directory that has only prunable directories.
type treeRemoval struct {
	isPossible bool
	condition  object.Condition
	deletions  []clientwire.Mutation
}

func (n *Namespace) planTreeRemoval(ctx context.Context, directory string, rule *PruneRule) (tree treeRemoval, _ error) {
	size := 0
	addDeletion := func(entry *object.ListEntry) bool {
		tree.deletions, size = append(tree.deletions, newMutation(object.Delete, entry.Key)), size+len(entry.Key)
		return rule.isPrunable(entry.Key, &entry.Info) && len(tree.deletions) < object.MaxOperationCount-1 && size <= maxTreeKeySize
	}
	state, err := ReadDirectory(ctx, n.store, directory, addDeletion)
	tree.isPossible = err == nil && state.IsEmpty() && (state.Marker.Version == 0 || addDeletion(&state.Marker))
	tree.condition = state.GetCondition()
	return tree, err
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
