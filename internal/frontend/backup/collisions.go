package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// collisionCheck finds the keys that a restore would create beside an existing key of the other
// type, such as d/ beside d. A mount shows only one of the two under their name.
type collisionCheck struct {
	client *clientcore.Client
	// pending holds the keys that have not been looked up, and directories every directory that was added.
	pending     []string
	directories map[string]bool
	// collisions maps an existing key to the one that would be created beside it.
	collisions map[string]string
}

func newCollisionCheck(store *clientcore.Client) *collisionCheck {
	return &collisionCheck{client: store, directories: make(map[string]bool), collisions: make(map[string]string)}
}

// getCounterpart returns the key of the other type with the same name, or "" if there can be none.
func getCounterpart(key string) string {
	counterpart, isDirectory := strings.CutSuffix(key, "/")
	if !isDirectory {
		counterpart += "/"
	}
	if object.IsDirectory(counterpart) == isDirectory || object.ValidateKey(counterpart) != nil {
		return ""
	}
	return counterpart
}

// addDestination checks the directories that destination is or lies in, as far as the credential can read.
func (c *collisionCheck) addDestination(ctx context.Context, destination string) error {
	for directory := range object.IterateParents(destination + "child") {
		c.directories[directory], c.pending = true, []string{directory}
		if err := c.flushPending(ctx); err != nil && !errors.Is(err, clientcore.ErrPermission) {
			return err
		}
	}
	return nil
}

// addKey checks key and its parents, at the latest in checkCollisions.
func (c *collisionCheck) addKey(ctx context.Context, key string) error {
	for ; key != "" && !c.directories[key]; key = object.GetParent(key) {
		c.pending = append(c.pending, key)
		if object.IsDirectory(key) {
			c.directories[key] = true
		}
	}
	if len(c.pending) < maxBatchCount {
		return nil
	}
	return c.flushPending(ctx)
}

func (c *collisionCheck) flushPending(ctx context.Context) error {
	keys := c.pending
	c.pending = nil
	existing, err := c.findCounterparts(ctx, keys)
	if err != nil {
		return err
	}
	for _, key := range existing {
		c.collisions[key] = getCounterpart(key)
	}
	// A pair that exists already is not the restore's doing.
	paired, err := c.findCounterparts(ctx, existing)
	for _, key := range paired {
		delete(c.collisions, getCounterpart(key))
	}
	return err
}

// findCounterparts returns the counterparts of keys that exist.
func (c *collisionCheck) findCounterparts(ctx context.Context, keys []string) (existing []string, _ error) {
	// A chunk of the longest keys and the largest attributes fits a request and its reply.
	const chunkLength = 250
	var reads []clientcore.ReadRequest
	for _, key := range keys {
		if counterpart := getCounterpart(key); counterpart != "" {
			reads = append(reads, clientcore.ReadRequest{Key: counterpart})
		}
	}
	for chunk := range slices.Chunk(reads, chunkLength) {
		var results []clientcore.Object
		if err := clientcore.RetryOverloaded(ctx, func() (err error) {
			results, err = c.client.ReadMany(ctx, chunk...)
			return err
		}); err != nil {
			return nil, err
		}
		for _, result := range results {
			if result.Exists() {
				existing = append(existing, result.Key)
			}
		}
	}
	return existing, nil
}

// checkCollisions returns an error for a collision that the backup itself does not have. visitKeys
// passes every restored key to its argument.
func (c *collisionCheck) checkCollisions(ctx context.Context, visitKeys func(visit func(key string)) error) error {
	if err := c.flushPending(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(c.collisions, func(existing, _ string) bool { return c.directories[existing] })
	if len(c.collisions) > 0 {
		if err := visitKeys(func(key string) { delete(c.collisions, key) }); err != nil {
			return err
		}
	}
	if len(c.collisions) == 0 {
		return nil
	}
	existing := slices.Min(slices.Collect(maps.Keys(c.collisions)))
	return fmt.Errorf("key %q exists, and a mount cannot show it beside the restored %q; move it away or pass --to (%d such keys): %w",
		existing, c.collisions[existing], len(c.collisions), clientcore.ErrConflict)
}
