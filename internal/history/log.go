package history

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	shardBits      = 8
	shardCount     = 1 << shardBits
	maxChunkLength = 4096
)

// Log is an append-only collection for tens of millions of records. Records
// with one key share a shard, so shards can be processed independently, and
// appending never copies earlier records. The zero Log is empty.
type Log[T any] struct{ shards [shardCount]logShard[T] }

type logShard[T any] struct {
	mutex  sync.Mutex
	chunks [][]T
	_      [32]byte // fills the cache line
}

// Append adds a record. It is safe for concurrent use with itself only.
func (l *Log[T]) Append(key uint64, record T) {
	shard := &l.shards[key*0x9e3779b97f4a7c15>>(64-shardBits)]
	shard.mutex.Lock()
	last := len(shard.chunks) - 1
	if last < 0 || len(shard.chunks[last]) == cap(shard.chunks[last]) {
		last++
		shard.chunks = append(shard.chunks, make([]T, 0, min(maxChunkLength, 4<<min(last, 16))))
	}
	shard.chunks[last] = append(shard.chunks[last], record)
	shard.mutex.Unlock()
}

// VisitShards calls visit in parallel with the records of each non-empty shard.
// Visit may modify and reorder them.
func (l *Log[T]) VisitShards(visit func(records []T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range l.shards {
		if shard := &l.shards[index]; len(shard.chunks) > 0 {
			group.Go(func() error {
				if len(shard.chunks) > 1 {
					shard.chunks = [][]T{slices.Concat(shard.chunks...)}
				}
				visit(shard.chunks[0])
				return nil
			})
		}
	}
	_ = group.Wait()
}

// TakeChunks empties the log and returns its records in no particular order.
func (l *Log[T]) TakeChunks() (chunks [][]T) {
	for index := range l.shards {
		chunks = append(chunks, l.shards[index].chunks...)
		l.shards[index].chunks = nil
	}
	return chunks
}
