package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// barrierKey is named by the transaction that advances log time before a scan.
	barrierKey      = ".tierstore/barrier"
	barrierLifetime = 10 * time.Second
)

func newPageCall(method transport.Method, partition cluster.Partition, request codec.Message, response *recordsResponse) *call {
	c := newReadCall(method, partition.GetSlots(), request, response)
	c.class, c.hedgeDelay, c.timeout = transport.ClassBulk, timeouts.ScanPageHedge, timeouts.ScanPage
	return c
}

// Scan implements object.Metadata.
func (r *Router) Scan(ctx context.Context, prefix string, visit func([]object.KeyedRecord) error) (object.Timestamp, error) {
	at, err := r.AdvanceSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	partitions := make([]cluster.Partition, len(r.GetMap().Partitions))
	for index := range partitions {
		partitions[index] = cluster.Partition{Index: index, Count: len(partitions)}
	}
	return at, r.scanPartitions(ctx, partitions, scanRequest{Prefix: prefix, At: at}, cluster.SiteCount, visit)
}

// ScanPartition visits every record of partition at the snapshot at, or fails.
func (r *Router) ScanPartition(ctx context.Context, partition cluster.Partition, at object.Timestamp, visit func([]object.KeyedRecord) error) error {
	return r.scanPartitions(ctx, []cluster.Partition{partition}, scanRequest{At: at}, 1, visit)
}

// scanPartitions opens the snapshot of request on up to siteCount executors of each partition, and visits its records.
func (r *Router) scanPartitions(
	ctx context.Context, partitions []cluster.Partition, request scanRequest, siteCount int, visit func([]object.KeyedRecord) error,
) error {
	sessions := make([]scanSession, len(partitions))
	defer func() {
		for index := range sessions {
			sessions[index].endScan()
		}
	}()
	group, groupCtx := errgroup.WithContext(ctx)
	for index, partition := range partitions {
		session := &sessions[index]
		session.router, session.request = r, request
		session.request.Partition, session.request.Cursor.Session = partition, rand.Uint64()
		group.Go(func() error { return session.openScan(groupCtx, siteCount) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for hasMore := true; hasMore; {
		hasMore = false
		for index := range sessions {
			if session := &sessions[index]; len(session.page.Records) > 0 {
				hasMore = true
				if err := session.visitPage(ctx, visit); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// AdvanceSnapshot returns a snapshot at about the current log time, even if the log is idle.
func (r *Router) AdvanceSnapshot(ctx context.Context) (object.Timestamp, error) {
	_, err := r.Submit(ctx, &object.Transaction{
		ID: object.NewTransactionID(), Deadline: r.GetLogTime().Add(barrierLifetime),
		Conditions: []object.Condition{{Kind: object.IfVersion, Key: barrierKey}},
	})
	if err != nil {
		return 0, fmt.Errorf("scan barrier failed (%s): %w", err.Error(), object.ErrUnavailable)
	}
	return r.GetSnapshot(ctx)
}

// ScanInline implements object.Metadata.
func (r *Router) ScanInline(ctx context.Context, index int, after string, maxBytes int) ([]object.KeyedRecord, error) {
	partition, err := r.getPartition(index)
	if err != nil {
		return nil, err
	}
	var response recordsResponse
	request := &scanInlineRequest{Partition: partition, After: after, MaxBytes: min(maxBytes, transport.MaxPayloadBytes/2)}
	_, err = r.route(ctx, newPageCall(transport.MethodMetadataScanInline, partition, request, &response))
	return response.Records, err
}
