package mount

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/mountfs"
)

// lateReplyMetadata takes the function in beforeReply, and calls it between a lookup of key and its reply.
type lateReplyMetadata struct {
	interceptedMetadata
	key         string
	beforeReply *atomic.Pointer[func()]
}

func (m lateReplyMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	m.interceptedMetadata.StartLookup(request, func(result object.LookupResult, err error) {
		if request.Key == m.key {
			if beforeReply := m.beforeReply.Swap(nil); beforeReply != nil {
				(*beforeReply)()
			}
		}
		done(result, err)
	})
}

func TestDirectCallFindsSubdirectoryWhileItsBaseIsRenamed(t *testing.T) {
	runAcrossRename := func(t *testing.T, script string, call func(*mountfs.FS)) *testMount {
		beforeReply := new(atomic.Pointer[func()])
		cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
			return lateReplyMetadata{interceptedMetadata{metadata, new(atomic.Pointer[func(string)])}, "old/", beforeReply}
		}})
		other := startMount(t, cluster.WriteConfig(0))
		other.runShell("mkdir -p old/sub; printf seats > old/sub/f")
		files := startMount(t, cluster.WriteConfig(0)).openDirect("old")
		renamed := make(chan struct{})
		beforeReply.Store(new(func() {
			defer close(renamed)
			other.runShell(script)
		}))
		call(files)
		require.Nil(t, beforeReply.Load(), "the call has not read its base")
		// Another attempt may have answered the lookup that waits for the script.
		<-renamed
		return other
	}
	for name, script := range map[string]string{"absent": "mv old new", "file": "mv old new; mkdir old; touch old/sub"} {
		t.Run("get/"+name, func(t *testing.T) {
			runAcrossRename(t, script, func(files *mountfs.FS) { expectDirectContent(t, files, "sub/f", "seats") })
		})
		t.Run("commit/"+name, func(t *testing.T) {
			other := runAcrossRename(t, script, func(files *mountfs.FS) { check(t, files.WriteFile("sub/g", []byte("booking"), 0o644)) })
			other.expectContent("new/sub/g", "booking")
		})
	}
}
