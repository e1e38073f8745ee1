package s3

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// DefaultUploadLifetime is the default of Config.UploadLifetime.
	DefaultUploadLifetime = 7 * 24 * time.Hour
	maxExpiryInterval     = time.Hour
	// expiryKey is rewritten by the endpoint that looks for abandoned uploads.
	expiryKey = internalPrefix + "upload-expiry"
)

// runUploadExpiry aborts the multipart uploads that have been idle for their lifetime.
func (s *Server) runUploadExpiry(ctx context.Context) {
	lifetime := cmp.Or(s.settings.UploadLifetime, DefaultUploadLifetime)
	interval := max(min(lifetime/4, maxExpiryInterval), time.Millisecond)
	for clock.Sleep(ctx, interval/2+rand.N(interval)) == nil {
		now, err := s.claimExpiry(ctx, interval)
		if err == nil && now != 0 {
			err = s.removeExpiredUploads(ctx, now, lifetime)
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("aborting idle S3 multipart uploads failed and will be retried", "error", err)
		}
	}
}

func (s *Server) removeExpiredUploads(ctx context.Context, now clientcore.Version, lifetime time.Duration) error {
	return s.removeUploads(ctx, uploadPrefix, func(_, lastChange clientcore.Version) bool {
		return now.GetLogTime()-lastChange.GetLogTime() > lifetime
	})
}

// claimExpiry lets one endpoint of the cluster examine the uploads in each interval.
// It returns the current log time, which no clock step affects, or zero if there is
// nothing for this endpoint to do.
func (s *Server) claimExpiry(ctx context.Context, interval time.Duration) (clientcore.Version, error) {
	claim, err := s.store.Stat(ctx, expiryKey)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return 0, err
	}
	if time.Since(time.Unix(0, claim.ModifyTime)).Abs() < interval {
		return 0, nil
	}
	page, err := s.store.List(ctx, clientcore.ListRequest{Prefix: uploadPrefix, After: uploadPrefix, Limit: 1})
	if err != nil || len(page.Entries) == 0 {
		return 0, err
	}
	result, err := s.store.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(expiryKey, claim.Version)},
		Mutations:  []clientcore.Mutation{clientcore.Put(expiryKey, clientcore.Value{})},
	})
	if errors.Is(err, clientcore.ErrConflict) {
		return 0, nil
	}
	if errors.Is(err, clientcore.ErrNoSpace) {
		return page.Timestamp, nil // Expiry frees space, so it runs without the claim.
	}
	return result.Version, err
}

// removeUploads removes the uploads under prefix that isAbandoned accepts, given
// the versions of their start and of their latest part.
func (s *Server) removeUploads(ctx context.Context, prefix string, isAbandoned func(start, lastChange clientcore.Version) bool) error {
	const maxParallelRemovals = 32
	var group errgroup.Group
	group.SetLimit(maxParallelRemovals)
	for entry, err := range s.store.ListAll(ctx, clientcore.ListRequest{Prefix: prefix, After: uploadPrefix}) {
		if err != nil {
			return cmp.Or(err, group.Wait())
		}
		_, uploadID, err := parseUploadKey(entry.Key)
		if err != nil || !isAbandoned(entry.Version, entry.Version) {
			continue
		}
		removeUpload := func() error {
			parts, removal, err := s.planUploadRemoval(ctx, &upload{id: uploadID, uploadKey: entry.Key})
			lastChange := entry.Version
			for _, part := range parts {
				lastChange = max(lastChange, part.entry.Version)
			}
			if err == nil && isAbandoned(entry.Version, lastChange) {
				_, err = s.store.Commit(ctx, removal)
			}
			if isConflictOnKey(err, entry.Key) {
				return nil // The upload has ended meanwhile.
			}
			return err
		}
		group.Go(func() error { return conflict.Retry(ctx, removeUpload) })
	}
	return group.Wait()
}
