package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// interceptedMetadata calls hook once, before the first submission that writes a key which starts with "name".
type interceptedMetadata struct {
	object.Metadata
	hook *atomic.Pointer[func()]
}

func (m interceptedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return strings.HasPrefix(mutation.Key, "name") }) {
		if hook := m.hook.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestCommandCreatesNoCollisionWithAConcurrentWrite(t *testing.T) {
	local := t.TempDir()
	require.NoError(t, os.WriteFile(local+"/file", nil, 0o600))
	for name, testCase := range map[string]struct {
		arguments []string
		// replacedKey exists at the start. The concurrent write deletes it, and creates createdKey.
		replacedKey, createdKey, forbiddenKey string
		expectedErr                           error
	}{
		"put":                 {[]string{"put", "name"}, "other", "name/", "name", clientcore.ErrInvalid},
		"put over a file":     {[]string{"put", "name"}, "name", "name/", "name", clientcore.ErrInvalid},
		"put after a delete":  {[]string{"put", "name"}, "name", "other", "name/", nil},
		"put with a parent":   {[]string{"put", "name/file"}, "other", "name", "name/", clientcore.ErrInvalid},
		"put with a version":  {[]string{"put", "name", "--if-version", "0"}, "other", "name", "name/", clientcore.ErrConflict},
		"upload":              {[]string{"cp", local + "/file", "ts://name"}, "other", "name/", "name", clientcore.ErrInvalid},
		"upload with parents": {[]string{"cp", local + "/file", "ts://name/a/"}, "other", "name", "name/", clientcore.ErrInvalid},
		"upload of a tree":    {[]string{"cp", "-r", local, "ts://name"}, "other", "name", "name/", clientcore.ErrInvalid},
		"copy":                {[]string{"cp", "ts://tree/file", "ts://name"}, "other", "name/", "name", clientcore.ErrInvalid},
		"copy of a tree":      {[]string{"cp", "-r", "ts://tree", "ts://name"}, "other", "name", "name/", clientcore.ErrInvalid},
		"copy onto a tree":    {[]string{"cp", "-r", "ts://outer", "ts://"}, "name/", "name", "name/", clientcore.ErrInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			var hook atomic.Pointer[func()]
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				return interceptedMetadata{metadata, &hook}
			}})
			store, empty := cluster.NewClient(t, 1), clientcore.Value{}
			_, err := store.Apply(t.Context(), clientcore.Put("tree/file", empty), clientcore.Put("outer/name/", empty), clientcore.Put(testCase.replacedKey, empty))
			require.NoError(t, err)
			concurrentErrors := make(chan error, 1)
			hook.Store(new(func() {
				_, err := store.Apply(t.Context(), clientcore.Delete(testCase.replacedKey), clientcore.Put(testCase.createdKey, empty))
				concurrentErrors <- err
			}))
			objectShell{t, cluster.WriteConfig(0)}.runCommand(testCase.expectedErr, "", testCase.arguments...)
			require.Nil(t, hook.Load())
			require.NoError(t, <-concurrentErrors)
			_, err = store.Stat(t.Context(), testCase.forbiddenKey)
			require.True(t, errors.Is(err, clientcore.ErrNotFound), "Stat(%q) = %v, expected ErrNotFound", testCase.forbiddenKey, err)
		})
	}
}
