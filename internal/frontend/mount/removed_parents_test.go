package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/mountfs"
)

func TestTransactionRemovesDirectoryInWhichItHasWritten(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	m, store := startMount(t, cluster.WriteConfig(0)), cluster.NewClient(t, 1)
	files := m.openDirect("")
	commitAndRemove := func(write func(*mountfs.Tx)) func() error {
		return func() error {
			return commitDirect(files, func(tx *mountfs.Tx) {
				write(tx)
				tx.Rename("jobs/d/f", "jobs/f")
				tx.RemoveDirectory("jobs/d")
			})
		}
	}
	for name, testCase := range map[string]struct {
		commit   func() error
		expected string
	}{
		"direct append": {commitAndRemove(func(tx *mountfs.Tx) { tx.Append("jobs/d/f", []byte("2"), 0o644) }), "12"},
		"direct add":    {commitAndRemove(func(tx *mountfs.Tx) { tx.Add("jobs/d/f", 2, 0o644) }), "3"},
		"direct mkdir": {commitAndRemove(func(tx *mountfs.Tx) {
			tx.Mkdir("jobs/d/e", 0o755)
			tx.WriteFile("jobs/d/e/g", []byte("4"), 0o644)
			tx.Rename("jobs/d/e/g", "jobs/d/f")
			tx.RemoveDirectory("jobs/d/e")
		}), "4"},
		"view": {func() error {
			view := m.begin("t")
			view.write("jobs/d/f", "5")
			check(t, os.Rename(view.getPath("jobs/d/f"), view.getPath("jobs/f")))
			check(t, os.Remove(view.getPath("jobs/d")))
			return view.commit()
		}, "5"},
		"client": {func() error {
			return getError(store.Update(t.Context(), func(tx *clientcore.Tx) error {
				tx.Put("jobs/d/f", []byte("6"))
				tx.Put("jobs/f", []byte("6"))
				tx.Delete("jobs/d/f")
				tx.Delete("jobs/d/")
				return nil
			}))
		}, "6"},
	} {
		check(t, os.MkdirAll(m.getPath("jobs/d"), 0o700))
		m.write("jobs/d/f", "1")
		require.NoError(t, testCase.commit(), name)
		if _, err := store.Stat(t.Context(), "jobs/d/"); err == nil {
			t.Errorf("%s: the directory jobs/d/ exists after its removal", name)
		}
		m.expectContent("jobs/f", testCase.expected)
	}

	// A key that remains keeps its directory.
	content := clientcore.Bytes([]byte("7"))
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{
		clientcore.Put("kept/f", content), clientcore.Delete("kept/"),
		clientcore.Put("again/f", content), clientcore.Delete("again/f"), clientcore.Delete("again/"), clientcore.Put("again/f", content),
	}}))
	must(store.Stat(t.Context(), "kept/"))
	must(store.Stat(t.Context(), "again/"))
}
