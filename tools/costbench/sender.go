package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/costtest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// sender sends one shape.
type sender struct {
	client *clientcore.Client
	shape  costtest.Shape
	prefix string
	// versions holds the version of each key of the state, and lastVersion the highest.
	versions    map[string]clientcore.Version
	lastVersion clientcore.Version

	sentCount, appliedCount, refusedCount atomic.Int64
	firstError                            sync.Once
}

func convertValue(value object.Value) clientcore.Value {
	parts := make([]clientcore.Value, len(value))
	for index, extent := range value {
		parts[index] = clientcore.Zeros(extent.Length)
		if extent.IsInline() || extent.IsStored() {
			parts[index] = clientcore.Bytes(make([]byte, extent.Length))
		}
	}
	return clientcore.Concat(parts...)
}

func convertMutation(m *object.Mutation) clientcore.Mutation {
	switch m.Kind {
	case object.Delete:
		return clientcore.Delete(m.Key)
	case object.Patch:
		return clientcore.Patch(m.Key, m.Number, convertValue(m.Value))
	case object.Append:
		return clientcore.Append(m.Key, convertValue(m.Value))
	case object.Truncate:
		return clientcore.Truncate(m.Key, m.Number)
	case object.Add:
		return clientcore.Add(m.Key, m.Number)
	case object.SetAttributes:
		return clientcore.SetAttributes(m.Key, m.Attributes, 0)
	default:
		return clientcore.Put(m.Key, convertValue(m.Value)).WithAttributes(m.Attributes, 0)
	}
}

func (s *sender) createState(ctx context.Context) error {
	s.versions = make(map[string]clientcore.Version)
	batchLength := int(max(1, clientwire.MaxCommitInlineSize/s.shape.State.GetSize()))
	for puts := range slices.Chunk(s.shape.NewState(s.prefix), batchLength) {
		mutations := make([]clientcore.Mutation, len(puts))
		for index := range puts {
			mutations[index] = convertMutation(&puts[index])
		}
		result, err := s.client.Apply(ctx, mutations...)
		for errors.Is(err, clientcore.ErrOverloaded) {
			result, err = s.client.Apply(ctx, mutations...)
		}
		if err != nil {
			return err
		}
		for index := range puts {
			s.versions[puts[index].Key], s.lastVersion = result.Version, result.Version
		}
	}
	return nil
}

func (s *sender) newTransaction(ctx context.Context) (clientcore.Transaction, error) {
	prefix, version := s.prefix, s.lastVersion
	switch s.shape.Type {
	case "put":
		prefix = fmt.Sprint(prefix, s.sentCount.Add(1), "/")
	case "prefix":
		page, err := s.client.List(ctx, clientcore.ListRequest{Prefix: prefix, Limit: 1})
		if err != nil {
			return clientcore.Transaction{}, err
		}
		version = page.Timestamp
	}
	source := s.shape.NewTransaction(prefix, version)
	transaction := clientcore.Transaction{Conditions: source.Conditions}
	transaction.Mutations = make([]clientcore.Mutation, len(source.Mutations))
	for index := range source.Mutations {
		key := source.Mutations[index].Key
		if s.shape.Type == "copy" {
			info := clientcore.Info{Version: s.versions[key[:len(key)-1]], Size: s.shape.State.GetSize()}
			transaction.Mutations[index] = clientcore.Put(key, clientcore.CopyOf(key[:len(key)-1], info))
		} else {
			transaction.Mutations[index] = convertMutation(&source.Mutations[index])
		}
	}
	return transaction, nil
}

func (s *sender) sendUntilDone(ctx context.Context) {
	for ctx.Err() == nil {
		transaction, err := s.newTransaction(ctx)
		if err == nil {
			_, err = s.client.Commit(context.WithoutCancel(ctx), transaction)
		}
		if err == nil {
			s.appliedCount.Add(1)
		} else if ctx.Err() == nil {
			s.refusedCount.Add(1)
			if !errors.Is(err, clientcore.ErrOverloaded) {
				s.firstError.Do(func() { log.Printf("%s: %.100s", s.shape.Type, err) })
			}
		}
	}
}
