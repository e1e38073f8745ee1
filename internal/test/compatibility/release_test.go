package compatibility

import (
	"errors"
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

var (
	recordedName    = flag.String("record", "", "write testdata/NAME"+archiveSuffix+" and a backup with the binary under test")
	bootstrapBinary = flag.String("bootstrap-binary", "", "with -record: the earlier release that creates the cluster")
	shouldFinalize  = flag.Bool("finalize", false, "with -bootstrap-binary: finalize the upgrade before the first write")
)

func connect(t *testing.T, c *localcluster.Cluster, site int) *clientcore.Client {
	t.Helper()
	store, err := clientcore.Open(c.GetClientConfigPath(site))
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), localclustertest.GetBinary(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%v printed:\n%s", arguments, output)
}

func getEagerDestageOptions() (options localcluster.Options) {
	options.Settings.Storage.Maintenance.DestageAge = time.Second
	options.Settings.Storage.Maintenance.CollectInterval = time.Second
	options.Settings.Storage.Maintenance.CollectGrace = time.Second
	return options
}

func waitUntilDestaged(t *testing.T, store *clientcore.Client) {
	t.Helper()
	// Values under 64 bytes stay inline.
	const maxInlineBytes = 100
	waitUntil(t, "the values are destaged", func() bool {
		usage, err := store.GetUsage(t.Context())
		return err == nil && usage.InlineBytes < maxInlineBytes
	})
}

func restartCluster(t *testing.T, c *localcluster.Cluster, options localcluster.Options) {
	t.Helper()
	require.NoError(t, c.Down(t.Context()))
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), options))
	require.NoError(t, c.Up(t.Context()))
}

func finalizeUpgrade(t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	waitUntil(t, "the upgrade is finalized", func() bool {
		return exec.CommandContext(t.Context(), localclustertest.GetBinary(t), "cluster", "finalize", "--dir", c.Directory).Run() == nil
	})
}

func TestRecordRelease(t *testing.T) {
	if *recordedName == "" {
		t.Skip("needs -record NAME")
	}
	c, backupPath := createCluster(t, getEagerDestageOptions()), filepath.Join(t.TempDir(), "backup")
	if *bootstrapBinary != "" {
		c.Binary = *bootstrapBinary
		require.NoError(t, errors.Join(c.Up(t.Context()), c.Down(t.Context())))
		c.Binary = localclustertest.GetBinary(t)
	}
	require.NoError(t, c.Up(t.Context()))
	if *shouldFinalize {
		finalizeUpgrade(t, c)
	}
	store := connect(t, c, 0)
	writeContents(t, store, destagedPrefix)
	waitUntilDestaged(t, store)
	restartCluster(t, c, localcluster.Options{})
	runCommand(t, "backup", "--config", c.GetAdminConfigPath(), "--prefix", destagedPrefix, backupPath)
	writeContents(t, store, checkpointedPrefix)
	// Reading fills the disk caches of site 0, and executors flush every 5 s.
	verifyContents(t, store, destagedPrefix)
	time.Sleep(15 * time.Second)
	writeContents(t, store, loggedPrefix)
	for _, site := range []string{"site:0", "site:1", "site:2"} {
		localclustertest.InjectFault(t, c, "kill", site)
	}
	writeArchive(t, c, filepath.Join("testdata", *recordedName+archiveSuffix))
	writeCompressedCopy(t, backupPath, filepath.Join("testdata", *recordedName+backupSuffix))
}

func TestReleasedDataOpensWhole(t *testing.T) {
	runForEachArchive(t, func(t *testing.T, archivePath string) {
		c := createCluster(t, localcluster.Options{})
		extractArchive(t, c, archivePath)
		require.NoError(t, c.Up(t.Context()))
		stores := []*clientcore.Client{connect(t, c, 0), connect(t, c, 1), connect(t, c, 2)}
		verifyAll := func(prefixes ...string) {
			t.Helper()
			for _, store := range stores {
				for _, prefix := range prefixes {
					verifyContents(t, store, prefix)
				}
			}
		}
		verifyAll(recordedPrefixes...)
		writeContents(t, stores[1], "new/")

		// The current code now destages the old records and reopens what it wrote.
		restartCluster(t, c, getEagerDestageOptions())
		waitUntilDestaged(t, stores[0])
		verifyStored := func(prefixes ...string) {
			t.Helper()
			runCommand(t, "fsck", "--verify", "--collect", "--config", c.GetAdminConfigPath())
			require.NoError(t, c.ClearCaches(t.Context()))
			verifyAll(append(prefixes, recordedPrefixes...)...)
		}
		verifyStored("new/")

		// Finalization starts the migrations of stored formats.
		finalizeUpgrade(t, c)
		writeContents(t, stores[2], "finalized/")
		waitUntilDestaged(t, stores[0])
		restartCluster(t, c, localcluster.Options{})
		verifyStored("new/", "finalized/")
	})
}
