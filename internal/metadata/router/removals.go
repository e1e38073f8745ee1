package router

import (
	"context"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

type removalRequest struct {
	Partition cluster.Partition
	FileID    uint64
	At        object.Timestamp
}

func (m *removalRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	codec.Fixed64(c, &m.FileID)
	codec.Uint(c, &m.At)
}

type removalResponse struct{ Removal *object.Removal }

func (m *removalResponse) Code(c *codec.Coder) { codec.Optional(c, &m.Removal) }

// FindRemovals implements object.Metadata.
func (r *Router) FindRemovals(ctx context.Context, fileID uint64, at object.Timestamp) ([]*object.Removal, error) {
	responses, err := callPartitions(ctx, r, func(partition cluster.Partition, response *removalResponse) *call {
		c := newReadCall(transport.MethodMetadataFindRemoval, partition.GetSlots(),
			&removalRequest{partition, fileID, at}, response)
		c.class = transport.ClassBulk
		return c
	})
	if err != nil {
		return nil, err
	}
	var removals []*object.Removal
	for _, response := range responses {
		if response.Removal != nil && response.Removal.Version <= at {
			removals = append(removals, response.Removal)
		}
	}
	return removals, nil
}

func (r *Router) serveFindRemoval(local *replica.Replica, request *transport.Request, message *removalRequest) error {
	e, reported, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	e.WaitForSnapshot(message.At, reported, func(err error) {
		if err != nil {
			request.Fail(err)
			return
		}
		go runAdmitted(r.readLimits.shortReads, request, func() {
			removal, err := e.FindRemoval(message.FileID)
			completeRequest(request, &removalResponse{removal}, err)
		})
	})
	return nil
}
