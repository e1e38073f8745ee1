package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/object"
)

const (
	// readCacheSlotCount exceeds the hot keys that a client reads within one validity.
	readCacheSlotCount = 1024
	maxCachedSize      = 16 << 10
)

// readCache answers the reads of hot keys from objects that are still valid. It
// needs no invalidation, because a write waits until Object.ValidUntil.
type readCache [readCacheSlotCount]readCacheSlot

type readCacheSlot struct {
	// cached is nil, or has the whole content and is never modified.
	cached atomic.Pointer[Object]
	// lastMissHash and lastMissTime describe the last read that went to a node.
	// They only decide whether to ask for a validity, so they may be inconsistent.
	lastMissHash atomic.Uint64
	lastMissTime atomic.Int64
}

func (c *readCache) getSlot(key string) *readCacheSlot {
	return &c[xxh3.HashString(key)%readCacheSlotCount]
}

// tryRead answers a request that began by now. The caller owns the result.
func (s *readCacheSlot) tryRead(request *ReadRequest, now time.Duration) (result Object, isHit bool) {
	cached := s.cached.Load()
	if cached == nil || now >= cached.ValidUntil || cached.Key != request.Key || request.Offset < 0 || request.Length < 0 || request.Pin || request.IsOptional {
		return result, false
	}
	result = Object{Key: cached.Key, Info: cached.Info, ValidUntil: cached.ValidUntil, offset: request.Offset}
	result.Extended, result.IsUnchanged = slices.Clone(cached.Extended), cached.Exists() && cached.Version == request.KnownVersion
	if length := min(request.Length, cached.Size-request.Offset); length > 0 && !result.IsUnchanged {
		result.Data = slices.Clone(cached.Data[request.Offset:][:length])
	}
	return result, true
}

// recordMiss reports whether key is read often enough to be worth a validity,
// which delays its writes.
func (s *readCacheSlot) recordMiss(key string, now time.Duration) bool {
	hash, cached := xxh3.HashString(key), s.cached.Load()
	isRepeated := s.lastMissHash.Swap(hash) == hash
	if age := now - time.Duration(s.lastMissTime.Swap(int64(now))); isRepeated && age < object.DefaultValidity/2 {
		return true
	}
	return cached != nil && now-cached.ValidUntil < object.DefaultValidity/2 && cached.Key == key
}

// store keeps a copy of result if it is valid, whole and small.
func (s *readCacheSlot) store(result *Object) {
	if result.Size > maxCachedSize || int64(len(result.Data)) != result.Size || result.ValidUntil == 0 || !result.IsFresh() {
		return
	}
	cached := &Object{Key: result.Key, Info: result.Info, Data: slices.Clone(result.Data), ValidUntil: result.ValidUntil}
	cached.Extended = slices.Clone(result.Extended)
	s.cached.Store(cached)
}
