package expiry

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	// One transaction deletes up to batchLength keys. A partition starts one each batchInterval and has up to
	// baseConcurrency in flight, so slower commits slow it down. journal/expiry.md has the measurements.
	batchLength, batchInterval, baseConcurrency = 64, 25 * time.Millisecond, 2
	// Each speedupDelay for which a pass has run adds that pace once more, up to maxSpeedup times.
	// Otherwise a sustained rate of writes above it would grow the backlog without a bound.
	speedupDelay, maxSpeedup = time.Minute, 32
	retryDelay               = 200 * time.Millisecond
	// While a pass is more than recentWindow behind, each tick also deletes one batch from the last recentWindow.
	recentWindow = time.Second
)

// partitionTask deletes the expired objects of one executor.
type partitionTask struct {
	service  *Service
	executor *executor.Executor
	// isEnded says that the executor is no longer the first of its partition.
	isEnded atomic.Bool
	// isDeletingRecent says that deleteRecent runs.
	isDeletingRecent atomic.Bool

	mutex     sync.Mutex
	isRunning bool
	// Invariant: each deadline in the index is at least next, is in the range of the running pass, has a committed
	// delete, or awaits TakeEarliestDeadline. Otherwise its object would stay until another executor takes over.
	next object.Timestamp
	// position is the deadline that the running pass has reached.
	position object.Timestamp
}

// startPassIfDue returns the earliest deadline that remains to be handled, or executor.Latest.
func (p *partitionTask) startPassIfDue(ctx context.Context, now object.Timestamp) object.Timestamp {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.next = min(p.next, p.executor.TakeEarliestDeadline())
	if start, through := p.next, now.Add(-stampMargin); !p.isRunning && start <= through {
		p.isRunning, p.next, p.position = true, executor.Latest, executor.Latest
		p.service.tasks.Go(func() { p.runPass(ctx, start, through) })
	}
	if !p.isRunning {
		return p.next
	}
	if through := now.Add(-stampMargin); p.position < through.Add(-recentWindow) && p.isDeletingRecent.CompareAndSwap(false, true) {
		p.service.tasks.Go(func() { p.deleteRecent(ctx, through) })
	}
	return min(p.next, p.position)
}

// deleteRecent keeps a backlog from delaying the objects that are due after it. A later pass covers whatever it misses.
func (p *partitionTask) deleteRecent(ctx context.Context, through object.Timestamp) {
	defer p.isDeletingRecent.Store(false)
	page, _ := p.executor.ScanDeadlines(through.Add(-recentWindow), through).ReadPage(batchLength)
	if deletions := p.selectDeletions(page); len(deletions) > 0 {
		_ = p.commitDeletions(ctx, deletions)
	}
}

func (p *partitionTask) commitDeletions(ctx context.Context, deletions []object.Mutation) error {
	err := p.service.commitDeletions(ctx, nil, deletions, namespace.PruneRule{})
	if err == nil {
		p.service.deletionCount.WithLabelValues("ttl").Add(float64(len(deletions)))
	}
	return err
}

func (p *partitionTask) setPosition(deadline object.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.position = deadline
}

// repeatFrom makes the next pass cover deadline.
func (p *partitionTask) repeatFrom(deadline object.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.next = min(p.next, deadline)
}

// runPass handles the deadlines from start to through.
func (p *partitionTask) runPass(ctx context.Context, start, through object.Timestamp) {
	if err := p.deleteRange(ctx, start, through); err != nil {
		p.repeatFrom(start)
		p.service.logFailure(ctx, err)
		_ = clock.Sleep(ctx, retryDelay)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = false
}

func (p *partitionTask) deleteRange(ctx context.Context, start, through object.Timestamp) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A transaction takes a share of slots that falls with the speedup.
	const slotCount = baseConcurrency * maxSpeedup
	slots := semaphore.NewWeighted(slotCount)
	var commits sync.WaitGroup
	startedAt := clock.Now()
	searchedAt := startedAt
	scan := p.executor.ScanDeadlines(start, through)
	for ctx.Err() == nil && !p.isEnded.Load() {
		page, err := scan.ReadPage(batchLength)
		if len(page) == 0 {
			p.repeatFrom(scan.GetFollowing())
			commits.Wait()
			return cmp.Or(err, context.Cause(ctx))
		}
		p.setPosition(page[0].GetDeadline())
		deletions, pause := p.selectDeletions(page), searchPauseFactor*(clock.Now()-searchedAt)
		speedup := min(1+(searchedAt-startedAt)/speedupDelay, maxSpeedup)
		if share := maxSpeedup / int64(speedup); len(deletions) > 0 && slots.Acquire(ctx, share) == nil {
			commits.Go(func() {
				defer slots.Release(share)
				if err := p.commitDeletions(ctx, deletions); err != nil {
					cancel(err)
				}
			})
			pause = max(pause, batchInterval*time.Duration(len(deletions))/batchLength/speedup)
		}
		_ = clock.Sleep(ctx, pause)
		searchedAt = clock.Now()
	}
	commits.Wait()
	return context.Cause(ctx)
}

// selectDeletions returns the deletes of the entries of page whose time has really passed. A later pass covers the others.
func (p *partitionTask) selectDeletions(page []executor.Deadline) (deletions []object.Mutation) {
	for index := range page {
		if entry := &page[index]; p.service.elapsed.hasElapsed(entry.Expiry) {
			deletions = append(deletions, object.NewExpiryDeletion(entry.Key, entry.Start))
		} else {
			p.repeatFrom(entry.GetDeadline())
		}
	}
	return deletions
}
