package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestPreviousFormatHasAttributesOfRoot(t *testing.T) {
	for expectedFormat, extended := range map[string][]object.ExtendedAttribute{"2": nil, "3": {{Name: "user.schema", Value: "7"}}} {
		source, destination := clienttest.New(t), clienttest.New(t)
		putContent(t, source, "content", "b", "a/file")
		root := clientcore.Attributes{Mode: 0o40751, UID: 7, AccessTime: 1234, ModifyTime: 5678, Extended: extended}
		_, err := source.Apply(t.Context(), newRootPut(root, root.GetCopyMask()))
		require.NoError(t, err)
		var archive bytes.Buffer
		_, err = writeUnordered(t.Context(), source, "", &archive)
		require.NoError(t, err)

		require.NoError(t, restoreFromPipe(t, destination, archive.Bytes(), Options{}))
		requireContent(t, destination, "a/file", "content")
		requireAccess(t, destination, clientcore.RootKey, "40751 7")
		restored, err := destination.Stat(t.Context(), clientcore.RootKey)
		require.NoError(t, err)
		times, err := destination.GetDirectoryTimes(t.Context(), "")
		require.NoError(t, err)
		times[0].ApplyTo(&restored.Attributes)
		require.ElementsMatch(t, root.Extended, restored.Extended)
		require.Equal(t, root.AccessTime, restored.AccessTime)
		require.Equal(t, root.ModifyTime, restored.ModifyTime)

		require.True(t, bytes.HasPrefix(archive.Bytes(), []byte(magic+expectedFormat+"\n")), "expected format %s", expectedFormat)
		chain := []io.Reader{&archive, bytes.NewReader(writeArchive(t, source, ""))}
		require.ErrorIs(t, Merge(chain, io.Discard), object.ErrInvalid)
	}
}
