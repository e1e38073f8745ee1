package history

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	shardBits      = 8
	shardCount     = 1 << shardBits
	maxChunkLength = 1024
	stageCount     = 64
)

// Keyed is a record of a Log.
type Keyed interface {
	// GetShardKey is equal for the records that must share a shard.
	GetShardKey() uint64
}

// Log is an append-only collection for tens of millions of records, in shards
// that can be processed independently. The zero Log is empty.
//
// A record first goes to any stage that is not in use, and to its shard only
// when the log is read. Appending straight to the shard would make every read
// of a hot key wait for one mutex.
type Log[T Keyed] struct {
	stages [stageCount]logStage[T]
	// recentStages holds pointers into stages, so that each processor keeps to one that is in its cache.
	recentStages sync.Pool
	shards       [shardCount]chunkList[T]
}

type logStage[T Keyed] struct {
	mutex  sync.Mutex
	chunks chunkList[T]
	_      [32]byte // fills the cache line
}

// chunkList grows without copying.
type chunkList[T any] [][]T

func (c *chunkList[T]) add(record T) {
	last := len(*c) - 1
	if last < 0 || len((*c)[last]) == cap((*c)[last]) {
		last++
		*c = append(*c, make([]T, 0, min(maxChunkLength, 4<<min(last, 16))))
	}
	(*c)[last] = append((*c)[last], record)
}

// Append adds a record. It is safe for concurrent use with itself only.
func (l *Log[T]) Append(record T) {
	stage, isRecent := l.recentStages.Get().(*logStage[T])
	if !isRecent {
		stage = &l.stages[rand.N(stageCount)]
	}
	for attempt := 0; !stage.mutex.TryLock(); attempt++ {
		stage = &l.stages[rand.N(stageCount)]
		if attempt == stageCount {
			stage.mutex.Lock()
			break
		}
	}
	stage.chunks.add(record)
	stage.mutex.Unlock()
	l.recentStages.Put(stage)
}

func (l *Log[T]) flushStages() {
	for index := range l.stages {
		for _, chunk := range l.stages[index].chunks {
			for _, record := range chunk {
				l.shards[record.GetShardKey()*0x9e3779b97f4a7c15>>(64-shardBits)].add(record)
			}
		}
		l.stages[index].chunks = nil
	}
}

// VisitShards calls visit in parallel with the records of each non-empty shard.
// Visit may modify and reorder them.
func (l *Log[T]) VisitShards(visit func(records []T)) {
	l.flushStages()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range l.shards {
		if chunks := &l.shards[index]; len(*chunks) > 0 {
			group.Go(func() error {
				if len(*chunks) > 1 {
					*chunks = [][]T{slices.Concat(*chunks...)}
				}
				visit((*chunks)[0])
				return nil
			})
		}
	}
	_ = group.Wait()
}

// TakeChunks empties the log and returns its records in no particular order, in
// slices of bounded length.
func (l *Log[T]) TakeChunks() (chunks [][]T) {
	l.flushStages()
	for index := range l.shards {
		for _, chunk := range l.shards[index] {
			chunks = slices.AppendSeq(chunks, slices.Chunk(chunk, maxChunkLength))
		}
		l.shards[index] = nil
	}
	return chunks
}
