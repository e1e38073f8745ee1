package replica

import (
	"io"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
)

const (
	// pageRetryInterval and pageTimeout are the waits after which a page is
	// requested again and after which the copy starts over.
	pageRetryInterval = time.Second
	pageTimeout       = 5 * time.Second
)

// page requests or carries a part of the store of the sender's partition Source.
type page struct {
	Source  cluster.Partition
	IsReply bool
	executor.Page
}

func (p *page) Code(c *codec.Coder) {
	p.Source.Code(c)
	codec.Bool(c, &p.IsReply)
	p.Page.Code(c)
}

// transfer is a copy of another executor's state in progress. One page travels
// while the one before is written.
type transfer struct {
	node   cluster.NodeID
	source cluster.Partition
	// request names the next page to write, and received holds it once it has arrived.
	request  executor.PageRequest
	received *executor.Page
	// timestamp is the source's checkpoint. The copy will not need the log before it.
	timestamp                          object.Timestamp
	store                              executor.Store
	startedAt, requestedAt, progressAt time.Duration
}

// findSource returns an executor of p that has h's slots at a recent enough
// timestamp, or nil. It prefers h's own partition to the one that is being split.
func findSource(p *peer, h *host) (source *control.ExecutorHealth) {
	for index := range p.report.Health.Executors {
		health := &p.report.Health.Executors[index]
		if health.GetPartition().GetSlots().Covers(h.partition.GetSlots()) && health.Durable >= h.copyAfter &&
			(source == nil || health.PartitionCount > source.PartitionCount) {
			source = health
		}
	}
	return source
}

func (r *Replica) manageTransfer(h *host) {
	if h.transfer == nil || r.now-h.transfer.progressAt > pageTimeout {
		h.copyAfter = max(h.copyAfter, r.getSlotsBase(h.partition.GetSlots()))
		sources := r.findNearest(func(p *peer) bool {
			// This node's report may still show the executor that the copy replaces.
			source := findSource(p, h)
			return source != nil && (p != r.self || source.GetPartition() != h.partition)
		})
		if h.transfer = nil; len(sources) == 0 {
			return
		}
		// The copies of a split spread over the sources in the nearest site.
		site := r.getSite(r.config.Self)
		if !slices.ContainsFunc(sources, func(p *peer) bool { return r.getSite(p.id) == site }) {
			site = r.getSite(sources[0].id)
		}
		sources = slices.DeleteFunc(sources, func(p *peer) bool { return r.getSite(p.id) != site })
		chosen := sources[r.config.Random.IntN(len(sources))]
		h.transfer = &transfer{
			node: chosen.id, source: findSource(chosen, h).GetPartition(), startedAt: r.now, progressAt: r.now,
			request: executor.PageRequest{Session: r.config.Random.Uint64(), Partition: h.partition},
		}
		r.config.Logger.Info("copying a partition that the log has passed", "partition", h.partition, "source", chosen.id, "source_partition", h.transfer.source)
	}
	if r.now-h.transfer.requestedAt >= pageRetryInterval {
		r.requestPage(h.transfer)
	}
}

func (r *Replica) requestPage(t *transfer) {
	t.requestedAt = r.now
	r.sendLater(t.node, LaneBulk, &message{Page: &page{Source: t.source, Page: executor.Page{PageRequest: t.request}}})
}

func (r *Replica) handlePage(from cluster.NodeID, received *page) {
	if received.IsReply {
		if h := r.getHost(received.Partition); h != nil && h.transfer != nil && h.transfer.request == received.PageRequest {
			h.transfer.received = &received.Page
			r.importPage(h)
		}
	} else {
		r.exporter.queueRequest(from, received)
		r.exportPage()
	}
}

// exportRequest is a request for a page from node.
type exportRequest struct {
	node cluster.NodeID
	*page
}

// exporter reads the pages of all copies from this node, one at a time,
// because the node also serves clients. See journal/catch-up.md.
type exporter struct {
	// requests holds at most one request for each executor in the cluster.
	requests []exportRequest
	isBusy   bool
}

func (x *exporter) queueRequest(from cluster.NodeID, received *page) {
	index := slices.IndexFunc(x.requests, func(old exportRequest) bool { return old.node == from && old.Partition == received.Partition })
	if index < 0 {
		x.requests = append(x.requests, exportRequest{from, received})
	} else {
		x.requests[index].page = received
	}
}

// exportPage answers the oldest request for a page, unless one is being read.
func (r *Replica) exportPage() {
	x := &r.exporter
	for len(x.requests) > 0 && !x.isBusy {
		request := x.requests[0]
		x.requests = slices.Delete(x.requests, 0, 1)
		h := r.getHost(request.Source)
		if x.isBusy = h != nil && h.executor != nil; !x.isBusy {
			continue
		}
		e, now := h.executor, r.now
		r.spawn(func() {
			// After an error the requester times out and picks a source again.
			if exported, err := e.Export(now, request.PageRequest); err == nil {
				r.send(request.node, LaneBulk, &message{Page: &page{Source: request.Source, IsReply: true, Page: *exported}})
			}
		}, func() {
			x.isBusy = false
			r.exportPage()
		})
	}
}

// importPage stores the received page, if any. The old state is deleted only when the first arrives.
func (r *Replica) importPage(h *host) {
	t := h.transfer
	if t.received == nil || h.isBusy {
		return
	}
	received := t.received
	t.received, t.timestamp, t.progressAt = nil, received.Timestamp, r.now
	if t.request.Number++; !received.IsLast {
		r.requestPage(t)
	}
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
		return executor.Import(t.store, received)
	}, func(err error) {
		switch {
		case err != nil:
			r.failExecutor(h, err)
		case h.transfer != t:
		case received.IsLast:
			r.config.Logger.Info("copied a partition", "partition", h.partition, "pages", t.request.Number, "duration", r.now-t.startedAt)
			h.transfer, h.copyAfter, h.copiedThrough = nil, 0, t.timestamp
			r.openExecutor(h)
		default:
			t.progressAt = r.now
			r.importPage(h)
		}
	})
}
