package view

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

func TestIdleViewThatFailedEarlyKeepsItsName(t *testing.T) {
	directory := NewDirectory(volume.New(&backend.Store{Client: &writebehind.Client{Client: clienttest.New(t)}}))
	view := newTransaction(directory.volume, "t", clientcore.Attributes{})
	require.NoError(t, directory.addView(view))
	require.Error(t, view.checkWrite(clientcore.ErrConflict))
	view.lastUsedAt.Add(-2 * int64(maxViewIdleTime))
	directory.RemoveIdleViews()
	require.Len(t, directory.views, 1)
}

func TestIdleViewKeepsItsNameAndStaysFailed(t *testing.T) {
	directory := NewDirectory(volume.New(&backend.Store{Client: &writebehind.Client{Client: clienttest.New(t)}}))
	for _, name := range []string{"open", "committed", "recent"} {
		view := newTransaction(directory.volume, name, clientcore.Attributes{})
		require.NoError(t, directory.addView(view))
		if name != "recent" {
			view.lastUsedAt.Add(-2 * int64(maxViewIdleTime))
		}
	}
	directory.views["committed"].finish(nil)
	for range 2 {
		directory.RemoveIdleViews()
		require.Len(t, directory.views, 2)
		require.Equal(t, unix.ECANCELED, directory.views["open"].outcome)
	}
	require.True(t, directory.evictLostView())
	require.False(t, directory.evictLostView())
	require.False(t, directory.views["recent"].isFinished)
}

func FuzzViewRecord(f *testing.F) { codectest.FuzzMessage(f, viewRecord{"name", 1, 2, 3, 4}) }
