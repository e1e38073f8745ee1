// Command datasize fills a cluster with small objects, and then times lookups and
// listings of random ones. It checks every answer.
//
//	go run ./tools/datasize -config cluster/client-0.yaml -first 0 -count 1000000
//
// With -first equal to -count it only measures.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/client"
)

const (
	directoryLength   = 100_000
	transactionLength = 500
	pageLength        = 100
	// valueSize is the smallest size that destaging moves to the block store.
	valueSize = 64
)

var (
	configPath     = flag.String("config", "", "client configuration file")
	nodeName       = flag.String("node", "", "send every request to this node")
	firstIndex     = flag.Int("first", 0, "number of objects that an earlier run loaded")
	objectCount    = flag.Int("count", 1_000_000, "number of objects after the load, a multiple of 100000")
	writerCount    = flag.Int("writers", 16, "transactions in flight during the load")
	destageTimeout = flag.Duration("destage-timeout", 0, "longest wait for all values to be destaged before measuring")
	requestCount   = flag.Int("requests", 3000, "requests of each measurement")
)

func formatDirectory(index int) string { return fmt.Sprintf("objects/%06d/", index/directoryLength) }

// formatKey returns a 31-byte key. The names in a directory arrive in random order.
func formatKey(index int) string {
	return fmt.Sprintf("%s%016x", formatDirectory(index), uint64(index)*0x9e3779b97f4a7c15)
}

func makeValue(index int) []byte { return fmt.Appendf(nil, "%0*d", valueSize, index) }

// writeObjects is idempotent, so it retries whatever the fault.
func writeObjects(ctx context.Context, store *client.Client, first int) (err error) {
	mutations := make([]client.Mutation, transactionLength)
	for offset := range mutations {
		mutations[offset] = client.Put(formatKey(first+offset), client.Bytes(makeValue(first+offset)))
	}
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_, err = store.Apply(ctx, mutations...)
		if !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknownOutcome) {
			break
		}
	}
	return err
}

func loadObjects(ctx context.Context, store *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(*writerCount)
	for index := *firstIndex; index < *objectCount && ctx.Err() == nil; index += transactionLength {
		if index%1_000_000 == 0 {
			log.Printf("writing object %d", index)
		}
		group.Go(func() error { return writeObjects(ctx, store, index) })
	}
	return group.Wait()
}

// measureRequests prints the latency of request for random objects, one at a time.
func measureRequests(name string, request func(index int) error) error {
	latencies := make([]time.Duration, *requestCount)
	for count := range latencies {
		index, start := rand.IntN(*objectCount), time.Now()
		if err := request(index); err != nil {
			return fmt.Errorf("%s of object %d: %w", name, index, err)
		}
		latencies[count] = time.Since(start).Round(time.Microsecond)
	}
	slices.Sort(latencies)
	fmt.Printf("%s: p50 %v, p99 %v\n", name, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	return nil
}

func measureCluster(ctx context.Context, store *client.Client) error {
	usage, err := store.GetUsage(ctx)
	for deadline := time.Now().Add(*destageTimeout); err == nil && usage.InlineBytes > 0 && time.Now().Before(deadline); usage, err = store.GetUsage(ctx) {
		time.Sleep(time.Second)
	}
	fmt.Printf("usage: %+v\n", usage)
	return errors.Join(err,
		measureRequests("lookup", func(index int) error {
			info, err := store.Stat(ctx, formatKey(index))
			if err == nil && info.Size != valueSize {
				return fmt.Errorf("size is %d, expected %d", info.Size, valueSize)
			}
			return err
		}),
		measureRequests("listing", func(index int) error {
			page, err := store.List(ctx, client.ListRequest{Prefix: formatDirectory(index), After: formatKey(index)[:30], Delimiter: "/", Limit: pageLength})
			if err == nil && (len(page.Entries) == 0 || page.Entries[0].Key != formatKey(index) || page.HasMore && len(page.Entries) != pageLength) {
				return fmt.Errorf("page of %d entries is short or does not start with the object", len(page.Entries))
			}
			return err
		}),
		measureRequests("read", func(index int) error {
			found, err := store.Get(ctx, formatKey(index))
			if err == nil && !bytes.Equal(found.Data, makeValue(index)) {
				return fmt.Errorf("content is %q, expected %q", found.Data, makeValue(index))
			}
			return err
		}))
}

func run(ctx context.Context) error {
	if *objectCount <= 0 || *objectCount%directoryLength != 0 || *firstIndex%directoryLength != 0 || *firstIndex < 0 || min(*writerCount, *requestCount) < 1 {
		return fmt.Errorf("-count=%d and -first=%d must be multiples of %d, and -count, -writers and -requests positive", *objectCount, *firstIndex, directoryLength)
	}
	config, err := client.LoadConfig(*configPath)
	if err != nil {
		return err
	}
	if *nodeName != "" {
		config.PinnedNodes = []string{*nodeName}
	}
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	if start := time.Now(); *firstIndex < *objectCount {
		if err := loadObjects(ctx, store); err != nil {
			return err
		}
		fmt.Printf("load: %.0f objects/s\n", float64(*objectCount-*firstIndex)/time.Since(start).Seconds())
	}
	return measureCluster(ctx, store)
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
