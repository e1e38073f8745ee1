package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// scanRenewalInterval is a sixth of the idle time after which an executor ends a session.
const scanRenewalInterval = 20 * time.Second

// scanSession is the scan of one partition. An executor keeps only seconds of history, so
// a snapshot can be read only from the nodes that opened it at the start.
type scanSession struct {
	router *Router
	// nodes have opened the session. The first one serves the pages, and the others are standbys.
	nodes        []cluster.NodeID
	request      scanRequest
	page         recordsResponse
	stopRenewals func()
	hasStandbys  bool
}

// openScan reads the first page. If there is one, it opens standbys in siteCount-1 other sites and starts the renewals.
func (s *scanSession) openScan(ctx context.Context, siteCount int) error {
	node, err := s.router.route(ctx, newPageCall(transport.MethodMetadataScan, s.request.Partition, &s.request, &s.page))
	if err != nil || len(s.page.Records) == 0 {
		return err
	}
	s.nodes = []cluster.NodeID{node}
	s.selectStandbys(siteCount)
	s.hasStandbys = len(s.nodes) > 1
	ctx, cancel := context.WithTimeout(ctx, timeouts.ScanPageHedge)
	defer cancel()
	var calls sync.WaitGroup
	for _, standby := range s.nodes[1:] {
		calls.Go(func() {
			// A standby that fails to open the session answers a request for a page with ErrExpired.
			_ = s.router.config.Network.Call(ctx, standby, transport.ClassBulk, transport.MethodMetadataRetainScan, &s.request, nil)
		})
	}
	calls.Wait()
	s.startRenewals()
	return nil
}

// selectStandbys adds executors of the partition to s.nodes, at most one per site.
func (s *scanSession) selectStandbys(siteCount int) {
	clusterMap := s.router.GetMap()
	for excluded := slices.Clone(s.nodes); len(s.nodes) < siteCount; {
		candidate := clusterMap.GetNode(s.router.selectNode(s.request.Partition.GetSlots(), excluded))
		if candidate == nil {
			return
		}
		excluded = append(excluded, candidate.ID)
		if !slices.ContainsFunc(s.nodes, func(id cluster.NodeID) bool {
			node := clusterMap.GetNode(id)
			return node != nil && node.Site == candidate.Site
		}) {
			s.nodes = append(s.nodes, candidate.ID)
		}
	}
}

// startRenewals keeps the session open on s.nodes while the visitor or other partitions take their time.
func (s *scanSession) startRenewals() {
	nodes, renewal := slices.Clone(s.nodes), s.request
	// A cursor with a key never opens a session.
	renewal.Cursor.After = s.page.Records[0].Key
	ctx, cancel := context.WithCancel(s.router.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for clock.Sleep(ctx, s.router.scanRenewalInterval) == nil {
			for _, node := range nodes {
				s.router.config.Network.Send(node, transport.ClassBulk, transport.MethodMetadataRetainScan, &renewal)
			}
		}
	})
	s.stopRenewals = func() { cancel(); group.Wait() }
}

// visitPage passes the session's page to visit and fetches the next.
func (s *scanSession) visitPage(ctx context.Context, visit func([]object.KeyedRecord) error) error {
	records := s.page.Records
	s.request.Cursor.After = records[len(records)-1].Key
	if err := visit(records); err != nil {
		return err
	}
	if err := s.fetchPage(ctx); err != nil {
		return err
	}
	if len(s.page.Records) == 0 {
		s.endScan()
	}
	return nil
}

// fetchPage tries each node in turn. A scan with standbys repeats that for timeouts.ScanPage.
func (s *scanSession) fetchPage(ctx context.Context) error {
	const passInterval = 250 * time.Millisecond
	for deadline := time.Now().Add(timeouts.ScanPage); ; {
		var err error
		for _, node := range slices.Clone(s.nodes) {
			var page recordsResponse
			callCtx, cancel := context.WithTimeout(ctx, timeouts.ScanPage)
			err = s.router.config.Network.Call(callCtx, node, transport.ClassBulk, transport.MethodMetadataScan, &s.request, &page)
			cancel()
			if err == nil {
				s.page = page
				return nil
			}
			s.nodes = s.nodes[1:]
			if !errors.Is(err, object.ErrExpired) {
				s.nodes = append(s.nodes, node)
			}
		}
		if !s.hasStandbys || len(s.nodes) == 0 || time.Now().After(deadline) || clock.Sleep(ctx, passInterval) != nil {
			return fmt.Errorf("no executor of partition %v can continue the scan: %w", s.request.Partition, err)
		}
	}
}

// endScan releases the session on every node that may have it.
func (s *scanSession) endScan() {
	if s.stopRenewals != nil {
		s.stopRenewals()
	}
	for _, node := range s.nodes {
		s.router.config.Network.Send(node, transport.ClassBulk, transport.MethodMetadataEndScan, &s.request)
	}
	s.nodes = nil
}
