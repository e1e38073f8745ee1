package router

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	timesCollectionInterval = 30 * time.Second
	// timesCollectionLength is the number of directories whose times one transaction deletes.
	timesCollectionLength = 128
)

type directoryTimesRequest struct {
	Partition cluster.Partition
	object.DirectoryTimesRequest
}

func (m *directoryTimesRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	m.DirectoryTimesRequest.Code(c)
}

// GetDirectoryTimes implements object.Metadata.
func (r *Router) GetDirectoryTimes(ctx context.Context, directories []string) ([]object.DirectoryTimes, error) {
	replies, err := callPartitions(ctx, r, func(partition cluster.Partition, reply *object.DirectoryTimesReply) *call {
		request := &directoryTimesRequest{partition, object.DirectoryTimesRequest{Directories: directories}}
		return newReadCall(transport.MethodMetadataGetDirectoryTimes, partition.GetSlots(), request, reply)
	})
	if err != nil {
		return nil, err
	}
	merged := make([]object.DirectoryTimes, len(directories))
	for _, reply := range replies {
		if len(reply.Times) != len(merged) {
			return nil, fmt.Errorf("reply has %d times, expected %d: %w", len(reply.Times), len(merged), codec.ErrMalformed)
		}
		for index, times := range reply.Times {
			merged[index].Merge(times)
		}
	}
	return merged, nil
}

func (r *Router) serveDirectoryTimes(
	local *replica.Replica, request *transport.Request, message *directoryTimesRequest,
) error {
	e, reported, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	r.readLimits.startRead(request, len(message.Directories), func(spawn func(func())) {
		e.GetDirectoryTimes(message.Directories, reported, spawn, func(times []object.DirectoryTimes, err error) {
			completeRequest(request, &object.DirectoryTimesReply{Times: times}, err)
		})
	})
	return nil
}

func (r *Router) runTimesCollection(ctx context.Context) {
	for clock.Sleep(ctx, timesCollectionInterval) == nil {
		if err := r.collectDirectoryTimes(ctx); err != nil {
			r.config.Logger.Debug("cannot delete the times of removed directories", "error", err)
		}
	}
}

// collectDirectoryTimes deletes the times of removed directories. Only the partition of a
// marker learns of its deletion, so its first active executor tells the others through the log.
func (r *Router) collectDirectoryTimes(ctx context.Context) error {
	for _, e := range r.getFirstExecutors() {
		for after := ""; ; {
			directories, err := e.ListRemovedDirectories(after, timesCollectionLength)
			if err == nil {
				err = r.deleteDirectoryTimes(ctx, directories)
			}
			if err != nil {
				return err
			}
			if len(directories) < timesCollectionLength {
				break
			}
			after = directories[len(directories)-1]
		}
	}
	return nil
}

// deleteDirectoryTimes deletes the times of those directories that have neither a marker nor an entry.
func (r *Router) deleteDirectoryTimes(ctx context.Context, directories []string) error {
	var conditions []object.Condition
	for _, directory := range directories {
		page, err := r.List(ctx, object.ListRequest{Prefix: directory, Limit: 1})
		if err != nil {
			return err
		}
		if len(page.Entries) == 0 {
			conditions = append(conditions, object.Condition{
				Kind: object.IfPrefixUnchanged, Key: directory, Version: page.Timestamp, Number: object.DeletesDirectoryTimes,
			})
		}
	}
	for len(conditions) > 0 {
		outcome, err := r.Submit(ctx, &object.Transaction{
			ID: object.NewTransactionID(), Deadline: r.GetLogTime().Add(barrierLifetime), Conditions: conditions,
		})
		if err != nil || outcome.Status != object.StatusConflict {
			return err
		}
		conditions = slices.Concat(conditions[:outcome.Index], conditions[outcome.Index+1:])
	}
	return nil
}

// getFirstExecutors returns the local executors that are the first active ones of their partitions.
func (r *Router) getFirstExecutors() (executors []*executor.Executor) {
	local, clusterMap := r.getReplica(), r.GetMap()
	for index, nodes := range clusterMap.Partitions {
		first := slices.IndexFunc(nodes, clusterMap.IsActive)
		if local == nil || first < 0 || nodes[first] != r.config.Self {
			continue
		}
		if e, err := local.GetOpenExecutor(clusterMap.GetPartition(index)); err == nil {
			executors = append(executors, e)
		}
	}
	return executors
}
