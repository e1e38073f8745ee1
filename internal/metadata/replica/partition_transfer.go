package replica

import (
	"io"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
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
func findSource(p *peer, h *partitionReplica) (source *control.ExecutorHealth) {
	for index := range p.report.Health.Executors {
		health := &p.report.Health.Executors[index]
		if health.GetPartition().GetSlots().Covers(h.partition.GetSlots()) && health.Durable >= h.copyAfter &&
			(source == nil || health.PartitionCount > source.PartitionCount) {
			source = health
		}
	}
	return source
}

// canContinue reports whether t makes progress, and its source still has the executor.
func (s *partitionSet) canContinue(t *transfer) bool {
	report := s.detector.getPeer(t.node).report
	return s.now-t.progressAt <= pageTimeout && report != nil && report.Health.GetExecutor(t.source) != nil
}

func (s *partitionSet) manageTransfer(h *partitionReplica) {
	if h.transfer == nil || !s.canContinue(h.transfer) {
		h.copyAfter = max(h.copyAfter, s.log.getSlotsBase(h.partition.GetSlots()))
		sources := s.detector.findNearest(func(p *peer) bool {
			// This node's report may still show the executor that the copy replaces.
			source := findSource(p, h)
			return source != nil && (p != s.detector.self || source.GetPartition() != h.partition)
		})
		if h.transfer != nil {
			h.failedSources = append(h.failedSources, h.transfer.node)
		}
		h.transfer = nil
		if len(sources) == 0 {
			return
		}
		untried := slices.DeleteFunc(slices.Clone(sources), func(p *peer) bool { return slices.Contains(h.failedSources, p.id) })
		if len(untried) > 0 {
			sources = untried
		} else {
			h.failedSources = nil
		}
		// The copies of a split spread over the sources in the nearest site.
		site := s.getSite(s.config.Self)
		if !slices.ContainsFunc(sources, func(p *peer) bool { return s.getSite(p.id) == site }) {
			site = s.getSite(sources[0].id)
		}
		sources = slices.DeleteFunc(sources, func(p *peer) bool { return s.getSite(p.id) != site })
		chosen := sources[s.config.Random.IntN(len(sources))]
		h.transfer = &transfer{
			node: chosen.id, source: findSource(chosen, h).GetPartition(), startedAt: s.now, progressAt: s.now,
			request: executor.PageRequest{Session: s.config.Random.Uint64(), Partition: h.partition},
		}
		s.config.Logger.Info("copying a partition that the log has passed", "partition", h.partition, "source", chosen.id, "source_partition", h.transfer.source)
	}
	if s.now-h.transfer.requestedAt >= pageRetryInterval {
		s.requestPage(h.transfer)
	}
}

func (s *partitionSet) requestPage(t *transfer) {
	t.requestedAt = s.now
	s.sendLater(t.node, ClassBulk, &message{Page: &page{Source: t.source, Page: executor.Page{PageRequest: t.request}}})
}

func (s *partitionSet) handlePage(from cluster.NodeID, received *page) {
	if received.IsReply {
		if h := s.getReplica(received.Partition); h != nil && h.transfer != nil && h.transfer.request == received.PageRequest {
			h.transfer.received = &received.Page
			s.importPage(h)
		}
	} else {
		s.exporter.queueRequest(from, received)
		s.exportPage()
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
func (s *partitionSet) exportPage() {
	x := &s.exporter
	for len(x.requests) > 0 && !x.isBusy {
		request := x.requests[0]
		x.requests = slices.Delete(x.requests, 0, 1)
		h := s.getReplica(request.Source)
		x.isBusy = h != nil && h.executor != nil
		if !x.isBusy {
			continue
		}
		e, now := h.executor, s.now
		var exported *executor.Page
		var err error
		s.spawn(func() { exported, err = e.Export(now, request.PageRequest) }, func() {
			// After an error the requester times out and picks a source again.
			if err == nil {
				s.sendLater(request.node, ClassBulk,
					&message{Page: &page{Source: request.Source, IsReply: true, Page: *exported}})
			}
			x.isBusy = false
			s.exportPage()
		})
	}
}

// importPage stores the received page, if any. The old state is deleted only when the first arrives.
func (s *partitionSet) importPage(h *partitionReplica) {
	t := h.transfer
	if t.received == nil || h.isBusy {
		return
	}
	received := t.received
	t.received, t.timestamp, t.progressAt = nil, received.Timestamp, s.now
	t.request.Number++
	if !received.IsLast {
		s.requestPage(t)
	}
	s.runStoreWork(h, func() error {
		if t.store == nil {
			err := h.replaceStore(func() (_ io.Closer, err error) {
				err = s.config.Stores.Remove(h.storeNumber)
				if err == nil {
					t.store, err = s.config.Stores.Open(h.storeNumber)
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
			s.failExecutor(h, err)
		case h.transfer != t:
		case received.IsLast:
			s.config.Logger.Info("copied a partition", "partition", h.partition, "pages", t.request.Number, "duration", s.now-t.startedAt)
			h.transfer, h.failedSources, h.copyAfter, h.copiedThrough = nil, nil, 0, t.timestamp
			s.openExecutor(h)
		default:
			t.progressAt = s.now
			s.importPage(h)
		}
	})
}
