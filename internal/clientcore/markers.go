package clientcore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount finds a directory by its marker, so a marker must outlast the keys under it. Programs
// delete the keys of a listing in order, marker first, and expect none to remain. So the deletion
// of a marker with keys leaves an empty one, which the same client removes after the last key.

const (
	maxParallelMarkerChecks   = 16
	maxParallelMarkerRemovals = 64
	// maxKeptMarkers bounds keptMarkers. A marker that it omits stays as an empty directory.
	maxKeptMarkers = 1 << 16
)

// WithDirectoryCheck makes the Delete of a directory's marker wait for that of the keys under it.
// A caller that has its own condition on those keys does not need it.
func (m Mutation) WithDirectoryCheck() Mutation {
	m.checksDirectory = m.wire.Kind == object.Delete && !strings.HasPrefix(m.wire.Key, ReservedPrefix)
	return m
}

// keptMarkers has the versions of the markers that this client has emptied instead of deleting them.
type keptMarkers struct {
	mutex    sync.Mutex
	versions map[string]Version
	// removalSlots bounds the removals of all calls, which would otherwise overload their own client.
	removalSlots *semaphore.Weighted
}

// markerDeletion is the Delete of a marker, with the state of its directory.
type markerDeletion struct {
	mutationIndex int
	// marker has the Version zero if it is absent.
	marker ListEntry
	// isOccupied says that the transaction leaves a key in the directory.
	isOccupied bool
	timestamp  Version
	// hasEarlierMutation says that the transaction mutates the marker before it deletes it.
	hasEarlierMutation bool
}

// keepOccupiedMarkers returns transaction with an empty marker for each deleted directory in
// which it leaves keys, and with the conditions of that choice. keptKeys names those markers.
func (c *Client) keepOccupiedMarkers(ctx context.Context, transaction Transaction) (_ Transaction, keptKeys []string, _ error) {
	deletions, err := c.readMarkerDeletions(ctx, transaction.Mutations)
	if err != nil || len(deletions) == 0 {
		return transaction, nil, err
	}
	transaction.Mutations = slices.Clone(transaction.Mutations)
	conditions := make([]Condition, len(deletions))
	for index, deletion := range deletions {
		switch marker := &deletion.marker; {
		case marker.Version == 0:
			conditions[index] = IfAbsent(marker.Key)
		case !deletion.isOccupied:
			conditions[index] = IfPrefixUnchanged(marker.Key, deletion.timestamp)
		default:
			conditions[index], keptKeys = IfAccess(marker.Key, marker.Info), append(keptKeys, marker.Key)
			if marker.Mode != 0 {
				// A concurrent deletion by S3 changes only an extended attribute.
				conditions[index] = IfVersion(marker.Key, marker.Version)
			}
			put := Put(marker.Key, Value{}).WithAttributes(Attributes{Mode: marker.Mode, UID: marker.UID, GID: marker.GID}, 0)
			mutation := &transaction.Mutations[deletion.mutationIndex]
			if _, isDeleted := marker.GetExtended(clientwire.DeletedDirectoryAttribute); isDeleted && len(marker.Extended) == 1 {
				// Without the attribute, S3 would show the directory again. Full disks refuse it on a new marker, but not on this one.
				if mutation.wire.FileID == 0 && !deletion.hasEarlierMutation {
					conditions[index], put = IfVersion(marker.Key, marker.Version), put.WithSameIdentity()
				} else {
					put.wire.Attributes.Extended = marker.Extended
				}
			}
			if mutation.wire.FileID == 0 {
				*mutation = put
			} else {
				// A Move has given the identity to another key.
				transaction.Mutations = append(transaction.Mutations, put.WithFileID(rand.Uint64()|1))
			}
		}
	}
	transaction.Conditions = slices.Concat(transaction.Conditions, conditions[:min(len(conditions), transaction.countFreeOperations())])
	return transaction, keptKeys, nil
}

// readMarkerDeletions returns the deletions with checksDirectory that are the last mutation of their marker.
func (c *Client) readMarkerDeletions(ctx context.Context, mutations []Mutation) (deletions []markerDeletion, _ error) {
	for index := range mutations {
		if key := mutations[index].wire.Key; mutations[index].checksDirectory && object.IsDirectory(key) && object.ValidateKey(key) == nil {
			deletions = append(deletions, markerDeletion{mutationIndex: index, marker: ListEntry{Key: key}})
		}
	}
	if len(deletions) == 0 {
		return nil, nil
	}
	lastIndexes, isRepeated := make(map[string]int, len(mutations)), make(map[string]bool)
	for index := range mutations {
		key := mutations[index].wire.Key
		if _, isMutated := lastIndexes[key]; isMutated {
			isRepeated[key] = true
		}
		lastIndexes[key] = index
	}
	isDeleted := func(key string) bool {
		index, isMutated := lastIndexes[key]
		return isMutated && mutations[index].wire.Kind == object.Delete
	}
	deletions = slices.DeleteFunc(deletions, func(d markerDeletion) bool { return lastIndexes[d.marker.Key] != d.mutationIndex })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelMarkerChecks)
	isWritten := make(map[string]bool)
	for key := range lastIndexes {
		for directory := object.GetParent(key); directory != "" && !isWritten[directory] && !isDeleted(key); directory = object.GetParent(directory) {
			isWritten[directory] = true
		}
	}
	for index := range deletions {
		deletions[index].isOccupied = isWritten[deletions[index].marker.Key]
		deletions[index].hasEarlierMutation = isRepeated[deletions[index].marker.Key]
		group.Go(func() error { return c.readDirectoryState(ctx, &deletions[index], isDeleted) })
	}
	return deletions, group.Wait()
}

// readDirectoryState lists the directory of deletion up to the first key that remains.
func (c *Client) readDirectoryState(ctx context.Context, deletion *markerDeletion, isDeleted func(key string) bool) error {
	for request := (ListRequest{Prefix: deletion.marker.Key, Limit: 4}); ; request.Limit = DefaultListLimit {
		page, err := c.List(ctx, request)
		if err != nil {
			return fmt.Errorf("list the deleted directory %q: %w", request.Prefix, err)
		}
		if request.After == "" {
			deletion.timestamp = page.Timestamp
		}
		for _, entry := range page.Entries {
			request.After = entry.Key
			if entry.Key == request.Prefix {
				deletion.marker = entry
			} else if !isDeleted(entry.Key) {
				deletion.isOccupied = true
				return nil
			}
		}
		if !page.HasMore || len(page.Entries) == 0 {
			return nil
		}
	}
}

// pruneMarkers follows a commit of mutations at version, and removes the kept markers that it has
// left without keys. A failure leaves only an empty directory, and does not concern the commit.
func (c *Client) pruneMarkers(ctx context.Context, mutations []Mutation, keptKeys []string, version Version) {
	lastKeys := c.keptMarkers.recordCommit(mutations, keptKeys, version)
	if len(lastKeys) == 0 {
		return
	}
	deadline := c.pool.getDeadline(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelMarkerRemovals)
	for directory, lastKey := range lastKeys {
		group.Go(func() error {
			// Only a failure after deadline cancels the other directories, so that an outage does not cost a timeout for each.
			if err := c.pruneAncestors(ctx, directory, lastKey); time.Now().After(deadline) {
				return err
			}
			return nil
		})
	}
	_ = group.Wait()
}

// pruneAncestors removes the kept markers of directory and its ancestors, up to the first that has keys.
func (c *Client) pruneAncestors(ctx context.Context, directory, lastKey string) error {
	const maxAttemptCount = 4
	if err := c.keptMarkers.removalSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.keptMarkers.removalSlots.Release(1)
	// Of concurrent deletions under one marker, the last to commit finds it empty.
	for isRemoved := true; isRemoved && directory != ""; directory = object.GetParent(directory) {
		keptVersion := c.keptMarkers.getVersion(directory)
		if keptVersion == 0 {
			continue
		}
		var err error
		for range maxAttemptCount {
			if isRemoved, err = c.pruneMarker(ctx, directory, lastKey, keptVersion); !isConflict(err) {
				break
			}
		}
		if err != nil && !isConflict(err) {
			return err
		}
	}
	return nil
}

// pruneMarker deletes the marker of directory if it has version and no keys. isRemoved says that it is absent now.
func (c *Client) pruneMarker(ctx context.Context, directory, lastKey string, version Version) (isRemoved bool, _ error) {
	// Looking forward first avoids a scan over the tombstones of the earlier keys after each deletion.
	page, err := c.List(ctx, ListRequest{Prefix: directory, After: lastKey, Limit: 1})
	if err != nil || len(page.Entries) > 0 {
		return false, err
	}
	page, err = c.List(ctx, ListRequest{Prefix: directory, Limit: 2})
	if err != nil || len(page.Entries) > 1 {
		return false, err
	}
	isRemoved = len(page.Entries) == 0
	if !isRemoved && page.Entries[0].Key == directory && page.Entries[0].Version == version {
		removal := Transaction{Conditions: []Condition{IfPrefixUnchanged(directory, page.Timestamp)}, Mutations: []Mutation{Delete(directory)}}
		if _, err := c.commitRecorded(ctx, &removal); err != nil {
			return false, err
		}
		isRemoved = true
	}
	c.keptMarkers.removeVersion(directory, version)
	return isRemoved, nil
}

// recordCommit adds keptKeys. It returns the innermost kept marker of each key that mutations delete, with the greatest such key.
func (k *keptMarkers) recordCommit(mutations []Mutation, keptKeys []string, version Version) (lastKeys map[string]string) {
	if !slices.ContainsFunc(mutations, func(mutation Mutation) bool { return mutation.wire.Kind == object.Delete }) {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, key := range keptKeys {
		if len(k.versions) == maxKeptMarkers {
			for evicted := range k.versions {
				delete(k.versions, evicted)
				break
			}
		}
		k.versions[key] = max(k.versions[key], version)
	}
	if len(k.versions) == 0 {
		return nil
	}
	lastKeys = make(map[string]string)
	for index := range mutations {
		key := mutations[index].wire.Key
		for directory := key; directory != "" && mutations[index].wire.Kind == object.Delete; directory = object.GetParent(directory) {
			if k.versions[directory] != 0 {
				lastKeys[directory] = max(lastKeys[directory], key)
				break
			}
		}
	}
	return lastKeys
}

func (k *keptMarkers) getVersion(key string) Version {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.versions[key]
}

func (k *keptMarkers) removeVersion(key string, version Version) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.versions[key] == version {
		delete(k.versions, key)
	}
}
