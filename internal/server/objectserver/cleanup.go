package objectserver

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// cleanupInterval is the mean time between two passes anywhere in the cluster.
const cleanupInterval = 5 * time.Minute

// getLifetime returns the log time after which an unchanged internal object is deleted.
func getLifetime(entry *object.ListEntry) (_ time.Duration, isLimited bool) {
	// A fileSearch needs the markers of the moves and the removed files.
	isFile := !object.IsDirectory(entry.Key)
	switch {
	case strings.HasPrefix(entry.Key, clientwire.FileMovePrefix):
		return clientwire.FileMoveLifetime, isFile
	case !object.IsRemovedKey(entry.Key):
		return clientwire.StagingLifetime, true
	case clientwire.IsHeld(&entry.Info):
		return clientwire.HoldLifetime, isFile
	}
	return time.Minute, isFile
}

// runCleanup deletes the internal objects that have expired. Every node
// takes part at random times, so no node is responsible.
func (s *Server) runCleanup() {
	for {
		nodeCount := max(1, len(s.config.Cluster.GetMap().Nodes))
		if clock.Sleep(s.ctx, rand.N(2*cleanupInterval*time.Duration(nodeCount))) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(s.ctx, cleanupInterval)
		for _, prefix := range []string{
			clientwire.StagingPrefix, maintenance.HoldPrefix, object.RemovedPrefix, clientwire.FileMovePrefix,
		} {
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
	// A page becomes one transaction, which must be cheap even with the longest keys.
	const pageLength = 128
	request := object.ListRequest{Prefix: prefix, Limit: pageLength}
	for {
		page, err := s.config.Metadata.List(ctx, request)
		if err != nil {
			return err
		}
		transaction := s.newTransaction()
		for _, entry := range page.Entries {
			request.After = entry.Key
			lifetime, isLimited := getLifetime(&entry)
			if isLimited && entry.Version.Add(lifetime) < page.Timestamp {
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
