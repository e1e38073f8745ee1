package objectserver

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	storage "tierstore.example/tierstore/internal/storage/service"
)

// Storage is the part of a node's storage.Store that serves clients.
type Storage interface {
	WriteBlock(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error)
	Read(ctx context.Context, key string, value object.Value, offset, length int64) ([]byte, object.Tier, error)
	TryRead(value object.Value, offset, length int64) ([]byte, bool)
	StartRead(key string, value object.Value, offset, length int64, done func([]byte, object.Tier, error)) bool
	Locate(ctx context.Context, key string, value object.Value) (storage.Locations, error)
	LoadHomes(ctx context.Context, key string, value object.Value, offset, length int64) (missingBytes int64, _ error)
	MeasureQueueDelay(ctx context.Context) (delay time.Duration, isMeasured bool)
	PauseCacheWrites()
	RetainBlocks(ids []object.BlockID) error
	NoteGrowth(key string, inlineBytes int)
	DestageKey(ctx context.Context, key string) error
}
