package mount

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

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
}

func getSharedCluster(t testing.TB) *localcluster.Cluster {
	skipWithoutFUSE(t)
	if sharedCluster.cluster == nil {
		sharedCluster.directory = must(os.MkdirTemp("", "tierstore-mount-cluster-"))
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
	return errors.Join(sharedCluster.cluster.Down(context.Background()), os.RemoveAll(sharedCluster.directory))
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
