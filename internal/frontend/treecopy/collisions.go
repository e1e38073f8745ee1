package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// CollisionGuard keeps a write from giving a file and a directory one name, of which a mount shows only the file.
type CollisionGuard struct {
	store *clientcore.Client
	key   string
	// checksAncestors extends the guard to the directories that the write creates.
	checksAncestors bool
	// allowsCollision, unless it is nil, reports whether key may be created beside its colliding key.
	allowsCollision func() bool
	// exists is the state of key at the last check, and conditions keep the result of that check true.
	exists     bool
	conditions []clientcore.Condition
}

// NewCollisionGuard fails if a write of key would cause a collision now.
func NewCollisionGuard(ctx context.Context, store *clientcore.Client, key string) (*CollisionGuard, error) {
	guard := &CollisionGuard{store: store, key: key, checksAncestors: true}
	return guard, guard.checkKeys(ctx)
}

func (g *CollisionGuard) checkKeys(ctx context.Context) (err error) {
	g.conditions = nil
	g.exists, err = g.checkKey(ctx, g.key)
	if g.exists {
		g.conditions = []clientcore.Condition{clientcore.IfExists(g.key)}
		return nil
	} else if errors.Is(err, clientcore.ErrInvalid) && g.allowsCollision != nil && g.allowsCollision() {
		return nil
	}
	for key, exists := object.GetParent(g.key), false; g.checksAncestors && key != "" && !exists && err == nil; key = object.GetParent(key) {
		if exists, err = g.checkKey(ctx, key); errors.Is(err, clientcore.ErrPermission) {
			return nil
		}
	}
	return err
}

// checkKey reports whether key exists. Otherwise it requires the colliding key to be absent.
func (g *CollisionGuard) checkKey(ctx context.Context, key string) (exists bool, err error) {
	exists, err = hasKey(ctx, g.store, key)
	other := getCollidingKey(key)
	if err != nil || exists || object.IsDirectory(other) == object.IsDirectory(key) || object.ValidateKey(other) != nil {
		return exists, err
	}
	collides, err := hasKey(ctx, g.store, other)
	switch {
	case collides:
		return false, fmt.Errorf("key %q exists, and a mount cannot show %q beside it: %w", other, key, clientcore.ErrInvalid)
	case errors.Is(err, clientcore.ErrPermission):
		// The other key is outside the credential's prefix.
		return false, nil
	}
	g.conditions = append(g.conditions, clientcore.IfAbsent(other))
	return false, err
}

// Commit commits transaction, which writes the guard's key, unless that causes a collision.
func (g *CollisionGuard) Commit(ctx context.Context, transaction clientcore.Transaction) (result clientcore.CommitResult, err error) {
	guardErr := conflict.Retry(ctx, func() error {
		guarded := transaction
		guarded.Conditions = slices.Concat(transaction.Conditions, g.conditions)
		err = clientcore.RetryOverloaded(ctx, func() (err error) {
			result, err = g.store.Commit(ctx, guarded)
			return err
		})
		failed, isConflict := errors.AsType[*clientcore.ConflictError](err)
		if !isConflict || failed.ConditionIndex < len(transaction.Conditions) {
			return nil
		}
		return cmp.Or(g.checkKeys(ctx), err)
	})
	return result, cmp.Or(guardErr, err)
}

// newConditionSource returns the conditions for each attempt of one write. An attempt after the first checks the keys again.
func (g *CollisionGuard) newConditionSource(ctx context.Context) func() ([]clientcore.Condition, error) {
	isRetry := false
	return func() (_ []clientcore.Condition, err error) {
		if isRetry {
			err = g.checkKeys(ctx)
		}
		isRetry = true
		return g.conditions, err
	}
}

func hasKey(ctx context.Context, store *clientcore.Client, key string) (bool, error) {
	err := clientcore.RetryOverloaded(ctx, func() error {
		_, err := store.Stat(ctx, key)
		return err
	})
	if errors.Is(err, clientcore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// isCollisionInSource reports whether the stored source of key has a file and a directory of that name already.
func (j *Job) isCollisionInSource(ctx context.Context, key string) bool {
	source, isKey := strings.CutPrefix(j.Source, Scheme)
	if !isKey {
		return false
	}
	name := strings.TrimPrefix(key, j.getDestinationPrefix())
	exists, _ := hasKey(ctx, j.Client, getCollidingKey(object.GetDirectoryPrefix(source)+name))
	return exists
}

// getCollidingKey returns the directory that has the name of the file key, or the reverse.
func getCollidingKey(key string) string {
	if name, isDirectory := strings.CutSuffix(key, "/"); isDirectory {
		return name
	}
	return key + "/"
}

func (j *Job) getDestinationPrefix() string {
	return object.GetDirectoryPrefix(strings.TrimPrefix(j.Destination, Scheme))
}
