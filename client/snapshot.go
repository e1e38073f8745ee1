package client

import (
	"context"
	"iter"

	"tierstore.example/tierstore/internal/clientcore"
)

// Snapshot reads one consistent state, and has the read methods of Client. That of View lasts for a
// few seconds, and that of OpenSnapshot until it is deleted; then it fails with ErrExpired.
type Snapshot clientcore.Snapshot

func (s *Snapshot) getCore() *clientcore.Snapshot { return (*clientcore.Snapshot)(s) }

// View calls read with a snapshot that covers every commit acknowledged so far.
func (c *Client) View(ctx context.Context, read func(*Snapshot) error) error {
	return c.getCore().View(ctx, func(snapshot *clientcore.Snapshot) error { return read((*Snapshot)(snapshot)) })
}

// GetVersion returns the position that the snapshot reads at.
func (s *Snapshot) GetVersion() Version { return s.getCore().GetVersion() }

// Get is Client.Get on the snapshot.
func (s *Snapshot) Get(ctx context.Context, key string) (Object, error) {
	return convertResult[Object](s.getCore().Get(ctx, key))
}

// GetRange is Client.GetRange on the snapshot.
func (s *Snapshot) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return convertResult[Object](s.getCore().GetRange(ctx, key, offset, length))
}

// Stat is Client.Stat on the snapshot.
func (s *Snapshot) Stat(ctx context.Context, key string) (Info, error) {
	return convertResult[Info](s.getCore().Stat(ctx, key))
}

// Read is Client.Read on the snapshot.
func (s *Snapshot) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return convertResult[Object](s.getCore().Read(ctx, clientcore.ReadRequest(request)))
}

// ReadMany is Client.ReadMany on the snapshot.
func (s *Snapshot) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	return convertResult[[]Object](s.getCore().ReadMany(ctx, convert[[]clientcore.ReadRequest](requests)...))
}

// List is Client.List on the snapshot.
func (s *Snapshot) List(ctx context.Context, request ListRequest) (ListPage, error) {
	return convertResult[ListPage](s.getCore().ListNames(ctx, clientcore.ListRequest(request)))
}

// ListAll is Client.ListAll on the snapshot.
func (s *Snapshot) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for entry, err := range s.getCore().ListAllNames(ctx, clientcore.ListRequest(request)) {
			if !yield(convert[ListEntry](entry), err) {
				return
			}
		}
	}
}

// OpenReader is Client.OpenReader on the snapshot.
func (s *Snapshot) OpenReader(ctx context.Context, key string) (*Reader, error) {
	reader, err := s.getCore().OpenReader(ctx, key)
	return wrapReader(reader), err
}
