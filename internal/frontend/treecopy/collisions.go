package treecopy

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// CheckCollision reports whether key exists. It fails if creating key would give a file and
// a directory one name, of which a mount shows only the file.
func CheckCollision(ctx context.Context, store *clientcore.Client, key string) (exists bool, err error) {
	exists, err = hasKey(ctx, store, key)
	other := getCollidingKey(key)
	if err != nil || exists || object.IsDirectory(other) == object.IsDirectory(key) || object.ValidateKey(other) != nil {
		return exists, err
	}
	collides, err := hasKey(ctx, store, other)
	switch {
	case collides:
		return false, fmt.Errorf("key %q exists, and a mount cannot show %q beside it: %w", other, key, clientcore.ErrInvalid)
	case errors.Is(err, clientcore.ErrPermission):
		// The other key is outside the credential's prefix.
		return false, nil
	}
	return false, err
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

// CheckAncestors is CheckCollision for the directories that a write to destination creates.
func CheckAncestors(ctx context.Context, store *clientcore.Client, destination string) error {
	for key := destination[:strings.LastIndexByte(destination, '/')+1]; key != ""; key = object.GetParent(key) {
		exists, err := CheckCollision(ctx, store, key)
		if exists || errors.Is(err, clientcore.ErrPermission) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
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
