package service

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/watermark"
)

const (
	applyPartitionCount = 3
	applyKeyCount       = 100_000
	applyBatchInterval  = 4 * time.Millisecond
)

// applyRig runs one executor of each partition on Pebble, in simulated time.
type applyRig struct {
	*testing.B
	executors []*executor.Executor
	stable    watermark.Watermark
	now       time.Duration
	random    *rand.Rand
	zipf      *rand.Zipf
	keys      []string
	data      []byte
}

func newApplyRig(b *testing.B) *applyRig {
	rig := &applyRig{B: b, now: time.Second, random: rand.New(rand.NewPCG(1, 2)), data: make([]byte, 1<<20)}
	rig.zipf = rand.NewZipf(rig.random, 1.001, 1, applyKeyCount-1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(rig.data)
	stores := &pebbleStores{
		fs: vfs.Default, directory: b.TempDir(), cache: pebble.NewCache(defaultMemoryLimit / 16), logger: slog.New(slog.DiscardHandler),
	}
	b.Cleanup(stores.cache.Unref)
	for index := range applyPartitionCount {
		store, err := stores.Open(index)
		require.NoError(b, err)
		e, err := executor.Open(executor.Config{
			Partition: cluster.Partition{Index: index, Count: applyPartitionCount}, Store: store, Stable: &rig.stable,
			History: historyDuration, FlushInterval: flushInterval, CacheSize: defaultMemoryLimit / 16,
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, e.Close()) })
		rig.executors = append(rig.executors, e)
	}
	for index := range applyKeyCount {
		rig.keys = append(rig.keys, fmt.Sprintf("objects/%016x", uint64(index)*0x9e3779b97f4a7c15))
	}
	for index := 0; index < applyKeyCount; {
		rig.applyBatch(100, func(t *object.Transaction) {
			t.Mutations = append(t.Mutations, rig.newPut(rig.keys[index], 1024))
			index++
		})
	}
	rig.applyBatch(1, func(t *object.Transaction) {
		t.Mutations = append(t.Mutations, object.Mutation{Key: "stadium/map", Value: object.NewInlineValue(make([]byte, 16<<10))})
	})
	for range 3 * historyDuration / applyBatchInterval {
		rig.applyBatch(0, nil)
	}
	return rig
}

func (rig *applyRig) newPut(key string, size int) object.Mutation {
	offset := rig.random.IntN(len(rig.data) - size)
	return object.Mutation{Kind: object.Put, Key: key, Value: object.NewInlineValue(rig.data[offset : offset+size])}
}

func (rig *applyRig) newCreate(prefix string, size int) object.Mutation {
	return rig.newPut(fmt.Sprintf("%s%016x", prefix, rig.random.Uint64()), size)
}

// applyBatch encodes, decodes and applies count transactions that fill completes.
func (rig *applyRig) applyBatch(count int, fill func(*object.Transaction)) {
	rig.now += applyBatchInterval
	timestamp := object.NewTimestamp(rig.now)
	batch := make([]executor.Ordered, count)
	var draft object.Transaction
	for index := range batch {
		draft = object.Transaction{
			ID: object.TransactionID{rig.random.Uint64(), 1}, Deadline: timestamp.Add(15 * time.Second), WallTime: 1 << 60,
			Conditions: draft.Conditions[:0], Mutations: draft.Mutations[:0],
		}
		fill(&draft)
		size := 256
		for _, mutation := range draft.Mutations {
			size += int(mutation.Value.GetInlineSize())
		}
		ordered := &batch[index]
		if err := codec.Decode(codec.Append(make([]byte, 0, size), &draft), &ordered.Transaction); err != nil {
			rig.Fatal(err)
		}
		ordered.Version = timestamp.GetPosition(0, index)
		ordered.SetRoute(applyPartitionCount)
	}
	for _, e := range rig.executors {
		e.Receive(timestamp, batch)
		e.Enqueue([][]executor.Ordered{batch}, timestamp)
	}
	for isApplied := false; !isApplied; {
		isApplied = true
		for _, e := range rig.executors {
			if e.GetApplied() < timestamp {
				rig.runExecutor(e)
				isApplied = isApplied && e.GetApplied() == timestamp
			}
		}
	}
	rig.stable.Advance(timestamp)
	for index := 0; rig.now%(100*time.Millisecond) == 0 && index < len(rig.executors); index++ {
		require.NoError(rig, rig.executors[index].Maintain(rig.now, timestamp.Add(-historyDuration-flushInterval)))
	}
}

func (rig *applyRig) runExecutor(e *executor.Executor) {
	output, err := e.Run()
	// require.NoError would walk the stack at each call.
	if err != nil {
		rig.Fatal(err)
	}
	for _, other := range rig.executors {
		if other != e && other.GetApplied() < other.GetEnqueued() && len(output.Verdicts) > 0 {
			other.DeliverVerdicts(e.GetPartition().GetSlots(), append([]executor.Verdict(nil), output.Verdicts...))
		}
	}
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureSteps reports the CPU time of the whole process, which includes flushes,
// compactions and garbage collection, for each operation of step.
func (rig *applyRig) measureSteps(operationsPerStep int, step func()) {
	rig.ReportAllocs()
	start := getProcessTime(rig.B)
	for rig.Loop() {
		step()
	}
	rig.ReportMetric(float64(getProcessTime(rig.B)-start)/float64(rig.N*operationsPerStep), "cpu-ns/operation")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	rig.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
}

// BenchmarkApply gives the cost of a transaction to one executor of each of its
// partitions, encoding and decoding included. One iteration is a 4 ms batch, so
// use -benchtime 30000x to cover many checkpoints and compactions.
func BenchmarkApply(b *testing.B) {
	for _, test := range []struct {
		name        string
		batchLength int
		fill        func(*applyRig, *object.Transaction)
	}{
		{"empty", 0, nil},
		{"put", 15, func(rig *applyRig, t *object.Transaction) {
			t.Mutations = append(t.Mutations, rig.newPut(rig.keys[rig.zipf.Uint64()], 1024))
		}},
		{"put_or_delete", 16, func(rig *applyRig, t *object.Transaction) {
			mutation := rig.newPut(rig.keys[rig.random.IntN(applyKeyCount)], 1024)
			if rig.random.IntN(2) == 0 {
				mutation = object.Mutation{Kind: object.Delete, Key: mutation.Key}
			}
			t.Mutations = append(t.Mutations, mutation)
		}},
		{"booking", 5, func(rig *applyRig, t *object.Transaction) {
			key := rig.keys[rig.random.IntN(applyKeyCount)]
			t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfExists, Key: key})
			t.Mutations = append(t.Mutations, rig.newPut(key, 2048), rig.newCreate("bookings/", 1024))
		}},
		{"seat", 28, func(rig *applyRig, t *object.Transaction) {
			patch := object.Mutation{Kind: object.Patch, Key: "stadium/map", Number: 4 * rig.random.Int64N(4096), Value: object.NewInlineValue(binary.BigEndian.AppendUint32(nil, 0))}
			t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfBytes, Key: patch.Key, Number: patch.Number, Data: patch.Value[0].Data})
			t.Mutations = append(t.Mutations, patch, rig.newCreate("tickets/", 256))
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			rig := newApplyRig(b)
			rig.measureSteps(max(1, test.batchLength), func() {
				rig.applyBatch(test.batchLength, func(t *object.Transaction) { test.fill(rig, t) })
			})
		})
	}
}

// BenchmarkApplyMix is BenchmarkApply for the writes of workloads/metadata-mix.yaml at
// 20,000 commits per second. It reports the cost of one mutation. Use -benchtime 10000x.
func BenchmarkApplyMix(b *testing.B) {
	const rowCount, rowSize, batchLength = 400_000, 64, 80
	rig := newApplyRig(b)
	rows := make([]string, 0, rowCount)
	for len(rows) < rowCount {
		rig.applyBatch(100, func(t *object.Transaction) {
			rows = append(rows, fmt.Sprintf("rows/%012d", len(rows)))
			t.Mutations = append(t.Mutations, rig.newPut(rows[len(rows)-1], rowSize))
		})
	}
	isPut, eventCount := false, 0
	rig.measureSteps(2*batchLength, func() {
		rig.applyBatch(batchLength, func(t *object.Transaction) {
			isPut = !isPut
			if isPut {
				t.Mutations = append(t.Mutations, rig.newPut(rows[rig.random.IntN(rowCount)], rowSize))
				return
			}
			for range 2 {
				key := rows[rig.random.IntN(rowCount)]
				t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfExists, Key: key})
				t.Mutations = append(t.Mutations, rig.newPut(key, rowSize))
			}
			t.Mutations = append(t.Mutations, rig.newPut(fmt.Sprintf("events/%012d", eventCount), rowSize))
			eventCount++
		})
	})
}

// BenchmarkLookup reads keys that were last written before the last checkpoint.
func BenchmarkLookup(b *testing.B) {
	rig := newApplyRig(b)
	rig.measureSteps(100, func() {
		for range 100 {
			key := rig.keys[rig.zipf.Uint64()]
			e := rig.executors[cluster.GetPartition(key, applyPartitionCount)]
			if _, ok := e.TryLookup(key, rig.stable.Get()); !ok {
				e.Lookup(key, executor.Latest, rig.stable.Get(), func(_ *object.Record, err error) { require.NoError(b, err) })
			}
		}
	})
}

// BenchmarkList reads a page of 100 from one partition. With writes, 15 puts
// precede each page, and their cost is included.
func BenchmarkList(b *testing.B) {
	for _, putCount := range []int{0, 15} {
		b.Run(fmt.Sprint("puts=", putCount), func(b *testing.B) {
			rig := newApplyRig(b)
			rig.measureSteps(1, func() {
				rig.applyBatch(putCount, func(t *object.Transaction) {
					t.Mutations = append(t.Mutations, rig.newPut(rig.keys[rig.random.IntN(applyKeyCount)], 1024))
				})
				request := object.ListRequest{Prefix: "objects/", After: rig.keys[rig.random.IntN(applyKeyCount)], Limit: 100}
				rig.executors[0].List(request, "", rig.stable.Get(), func(read func()) { read() }, func(_ executor.PartialPage, err error) { require.NoError(b, err) })
			})
		})
	}
}
