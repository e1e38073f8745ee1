package router

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func newReadCall(method transport.Method, slots cluster.SlotSet, request, response codec.Message) *call {
	return &call{
		method: method, class: transport.ClassRequest, slots: slots,
		hedgeDelay: timeouts.ReadHedge, timeout: timeouts.Request, request: request, accept: decodeInto(response),
	}
}

// GetSnapshot implements object.Metadata.
func (r *Router) GetSnapshot(ctx context.Context) (object.Timestamp, error) {
	if local := r.getReplica(); local != nil {
		if timestamp, err := local.GetSnapshot(); err == nil {
			return timestamp, nil
		}
	}
	var response snapshotResponse
	_, err := r.route(ctx, &call{
		method: transport.MethodMetadataGetSnapshot, class: transport.ClassRequest, hedgeDelay: timeouts.ReadHedge,
		timeout: timeouts.Request,
		request: &codec.Empty{}, accept: decodeInto(&response),
	})
	return response.Timestamp, err
}

// GetUsage implements object.Metadata.
func (r *Router) GetUsage(ctx context.Context, index int) (usage object.Usage, err error) {
	partition, err := r.getPartition(index)
	if err == nil {
		_, err = r.route(ctx, newReadCall(transport.MethodMetadataGetUsage, partition.GetSlots(),
			&usageRequest{Partition: partition}, (*object.UsageReply)(&usage)))
	}
	return usage, err
}

func (r *Router) getPartition(index int) (cluster.Partition, error) {
	count, err := r.getPartitionCount()
	if err == nil && (index < 0 || index >= count) {
		err = fmt.Errorf("partition %d is not in [0, %d): %w", index, count, object.ErrInvalid)
	}
	return cluster.Partition{Index: index, Count: count}, err
}

// maxSnapshotLead bounds how far another node's log time is ahead of this node's estimate.
const maxSnapshotLead = 5 * time.Second

// checkSnapshot refuses a timestamp that no node can have returned. Its read would wait until the log reaches it.
func (r *Router) checkSnapshot(at object.Timestamp) error {
	if at == 0 || !r.canRead() {
		return nil
	}
	if now := r.GetLogTime(); at > now.Add(maxSnapshotLead) {
		return fmt.Errorf("snapshot %d is in the future; the current version is about %d: %w", at, now, object.ErrInvalid)
	}
	return nil
}

// callPartitions sends the call that newCall returns to each partition, and returns the replies.
func callPartitions[T any](ctx context.Context, r *Router, newCall func(cluster.Partition, *T) *call) ([]T, error) {
	partitionCount, err := r.getPartitionCount()
	if err != nil {
		return nil, err
	}
	replies := make([]T, partitionCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range replies {
		c := newCall(cluster.Partition{Index: index, Count: partitionCount}, &replies[index])
		group.Go(func() error {
			_, err := r.route(ctx, c)
			return err
		})
	}
	return replies, group.Wait()
}
