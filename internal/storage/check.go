package storage

import (
	"context"
	"encoding/json"
	"fmt"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/maintenance"
	"tierstore.example/tierstore/internal/transport"
)

const methodCheck transport.Method = 60

// CheckRequest selects what a check of the durable tier does.
type CheckRequest struct {
	blockstore.CheckOptions
	// Collect runs a garbage collection before the check.
	Collect bool
}

// Code implements codec.Message.
func (r *CheckRequest) Code(c *codec.Coder) {
	codec.Bool(c, &r.Verify)
	codec.Bool(c, &r.Repair)
	codec.Bool(c, &r.Collect)
}

// CheckResult is the outcome of a check.
type CheckResult struct {
	maintenance.CheckReport
	Collection *maintenance.CollectReport `json:"collection,omitempty"`
}

// Check compares the metadata's references with the blocks of every node.
func (s *Store) Check(ctx context.Context, request CheckRequest) (result CheckResult, err error) {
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

// jsonReply is a JSON document.
type jsonReply []byte

func (r *jsonReply) Code(c *codec.Coder) { codec.Bytes(c, (*[]byte)(r)) }

func (s *Store) handleCheck(request *transport.Request) {
	var check CheckRequest
	if !blockstore.DecodeRequest(request, &check) {
		return
	}
	s.checks.Submit(blockstore.PriorityClient, request, func() {
		var reply jsonReply
		result, err := s.Check(s.lifetime, check)
		if err == nil {
			reply, err = json.Marshal(result)
		}
		blockstore.Respond(request, &reply, err)
	})
}

// RequestCheck runs Check on the node behind peer. It needs an admin credential.
func RequestCheck(ctx context.Context, peer *transport.Peer, request CheckRequest) (result CheckResult, err error) {
	var reply jsonReply
	if err := peer.Call(ctx, methodCheck, &request, &reply); err != nil {
		return result, err
	}
	err = json.Unmarshal(reply, &result)
	return result, err
}
