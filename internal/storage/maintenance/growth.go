package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	maxTrackedKeys        = 4096
	maxQueuedGrownKeys    = 256
	maxRunningKeyDestages = 8
	// A key is examined after this node has written growthCheckSize bytes to it.
	// Every write also counts as writeOverhead bytes, for the extents that it adds.
	growthCheckSize = 256 << 10
	writeOverhead   = 1 << 10
	// grownInlineSize is the inline size from which an examined key is destaged.
	grownInlineSize = object.MaxRecordInlineSize / 8
)

// errDefragmenting says that a round has left an object near its limit of extents, and that another follows.
var errDefragmenting = fmt.Errorf("the object has more than %d extents, which are being merged: %w", maxToleratedExtentCount, object.ErrOverloaded)

// growthTracker finds the keys that appends and patches could push to a
// per-record limit long before their partition's destager would reach them.
type growthTracker struct {
	grownKeys chan string

	mutex        sync.Mutex
	writtenBytes map[string]int
}

// NoteGrowth records an applied append or patch of inlineBytes. It never blocks.
func (s *Service) NoteGrowth(key string, inlineBytes int) {
	t := &s.growth
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.writtenBytes == nil || len(t.writtenBytes) == maxTrackedKeys {
		t.writtenBytes = make(map[string]int)
	}
	t.writtenBytes[key] += inlineBytes + writeOverhead
	if t.writtenBytes[key] < growthCheckSize {
		return
	}
	select {
	case t.grownKeys <- key:
		delete(t.writtenBytes, key)
	default:
	}
}

func (s *Service) runGrowthWorker(ctx context.Context) {
	for {
		select {
		case key := <-s.growth.grownKeys:
			switch err := s.destageKey(ctx, key, grownInlineSize); {
			case errors.Is(err, errDefragmenting):
				s.NoteGrowth(key, growthCheckSize)
			case err != nil && ctx.Err() == nil && !errors.Is(err, object.ErrTooLarge):
				s.config.Logger.Warn("destaging a growing object failed", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// DestageKey moves the inline bytes of key to the block store and merges its short
// extents, so that a write that hit a per-record limit can be retried. It fails with ErrOverloaded
// while the merging goes on, and with ErrTooLarge if no extents are short enough.
func (s *Service) DestageKey(ctx context.Context, key string) error {
	return s.destageKey(ctx, key, 1)
}

// destageKey has the owner of key do the work, or does it here if the owner cannot.
// It coalesces concurrent calls. Their work outlives a cancelled caller.
func (s *Service) destageKey(ctx context.Context, key string, minInlineSize int64) error {
	err := awaitDestage(ctx, minInlineSize, func() <-chan singleflight.Result {
		return s.forwardFlights.DoChan(key, func() (any, error) {
			if isDone, err := s.destageAtOwner(s.lifetime, key, minInlineSize); isDone {
				return minInlineSize, err
			}
			return minInlineSize, s.destageLocally(s.lifetime, key, minInlineSize)
		})
	})
	if err != nil {
		return fmt.Errorf("destage key %q: %w", key, err)
	}
	return nil
}

func (s *Service) destageLocally(ctx context.Context, key string, minInlineSize int64) error {
	return awaitDestage(ctx, minInlineSize, func() <-chan singleflight.Result {
		return s.startKeyTask(&s.destageFlights, key, func() (any, error) {
			return minInlineSize, s.rewriteKey(s.lifetime, key, minInlineSize)
		})
	})
}

// awaitDestage joins flights, whose value is their minInlineSize, until one fails or has covered minInlineSize.
func awaitDestage(ctx context.Context, minInlineSize int64, joinFlight func() <-chan singleflight.Result) error {
	for {
		select {
		case result := <-joinFlight():
			if result.Err != nil {
				return result.Err
			}
			// A shared call with a higher threshold may have done nothing.
			if threshold, _ := result.Val.(int64); threshold <= minInlineSize {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startKeyTask runs task, unless flights already has one for key. The result need not be received.
func (s *Service) startKeyTask(
	flights *singleflight.Group, key string, task func() (any, error),
) <-chan singleflight.Result {
	return flights.DoChan(key, func() (any, error) {
		select {
		case s.keySlots <- struct{}{}:
			defer func() { <-s.keySlots }()
			return task()
		default:
			return nil, fmt.Errorf("%d keys are being rewritten: %w", maxRunningKeyDestages, object.ErrOverloaded)
		}
	})
}

func (s *Service) rewriteKey(ctx context.Context, key string, minInlineSize int64) error {
	record, err := s.config.Metadata.Peek(ctx, key)
	if err == nil && record.GetInlineSize() >= minInlineSize {
		err = s.commitPlan(ctx, key, record, object.SelectInline, planDestage)
	}
	if err != nil || !isFragmented(record) {
		return err
	}
	// Writers wait for defragmentation only if the object is about to reach its limit.
	results := s.startKeyTask(&s.defragmentFlights, key, func() (any, error) { return nil, s.defragmentKey(ctx, key) })
	if record.GetExtentCount() > maxToleratedExtentCount {
		return (<-results).Err
	}
	return nil
}

// defragmentKey runs one round, and has a growth worker start the next if that is needed.
func (s *Service) defragmentKey(ctx context.Context, key string) error {
	record, err := s.config.Metadata.Peek(ctx, key)
	if err != nil || !isFragmented(record) {
		return err
	}
	rewriteCount := 0
	err = s.commitPlan(ctx, key, record, object.SelectDensest, func(key string, record *object.Record, span object.Span) []rewrite {
		rewrites := planDefragment(key, record, span)
		rewriteCount += len(rewrites)
		return rewrites
	})
	if err != nil {
		return err
	}
	if rewriteCount == 0 {
		return fmt.Errorf("no two adjacent ones of %d extents fit a block: %w", record.GetExtentCount(), object.ErrTooLarge)
	}
	// A flight that has not ended would absorb the next round.
	s.defragmentFlights.Forget(key)
	s.NoteGrowth(key, growthCheckSize)
	if record.GetExtentCount() > maxToleratedExtentCount {
		return errDefragmenting
	}
	return nil
}

func (s *Service) commitPlan(
	ctx context.Context, key string, record *object.Record, selection object.ExtentSelection, plan planner,
) error {
	packer := s.newPacker(ctx, true)
	err := packer.addPlan(key, record, selection, plan)
	return cmp.Or(packer.finish(), err)
}
