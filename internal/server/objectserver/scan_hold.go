package objectserver

import (
	"context"
	"crypto/sha256"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

const (
	holdRenewalInterval = maintenance.HoldLifetime / 5
	// holdCopySuffix ends the key of the copy that other nodes renew for a client that has lost the scan's
	// node. They cannot renew the original, which that node deletes when its session becomes idle.
	holdCopySuffix = "-copy"
)

// getHoldKey returns the key of the scan's hold on garbage collection. It does not reveal scan.ID.
func getHoldKey(scan *clientwire.ScanRequest) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%016x%s", scan.ID, scan.Prefix))
	return fmt.Sprintf("%s%x", maintenance.HoldPrefix, digest[:16])
}

func (s *Server) putHold(ctx context.Context, key string, hold *maintenance.BlockPin) error {
	_, err := s.applyMutation(ctx, &object.Mutation{Kind: object.Put, Key: key, Attributes: hold.GetAttributes()})
	if err != nil {
		// Full disks refuse the whole filter.
		folded := hold.FoldFilter()
		_, err = s.applyMutation(ctx, &object.Mutation{Kind: object.Put, Key: key, Attributes: folded.GetAttributes()})
	}
	return err
}

// renewHoldCopy keeps the blocks of a scan that this node does not run.
func (s *Server) renewHoldCopy(ctx context.Context, scan *clientwire.ScanRequest) error {
	key := getHoldKey(scan)
	record, _, err := object.Lookup(ctx, s.config.Metadata, key+holdCopySuffix, 0)
	if err == nil && record == nil {
		record, _, err = object.Lookup(ctx, s.config.Metadata, key, 0)
	} else if err == nil && record.Version.Add(holdRenewalInterval) > s.config.Metadata.GetLogTime() {
		return nil
	}
	if err != nil {
		return err
	}
	if record == nil {
		return fmt.Errorf("scan %x of prefix %q has no hold on garbage collection: %w", scan.ID, scan.Prefix, object.ErrExpired)
	}
	hold, err := maintenance.DecodeBlockPin(&record.Info)
	if err != nil {
		return err
	}
	return s.putHold(ctx, key+holdCopySuffix, &hold)
}

// deleteHolds deletes those of keys that exist.
func (s *Server) deleteHolds(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		record, _, err := object.Lookup(ctx, s.config.Metadata, key, 0)
		if err == nil && record != nil {
			_, err = s.applyMutation(ctx, &object.Mutation{Kind: object.Delete, Key: key})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
