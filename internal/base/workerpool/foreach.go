package workerpool

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ForEach calls task for each index below count, on at most limit goroutines. The
// first error ends the context of the other tasks and starts no further one.
func ForEach(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	if count == 1 {
		return task(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(count, limit) {
		group.Go(func() error {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				if err := task(ctx, index); err != nil {
					next.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
