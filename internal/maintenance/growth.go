package maintenance

import (
	"context"
	"fmt"
	"sync"

	"tierstore.example/tierstore/internal/object"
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
	if t.writtenBytes[key] += inlineBytes + writeOverhead; t.writtenBytes[key] < growthCheckSize {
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
			if err := s.destageKey(ctx, key, grownInlineSize); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("destaging a growing object failed", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// DestageKey moves the inline bytes of key to the block store and merges its short
// extents, so that a write that hit a per-record limit can be retried.
func (s *Service) DestageKey(ctx context.Context, key string) error {
	return s.destageKey(ctx, key, 1)
}

// destageKey coalesces concurrent calls. Their work outlives a cancelled caller.
func (s *Service) destageKey(ctx context.Context, key string, minInlineSize int64) error {
	for {
		results := s.keyFlights.DoChan(key, func() (any, error) {
			select {
			case s.keySlots <- struct{}{}:
				defer func() { <-s.keySlots }()
				return minInlineSize, s.rewriteKey(s.lifetime, key, minInlineSize)
			default:
				return minInlineSize, fmt.Errorf("%d keys are being destaged: %w", maxRunningKeyDestages, object.ErrOverloaded)
			}
		})
		select {
		case result := <-results:
			if result.Err != nil {
				return fmt.Errorf("destage key %q: %w", key, result.Err)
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

func (s *Service) rewriteKey(ctx context.Context, key string, minInlineSize int64) error {
	record, err := s.config.Metadata.Peek(ctx, key)
	if err == nil && record.GetInlineSize() >= minInlineSize {
		if err = s.commitRewrites(ctx, planDestage(key, record.Value)); err == nil && isFragmented(record) {
			record, err = s.config.Metadata.Peek(ctx, key)
		}
	}
	if err != nil || record == nil || !isFragmented(record) {
		return err
	}
	return s.commitRewrites(ctx, planDefragment(key, record))
}

func (s *Service) commitRewrites(ctx context.Context, rewrites []rewrite) error {
	packer := s.newPacker(ctx, true)
	for _, next := range rewrites {
		packer.add(next, nil)
	}
	return packer.finish()
}
