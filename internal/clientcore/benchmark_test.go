package clientcore_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// openBenchmarkClient uses the cluster that TIERSTORE_CONFIG names, or an
// in-process one if it is unset.
func openBenchmarkClient(b *testing.B) *clientcore.Client {
	if os.Getenv("TIERSTORE_CONFIG") == "" {
		return clienttest.New(b)
	}
	config, err := clientcore.LoadConfig("")
	if err != nil {
		b.Fatal(err)
	}
	return clienttest.Connect(b, config)
}

// BenchmarkParallelGet measures warm reads of 1 KiB at saturation.
func BenchmarkParallelGet(b *testing.B) {
	c, ctx := openBenchmarkClient(b), b.Context()
	keys, puts := make([]string, 1000), make([]clientcore.Mutation, 1000)
	for index := range keys {
		keys[index] = fmt.Sprintf("benchmark/warm/%05d", index)
		puts[index] = clientcore.Put(keys[index], clientcore.Bytes(make([]byte, 1<<10)))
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
