package replica

import (
	"io"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/executor"
)

const (
	// pageRetryInterval and pageTimeout are the waits after which a page is
	// requested again and after which the copy starts over.
	pageRetryInterval = time.Second
	pageTimeout       = 5 * time.Second
)

// transfer is a copy of another replica's checkpoint in progress.
type transfer struct {
	source                  cluster.NodeID
	cursor                  executor.Cursor
	store                   executor.Store
	requestedAt, progressAt time.Duration
}

func (r *Replica) manageTransfer(h *host) {
	if h.transfer == nil || r.now-h.transfer.progressAt > pageTimeout {
		h.copyAfter = max(h.copyAfter, r.getLogBase())
		sources := r.findNearest(func(p *peer) bool {
			health := p.report.Health.GetExecutor(h.partition)
			return p != r.self && health != nil && health.Durable >= h.copyAfter
		})
		if h.transfer = nil; len(sources) == 0 {
			return
		}
		r.config.Logger.Info("copying a partition that the log has passed", "partition", h.partition, "source", sources[0].id)
		h.transfer = &transfer{source: sources[0].id, cursor: executor.Cursor{Session: r.config.Random.Uint64()}, progressAt: r.now}
	}
	if r.now-h.transfer.requestedAt >= pageRetryInterval {
		r.requestPage(h)
	}
}

func (r *Replica) requestPage(h *host) {
	h.transfer.requestedAt = r.now
	r.sendLater(h.transfer.source, LaneBulk, &message{Page: &page{Partition: h.partition, Cursor: h.transfer.cursor}})
}

func (r *Replica) handlePage(from cluster.NodeID, received *page) {
	h := r.getHost(received.Partition)
	switch {
	case h == nil:
	case !received.IsReply && h.executor != nil:
		e, now := h.executor, r.now
		r.environment.Spawn(func() {
			// After an error the requester times out and picks a source again.
			if pairs, err := e.Export(now, received.Cursor); err == nil {
				r.send(from, LaneBulk, &message{Page: &page{Partition: received.Partition, Cursor: received.Cursor, IsReply: true, Pairs: pairs}})
			}
		})
	case received.IsReply && h.transfer != nil && h.transfer.cursor == received.Cursor && !h.isBusy:
		r.importPage(h, h.transfer, received.Pairs)
	}
}

// importPage stores a page. The old state is deleted only when the first arrives.
func (r *Replica) importPage(h *host, t *transfer, pairs []executor.Pair) {
	r.runStoreWork(h, func() error {
		if t.store == nil {
			err := h.replaceStore(func() (_ io.Closer, err error) {
				if err = r.config.Stores.Remove(h.storeNumber); err == nil {
					t.store, err = r.config.Stores.Open(h.storeNumber)
				}
				return t.store, err
			})
			if err != nil || t.store == nil {
				return err
			}
		}
		return executor.Import(t.store, pairs)
	}, func(err error) {
		switch {
		case err != nil:
			r.failExecutor(h, err)
		case h.transfer != t:
		case len(pairs) == 0:
			h.transfer, h.copyAfter = nil, 0
			r.openExecutor(h)
		default:
			t.cursor.After, t.progressAt = string(pairs[len(pairs)-1].Key), r.now
			r.requestPage(h)
		}
	})
}

// page requests or carries a part of an executor's checkpoint.
type page struct {
	Partition cluster.Partition
	Cursor    executor.Cursor
	IsReply   bool
	Pairs     []executor.Pair
}

func (p *page) Code(c *codec.Coder) {
	p.Partition.Code(c)
	p.Cursor.Code(c)
	codec.Bool(c, &p.IsReply)
	codec.Messages(c, &p.Pairs)
}
