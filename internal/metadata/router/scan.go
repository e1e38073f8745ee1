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
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// barrierKey is named by the transaction that advances log time before a scan.
	barrierKey      = ".tierstore/barrier"
	barrierLifetime = 10 * time.Second
)

// scanSession is the scan of one partition, which stays on the node that opened it.
type scanSession struct {
	node    cluster.NodeID
	request scanRequest
	page    recordsResponse
}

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
	return at, r.scanPartitions(ctx, partitions, prefix, at, visit)
}

// ScanPartition visits every record of partition at the snapshot at, or fails.
func (r *Router) ScanPartition(ctx context.Context, partition cluster.Partition, at object.Timestamp, visit func([]object.KeyedRecord) error) error {
	return r.scanPartitions(ctx, []cluster.Partition{partition}, "", at, visit)
}

func (r *Router) scanPartitions(ctx context.Context, partitions []cluster.Partition, prefix string, at object.Timestamp, visit func([]object.KeyedRecord) error) error {
	sessions := make([]scanSession, len(partitions))
	defer r.endSessions(sessions)
	group, groupCtx := errgroup.WithContext(ctx)
	for index, partition := range partitions {
		session := &sessions[index]
		session.request = scanRequest{Partition: partition, Cursor: executor.Cursor{Session: rand.Uint64()}, Prefix: prefix, At: at}
		group.Go(func() (err error) {
			session.node, err = r.route(groupCtx,
				newPageCall(transport.MethodMetadataScan, partition, &session.request, &session.page))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// The partitions alternate, so that no session reaches its idle timeout.
	for hasMore := true; hasMore; {
		hasMore = false
		for index := range sessions {
			if session := &sessions[index]; len(session.page.Records) > 0 {
				hasMore = true
				if err := r.visitPage(ctx, session, visit); err != nil {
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

// visitPage passes the session's page to visit and fetches the next.
func (r *Router) visitPage(ctx context.Context, session *scanSession, visit func([]object.KeyedRecord) error) error {
	records := session.page.Records
	session.request.Cursor.After = records[len(records)-1].Key
	if err := visit(records); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.ScanPage)
	defer cancel()
	return r.config.Network.Call(ctx, session.node, transport.ClassBulk, transport.MethodMetadataScan,
		&session.request, &session.page)
}

// endSessions releases the sessions that have not returned their last page.
func (r *Router) endSessions(sessions []scanSession) {
	for index := range sessions {
		if session := &sessions[index]; len(session.page.Records) > 0 {
			r.config.Network.Send(session.node, transport.ClassBulk, transport.MethodMetadataEndScan, &session.request)
		}
	}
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
