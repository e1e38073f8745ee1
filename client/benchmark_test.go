package client_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

// openBenchmarkClient uses the cluster that TIERSTORE_CONFIG names, or an
// in-process one if it is unset.
func openBenchmarkClient(b *testing.B) *client.Client {
	if os.Getenv("TIERSTORE_CONFIG") == "" {
		return clienttest.New(b)
	}
	config, err := client.LoadConfig("")
	if err != nil {
		b.Fatal(err)
	}
	return clienttest.Connect(b, config)
}

func runOperation(b *testing.B, name string, size int, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(int64(size))
		for b.Loop() {
			if err := operation(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkBySize times each operation on one object, one call at a time.
func BenchmarkBySize(b *testing.B) {
	c, ctx, small := openBenchmarkClient(b), b.Context(), client.Bytes(make([]byte, 100))
	for _, size := range []int{100, 4 << 10, 64 << 10, 1 << 20, 32 << 20, 1 << 30} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			data, key, other := newRandomBytes(1, size), fmt.Sprint("benchmark/", size), "benchmark/other"
			readAll := func() error {
				reader, err := c.OpenReader(ctx, key)
				if err != nil {
					return err
				}
				defer reader.Close()
				return getError(reader.WriteTo(io.Discard))
			}
			runOperation(b, "put", size, func() error { return getError(c.Put(ctx, key, bytes.NewReader(data))) })
			b.Run("first_read", func(b *testing.B) {
				start := time.Now()
				if err := readAll(); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(time.Since(start)), "ns/op")
				b.ReportMetric(float64(size)/1e6/time.Since(start).Seconds(), "MB/s")
			})
			runOperation(b, "read", size, readAll)
			runOperation(b, "get", size, func() error { return getError(c.Get(ctx, key)) })
			runOperation(b, "stat", 0, func() error { return getError(c.Stat(ctx, key)) })
			runOperation(b, "range_100", 0, func() error { return getError(c.GetRange(ctx, key, rand.Int64N(int64(size-99)), 100)) })
			runOperation(b, "patch_100", 0, func() error { return getError(c.Apply(ctx, client.Patch(key, rand.Int64N(int64(size-99)), small))) })
			runOperation(b, "append_100", 0, func() error { return getError(c.Apply(ctx, client.Append(key, small))) })
			runOperation(b, "copy", 0, func() error { return getError(c.Copy(ctx, key, other)) })
			runOperation(b, "rename", 0, func() error {
				key, other = other, key
				return getError(c.Rename(ctx, other, key))
			})
			runOperation(b, "delete", 0, func() error { return getError(c.Apply(ctx, client.Delete(key), client.Delete(other))) })
		})
	}
}

// BenchmarkByKeyCount times the operations on many keys of 1 KiB.
func BenchmarkByKeyCount(b *testing.B) {
	c, ctx, data := openBenchmarkClient(b), b.Context(), newRandomBytes(1, 1<<10)
	for _, count := range []int{100, 1000, 10000} {
		prefix := fmt.Sprintf("benchmark/%d-keys/", count)
		var puts, deletes []client.Mutation
		var reads []client.ReadRequest
		for index := range count {
			key := fmt.Sprint(prefix, index)
			puts, deletes = append(puts, client.Put(key, client.Bytes(data))), append(deletes, client.Delete(key))
			reads = append(reads, client.ReadRequest{Key: key, Length: client.ToEnd})
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			runOperation(b, "put", 0, func() error { return getError(c.Apply(ctx, puts...)) })
			runOperation(b, "read", 0, func() error { return getError(c.ReadMany(ctx, reads...)) })
			runOperation(b, "list", 0, func() error { return getError(c.List(ctx, client.ListRequest{Prefix: prefix, Limit: count})) })
			runOperation(b, "update", 0, func() error {
				return getError(c.Update(ctx, func(tx *client.Tx) error {
					err := getError(tx.ReadMany(ctx, reads...))
					tx.Apply(puts...)
					return err
				}))
			})
			runOperation(b, "delete", 0, func() error { return getError(c.Apply(ctx, deletes...)) })
		})
	}
}

// BenchmarkParallelGet measures warm reads of 1 KiB at saturation.
func BenchmarkParallelGet(b *testing.B) {
	c, ctx := openBenchmarkClient(b), b.Context()
	keys, puts := make([]string, 1000), make([]client.Mutation, 1000)
	for index := range keys {
		keys[index] = fmt.Sprintf("benchmark/warm/%05d", index)
		puts[index] = client.Put(keys[index], client.Bytes(make([]byte, 1<<10)))
	}
	if _, err := c.Apply(ctx, puts...); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	b.SetParallelism(32)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := c.Get(ctx, keys[rand.IntN(len(keys))]); err != nil {
				b.Error(err)
			}
		}
	})
}
