package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	storage "tierstore.example/tierstore/internal/storage/service"
	"tierstore.example/tierstore/internal/test/polltest"
)

// newlineHook is called for the newline after the progress bar, which warmup prints between its first two passes.
type newlineHook func()

func (h newlineHook) Write(data []byte) (int, error) {
	if string(data) == "\n" {
		h()
	}
	return len(data), nil
}

// warmUpWithPausedHome pauses a node for the first pass of a warmup with flags.
// It returns the number of objects whose home is that node, and how many of them the node then caches.
func warmUpWithPausedHome(t *testing.T, flags ...string) (homeCount, cachedCount int) {
	const objectCount, homeName = 300, "s0n1"
	var options localcluster.Options
	options.Settings.Storage.Maintenance.DestageAge = time.Second
	c := localclustertest.Start(t, options)
	config, err := clientcore.LoadConfig(c.GetClientConfigPath(0))
	require.NoError(t, err)
	config.Timeout = time.Minute
	store, poller := clienttest.Connect(t, config), polltest.Poller{Timeout: time.Minute, Interval: 200 * time.Millisecond}
	visitKeys := func(visit func(index int, key string) error) {
		var group errgroup.Group
		group.SetLimit(32)
		for index := range objectCount {
			group.Go(func() error {
				return clientcore.RetryOverloaded(t.Context(), func() error { return visit(index, fmt.Sprint("objects/", index)) })
			})
		}
		require.NoError(t, group.Wait())
	}
	countObjects := func() (homeCount, cachedCount int) {
		var locations [objectCount]storage.Locations
		visitKeys(func(index int, key string) error {
			located, err := store.Locate(t.Context(), key)
			if err != nil {
				return err
			}
			return json.Unmarshal(located.Content, &locations[index])
		})
		for _, location := range locations {
			for _, node := range location.Nodes {
				if node.Node == homeName && node.HomeBytes > 0 {
					homeCount++
					if max(node.MemoryBytes, node.DiskBytes) >= node.HomeBytes {
						cachedCount++
					}
				}
			}
		}
		return homeCount, cachedCount
	}
	visitKeys(func(_ int, key string) error {
		_, err := store.PutBytes(t.Context(), key, make([]byte, 4000))
		return err
	})
	poller.WaitUntil(t, "no bytes are inline", func() bool {
		usage, err := store.GetUsage(t.Context())
		return err == nil && usage.ObjectBytes > 0 && usage.InlineBytes == 0
	})

	localclustertest.InjectFault(t, c, localcluster.ActionPause, "node:"+homeName)
	root := newRootCommand()
	// The paused node executes the reads in its sockets when it resumes, so few may be in flight.
	root.SetArgs(append([]string{"warmup", "objects/", "--progress", "--parallel", "1", "--timeout", "1m", "--config", c.GetClientConfigPath(0)}, flags...))
	root.SetOut(io.Discard)
	root.SetErr(newlineHook(func() {
		require.NoError(t, c.Heal(t.Context()))
		// The command's client probes an unhealthy node every 100 ms, and does not export the result.
		time.Sleep(time.Second)
		homeCount, cachedCount := countObjects()
		require.Less(t, 2*cachedCount, homeCount, "twice the objects that %s caches after the first pass", homeName)
	}))
	require.NoError(t, root.ExecuteContext(t.Context()))
	homeCount, cachedCount = countObjects()
	t.Logf("%s caches %d of its %d objects", homeName, cachedCount, homeCount)
	return homeCount, cachedCount
}

func TestWarmupLoadsHomeThatMissedFirstPass(t *testing.T) {
	t.Parallel()
	homeCount, cachedCount := warmUpWithPausedHome(t, "--prefer-node", "s0n1")
	require.Equal(t, homeCount, cachedCount, "objects that the home caches")
}

// A second read would hit the copies that the first left on s0n0, and never reach the home.
func TestWarmupThroughOtherNodeLoadsHomeThatMissedFirstPass(t *testing.T) {
	t.Parallel()
	homeCount, cachedCount := warmUpWithPausedHome(t, "--prefer-node", "s0n0")
	require.Equal(t, homeCount, cachedCount, "objects that the home caches")
}

func TestWarmupFailsIfTheObjectsExceedTheCaches(t *testing.T) {
	t.Parallel()
	var options localcluster.Options
	options.Settings.MemoryCache, options.Settings.DiskCache = new(yamlfile.Size(1<<20)), new(yamlfile.Size(1<<20))
	c := localclustertest.Start(t, options)
	objectShell{t, c.GetClientConfigPath(0)}.runCommand(nil, strings.Repeat("content.", 2<<20), "put", "key", "--timeout", "1m")
	root := newRootCommand()
	root.SetArgs([]string{"warmup", "", "--timeout", "1m", "--config", c.GetClientConfigPath(0)})
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "caches do not keep")
}
