package service

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// CheckProcedure runs Store.Check for an administrator.
var CheckProcedure = transport.NewProcedure[CheckRequest, CheckResult](
	transport.MethodStorageCheck, transport.AccessAdmin)

// CheckRequest selects what a check of the durable tier does.
type CheckRequest struct {
	blockstore.CheckOptions
	// Collect runs a garbage collection before the check.
	Collect bool
}

// CheckResult is the outcome of a check.
type CheckResult struct {
	maintenance.CheckReport
	Collection *maintenance.CollectReport `json:"collection,omitempty"`
}

// Check compares the metadata's references with the blocks of every node.
func (s *Store) Check(ctx context.Context, request CheckRequest) (result CheckResult, err error) {
	if !s.checkMutex.TryLock() {
		return result, fmt.Errorf("node %d is already running a check: %w", s.config.Self, object.ErrOverloaded)
	}
	defer s.checkMutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	if request.Collect {
		report, err := s.maintenance.Collect(ctx)
		if err != nil {
			return result, fmt.Errorf("collect garbage: %w", err)
		}
		result.Collection = &report
	}
	result.CheckReport, err = s.maintenance.Check(ctx, request.CheckOptions)
	return result, err
}

// CountMissingBlocks is maintenance.Service.CountMissingBlocks.
func (s *Store) CountMissingBlocks(ctx context.Context) (int64, error) {
	return s.maintenance.CountMissingBlocks(ctx)
}

// ProbeDisk is blockstore.Store.ProbeDisk.
func (s *Store) ProbeDisk(ctx context.Context) { s.blocks.ProbeDisk(ctx) }

// IsDiskStalled is blockstore.Store.IsDiskStalled.
func (s *Store) IsDiskStalled() bool { return s.blocks.IsDiskStalled() }

// ConfirmRedundancy is blockstore.Store.ConfirmRedundancy.
func (s *Store) ConfirmRedundancy(epoch uint64) { s.blocks.ConfirmRedundancy(epoch) }

// DescribeNode is blockstore.Store.DescribeNode.
func (s *Store) DescribeNode(current cluster.Node, fullWeight cluster.Weight) cluster.Node {
	return s.blocks.DescribeNode(current, fullWeight)
}
