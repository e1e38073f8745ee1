package objectserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// getPolicies shows a caller the policies that cover any of its keys, although it cannot read their records.
func (s *Server) getPolicies(ctx context.Context, request *transport.Request, query *clientwire.PoliciesRequest) (codec.Message, error) {
	entries, err := s.readPolicyEntries(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("read the policies of kind %v: %w", query.Kind, err)
	}
	var reply clientwire.PoliciesReply
	for index := range entries {
		record, isPolicy := object.NewPolicyRecord(entries[index].Key, &entries[index].Info)
		if prefix := request.Credential.Prefix; isPolicy && (strings.HasPrefix(prefix, record.Prefix) || strings.HasPrefix(record.Prefix, prefix)) {
			reply.Records = append(reply.Records, record)
		}
	}
	return &reply, nil
}

func (s *Server) readPolicyEntries(ctx context.Context, query *clientwire.PoliciesRequest) ([]object.ListEntry, error) {
	key := query.Kind.GetKey(query.Name)
	if query.Name == "" {
		return object.ListPrefix(ctx, s.config.Metadata, key)
	}
	if err := object.ValidatePolicyName(query.Kind, query.Name); err != nil {
		return nil, err
	}
	record, _, err := object.Lookup(ctx, s.config.Metadata, key, 0)
	if record == nil {
		return nil, err
	}
	return []object.ListEntry{{Key: key, Info: record.Info}}, nil
}

// changePin lets any caller keep a snapshot of the keys that it may read.
func (s *Server) changePin(ctx context.Context, request *transport.Request, pin *clientwire.PinRequest) (codec.Message, error) {
	if err := checkReadable(request, pin.Prefix); err != nil {
		return nil, err
	}
	// Others can list the name, which must not reveal the ID.
	digest := sha256.Sum256(fmt.Appendf(nil, "%016x%s", pin.ID, pin.Prefix))
	policy := object.Policy{Kind: object.PolicyPin, Prefix: object.GetPinnedPrefix(pin.Prefix)}
	kind := map[clientwire.PinAction]object.MutationKind{clientwire.PinCreate: object.Put, clientwire.PinRelease: object.Delete}[pin.Action]
	transaction, mutation := s.newTransaction(), policy.NewMutation(kind, hex.EncodeToString(digest[:16]))
	transaction.Conditions = []object.Condition{{Kind: object.IfExists, Key: mutation.Key}}
	switch pin.Action {
	case clientwire.PinCreate:
		transaction.Conditions[0].Kind = object.IfVersion
	case clientwire.PinRenew:
		mutation = object.Mutation{Kind: object.SetAttributes, Key: mutation.Key}
	default:
	}
	transaction.Mutations = []object.Mutation{mutation}
	outcome, err := s.config.Metadata.Submit(ctx, transaction)
	switch {
	case errors.Is(err, object.ErrUnknownOutcome) || err == nil && outcome.Status == object.StatusExpired:
		// The client repeats the action.
		return nil, fmt.Errorf("the pin of prefix %q was not decided in time: %w", pin.Prefix, object.ErrUnavailable)
	case err != nil:
		return nil, err
	case outcome.Status == object.StatusTooLarge:
		return nil, fmt.Errorf("the cluster already runs %d scans: %w", object.MaxPolicyCount, object.ErrOverloaded)
	case outcome.Status == object.StatusApplied || pin.Action == clientwire.PinRelease:
		return &clientwire.SnapshotReply{At: outcome.Version}, nil
	}
	// An earlier request has created the pin, unless it has expired.
	record, _, err := object.Lookup(ctx, s.config.Metadata, mutation.Key, 0)
	if record == nil {
		return nil, cmp.Or(err, fmt.Errorf("the snapshot of the scan of prefix %q is gone: %w", pin.Prefix, object.ErrExpired))
	}
	return &clientwire.SnapshotReply{At: record.Generation}, nil
}
