package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryOfAnotherInterfaceOutlastsItsLastKey(t *testing.T) {
	e := startEndpoint(t)
	_, err := e.store.PutBytes(t.Context(), "bucket/inbox/", nil)
	require.NoError(t, err)
	e.putObjects("inbox/1", "implicit/1")
	e.deleteObject("inbox/1")
	e.deleteObject("implicit/1")
	e.requireStoreKeys("bucket/", "inbox/")
	e.headObject("inbox/")
}
