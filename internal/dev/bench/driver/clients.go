package driver

import (
	"context"
	"math/rand/v2"
)

// randomStore gives each operation to a random one of its stores, as a load balancer does.
type randomStore []Store

func (s randomStore) selectStore() Store { return s[rand.N(len(s))] }

func (s randomStore) Read(ctx context.Context, read *Read) error {
	return s.selectStore().Read(ctx, read)
}

func (s randomStore) Write(ctx context.Context, write Write) error {
	return s.selectStore().Write(ctx, write)
}

func (s randomStore) Delete(ctx context.Context, key string) error {
	return s.selectStore().Delete(ctx, key)
}

func (s randomStore) List(ctx context.Context, keyPrefix, after string, limit int) (Page, error) {
	return s.selectStore().List(ctx, keyPrefix, after, limit)
}

func (s randomStore) Transact(ctx context.Context, kind TransactionKind, attempt func(Transaction) error) error {
	return s.selectStore().Transact(ctx, kind, attempt)
}
