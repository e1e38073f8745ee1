package objectserver

import (
	"context"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// cleanupInterval is the mean time between two passes anywhere in the cluster.
const cleanupInterval = 5 * time.Minute

// lifetimes holds, by prefix, the log time after which an unchanged internal object is deleted. These objects have no
// TTL, because clients of the previous release write them too, and so does a cluster that is not finalized.
var lifetimes = map[string]time.Duration{
	clientwire.StagingPrefix:     clientwire.StagingLifetime,
	maintenance.HoldPrefix:       clientwire.StagingLifetime,
	object.RemovedPrefix:         clientwire.HoldLifetime,
	object.UnlinkedPrefix:        clientwire.HoldLifetime,
	clientwire.LockSessionPrefix: clientwire.HoldLifetime,
	clientwire.FileMovePrefix:    clientwire.FileMoveLifetime,
	clientwire.ReceiptPrefix:     clientwire.ReceiptLifetime,

	clientwire.ReservedPrefix + clientwire.ChainArea + "/": clientwire.HoldLifetime,
}

// isAbandoned reports whether entry, which is under prefix, may be deleted at position now.
func isAbandoned(prefix string, entry *object.ListEntry, now object.Timestamp) bool {
	// A fileSearch needs the markers of the moves and the removed files.
	if object.IsDirectory(entry.Key) && prefix != clientwire.StagingPrefix && prefix != maintenance.HoldPrefix {
		return false
	}
	lifetime := lifetimes[prefix]
	if prefix == object.RemovedPrefix && !clientwire.IsHeld(&entry.Info) {
		lifetime = time.Minute
	}
	return entry.Version.Add(lifetime) < now
}

// runCleanup deletes the internal objects that have expired. Every node
// takes part at random times, so no node is responsible.
func (s *Server) runCleanup() {
	for {
		nodeCount := max(1, len(s.config.Cluster.GetMap().Nodes))
		if clock.Sleep(s.ctx, rand.N(2*cleanupInterval*time.Duration(nodeCount))) != nil {
			return
		}
		for prefix := range lifetimes {
			if err := s.deleteAbandonedObjects(s.ctx, prefix); err != nil && s.ctx.Err() == nil {
				s.config.Logger.Warn("cannot delete abandoned internal objects", "prefix", prefix, "error", err)
			}
		}
	}
}

// newTransaction returns an empty transaction of the node's own.
func (s *Server) newTransaction() *object.Transaction {
	deadline := s.config.Metadata.GetLogTime().Add(clientwire.TransactionLifetime)
	return &object.Transaction{ID: object.NewTransactionID(), Deadline: deadline, WallTime: time.Now().UnixNano()}
}

func (s *Server) deleteAbandonedObjects(ctx context.Context, prefix string) error {
	// A pass must keep up with the receipts of all S3 endpoints. maxKeySize keeps a transaction cheap even with the longest keys.
	const pageLength, maxKeySize = 2000, 512 << 10
	request := object.ListRequest{Prefix: prefix, Limit: pageLength}
	for {
		page, err := s.config.Metadata.List(ctx, request)
		if err != nil {
			return err
		}
		transaction, keySize := s.newTransaction(), 0
		for _, entry := range page.Entries {
			if keySize >= maxKeySize {
				page.HasMore = true
				break
			}
			request.After = entry.Key
			if isAbandoned(prefix, &entry, page.Timestamp) {
				keySize += len(entry.Key)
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
