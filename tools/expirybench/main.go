// Command expirybench times a TTL through each interface, and how long after its deadline another site sees the delete.
// With -keys it instead makes that many keys expire at once, and times their deletion.
//
//	tierstore dev up --dir cluster --mount --detach
//	go run ./tools/expirybench cluster
//	go run ./tools/expirybench -keys 1000000 -after 60s cluster
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

const prefix, ttlAttribute = "expirybench/", "user.tierstore.ttl"

var (
	keyCount    = flag.Int("keys", 0, "keys that expire at once")
	ttl         = flag.Duration("after", 3*time.Second, "TTL, or with -keys the time from the start to the common deadline")
	repeatCount = flag.Int("repeats", 100, "calls of each operation")
	value       = make([]byte, 100)
)

func main() {
	flag.Parse()
	if flag.NArg() != 1 || *repeatCount < 1 {
		log.Fatal("usage: expirybench [flags] CLUSTER_DIRECTORY")
	}
	if err := measure(context.Background(), flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context, directory string) error {
	writer, err := client.Open(filepath.Join(directory, "client-1.yaml"))
	if err != nil {
		return err
	}
	defer writer.Close()
	reader, err := client.Open(filepath.Join(directory, "client-2.yaml"))
	if err != nil {
		return err
	}
	defer reader.Close()
	if *keyCount > 0 {
		return measureMassExpiry(ctx, writer, reader)
	}
	return errors.Join(measureDelays(ctx, writer, reader), measureCalls(ctx, writer, filepath.Join(directory, "mnt/1")))
}

func printDurations(name string, durations []time.Duration) {
	slices.Sort(durations)
	getMilliseconds := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
	fmt.Printf("%s, ms: min %.2f p50 %.2f p99 %.2f max %.2f\n", name, getMilliseconds(0), getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}

// watchDeletions calls visit for the deletes of count keys.
func watchDeletions(ctx context.Context, watcher *client.Watcher, count int, visit func(key string)) error {
	for count > 0 {
		batch, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range batch.Events {
			if event.IsDelete {
				count--
				visit(event.Key)
			}
		}
	}
	return nil
}

// measureDelays counts each TTL from the acknowledgement of its put.
func measureDelays(ctx context.Context, writer, reader *client.Client) error {
	watcher, err := reader.Watch(ctx, prefix, 0)
	if err != nil {
		return err
	}
	deadlines, deletedAt := make(map[string]time.Time), make(map[string]time.Time)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return watchDeletions(ctx, watcher, *repeatCount, func(key string) { deletedAt[key] = time.Now() })
	})
	group.Go(func() error {
		for index := range *repeatCount {
			key := fmt.Sprint(prefix, index)
			if _, err := writer.Apply(ctx, client.Put(key, client.Bytes(value)).WithTTL(*ttl)); err != nil {
				return err
			}
			deadlines[key] = time.Now().Add(*ttl)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	var delays []time.Duration
	for key, deadline := range deadlines {
		delays = append(delays, deletedAt[key].Sub(deadline))
	}
	printDurations("from the deadline to the delete event", delays)
	return nil
}

func measureCalls(ctx context.Context, store *client.Client, mountPath string) error {
	const key = prefix + "hold"
	path := filepath.Join(mountPath, key)
	apply := func(mutation client.Mutation) func() error {
		return func() error {
			_, err := store.Apply(ctx, mutation)
			return err
		}
	}
	calls := []struct {
		name string
		run  func() error
	}{
		{"client put", apply(client.Put(key, client.Bytes(value)))},
		{"client put with a TTL", apply(client.Put(key, client.Bytes(value)).WithTTL(time.Hour))},
		{"client SetTTL", apply(client.SetTTL(key, time.Hour))},
		{"client ClearTTL", apply(client.ClearTTL(key))},
		{"mount rewrite", func() error { return os.WriteFile(path, value, 0o600) }},
		{"mount rewrite with fsetxattr", func() error { return writeFileWithTTL(path) }},
		{"mount setxattr", func() error { return unix.Setxattr(path, ttlAttribute, []byte("1h"), 0) }},
		{"mount getxattr", func() error {
			_, err := unix.Getxattr(path, ttlAttribute, make([]byte, 32))
			return err
		}},
		{"mount removexattr", func() error { return unix.Removexattr(path, ttlAttribute) }},
	}
	durations := make([][]time.Duration, len(calls))
	for range *repeatCount {
		for index, call := range calls {
			start := time.Now()
			if err := call.run(); err != nil {
				return fmt.Errorf("%s: %w", call.name, err)
			}
			durations[index] = append(durations[index], time.Since(start))
		}
	}
	for index, call := range calls {
		printDurations(call.name, durations[index])
	}
	return nil
}

func writeFileWithTTL(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(value)
	return errors.Join(err, unix.Fsetxattr(int(file.Fd()), ttlAttribute, []byte("1h"), 0), file.Close())
}

func measureMassExpiry(ctx context.Context, writer, reader *client.Client) error {
	const batchLength, concurrency = 1000, 4
	deadline := time.Now().Add(*ttl)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for first := 0; first < *keyCount; first += batchLength {
		group.Go(func() error {
			var puts []client.Mutation
			for index := first; index < min(first+batchLength, *keyCount); index++ {
				puts = append(puts, client.Put(fmt.Sprint(prefix, index), client.Bytes(value)).WithTTL(time.Until(deadline)))
			}
			_, err := writer.Apply(ctx, puts...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	watcher, err := reader.Watch(ctx, prefix, 0)
	if err != nil {
		return err
	}
	fmt.Printf("loaded %d keys, which expire at Unix time %d, in %.1f s\n", *keyCount, deadline.Unix(), time.Until(deadline).Seconds())
	var delays []time.Duration
	if err := watchDeletions(ctx, watcher, *keyCount, func(string) { delays = append(delays, time.Since(deadline)) }); err != nil {
		return err
	}
	printDurations("from the common deadline to the delete event", delays)
	return nil
}
