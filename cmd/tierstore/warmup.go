package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/server/admin"
)

// warmupRangeSize is the most bytes that one request of a warmup reads.
const warmupRangeSize = 1 << 20

func newWarmupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "warmup PREFIX",
		Short: "Load the objects under a prefix into the caches of the client's site",
		Long: `Reads every object whose key starts with PREFIX, which leaves its bytes at their
homes in the site that the configuration names. It then asks the homes, and loads
what they lack, until they have everything. It fails if a home stays unreachable,
or if the objects exceed the site's caches.`,
		Example: `  tierstore warmup seatmaps/ --config deployment/client-2.yaml
  tierstore warmup '' --parallel 16`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeKey,
	}
	showsProgress := addProgressFlag(command)
	parallelCount := command.Flags().Int("parallel", 64, "reads in flight")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) error {
		if *parallelCount < 1 {
			return fmt.Errorf("--parallel is %d, expected at least 1: %w", *parallelCount, clientcore.ErrInvalid)
		}
		start := time.Now()
		job := warmup{store: store, prefix: arguments[0], bar: newByteProgressBar(command, *showsProgress)}
		err := job.run(command.Context(), *parallelCount, job.readRange)
		endProgressBar(command, job.bar, *showsProgress, err)
		if err == nil {
			err = job.repeatUntilCached(command.Context(), *parallelCount, newByteProgressBar(command, false))
		}
		if err != nil {
			return err
		}
		cachedBytes := job.tierBytes[object.TierMemory].Load() + job.tierBytes[object.TierDisk].Load() + job.tierBytes[object.TierNeighbor].Load()
		_, err = fmt.Fprintf(command.OutOrStdout(), "%d objects in %v: %s fetched, %s already cached, prefetched or inline\n",
			job.objectCount, time.Since(start).Round(time.Millisecond), admin.FormatBytes(job.getFetchedBytes()), admin.FormatBytes(cachedBytes))
		return err
	}, omitOtherSites)
}

// omitOtherSites forbids failover, which would load the caches of another site.
func omitOtherSites(config *clientcore.Config) {
	config.Nodes = slices.DeleteFunc(config.Nodes, func(node clientcore.Node) bool { return node.Site != config.Site })
}

// warmup reads the objects under a prefix and discards their bytes.
type warmup struct {
	store       *clientcore.Client
	prefix      string
	bar         *progressbar.ProgressBar
	objectCount int
	// cutoff, unless zero, excludes the objects that changed after it from tierBytes.
	cutoff    object.Timestamp
	tierBytes [object.TierCount]atomic.Int64
}

func (w *warmup) getFetchedBytes() int64 {
	return w.tierBytes[object.TierRemote].Load() + w.tierBytes[object.TierDurable].Load()
}

// repeatUntilCached returns nil after a pass in which no home lacked a byte of an object that
// has not changed meanwhile. A read may have used a substitute for a silent home, and a cache
// may have refused or evicted the bytes.
func (w *warmup) repeatUntilCached(ctx context.Context, parallelCount int, bar *progressbar.ProgressBar) error {
	// The command fails after maxSlowPassCount passes that each reduce the missing bytes by less than a quarter.
	const maxSlowPassCount = 3
	clusterVersion, err := w.store.GetClusterVersion(ctx)
	if err != nil {
		return err
	}
	cutoff, err := w.store.GetLogTime(ctx)
	if err != nil {
		return err
	}
	previousBytes := int64(math.MaxInt64)
	for slowPassCount := 0; slowPassCount < maxSlowPassCount; {
		pass := warmup{store: w.store, prefix: w.prefix, bar: bar, cutoff: cutoff}
		load := pass.loadHomes
		if clusterVersion < protocol.V5 {
			load = pass.readRange
		}
		err := pass.run(ctx, parallelCount, load)
		missingBytes := pass.getFetchedBytes()
		if err != nil || missingBytes == 0 {
			return err
		}
		if missingBytes > previousBytes/4*3 {
			slowPassCount++
		}
		previousBytes = missingBytes
	}
	return fmt.Errorf("the site's caches do not keep %s of prefix %q; choose a narrower prefix, or raise memory_cache or disk_cache",
		admin.FormatBytes(previousBytes), w.prefix)
}

// run lists twice, first for the total, so that its memory does not grow with the keys.
func (w *warmup) run(ctx context.Context, parallelCount int, load func(ctx context.Context, key string, offset int64) error) error {
	var totalBytes int64
	for entry, err := range w.store.ListAll(ctx, clientcore.ListRequest{Prefix: w.prefix}) {
		if err != nil {
			return err
		}
		totalBytes += entry.Size
	}
	w.bar.AddMax64(totalBytes)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for entry, err := range w.store.ListAll(ctx, clientcore.ListRequest{Prefix: w.prefix}) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if !object.IsDirectory(entry.Key) {
			w.objectCount++
		}
		for offset := int64(0); offset < entry.Size && ctx.Err() == nil; offset += warmupRangeSize {
			group.Go(func() error {
				return clientcore.RetryOverloaded(ctx, func() error { return load(ctx, entry.Key, offset) })
			})
		}
	}
	return group.Wait()
}

func (w *warmup) readRange(ctx context.Context, key string, offset int64) error {
	result, err := w.store.GetRange(ctx, key, offset, warmupRangeSize)
	if errors.Is(err, clientcore.ErrNotFound) {
		return nil // The object was deleted after it was listed.
	}
	if w.cutoff == 0 || result.Version <= w.cutoff {
		w.tierBytes[result.Tier].Add(int64(len(result.Data)))
	}
	_ = w.bar.Add(len(result.Data)) // An object that grew only overfills the bar.
	return err
}

func (w *warmup) loadHomes(ctx context.Context, key string, offset int64) error {
	reply, err := w.store.LoadHomes(ctx, key, offset, warmupRangeSize)
	if reply.Revision <= w.cutoff {
		w.tierBytes[object.TierDurable].Add(reply.MissingBytes)
	}
	return err
}
