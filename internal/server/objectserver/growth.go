package objectserver

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// A value of more than object.MaxRelayoutExtentCount extents that average under minMeanPutExtentLength
// is defragmented at once, as if a KiB had been patched for each.
const minMeanPutExtentLength = 1 << 10

// noteGrowth reports an applied mutation that may have left its object with many inline bytes or extents.
func (s *Server) noteGrowth(mutation *object.Mutation, inlineBytes int64) {
	count := len(mutation.Value)
	if count > object.MaxRelayoutExtentCount && mutation.Value.GetSize() < int64(count)*minMeanPutExtentLength {
		s.config.Storage.NoteGrowth(mutation.Key, count*minMeanPutExtentLength)
	} else if isInPlace(mutation) {
		s.config.Storage.NoteGrowth(mutation.Key, int(inlineBytes))
	}
}

// destageAfterRefusal destages an object that had too many inline bytes or extents for mutation. It returns
// the status for the client, and whether a new transaction may succeed. While extents are still being
// merged the status is StatusBusy, which clients retry until their timeout.
func (s *Server) destageAfterRefusal(ctx context.Context, mutation *object.Mutation, status object.Status) (_ object.Status, mayRetry bool) {
	if status != object.StatusBusy && (status != object.StatusTooLarge || !isInPlace(mutation)) {
		return status, false
	}
	// The outcome must reach the client in time even if destaging is stuck.
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	switch err := s.config.Storage.DestageKey(ctx, mutation.Key); {
	case err == nil || status == object.StatusBusy:
		return status, true
	case errors.Is(err, object.ErrTooLarge):
		return status, false
	}
	return object.StatusBusy, true
}
