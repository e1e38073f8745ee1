package service

import (
	"context"

	"tierstore.example/tierstore/internal/base/runtimeconfig"
)

// recordCacheDivisor is the ratio of the memory limit to the full record cache.
const recordCacheDivisor = 8

// governRecordCache sizes the record cache by the collector's work until ctx ends.
func (s *Service) governRecordCache(ctx context.Context) {
	runtimeconfig.WatchCacheScale(ctx, func(scale float64) {
		if current := s.GetReplica(); current != nil {
			current.SetRecordCacheSize(int64(scale * float64(s.config.MemoryLimit/recordCacheDivisor)))
		}
	})
}
