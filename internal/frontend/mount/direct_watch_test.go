package mount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/mountfs"
)

// readChanges returns the events up to the file "end", with a minus before each delete.
func readChanges(t *testing.T, watcher *mountfs.Watcher) (paths []string) {
	for {
		batch, err := watcher.Next(t.Context())
		require.NoError(t, err)
		for _, event := range batch.Events {
			if event.Path == "end" {
				return paths
			}
			paths = append(paths, map[bool]string{true: "-"}[event.IsDelete]+event.Path)
		}
	}
}

// commitManyFiles commits a transaction whose events need several replies.
func commitManyFiles(t *testing.T, files *mountfs.FS) (paths []string) {
	check(t, commitDirect(files, func(tx *mountfs.Tx) {
		for index := range 400 {
			paths = append(paths, fmt.Sprintf("%0200d", index))
			tx.WriteFile(paths[index], nil, 0o644)
		}
	}))
	return paths
}

func TestWatchFollowsAnotherMount(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir d; touch d/before")
	watcher := must(a.openDirect("d").Watch(0))
	start := watcher.GetCursor()
	b.runShell("touch outside; mkdir d/e; mv d/before d/e/after; : > d/end")
	expected := []string{"e/", "-before", "e/after"}
	require.Equal(t, expected, readChanges(t, watcher))
	require.Equal(t, expected, readChanges(t, must(b.openDirect("d").Watch(start))))

	watcher = must(a.openDirect("d").Watch(0))
	paths := commitManyFiles(t, b.openDirect("d"))
	batch := must(watcher.Next(t.Context()))
	require.Len(t, batch.Events, len(paths))
	require.Equal(t, paths[len(paths)-1], batch.Events[len(paths)-1].Path)
	expectErrno(t, "watch from a future cursor", getError(a.openDirect("d").Watch(1<<63)), unix.EINVAL)
}

func TestWatchShowsOnlyNamesThatTheCallerCouldList(t *testing.T) {
	skipWithoutRoot(t)
	const userID = 1234
	cluster := clienttest.Start(t, clienttest.Options{})
	a, b := startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1))
	b.runShell("mkdir -m 755 d; mkdir -m 711 unlisted")
	files, unlisted := a.openDirect("d"), a.openDirect("unlisted")
	start := must(files.Watch(0)).GetCursor()
	b.runShell(`cd d; mkdir -m 700 private; mkdir -m 755 private/inner; : > private/inner/secret; rm -r private
		mkdir -m 755 private; : > private/public; rm -r private; : > end`)
	require.Contains(t, readChanges(t, must(files.Watch(start))), "private/inner/secret")
	runAsUser(userID, func() {
		expected := []string{"private/", "-private/", "private/", "private/public", "-private/public", "-private/"}
		require.Equal(t, expected, readChanges(t, must(files.Watch(start))))
		expectErrno(t, "watch without read permission", getError(unlisted.Watch(0)), unix.EACCES)
	})
	cluster.Metadata.AdvanceLogTime(2 * objecttest.SnapshotRetention)
	runAsUser(userID, func() { require.ErrorIs(t, getError(files.Watch(start)), mountfs.ErrExpired) })
}
