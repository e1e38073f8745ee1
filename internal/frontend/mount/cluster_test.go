package mount

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

var roundTrip = flag.Duration("round-trip", 4*time.Millisecond, "round trip between the sites of the shared cluster")

// sharedCluster is nine real processes. Each test uses a prefix of its own and
// injects no fault into it.
var sharedCluster struct {
	directory string
	cluster   *localcluster.Cluster
	// removeDirectory is also implied by the exit of the process.
	removeDirectory func() error
}

// startDirectoryRemover starts a process that removes directory at the call of remove, or when this
// process exits without it. A panic or a timeout skips the end of TestMain, and the directory is in memory.
func startDirectoryRemover(directory string) (remove func() error) {
	// The nodes die with this process, and may create a file during the first attempt.
	remover := exec.Command("sh", "-c", `read -r line; rm -rf "$0" || { sleep 1; rm -rf "$0"; }`, directory)
	// A terminal's SIGINT must not end it.
	remover.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	input := must(remover.StdinPipe())
	must(0, remover.Start())
	return func() error { return errors.Join(input.Close(), remover.Wait()) }
}

func getSharedCluster(t testing.TB) *localcluster.Cluster {
	skipWithoutFUSE(t)
	if sharedCluster.cluster == nil {
		sharedCluster.directory = must(os.MkdirTemp(localclustertest.GetParentDirectory(), "tierstore-mount-cluster-"))
		sharedCluster.removeDirectory = startDirectoryRemover(sharedCluster.directory)
		options := localcluster.Options{RoundTrips: [3]time.Duration{*roundTrip, *roundTrip, *roundTrip}}
		sharedCluster.cluster = must(localcluster.Create(sharedCluster.directory, localclustertest.GetBinary(t), options))
		check(t, sharedCluster.cluster.Up(context.Background()))
	}
	return sharedCluster.cluster
}

func stopSharedCluster() error {
	if sharedCluster.cluster == nil {
		return nil
	}
	return errors.Join(sharedCluster.cluster.Down(context.Background()), sharedCluster.removeDirectory())
}

// startSiteMounts mounts a new prefix of the shared cluster in the first siteCount sites.
func startSiteMounts(t *testing.T, siteCount int, flags ...string) (mounts []*testMount) {
	cluster, prefix := getSharedCluster(t), fmt.Sprintf("%s-%x/", t.Name(), rand.Uint32())
	for site := range siteCount {
		m := startMount(t, cluster.GetSiteOnlyConfigPath(site), append([]string{"-prefix", prefix}, flags...)...)
		m.prefix, mounts = prefix, append(mounts, m)
	}
	return mounts
}

// startMounts returns mounts in two sites and a client in the third.
func startMounts(t *testing.T) (first, second *testMount, store *clientcore.Client) {
	mounts := startSiteMounts(t, 2)
	store = must(clientcore.Open(sharedCluster.cluster.GetSiteOnlyConfigPath(2)))
	t.Cleanup(func() { _ = store.Close() })
	return mounts[0], mounts[1], store
}
