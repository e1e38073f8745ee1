package objectserver

import (
	"context"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/maintenance"
	"tierstore.example/tierstore/internal/object"
)

// cleanupInterval is the mean time between two passes anywhere in the cluster.
const cleanupInterval = 5 * time.Minute

// runCleanup deletes the objects of abandoned uploads and scans. Every node
// takes part at random times, so no node is responsible.
func (s *Server) runCleanup() {
	for {
		nodeCount := max(1, len(s.config.Cluster.GetMap().Nodes))
		if clock.Sleep(s.ctx, rand.N(2*cleanupInterval*time.Duration(nodeCount))) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(s.ctx, maxRequestTime)
		for _, prefix := range []string{clientwire.StagingPrefix, maintenance.HoldPrefix} {
			if err := s.deleteAbandonedObjects(ctx, prefix); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Warn("cannot delete abandoned internal objects", "prefix", prefix, "error", err)
			}
		}
		cancel()
	}
}

// newTransaction returns an empty transaction of the node's own.
func (s *Server) newTransaction() *object.Transaction {
	deadline := s.config.Metadata.GetLogTime().Add(clientwire.TransactionLifetime)
	return &object.Transaction{ID: object.NewTransactionID(), Deadline: deadline, WallTime: time.Now().UnixNano()}
}

func (s *Server) deleteAbandonedObjects(ctx context.Context, prefix string) error {
	request := object.ListRequest{Prefix: prefix, Limit: object.MaxListLimit}
	for {
		page, err := s.config.Metadata.List(ctx, request)
		if err != nil {
			return err
		}
		transaction := s.newTransaction()
		for _, entry := range page.Entries {
			if request.After = entry.Key; entry.Version.Add(clientwire.StagingLifetime) < page.Timestamp {
				transaction.Conditions = append(transaction.Conditions, object.Condition{Kind: object.IfVersion, Key: entry.Key, Version: entry.Version})
				transaction.Mutations = append(transaction.Mutations, object.Mutation{Kind: object.Delete, Key: entry.Key})
			}
		}
		if len(transaction.Mutations) > 0 {
			// After a conflict the next pass deletes what remains.
			if _, err := s.config.Metadata.Submit(ctx, transaction); err != nil {
				return err
			}
		}
		if !page.HasMore {
			return nil
		}
	}
}
