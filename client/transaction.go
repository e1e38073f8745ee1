package client

import (
	"context"
	"io"

	"tierstore.example/tierstore/internal/clientcore"
)

// Transaction applies all of its mutations, in order, if all of its conditions
// hold, and otherwise none.
type Transaction struct {
	Conditions []Condition
	Mutations  []Mutation
	// WallTime, in nanoseconds since 1970, becomes the keys' ChangeTime. Zero
	// means the client's current time.
	WallTime int64
}

// CommitResult describes an applied transaction.
type CommitResult struct {
	// Version is the new version of every mutated key.
	Version Version
	// WallTime, in nanoseconds since 1970, is the keys' new ChangeTime.
	WallTime int64

	core clientcore.CommitResult
}

func wrapCommitResult(core clientcore.CommitResult, err error) (CommitResult, error) {
	return CommitResult{Version: core.Version, WallTime: core.WallTime, core: core}, err
}

// GetNumber returns the result of the Append or Add at mutationIndex.
func (r CommitResult) GetNumber(mutationIndex int) int64 { return r.core.GetNumber(mutationIndex) }

// Commit applies transaction exactly once or not at all. After a failed
// condition the error is a *ConflictError; a ConditionIndex past the end of
// transaction.Conditions means that the source of a CopyOf has changed.
func (c *Client) Commit(ctx context.Context, transaction Transaction) (CommitResult, error) {
	return wrapCommitResult(c.getCore().CommitInNamespace(ctx, convert[clientcore.Transaction](transaction)))
}

// Apply commits mutations without conditions.
func (c *Client) Apply(ctx context.Context, mutations ...Mutation) (CommitResult, error) {
	return wrapCommitResult(c.getCore().Apply(ctx, convert[[]clientcore.Mutation](mutations)...))
}

// Put replaces key by the content of reader, with bounded memory.
func (c *Client) Put(ctx context.Context, key string, reader io.Reader) (Version, error) {
	return c.getCore().Put(ctx, key, reader)
}

// PutBytes replaces key by data.
func (c *Client) PutBytes(ctx context.Context, key string, data []byte) (Version, error) {
	return c.getCore().PutBytes(ctx, key, data)
}

// Delete removes key. An absent key is not an error. For a directory's marker, see the function Delete.
func (c *Client) Delete(ctx context.Context, key string) (Version, error) {
	return c.getCore().Delete(ctx, key)
}

// Copy replaces destination by a copy of source and its attributes. No bytes move. If
// source has no mode, an existing destination keeps its mode and owner, and a new one
// gets those that source inherits.
func (c *Client) Copy(ctx context.Context, source, destination string) (Version, error) {
	return c.getCore().Copy(ctx, source, destination)
}

// Rename atomically moves source to destination, which it replaces. An object that
// changes its directory keeps the mode and owner that it has inherited.
func (c *Client) Rename(ctx context.Context, source, destination string) (Version, error) {
	return c.getCore().Rename(ctx, source, destination)
}
