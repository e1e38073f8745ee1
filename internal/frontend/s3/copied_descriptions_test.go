package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// editAfterCopy does to an object what `cp -a` of a file with the attribute name and a later write do. It returns the object's metadata.
func editAfterCopy(t *testing.T, name string) map[string]string {
	e := startEndpoint(t)
	input := newPutInput("key", "old")
	input.Metadata = map[string]string{name: "1"}
	_, err := e.PutObject(t.Context(), input)
	require.NoError(t, err)
	copied := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user." + name, Value: "2"}}}
	for _, mutation := range []clientcore.Mutation{
		clientcore.Patch("bucket/key", 0, clientcore.Bytes([]byte("new"))), clientcore.SetAttributes("bucket/key", copied, 0),
		clientcore.Patch("bucket/key", 0, clientcore.Bytes([]byte("X"))),
	} {
		_, err = e.store.Apply(t.Context(), mutation)
		require.NoError(t, err)
	}
	return e.headObject("key").Metadata
}

func TestSyncStateThatWasCopiedOverAnObjectIsOmitted(t *testing.T) {
	for _, name := range []string{"mtime", "md5chksum"} {
		t.Run(name, func(t *testing.T) { require.Empty(t, editAfterCopy(t, name)) })
	}
}

func TestDigestOfAnotherInterfaceEndsWithItsContent(t *testing.T) {
	metadata := editAfterCopy(t, "sha256")
	expectedfailure.Run(t, "S3 shows an outdated digest in user metadata", func(t require.TestingT) { require.Empty(t, metadata) })
}
