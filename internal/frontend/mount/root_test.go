package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestCreateRestoresOnlyRootThatS3Prunes(t *testing.T) {
	bucket, _, store := startMounts(t)
	startNestedMount := func(name string) *testMount {
		return startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-prefix", bucket.prefix+name)
	}
	must(store.PutBytes(t.Context(), bucket.prefix+"uploaded/first", nil))
	for _, name := range []string{"uploaded/", "absent/"} {
		m := startNestedMount(name)
		m.write("first", "1")
		opened := m.open("second", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		writeAt(t, opened, 0, "2")
		// These are the commits of an S3 DeleteObject of the last key.
		must(store.Apply(t.Context(), clientcore.Delete(bucket.prefix+name+"first")))
		must(store.Apply(t.Context(), clientcore.Delete(bucket.prefix+name)))
		check(t, opened.Close())
		check(t, os.Mkdir(m.getPath("third"), 0o755))
		bucket.expectNames(name, "second third")
	}

	check(t, os.Mkdir(bucket.getPath("explicit"), 0o755))
	m := startNestedMount("explicit/")
	check(t, os.Remove(bucket.getPath("explicit")))
	require.ErrorIs(t, os.Mkdir(m.getPath("late"), 0o755), unix.ENOENT)
}
