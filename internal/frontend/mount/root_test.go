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

func TestCreateRestoresPrunedRootThatOnceHadAttributes(t *testing.T) {
	bucket, _, store := startMounts(t)
	root := bucket.prefix + "outbox/"
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user.origin", Value: "s3"}}}
	must(store.Apply(t.Context(), clientcore.Put(root, clientcore.Value{}).WithAttributes(attributes, 0)))
	m := startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-prefix", root)
	// These are the commits of S3 DeleteObject calls for the directory and then for its last key.
	must(store.Apply(t.Context(), clientcore.Put(root, clientcore.Value{})))
	m.write("first", "1")
	must(store.Apply(t.Context(), clientcore.Delete(root+"first")))
	must(store.Apply(t.Context(), clientcore.Delete(root)))
	check(t, os.Mkdir(m.getPath("second"), 0o755))
}

func TestCreateRestoresRootThatWasMarkedAsDeleted(t *testing.T) {
	bucket, _, store := startMounts(t)
	root := bucket.prefix + "outbox/"
	check(t, os.Mkdir(bucket.getPath("outbox"), 0o755))
	m := startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-prefix", root)
	m.write("first", "1")
	must(store.Delete(t.Context(), root))
	m.expectNames("", "first")
	must(store.Delete(t.Context(), root+"first"))
	bucket.expectNames("", "")
	m.write("second", "2")
	bucket.expectNames("outbox", "second")
}
