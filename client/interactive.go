package client

import (
	"context"

	"tierstore.example/tierstore/internal/clientcore"
)

// UncommittedVersion is the version of an object that a Tx has mutated.
const UncommittedVersion = clientcore.UncommittedVersion

// Tx records reads as conditions and buffers mutations. Reads of a key see the
// buffered mutations of it. They may be inconsistent with each other, in which
// case the commit fails. A Tx is not safe for concurrent use.
type Tx clientcore.Tx

func (t *Tx) getCore() *clientcore.Tx { return (*clientcore.Tx)(t) }

// Update runs update and commits, and runs it again after a conflict until ctx
// ends or, if ctx has no deadline, for Config.Timeout. It never runs it again
// after ErrUnknownOutcome. Contenders for one key are queued, fairly between
// sites. An error from update is returned only if its reads were consistent.
func (c *Client) Update(ctx context.Context, update func(*Tx) error) (CommitResult, error) {
	return wrapCommitResult(c.getCore().Update(ctx, func(tx *clientcore.Tx) error { return update((*Tx)(tx)) }))
}

// Begin starts one attempt of a transaction, which Commit or Rollback ends.
func (c *Client) Begin() *Tx { return (*Tx)(c.getCore().Begin()) }

// Get returns the whole object or ErrNotFound, conditioned on the version read.
func (t *Tx) Get(ctx context.Context, key string) (Object, error) {
	return convertResult[Object](t.getCore().Get(ctx, key))
}

// GetRange returns up to length bytes at offset, or ErrNotFound. If the range
// lies inside the object and is at most 64 KiB long, the transaction is
// conditioned on those bytes only, and not on the Info of the result. Ranges of
// keys that the Tx has mutated are conditioned on the version once they total 1 MiB.
func (t *Tx) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return convertResult[Object](t.getCore().GetRange(ctx, key, offset, length))
}

// Stat is Client.Stat, conditioned on the version read.
func (t *Tx) Stat(ctx context.Context, key string) (Info, error) {
	return convertResult[Info](t.getCore().Stat(ctx, key))
}

// Read is Client.Read, conditioned on the version read.
func (t *Tx) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return convertResult[Object](t.getCore().Read(ctx, clientcore.ReadRequest(request)))
}

// ReadMany is Client.ReadMany, conditioned on the versions read.
func (t *Tx) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	return convertResult[[]Object](t.getCore().ReadMany(ctx, convert[[]clientcore.ReadRequest](requests)...))
}

// List is Client.List, conditioned on the prefix. It does not see buffered mutations.
func (t *Tx) List(ctx context.Context, request ListRequest) (ListPage, error) {
	return convertResult[ListPage](t.getCore().ListNames(ctx, clientcore.ListRequest(request)))
}

// UseIfFresh conditions the transaction on the version of known, as if it had just
// read it. It returns false if known is not fresh, and the caller must read the key.
func (t *Tx) UseIfFresh(ctx context.Context, known *Object) (isUsed bool, _ error) {
	return t.getCore().UseIfFresh(ctx, known.getCore())
}

// Require adds conditions.
func (t *Tx) Require(conditions ...Condition) {
	t.getCore().Require(convert[[]clientcore.Condition](conditions)...)
}

// Apply buffers mutations.
func (t *Tx) Apply(mutations ...Mutation) {
	t.getCore().Apply(convert[[]clientcore.Mutation](mutations)...)
}

// Put buffers the replacement of key by data, which must not change until the
// commit returns.
func (t *Tx) Put(key string, data []byte) { t.getCore().Put(key, data) }

// Delete buffers the removal of key.
func (t *Tx) Delete(key string) { t.getCore().Delete(key) }

// Commit ends an attempt that Begin started.
func (t *Tx) Commit(ctx context.Context) (CommitResult, error) {
	return wrapCommitResult(t.getCore().Commit(ctx))
}

// Rollback abandons the attempt. It does nothing after Commit.
func (t *Tx) Rollback() { t.getCore().Rollback() }
