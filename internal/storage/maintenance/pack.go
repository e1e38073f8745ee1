package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// A pack is closed at packSize bytes or maxPackRewrites rewrites. With the longest
	// keys their mutations still fit MaxTransactionSize.
	packSize        = 1 << 20
	maxPackRewrites = 512
	maxRunningPacks = 8
	// maxPackReads rewrites of one pack read their stored extents at once.
	maxPackReads = 8
	// Executors apply a transaction in one step while every commit waits, and most of
	// these records are cold. So a pack that is not urgent is committed in transactions
	// of pacedRewriteCount rewrites, pacedInterval apart. See journal/background-work.md.
	pacedRewriteCount = 64
	pacedInterval     = 16 * time.Millisecond
	// maxRelayoutCost is about the cost of one transaction. Only long keys reach it.
	maxRelayoutCost = 6 << 20
	// packLifetime is the log time from the start of a pack's upload to its deadline.
	packLifetime     = 30 * time.Second
	relayoutLifetime = 10 * time.Second
)

// packer groups rewrites into packs, and commits several packs at once. After the
// first failure it discards further rewrites.
type packer struct {
	service  *Service
	origin   blockstore.Origin
	ctx      context.Context
	group    *errgroup.Group
	rewrites []rewrite
	// contents holds the bytes of the rewrites for which the caller supplied them.
	contents [][]byte
	size     int64
	// transactionLength bounds the rewrites of one transaction.
	transactionLength int
	packCount         int
	// unreadableErr is the error of a rewrite that was skipped because one of its blocks is lost.
	unreadableErr atomic.Pointer[error]
}

func (s *Service) newPacker(ctx context.Context, isUrgent bool) *packer {
	p := &packer{service: s, origin: blockstore.OriginDestage, transactionLength: pacedRewriteCount}
	if isUrgent {
		p.transactionLength = maxPackRewrites
	}
	p.group, p.ctx = errgroup.WithContext(ctx)
	p.group.SetLimit(maxRunningPacks)
	return p
}

// add queues next. content is its bytes, or nil to have them read. It blocks while
// maxRunningPacks packs are being committed.
func (p *packer) add(next rewrite, content []byte) {
	length := next.source.GetSize()
	if content == nil && len(next.source) == 1 {
		content = next.source[0].Data // It is nil unless the extent is inline.
	}
	if p.size+length > blockstore.MaxBlockSize {
		p.flush()
	}
	p.rewrites, p.contents, p.size = append(p.rewrites, next), append(p.contents, content), p.size+length
	if p.size >= packSize || len(p.rewrites) == maxPackRewrites {
		p.flush()
	}
}

// planner returns the rewrites of one span of the record of key.
type planner func(key string, record *object.Record, span object.Span) []rewrite

// addPlan queues the rewrites of record, of which a tree supplies only the selected spans.
func (p *packer) addPlan(key string, record *object.Record, selection object.ExtentSelection, plan planner) error {
	addSpan := func(span object.Span) {
		for _, next := range plan(key, record, span) {
			p.add(next, nil)
		}
	}
	if record.Tree == nil {
		addSpan(object.Span{Value: record.Value})
		return nil
	}
	query := object.ExtentQuery{Key: key, End: object.MaxObjectSize, Selection: selection}
	return object.VisitSpans(p.ctx, p.service.config.Metadata, query, addSpan)
}

func (p *packer) hasFailed() bool { return p.ctx.Err() != nil }

func (p *packer) flush() {
	rewrites, contents, size := p.rewrites, p.contents, p.size
	p.rewrites, p.contents, p.size = nil, nil, 0
	if len(rewrites) > 0 {
		p.packCount++
		p.group.Go(func() error { return p.commitPack(rewrites, contents, size) })
	}
}

// finish commits the last pack, waits for all, and returns the first error.
func (p *packer) finish() error {
	p.flush()
	err := p.group.Wait()
	if unreadableErr := p.unreadableErr.Load(); err == nil && unreadableErr != nil {
		return *unreadableErr
	}
	return err
}

// readPack returns the content of rewrites. It omits those with a lost block, which would otherwise end every pass at the same key.
func (p *packer) readPack(rewrites []rewrite, contents [][]byte, size int64) (pack []byte, included []rewrite, _ error) {
	err := workerpool.ForEach(p.ctx, len(rewrites), maxPackReads, func(ctx context.Context, index int) error {
		if contents[index] != nil {
			return nil
		}
		next := &rewrites[index]
		content, err := p.service.appendContent(ctx, make([]byte, 0, next.source.GetSize()), next.source)
		if err == nil {
			contents[index] = content
			return nil
		}
		err = fmt.Errorf("read key %q at offset %d: %w", next.key, next.offset, err)
		if !errors.Is(err, object.ErrCorrupt) && !errors.Is(err, object.ErrExpired) {
			return err
		}
		p.unreadableErr.Store(&err)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	pack = make([]byte, 0, size)
	for index, content := range contents {
		if content != nil {
			pack, included = append(pack, content...), append(included, rewrites[index])
		}
	}
	return pack, included, nil
}

func (p *packer) commitPack(rewrites []rewrite, contents [][]byte, size int64) error {
	s, ctx := p.service, p.ctx
	if ctx.Err() != nil {
		return ctx.Err()
	}
	pack, rewrites, err := p.readPack(rewrites, contents, size)
	if err != nil || len(rewrites) == 0 {
		return err
	}
	now := s.config.Metadata.GetLogTime()
	if now == 0 {
		return fmt.Errorf("write pack: the log time is not known yet: %w", object.ErrUnavailable)
	}
	block, err := s.config.Blocks.WriteBlock(ctx, pack, now.Add(packLifetime), p.origin)
	if err != nil {
		return err
	}
	mutations := make([]object.Mutation, len(rewrites))
	var packOffset, inlineBytes int64
	for index, next := range rewrites {
		extent := object.Extent{Block: block.Block, Offset: packOffset, Length: next.source.GetSize()}
		mutations[index] = next.getRelayout(object.Value{extent})
		packOffset, inlineBytes = packOffset+extent.Length, inlineBytes+next.source.GetInlineSize()
	}
	if err := s.submitRelayouts(ctx, mutations, p.transactionLength); err != nil {
		return fmt.Errorf("commit pack %v with %d ranges: %w", block.Block, len(rewrites), err)
	}
	s.packCount.Add(1)
	s.destagedBytes.Add(inlineBytes)
	return nil
}

// submitRelayouts commits mutations, which are independent of each other, at most transactionLength at a time.
func (s *Service) submitRelayouts(ctx context.Context, mutations []object.Mutation, transactionLength int) error {
	metadata := s.config.Metadata
	var group errgroup.Group
	var delay time.Duration
	cost := (&object.Transaction{Mutations: mutations}).GetCost()
	length := min(transactionLength, 1+int(int64(len(mutations))*maxRelayoutCost/cost))
	for part := range slices.Chunk(mutations, length) {
		if err := clock.Sleep(ctx, delay); err != nil {
			return errors.Join(err, group.Wait())
		}
		delay = pacedInterval
		group.Go(func() error {
			transaction := &object.Transaction{ID: object.NewTransactionID(), Deadline: metadata.GetLogTime().Add(relayoutLifetime), Mutations: part}
			outcome, err := metadata.Submit(ctx, transaction)
			if err != nil {
				return err
			}
			return outcome.GetError(transaction)
		})
	}
	return group.Wait()
}

func (s *Service) appendContent(ctx context.Context, destination []byte, value object.Value) ([]byte, error) {
	for index := range value {
		switch extent := &value[index]; {
		case extent.IsInline():
			destination = append(destination, extent.Data...)
		case extent.IsStored():
			r, err := blockstore.NewRange(extent)
			if err != nil {
				return nil, err
			}
			data, err := s.config.Blocks.ReadInBackground(ctx, r)
			if err != nil {
				return nil, err
			}
			destination = append(destination, data...)
		default:
			destination = append(destination, make([]byte, extent.Length)...)
		}
	}
	return destination, nil
}
