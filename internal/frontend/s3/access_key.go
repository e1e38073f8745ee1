package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// internalPrefix holds this package's objects. Only node and administrator
	// credentials may use it.
	internalPrefix  = clientcore.ReservedPrefix + "admin/s3/"
	accessKeyPrefix = internalPrefix + "access-keys/"

	accessKeyFormatVersion = 1
	accessKeyIDLength      = 20
	maxAccessKeyNameLength = 256
)

// AccessKey is an S3 credential, with the restrictions of a client credential.
type AccessKey struct {
	ID     string
	Name   string
	Secret string
	clientcore.Access
	CreatedAt time.Time
	version   clientcore.Version
}

// Code implements codec.Message. The other fields come from the stored object.
func (k *AccessKey) Code(c *codec.Coder) {
	codec.FormatVersion(c, "access key", accessKeyFormatVersion)
	codec.String(c, &k.Name)
	codec.String(c, &k.Secret)
	codec.String(c, &k.Prefix)
	codec.Bool(c, &k.IsReadOnly)
	if c.IsDecoding() {
		k.Prefix = object.GetDirectoryPrefix(k.Prefix)
	}
}

// CreateAccessKey stores a new random key, which every endpoint accepts at once.
func CreateAccessKey(ctx context.Context, store *clientcore.Client, name string, access clientcore.Access) (AccessKey, error) {
	access.Prefix = object.GetDirectoryPrefix(access.Prefix)
	switch {
	case len(name) > maxAccessKeyNameLength || len(access.Prefix) > clientcore.MaxKeyLength:
		return AccessKey{}, fmt.Errorf("create access key: name has %d bytes, limit %d, and prefix has %d, limit %d: %w",
			len(name), maxAccessKeyNameLength, len(access.Prefix), clientcore.MaxKeyLength, clientcore.ErrTooLarge)
	case strings.HasPrefix(access.Prefix, "/"):
		return AccessKey{}, fmt.Errorf("create access key: prefix %q must start with BUCKET/: %w", access.Prefix, clientcore.ErrInvalid)
	}
	key := AccessKey{ID: ("TS" + rand.Text())[:accessKeyIDLength], Name: name, Secret: (rand.Text() + rand.Text())[:40], Access: access}
	result, err := store.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfAbsent(accessKeyPrefix + key.ID)},
		Mutations:  []clientcore.Mutation{clientcore.Put(accessKeyPrefix+key.ID, clientcore.Bytes(codec.Append(nil, &key)))},
	})
	if err != nil {
		return AccessKey{}, fmt.Errorf("create access key %q: %w", name, err)
	}
	key.CreatedAt = time.Unix(0, result.WallTime)
	return key, nil
}

func getAccessKey(ctx context.Context, store *clientcore.Client, id string) (AccessKey, error) {
	if len(id) != accessKeyIDLength {
		return AccessKey{}, fmt.Errorf("access key ID has %d bytes, expected %d: %w", len(id), accessKeyIDLength, clientcore.ErrNotFound)
	}
	stored, err := store.Get(ctx, accessKeyPrefix+id)
	key := AccessKey{ID: id, CreatedAt: time.Unix(0, stored.ModifyTime), version: stored.Version}
	if err == nil {
		err = codec.Decode(stored.Data, &key)
	}
	if err != nil {
		return AccessKey{}, fmt.Errorf("read access key %q: %w", id, err)
	}
	return key, nil
}

// ListAccessKeys returns the keys in order of ID.
func ListAccessKeys(ctx context.Context, store *clientcore.Client) (keys []AccessKey, err error) {
	for entry, err := range store.ListAll(ctx, clientcore.ListRequest{Prefix: accessKeyPrefix, After: accessKeyPrefix}) {
		if err != nil {
			return nil, fmt.Errorf("list access keys: %w", err)
		}
		key, err := getAccessKey(ctx, store, strings.TrimPrefix(entry.Key, accessKeyPrefix))
		if errors.Is(err, clientcore.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// RevokeAccessKey deletes a key, which also invalidates the URLs that it
// presigned. It returns clientcore.ErrNotFound if id does not exist.
func RevokeAccessKey(ctx context.Context, store *clientcore.Client, id string) error {
	_, err := store.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfExists(accessKeyPrefix + id)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(accessKeyPrefix + id)},
	})
	if errors.Is(err, clientcore.ErrConflict) {
		err = clientcore.ErrNotFound
	}
	if err != nil {
		return fmt.Errorf("revoke access key %q: %w", id, err)
	}
	return nil
}

// FormatEnvironment returns the shell commands that give the key to AWS tools.
func (k *AccessKey) FormatEnvironment() string {
	return fmt.Sprintf("export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", k.ID, k.Secret)
}
