package maintenance

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// An object under HoldPrefix suspends the deletion of blocks for HoldLifetime
// after its last change. A backup writes one before it takes its snapshot.
const (
	HoldPrefix   = ".tierstore/admin/holds/"
	HoldLifetime = 5 * time.Minute
)

// isHeld must run after the scan that found the garbage. A snapshot that still
// refers to that garbage is older than the scan, and so is its hold.
func (s *Service) isHeld(ctx context.Context) (bool, error) {
	page, err := s.config.Metadata.List(ctx, object.ListRequest{Prefix: HoldPrefix, Limit: object.MaxListLimit})
	if err != nil {
		return false, fmt.Errorf("list the holds on garbage collection: %w", err)
	}
	for _, entry := range page.Entries {
		if !object.IsDirectory(entry.Key) && entry.Version.Add(HoldLifetime) > page.Timestamp {
			return true, nil
		}
	}
	return page.HasMore, nil
}
