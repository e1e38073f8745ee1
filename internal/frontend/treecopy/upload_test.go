package treecopy

import (
	"io/fs"
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestUploadClampsATimeAfter2262(t *testing.T) {
	job := Job{Client: clienttest.New(t), AddCopied: func(int64) {}}
	// Not every local file system holds this time.
	local, err := fstest.MapFS{"directory": {Mode: fs.ModeDir, ModTime: time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC)}}.Stat("directory")
	require.NoError(t, err)
	guard, err := NewCollisionGuard(t.Context(), job.Client, "directory/")
	require.NoError(t, err)
	require.NoError(t, job.uploadFile(t.Context(), "directory", guard, local))
	stored, err := job.Client.Stat(t.Context(), "directory/")
	require.NoError(t, err)
	require.EqualValues(t, math.MaxInt64, stored.ModifyTime)
}
